package trust

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"
)

// MaxRegistrars bounds the signatures that are tried on one enrollment.
const MaxRegistrars = 64

// A Registrar is an online key that may enroll some hosts (R46). Its word counts only together with the servers'.
//
// Its entry stays for ever, and its patterns never change, since the lives that it has begun must stay verifiable.
// It is revoked by its key, like anyone else.
type Registrar struct {
	Name      string    `json:"name"`
	Key       Key       `json:"key"`
	Hosts     []string  `json:"hosts"` // patterns, as in a Grant
	Until     time.Time `json:"until"`
	LivesADay uint32    `json:"lives_a_day"`
}

// Covers reports whether r may enroll host.
func (r *Registrar) Covers(host string) bool { return MatchesAny(r.Hosts, host) }

// InForce checks that r may still begin lives. Those that servers store go on in any case.
func (r *Registrar) InForce(c *Cluster, now time.Time) error {
	if err := inForce(c.IsRevoked(r.Key), r.Until, now); err != nil {
		return fmt.Errorf("the registrar %s is %w", r.Name, err)
	}
	return nil
}

// Enroll signs e with r's private key.
func (r *Registrar) Enroll(c *Cluster, e *Enrollment, key ed25519.PrivateKey) error {
	e.Cluster = c.ID()
	e.Signature = Sign(key, e.signed())
	if !r.hasSigned(e) {
		return fmt.Errorf("the registrar %s may not enroll %s, or has another key", r.Name, e.Host)
	}
	return errors.Join(checkLife(e.Life), CheckName(e.Host), CheckTime(e.NotAfter))
}

func (r *Registrar) hasSigned(e *Enrollment) bool {
	return r.Covers(e.Host) && r.Key.Signed(e.signed(), e.Signature)
}

// Issuer returns the registrar that has signed e, or nil if the authority has.
//
// Verify takes only the authority's signature. A registrar's key can sign a rival of any life that it
// covers, so only a caller that also asks for the servers' word may use this in its place.
func (e *Enrollment) Issuer(c *Cluster) (*Registrar, error) {
	err := e.Verify(c)
	if err == nil || e.Cluster != c.ID() {
		return nil, err
	}
	for i := range c.Registrars {
		if r := &c.Registrars[i]; r.hasSigned(e) {
			return r, nil
		}
	}
	return nil, err
}

// checkRegistrars takes the keys that the servers and the relays have.
func (c *Cluster) checkRegistrars(keys map[Key]bool) error {
	if len(c.Registrars) > 0 && !c.Agreement {
		return errors.New("a registrar needs the servers' agreement: run 'shardwitness switch-to-agreement' first")
	}
	if len(c.Registrars) > MaxRegistrars {
		return fmt.Errorf("a cluster has at most %d registrars", MaxRegistrars)
	}
	var errs []error
	for _, r := range c.Registrars {
		if keys[r.Key] || r.Key == c.Authority {
			return fmt.Errorf("the key of the registrar %s is another machine's: make new keys", r.Name)
		}
		keys[r.Key] = true
		if r.Until.IsZero() || r.LivesADay == 0 || len(r.Hosts) == 0 || len(r.Hosts) > MaxGrantHosts {
			return fmt.Errorf("the registrar %s needs an end, a rate, and from 1 to %d patterns", r.Name, MaxGrantHosts)
		}
		errs = append(errs, CheckName(r.Name), checkFileTime(r.Until))
		for _, pattern := range r.Hosts {
			errs = append(errs, CheckPattern(pattern))
		}
	}
	return errors.Join(errs...)
}

// joinRegistrars keeps every key with all the patterns that either branch gave it, or a stored life would no longer verify.
// Otherwise first counts.
func joinRegistrars(first, second []Registrar) []Registrar {
	joined := slices.Clone(first)
	for _, r := range second {
		i := slices.IndexFunc(joined, func(known Registrar) bool { return known.Key == r.Key })
		if i < 0 {
			joined = append(joined, r)
		} else {
			joined[i].Hosts = union(joined[i].Hosts, r.Hosts, itself)
		}
	}
	return joined
}

package trust

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// MaxLivesADay bounds a registrar's rate, since a server remembers each new life for a day.
const MaxLivesADay = 1 << 18

// ErrUnknownRegistrar means that a cluster file does not list the registrar that something names. A newer one may.
var ErrUnknownRegistrar = errors.New("signed by a registrar that this cluster file does not list: get the newest cluster file")

// A Registrar is an online key that may enroll some hosts, and give notice of their
// retirement. Its word counts only together with the servers' (R49).
//
// Its entry stays for ever, and never loses a pattern, since the lives that it has begun must stay verifiable.
type Registrar struct {
	Name      string    `json:"name"`
	Key       Key       `json:"key"`
	Since     uint32    `json:"since_version"` // of the file that last gave it a pattern
	Hosts     []string  `json:"hosts"`         // patterns, as in a Grant
	Until     time.Time `json:"until"`
	LivesADay uint32    `json:"lives_a_day"`
}

// A RegistrarID says which registrar has signed something, so that one key is tried and not all.
// It is the start of that key, with the top bit set. Zero stands for the authority.
type RegistrarID uint64

const registrarBit = 1 << 63

// ID returns what r's enrollments and notices name it by.
func (r *Registrar) ID() RegistrarID {
	return RegistrarID(binary.BigEndian.Uint64(r.Key[:]) | registrarBit)
}

// Covers reports whether r may enroll host.
func (r *Registrar) Covers(host string) bool { return MatchesAny(r.Hosts, host) }

// IsRevoked reports whether the authority has revoked r. It goes by key or by name, as for r's grant.
func (r *Registrar) IsRevoked(c *Cluster) bool {
	return c.IsRevoked(r.Key) || slices.Contains(c.RevokedHolders, r.Name)
}

// InForce checks that r may still begin lives and give notice. The lives that servers store go on in any case.
func (r *Registrar) InForce(c *Cluster, now time.Time) error {
	if err := inForce(r.IsRevoked(c), r.Until, now); err != nil {
		return fmt.Errorf("the registrar %s is %w", r.Name, err)
	}
	return nil
}

// RegistrarOf returns the registrar that has this key, or nil.
func (c *Cluster) RegistrarOf(key Key) *Registrar {
	i := slices.IndexFunc(c.Registrars, func(r Registrar) bool { return r.Key == key })
	if i < 0 {
		return nil
	}
	return &c.Registrars[i]
}

// HasRegistrars reports whether c lists any, in force or not. That switches on retirements,
// and the statements that name enrollments. A release that knows neither refuses such a file.
func (c *Cluster) HasRegistrars() bool { return len(c.Registrars) > 0 }

// IsDelegated reports whether some registrar, in force or not, may have begun a life of host.
func (c *Cluster) IsDelegated(host string) bool {
	return slices.ContainsFunc(c.Registrars, func(r Registrar) bool { return r.Covers(host) })
}

// Enroll returns the enrollment that begins a life with a host's keys. Key is r's own.
func (r *Registrar) Enroll(c *Cluster, life LifeName, root, link Key, key ed25519.PrivateKey) (*Enrollment, error) {
	e := &Enrollment{
		Cluster:       c.ID(),
		Host:          life.Host,
		Life:          life.Life,
		Root:          root,
		Link:          link,
		Registrar:     r.ID(),
		TimesRevoked:  c.TimesRevoked(life.Host),
		OrdersDigest:  c.OrdersDigest(life.Host),
		NeededVersion: max(c.NeededVersion(life.Host), r.Since),
	}
	e.Signature = Sign(key, e.signed())
	if err := errors.Join(checkLife(e.Life), CheckName(e.Host), e.Verify(c)); err != nil {
		return nil, err
	}
	return e, nil
}

// signerOf returns the registrar that has signed a message about a host, or nil if the authority has.
func (c *Cluster) signerOf(id RegistrarID, host string, message []byte, signature Signature) (*Registrar, error) {
	if id == 0 {
		if !c.Authority.Signed(message, signature) {
			return nil, ErrForeign
		}
		return nil, nil
	}
	err := ErrUnknownRegistrar
	for i := range c.Registrars {
		r := &c.Registrars[i]
		if r.ID() != id || !r.Covers(host) {
			continue
		}
		if r.Key.Signed(message, signature) {
			return r, nil
		}
		err = ErrForeign
	}
	return nil, err
}

func (c *Cluster) checkRegistrars() error {
	if c.HasRegistrars() && !c.Agreement {
		return errors.New("a registrar needs the servers' agreement: run 'shardwitness switch-to-agreement' first")
	}
	keys := map[Key]bool{}
	for _, r := range c.Registrars {
		if keys[r.Key] {
			return fmt.Errorf("the key of the registrar %s is listed twice", r.Name)
		}
		keys[r.Key] = true
		if err := r.check(c.Version); err != nil {
			return err
		}
	}
	return nil
}

func (r *Registrar) check(version uint32) error {
	if err := errors.Join(CheckName(r.Name), checkFileTime(r.Until)); err != nil {
		return err
	}
	switch {
	case r.Since == 0 || r.Since > version:
		return fmt.Errorf("the registrar %s names a version that there has not been", r.Name)
	case r.Until.IsZero():
		return fmt.Errorf("the registrar %s needs an end", r.Name)
	case r.LivesADay == 0 || r.LivesADay > MaxLivesADay:
		return fmt.Errorf("a registrar may begin from 1 to %d lives a day", MaxLivesADay)
	case len(r.Hosts) == 0 || len(r.Hosts) > MaxGrantHosts:
		return fmt.Errorf("a registrar covers from 1 to %d hosts or patterns", MaxGrantHosts)
	}
	for _, pattern := range r.Hosts {
		if err := CheckPattern(pattern); err != nil {
			return err
		}
	}
	return nil
}

// joinRegistrars keeps every key, with all the patterns that either branch gave it, or a stored life
// would no longer verify. The end and the rate are the stricter ones, which the authority can raise again.
func joinRegistrars(first, second []Registrar) []Registrar {
	joined := slices.Clone(first)
	for _, r := range second {
		i := slices.IndexFunc(joined, func(known Registrar) bool { return known.Key == r.Key })
		if i < 0 {
			joined = append(joined, r)
			continue
		}
		known := &joined[i]
		known.Hosts = union(known.Hosts, r.Hosts, itself)
		known.Since = max(known.Since, r.Since)
		known.LivesADay = min(known.LivesADay, r.LivesADay)
		if r.Until.Before(known.Until) {
			known.Until = r.Until
		}
	}
	return joined
}

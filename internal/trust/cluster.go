package trust

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/codec"
	"github.com/shardwitness/shardwitness/internal/disperse"
)

// ClusterFormat names this version of the cluster file.
const ClusterFormat = "shardwitness/1 cluster"

// MaxClusterSize bounds a cluster file.
const MaxClusterSize = 4 << 20

// ErrTampered means that a cluster file's signature fails.
var ErrTampered = errors.New("the cluster file was changed after the authority signed it: get a fresh copy")

// A ClusterID names a cluster through all versions of its file. It commits to
// the authority, so whatever holds one has pinned the authority.
type ClusterID [32]byte

// A Cluster is one version of the cluster file. Once signed or parsed, it is
// shared between goroutines and must not be changed; see Successor.
type Cluster struct {
	Format        string      `json:"format"`
	Name          string      `json:"name"`
	Authority     Key         `json:"authority"`
	Version       uint32      `json:"version"`
	RetentionDays uint32      `json:"retention_days"`
	ExpiredBefore time.Time   `json:"expired_before,omitzero"` // what an earlier, shorter retention may have deleted
	Servers       []Server    `json:"servers"`
	Revoked       []Key       `json:"revoked,omitempty"` // link keys of hosts and investigators
	Holds         []Hold      `json:"holds,omitempty"`
	Allowances    []Allowance `json:"allowances,omitempty"`
	Signature     Signature   `json:"signature"`
}

// A Server is one of the ten.
type Server struct {
	Address string       `json:"address"`
	Site    string       `json:"site"`
	Keys    []Generation `json:"keys"` // oldest first; the last is in force
}

// A Generation is a server's keys from one version of the cluster file on.
type Generation struct {
	Since  uint32 `json:"since_version"`
	Sign   Key    `json:"sign"`   // Ed25519: TLS, receipts, statements
	Unwrap Key    `json:"unwrap"` // X25519: key shares
}

// A Hold keeps what matching hosts wrote in a period from expiring. A zero
// time leaves that side open.
type Hold struct {
	Name  string    `json:"name"`
	Hosts string    `json:"hosts"` // a pattern, as in a Grant
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

// Covers reports whether the hold names host.
func (h Hold) Covers(host string) bool { return matches(h.Hosts, host) }

// Current returns the keys in force.
func (s *Server) Current() Generation { return s.Keys[len(s.Keys)-1] }

// From returns the generations that were in force at version or since.
func (s *Server) From(version uint32) []Generation {
	i := len(s.Keys) - 1
	for i > 0 && s.Keys[i].Since > version {
		i--
	}
	return s.Keys[i:]
}

// ID returns the cluster's identifier.
func (c *Cluster) ID() ClusterID {
	b := append(make([]byte, 0, 128), "shardwitness/1 cluster id\x00"...)
	return sha256.Sum256(codec.Bytes(append(b, c.Authority[:]...), c.Name))
}

// Retention returns how long servers keep what they receive.
func (c *Cluster) Retention() time.Duration { return time.Duration(c.RetentionDays) * 24 * time.Hour }

// Horizon returns the time up to which data may rightly have expired by now.
func (c *Cluster) Horizon(now time.Time) time.Time {
	if horizon := now.Add(-c.Retention()); horizon.After(c.ExpiredBefore) {
		return horizon
	}
	return c.ExpiredBefore
}

// IndexOf returns the server whose signing key in force is key, or -1.
func (c *Cluster) IndexOf(key Key) int {
	return slices.IndexFunc(c.Servers, func(s Server) bool { return s.Current().Sign == key })
}

// IsRevoked reports whether the authority has revoked a link key.
func (c *Cluster) IsRevoked(key Key) bool { return slices.Contains(c.Revoked, key) }

// Supersedes reports whether c is a later version of old.
func (c *Cluster) Supersedes(old *Cluster) bool { return c.ID() == old.ID() && c.Version > old.Version }

// Successor returns an unsigned copy of c with the next version number.
func (c *Cluster) Successor() *Cluster {
	next := *c
	next.Version++
	next.Signature = Signature{}
	next.Servers, next.Revoked, next.Holds = slices.Clone(c.Servers), slices.Clone(c.Revoked), slices.Clone(c.Holds)
	next.Allowances = slices.Clone(c.Allowances)
	for i := range next.Servers {
		next.Servers[i].Keys = slices.Clone(next.Servers[i].Keys)
	}
	return &next
}

// Sign checks c's layout and signs it.
func (c *Cluster) Sign(authority ed25519.PrivateKey) error {
	c.Format, c.Authority = ClusterFormat, PublicKey(authority)
	if err := c.checkLayout(); err != nil {
		return err
	}
	c.Signature = Sign(authority, c.signed())
	return nil
}

// Marshal returns the cluster file.
func (c *Cluster) Marshal() []byte {
	b, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		panic(err) // checkLayout has refused times that JSON cannot hold
	}
	return append(b, '\n')
}

// ParseCluster reads a cluster file and checks that the authority that it
// names has signed it. The caller must still know that it is the right cluster.
func ParseCluster(file []byte) (*Cluster, error) {
	if len(file) > MaxClusterSize {
		return nil, errors.New("not a cluster file: too large")
	}
	c := new(Cluster)
	d := json.NewDecoder(bytes.NewReader(file))
	d.DisallowUnknownFields()
	if err := d.Decode(c); err != nil {
		return nil, fmt.Errorf("not a cluster file: %w", err)
	}
	if len(bytes.Trim(file[d.InputOffset():], " \t\r\n")) != 0 {
		return nil, errors.New("not a cluster file: text follows its end")
	}
	if err := checkFields(json.NewDecoder(bytes.NewReader(file))); err != nil {
		return nil, fmt.Errorf("not a cluster file: %w", err)
	}
	if c.Format != ClusterFormat {
		return nil, fmt.Errorf("cluster file has format %q, and this program reads %q", c.Format, ClusterFormat)
	}
	if !c.Authority.Signed(c.signed(), c.Signature) {
		return nil, ErrTampered
	}
	return c, c.checkLayout()
}

// checkFields reads one value, and refuses names that are repeated or not in lower
// case. encoding/json takes the last of those, so a file could show a person one
// authority and give this program another.
func checkFields(d *json.Decoder) error {
	opening, err := d.Token()
	if opening != json.Delim('{') && opening != json.Delim('[') {
		return err
	}
	for seen := map[string]bool{}; d.More(); {
		if opening == json.Delim('{') {
			token, err := d.Token()
			name, _ := token.(string)
			if err != nil || seen[name] || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_") != "" {
				return fmt.Errorf("the field %q is repeated or misspelled", name)
			}
			seen[name] = true
		}
		if err := checkFields(d); err != nil {
			return err
		}
	}
	_, err = d.Token()
	return err
}

func (c *Cluster) checkLayout() error {
	if len(c.Servers) != disperse.Servers {
		return fmt.Errorf("a cluster has exactly %d servers, not %d", disperse.Servers, len(c.Servers))
	}
	if c.Version == 0 || c.RetentionDays == 0 || c.RetentionDays > 36500 {
		return errors.New("the version must be positive, and the retention between 1 and 36500 days")
	}
	errs := []error{CheckName(c.Name), checkTime(c.ExpiredBefore), checkAllowances(c.Allowances)}
	keys, addresses := map[Key]bool{}, map[string]bool{}
	for i, s := range c.Servers {
		errs = append(errs, CheckName(s.Site))
		if s.Address == "" || addresses[s.Address] || len(s.Keys) == 0 {
			return fmt.Errorf("server %d needs keys and an address of its own", i)
		}
		addresses[s.Address] = true
		var last uint32
		for _, g := range s.Keys {
			if keys[g.Sign] || keys[g.Unwrap] || g.Since <= last || g.Since > c.Version {
				return fmt.Errorf("server %d repeats a key, or lists its keys out of order: make new keys on that server", i)
			}
			keys[g.Sign], keys[g.Unwrap], last = true, true, g.Since
		}
		if !canWrapTo(s.Current().Unwrap) {
			return fmt.Errorf("nothing can be encrypted to the unwrap key of server %d: make new keys on that server", i)
		}
	}
	for _, h := range c.Holds {
		errs = append(errs, CheckName(h.Name), CheckPattern(h.Hosts), checkTime(h.Since), checkTime(h.Until))
	}
	return errors.Join(errs...)
}

// canWrapTo refuses the X25519 points of small order. No emitter could open an
// epoch with one in the file, so a single server could stop all writes.
func canWrapTo(key Key) bool {
	probe, _ := ecdh.X25519().NewPrivateKey(make([]byte, len(key))) // fails only on the length
	public, _ := ecdh.X25519().NewPublicKey(key[:])
	_, err := probe.ECDH(public)
	return err == nil
}

// signed is what the signature covers. It is binary so that no two readers of
// JSON can disagree about it.
func (c *Cluster) signed() []byte {
	b := append([]byte(ClusterFormat+"\x00"), c.Authority[:]...)
	b = codec.U32(codec.U32(codec.Bytes(b, c.Name), c.Version), c.RetentionDays)
	b = codec.Uvarint(b, len(c.Servers))
	for _, s := range c.Servers {
		b = codec.Uvarint(codec.Bytes(codec.Bytes(b, s.Address), s.Site), len(s.Keys))
		for _, g := range s.Keys {
			b = append(append(codec.U32(b, g.Since), g.Sign[:]...), g.Unwrap[:]...)
		}
	}
	b = codec.Uvarint(b, len(c.Revoked))
	for _, k := range c.Revoked {
		b = append(b, k[:]...)
	}
	b = codec.Uvarint(b, len(c.Holds))
	for _, h := range c.Holds {
		b = appendTime(appendTime(codec.Bytes(codec.Bytes(b, h.Name), h.Hosts), h.Since), h.Until)
	}
	if !c.ExpiredBefore.IsZero() || len(c.Allowances) > 0 {
		b = appendTime(b, c.ExpiredBefore)
	}
	for _, allowance := range c.Allowances {
		b = codec.Bytes(b, allowance.Hosts)
		b = codec.I64(b, allowance.BytesPerSecond)
		b = codec.I64(b, allowance.Burst)
	}
	return b
}

// Signed times are whole seconds since 1970, and 0 stands for none.
func appendTime(b []byte, t time.Time) []byte {
	if t.IsZero() {
		return codec.I64(b, 0)
	}
	return codec.I64(b, t.Unix())
}

func readTime(r *codec.Reader) time.Time {
	s := r.I64()
	if s == 0 {
		return time.Time{}
	}
	t := time.Unix(s, 0).UTC()
	if s < 0 || checkTime(t) != nil {
		r.Fail()
	}
	return t
}

func checkTime(t time.Time) error {
	if !t.IsZero() && (t.Unix() <= 0 || t.Unix() >= 1<<37 || t.Nanosecond() != 0) {
		return fmt.Errorf("bad time %s: use whole seconds after 1970", t)
	}
	return nil
}

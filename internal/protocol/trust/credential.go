package trust

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// Why a credential is not accepted.
var (
	ErrForeign = errors.New("not signed by this cluster's authority: check that the identity and the cluster file belong together")
	ErrExpired = errors.New("expired: ask the authority for a new one")
	ErrRevoked = errors.New("revoked by the authority: make new keys and ask for a new one")
)

// MaxGrantHosts bounds the patterns in one grant.
const MaxGrantHosts = 4096

// MaxLives bounds the lives of one host. Nobody reads an enrollment beyond it, so a
// statement always has room for all the lives that a server holds.
const MaxLives = 1 << 12

func checkLife(life uint32) error {
	if life == 0 || life > MaxLives {
		return fmt.Errorf("lives count from 1 to %d", MaxLives)
	}
	return nil
}

// An Enrollment starts one life of a host.
type Enrollment struct {
	Cluster  ClusterID
	Host     string
	Life     uint32    // from 1
	Root     Key       // of the tree of checkpoint keys
	Link     Key       // the host's TLS key
	NotAfter time.Time // when it may no longer write; zero for never
	// Registrar is zero if the authority has signed it. A registrar's enrollment has no end, and this takes the place of that in the encoding.
	Registrar RegistrarID
	// These are what the Cluster's methods of the same names gave for the host when the life began.
	TimesRevoked  uint32
	OrdersDigest  OrdersDigest
	NeededVersion uint32

	Signature Signature
}

// LifeName returns e's host and the number of its life.
func (e *Enrollment) LifeName() LifeName { return LifeName{Host: e.Host, Life: e.Life} }

// IsRegistrars reports whether e claims to be a registrar's, and not the authority's.
func (e *Enrollment) IsRegistrars() bool { return e.Registrar != 0 }

// appendLife appends the fields that say whose life it is.
func (e *Enrollment) appendLife(b []byte) []byte {
	b = append(b, e.Cluster[:]...)
	b = codec.Bytes(b, e.Host)
	b = codec.U32(b, e.Life)
	b = append(b, e.Root[:]...)
	return append(b, e.Link[:]...)
}

func (e *Enrollment) appendBody(b []byte) []byte {
	b = e.appendLife(b)
	if e.IsRegistrars() {
		b = codec.U64(b, uint64(e.Registrar))
	} else {
		b = appendTime(b, e.NotAfter)
	}
	b = codec.U32(b, e.TimesRevoked)
	b = append(b, e.OrdersDigest[:]...)
	return codec.U32(b, e.NeededVersion)
}

func (e *Enrollment) signed() []byte { return e.appendBody([]byte("shardwitness/2 enrollment\x00")) }

// Sign signs e for cluster c.
func (e *Enrollment) Sign(c *Cluster, authority ed25519.PrivateKey) error {
	if err := checkLife(e.Life); err != nil {
		return err
	}
	e.Cluster = c.ID()
	e.Signature = Sign(authority, e.signed())
	return errors.Join(CheckName(e.Host), CheckTime(e.NotAfter), e.Verify(c))
}

// Verify checks that c's authority signed e, or a registrar that covers its host. That stays
// true for ever: neither expiry nor revocation voids what the host wrote before.
//
// A registrar's thief can sign a rival of any life that it covers. So what is
// sealed under a registrar's enrollment also needs the servers' word (R49).
func (e *Enrollment) Verify(c *Cluster) error {
	_, err := e.Issuer(c)
	return err
}

// Issuer is Verify, and returns the registrar that has signed e, or nil if the authority has.
func (e *Enrollment) Issuer(c *Cluster) (*Registrar, error) {
	if e.Cluster != c.ID() {
		return nil, fmt.Errorf("enrollment of %s is %w", e.Host, ErrForeign)
	}
	registrar, err := c.signerOf(e.Registrar, e.Host, e.signed(), e.Signature)
	if err != nil {
		return nil, fmt.Errorf("enrollment of %s is %w", e.Host, err)
	}
	return registrar, nil
}

// InForce checks that a verified enrollment may still write.
func (e *Enrollment) InForce(c *Cluster, now time.Time) error {
	if err := inForce(e.IsRevoked(c), e.NotAfter, now); err != nil {
		return fmt.Errorf("enrollment of %s, life %d, is %w", e.Host, e.Life, err)
	}
	return nil
}

// Renews reports whether e is an edition of the same life as old, with a later end.
// It checks no signature.
func (e *Enrollment) Renews(old *Enrollment) bool {
	if old.NotAfter.IsZero() {
		return false
	}
	endsLater := e.NotAfter.IsZero() || e.NotAfter.After(old.NotAfter)
	return endsLater && e.Digest() == old.Digest()
}

// Append appends e's encoding.
func (e *Enrollment) Append(b []byte) []byte { return append(e.appendBody(b), e.Signature[:]...) }

// Read decodes e.
func (e *Enrollment) Read(r *codec.Reader) {
	r.Fill(e.Cluster[:])
	e.Host, e.Life = ReadName(r), r.U32()
	r.Fill(e.Root[:])
	r.Fill(e.Link[:])
	e.readEndOrRegistrar(r)
	e.TimesRevoked = r.U32()
	r.Fill(e.OrdersDigest[:])
	e.NeededVersion = r.U32()
	r.Fill(e.Signature[:])
	if checkLife(e.Life) != nil {
		r.Fail()
	}
}

func (e *Enrollment) readEndOrRegistrar(r *codec.Reader) {
	value := r.U64()
	if value >= registrarBit {
		e.NotAfter, e.Registrar = time.Time{}, RegistrarID(value)
		return
	}
	e.NotAfter, e.Registrar = timeOfSeconds(r, int64(value)), 0
}

// A Grant lets the holder of a TLS key read some hosts until a time.
type Grant struct {
	Cluster  ClusterID
	Holder   string
	Link     Key
	Hosts    []string // names, in which * stands for any characters
	NotAfter time.Time
	Narrowing
	Signature Signature
}

// A Narrowing takes something away from a grant (R40). The zero one takes nothing.
type Narrowing struct {
	Since     time.Time // it opens no epoch from before
	Until     time.Time // nor one from after
	NoEntries bool      // it opens no epoch at all, and signs no evidence
}

// What a narrow grant opens, in its encoding.
const (
	opensNothing = iota
	opensSince
	opensPeriod // and its end follows
)

func (n Narrowing) isNarrow() bool { return n.NoEntries || n.HasPeriod() }

// HasPeriod reports whether the entries that the grant opens have a beginning or an end of their own.
func (n Narrowing) HasPeriod() bool { return !n.Since.IsZero() || !n.Until.IsZero() }

func (n Narrowing) appendNarrowing(b []byte) []byte {
	b = appendTime(b, n.Since)
	switch {
	case n.NoEntries:
		return append(b, opensNothing)
	case n.Until.IsZero():
		return append(b, opensSince)
	}
	return appendTime(append(b, opensPeriod), n.Until)
}

func readNarrowing(r *codec.Reader) (n Narrowing) {
	n.Since = readTime(r)
	opens := r.U8(opensPeriod)
	n.NoEntries = opens == opensNothing
	if opens == opensPeriod {
		n.Until = readTime(r)
	}
	if !n.isNarrow() || opens == opensPeriod && n.Until.IsZero() {
		r.Fail() // it has another encoding
	}
	return n
}

// CoversEpochSince reports whether an epoch is late enough, by a server's date or its host's, in microseconds.
func (n Narrowing) CoversEpochSince(date int64) bool {
	return n.Since.IsZero() || date >= n.Since.UnixMicro()
}

func (g *Grant) appendBody(b []byte) []byte {
	b = append(codec.Bytes(append(b, g.Cluster[:]...), g.Holder), g.Link[:]...)
	b = codec.Uvarint(b, len(g.Hosts))
	for _, h := range g.Hosts {
		b = codec.Bytes(b, h)
	}
	b = appendTime(b, g.NotAfter)
	if g.isNarrow() {
		b = g.appendNarrowing(b)
	}
	return b
}

func (g *Grant) signed() []byte {
	if g.isNarrow() {
		return g.appendBody([]byte("shardwitness/2 narrow grant\x00"))
	}
	return g.appendBody([]byte("shardwitness/2 grant\x00"))
}

// CheckOpens says why g may open no entry, if that is so.
func (g *Grant) CheckOpens() error {
	if g.NoEntries {
		return fmt.Errorf("the grant of %s is only for watching, and opens no entries: ask the authority for one that does", g.Holder)
	}
	return nil
}

// Sign signs g for cluster c.
func (g *Grant) Sign(c *Cluster, authority ed25519.PrivateKey) error {
	if g.NotAfter.IsZero() || len(g.Hosts) > MaxGrantHosts {
		return fmt.Errorf("a grant needs an end, and names at most %d hosts or patterns", MaxGrantHosts)
	}
	g.Cluster = c.ID()
	g.Signature = Sign(authority, g.signed())
	errs := []error{CheckName(g.Holder), CheckTime(g.NotAfter), CheckTime(g.Since), CheckTime(g.Until), g.Verify(c)}
	for _, h := range g.Hosts {
		errs = append(errs, CheckPattern(h))
	}
	return errors.Join(errs...)
}

// Verify checks that c's authority signed g.
func (g *Grant) Verify(c *Cluster) error {
	if g.Cluster != c.ID() || !c.Authority.Signed(g.signed(), g.Signature) {
		return fmt.Errorf("grant of %s is %w", g.Holder, ErrForeign)
	}
	return nil
}

// IsRevoked reports whether the authority has revoked g: by its key, or by its holder's name.
func (g *Grant) IsRevoked(c *Cluster) bool {
	return c.IsRevoked(g.Link) || slices.Contains(c.RevokedHolders, g.Holder)
}

// InForce checks that a verified grant may still be used.
func (g *Grant) InForce(c *Cluster, now time.Time) error {
	if err := inForce(g.IsRevoked(c), g.NotAfter, now); err != nil {
		return fmt.Errorf("grant of %s is %w", g.Holder, err)
	}
	return nil
}

// Covers reports whether g names host.
func (g *Grant) Covers(host string) bool { return MatchesAny(g.Hosts, host) }

// MatchesAny reports whether one of some patterns matches host.
func MatchesAny(patterns []string, host string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return matches(pattern, host) })
}

// CoversEpochReceived reports whether g covers an epoch that servers first received
// at a time, in microseconds (R28). A server whose clock was set back would
// otherwise give an ended grant all that has been written since.
func (g *Grant) CoversEpochReceived(received int64) bool {
	isAfterItsPeriod := !g.Until.IsZero() && received > g.Until.UnixMicro()
	return received <= g.NotAfter.UnixMicro() && !isAfterItsPeriod
}

// Append appends g's encoding.
func (g *Grant) Append(b []byte) []byte { return append(g.appendBody(b), g.Signature[:]...) }

// Read decodes g, after which r must have nothing more.
func (g *Grant) Read(r *codec.Reader) {
	r.Fill(g.Cluster[:])
	g.Holder = ReadName(r)
	r.Fill(g.Link[:])
	g.Hosts = make([]string, r.Count(MaxGrantHosts, 2))
	for i := range g.Hosts {
		g.Hosts[i] = r.String(MaxName)
	}
	g.NotAfter = readTime(r)
	g.Narrowing = Narrowing{}
	if r.Len() > len(g.Signature) {
		g.Narrowing = readNarrowing(r)
	}
	r.Fill(g.Signature[:])
}

// ReadName decodes a name that passes CheckName.
func ReadName(r *codec.Reader) string {
	name := r.String(MaxName)
	if CheckName(name) != nil {
		r.Fail()
		return ""
	}
	return name
}

// CheckPattern admits a name in which * stands for any characters.
func CheckPattern(pattern string) error {
	if CheckName(strings.ReplaceAll(pattern, "*", "x")) != nil {
		return fmt.Errorf("bad host pattern %q: use a host name, with * for any characters", pattern)
	}
	return nil
}

func matches(pattern, host string) bool {
	ok, err := path.Match(pattern, host)
	return ok && err == nil
}

func inForce(isRevoked bool, notAfter, now time.Time) error {
	switch {
	case isRevoked:
		return ErrRevoked
	case !notAfter.IsZero() && now.After(notAfter):
		return ErrExpired
	}
	return nil
}

// EdgeOfAGrant is how much wider a grant's period is than was asked, at each end. To prove a window's edge, a rebuild opens the epoch beyond it.
const EdgeOfAGrant = 3 * time.Minute

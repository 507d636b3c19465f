package trust_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// fullCluster uses every field of the file.
func fullCluster(t testing.TB) (*fixture.World, *trust.Cluster) {
	w := fixture.New()
	c := w.Cluster.Successor()
	fresh := fixture.New().Cluster.Servers[0].Current()
	fresh.Since = 2
	c.Servers[4].Keys = append(c.Servers[4].Keys, fresh)
	c.Revoked = []trust.Key{{7}}
	c.Holds = []trust.Hold{{Name: "case", Hosts: "web-*", Since: time.Unix(1e9, 0).UTC(), Until: time.Unix(2e9, 0).UTC()}}
	c.Purges = []trust.Purge{{Host: "db-1", Life: 2, FromEpoch: 7, Ordered: time.Unix(2e9, 0).UTC()}}
	if err := c.Sign(w.Authority); err != nil {
		t.Fatal(err)
	}
	return w, c
}

func TestNoByteOfAClusterFileCanChangeItsMeaning(t *testing.T) {
	_, c := fullCluster(t)
	file := slices.Clone(c.Marshal())
	if got, err := trust.ParseCluster(file); err != nil || !reflect.DeepEqual(got, c) {
		t.Fatalf("the file came back changed (%v)", err)
	}
	for i := range file {
		file[i] ^= 1
		if _, err := trust.ParseCluster(file); err == nil {
			t.Fatalf("byte %d can be changed: %s", i, file[max(i-20, 0):i+1])
		}
		file[i] ^= 1
	}
	for name, edit := range map[string]func(*trust.Cluster){
		"a revocation dropped": func(c *trust.Cluster) { c.Revoked = nil },
		"a purge dropped":      func(c *trust.Cluster) { c.Purges = nil },
		"a hold dropped":       func(c *trust.Cluster) { c.Holds = nil },
		"a hold's end dropped": func(c *trust.Cluster) { c.Holds[0].Until = time.Time{} },
		"a re-keying undone":   func(c *trust.Cluster) { c.Servers[4].Keys = c.Servers[4].Keys[:1] },
		"servers swapped":      func(c *trust.Cluster) { slices.Reverse(c.Servers) },
	} {
		forged := c.Successor()
		forged.Version, forged.Signature = c.Version, c.Signature
		edit(forged)
		if _, err := trust.ParseCluster(forged.Marshal()); !errors.Is(err, trust.ErrTampered) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := trust.ParseCluster(append(file, "{}"...)); err == nil {
		t.Error("text after the end was accepted")
	}
}

func TestAnotherAuthorityMakesAnotherCluster(t *testing.T) {
	w := fixture.New()
	usurped := w.Cluster.Successor()
	if err := usurped.Sign(fixture.New().Authority); err != nil {
		t.Fatal(err)
	}
	_, grant := w.Investigator("*")
	if usurped.Supersedes(w.Cluster) || w.Cluster.Supersedes(w.Cluster) ||
		!errors.Is(w.Enroll("web-1", 1).Enrollment.Verify(usurped), trust.ErrForeign) || !errors.Is(grant.Verify(usurped), trust.ErrForeign) {
		t.Fatal("a file signed again by someone else passes for the real one")
	}
}

func TestTheAuthorityRefusesAnUnsoundLayout(t *testing.T) {
	w, good := fullCluster(t)
	for name, edit := range map[string]func(*trust.Cluster){
		"nine servers":             func(c *trust.Cluster) { c.Servers = c.Servers[:9] },
		"one address twice":        func(c *trust.Cluster) { c.Servers[1].Address = c.Servers[0].Address },
		"one signing key twice":    func(c *trust.Cluster) { c.Servers[1].Keys[0].Sign = c.Servers[0].Keys[0].Sign },
		"a retired key reused":     func(c *trust.Cluster) { c.Servers[1].Keys[0].Unwrap = c.Servers[4].Keys[0].Unwrap },
		"a key from the future":    func(c *trust.Cluster) { c.Servers[4].Keys[1].Since = 9 },
		"no keys":                  func(c *trust.Cluster) { c.Servers[2].Keys = nil },
		"no unwrap key":            func(c *trust.Cluster) { c.Servers[2].Keys[0].Unwrap = trust.Key{} },
		"an unwrap key of order 4": func(c *trust.Cluster) { c.Servers[2].Keys[0].Unwrap = trust.Key{1} },
		"no retention":             func(c *trust.Cluster) { c.RetentionDays = 0 },
		"an allowance of nothing":  func(c *trust.Cluster) { c.Allowances[0].BytesPerSecond = 0 },
		"a burst below one batch":  func(c *trust.Cluster) { c.Allowances[0].Burst = 1 << 20 },
		"one pattern twice":        func(c *trust.Cluster) { c.Allowances = append(c.Allowances, c.Allowances[0]) },
		"a purge from epoch 0":     func(c *trust.Cluster) { c.Purges[0].FromEpoch = 0 },
		"one life purged twice":    func(c *trust.Cluster) { c.Purges = append(c.Purges, c.Purges[0]) },
		"an unsigned fraction":     func(c *trust.Cluster) { c.Holds[0].Since = time.Unix(1e9, 1) },
	} {
		c := good.Successor()
		if edit(c); c.Sign(w.Authority) == nil {
			t.Errorf("%s was signed", name)
		}
	}
}

func TestRetiredKeysCountOnlyForTheirOwnVersions(t *testing.T) {
	s := trust.Server{Keys: []trust.Generation{{Since: 1}, {Since: 3}, {Since: 4}}}
	for version, want := range []int{3, 3, 3, 2, 1, 1} {
		if got := len(s.From(uint32(version))); got != want {
			t.Errorf("version %d: %d generations, want %d", version, got, want)
		}
	}
}

type credential interface {
	Append([]byte) []byte
	Read(*codec.Reader)
	Verify(*trust.Cluster) error
}

func TestNoByteOfACredentialCanBeChanged(t *testing.T) {
	w := fixture.New()
	_, grant := w.Investigator("web-*", "db-1")
	for good, scratch := range map[credential]credential{w.Enroll("web-1", 1).Enrollment: new(trust.Enrollment), grant: new(trust.Grant)} {
		for i := -1; i < len(good.Append(nil)); i++ {
			b := good.Append(nil)
			if i >= 0 {
				b[i] ^= 1
			}
			r := codec.NewReader(b)
			if scratch.Read(r); (r.Done() == nil && scratch.Verify(w.Cluster) == nil) != (i < 0) {
				t.Fatalf("%T, with byte %d changed: wrong answer", good, i)
			}
		}
	}
}

func TestExpiryAndRevocationStopUseAndVoidNothing(t *testing.T) {
	w := fixture.New()
	e := w.Enroll("web-1", 1).Enrollment
	_, g := w.Investigator("*")
	next := w.Cluster.Successor()
	next.Revoked = []trust.Key{e.Link, g.Link}
	now, late := g.NotAfter, g.NotAfter.Add(time.Second)
	for i, c := range []struct{ got, want error }{
		{e.InForce(w.Cluster, late), nil}, {g.InForce(w.Cluster, now), nil}, {g.InForce(w.Cluster, late), trust.ErrExpired},
		{e.InForce(next, now), trust.ErrRevoked}, {g.InForce(next, now), trust.ErrRevoked}, {e.Verify(next), nil},
	} {
		if !errors.Is(c.got, c.want) {
			t.Errorf("case %d: %v, want %v", i, c.got, c.want)
		}
	}
}

func TestNamesAndPatterns(t *testing.T) {
	for _, name := range []string{"", ".", "..", "-rf", "a/b", "a b", "a\x1b[2J", "é", "a*", strings.Repeat("a", trust.MaxName+1)} {
		if trust.CheckName(name) == nil {
			t.Errorf("%q passes as a name", name)
		}
	}
	for _, pattern := range []string{"", "web-?", "[a-z]", "a\\b"} {
		if trust.CheckPattern(pattern) == nil {
			t.Errorf("%q passes as a pattern", pattern)
		}
	}
	g := trust.Grant{Hosts: []string{"web-*", "db.1"}}
	for host, want := range map[string]bool{"web-1": true, "web-": true, "db.1": true, "web": false, "xweb-1": false, "dbx1": false, "db.10": false} {
		if g.Covers(host) != want {
			t.Errorf("%s: want %v", host, want)
		}
	}
}

func FuzzParseCluster(f *testing.F) {
	_, c := fullCluster(f)
	f.Add(c.Marshal())
	fuzz.Run(f, func(t *testing.T, file []byte) {
		if c, err := trust.ParseCluster(file); err == nil {
			if _, err := trust.ParseCluster(c.Marshal()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzCredentials(f *testing.F) {
	w := fixture.New()
	_, grant := w.Investigator("web-*", "db-1")
	f.Add(grant.Append(nil))
	f.Add(w.Enroll("web-1", 1).Enrollment.Append(nil))
	fuzz.Run(f, func(t *testing.T, b []byte) {
		for _, c := range []credential{new(trust.Enrollment), new(trust.Grant)} {
			r := codec.NewReader(b)
			if c.Read(r); r.Done() == nil && !bytes.Equal(c.Append(nil), b) {
				t.Fatalf("%T has a second encoding", c)
			}
		}
	})
}

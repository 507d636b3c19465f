package trust_test

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A signer is an authority that signs a successor of any file, as a restored one does.
type signer struct {
	*fixture.World
	t *testing.T
}

func newSigner(t *testing.T) signer { return signer{fixture.New(), t} }

func (s signer) sign(c *trust.Cluster) *trust.Cluster {
	s.t.Helper()
	if err := c.Sign(s.Authority); err != nil {
		s.t.Fatal(err)
	}
	parsed, err := trust.ParseCluster(c.Marshal())
	if err != nil {
		s.t.Fatal(err)
	}
	return parsed
}

// amend signs one version for each change.
func (s signer) amend(c *trust.Cluster, changes ...func(*trust.Cluster)) *trust.Cluster {
	s.t.Helper()
	for _, change := range changes {
		next := c.Successor()
		change(next)
		c = s.sign(next)
	}
	return c
}

func (s signer) join(ours, theirs *trust.Cluster) *trust.Cluster {
	s.t.Helper()
	joined, err := trust.Join(ours, theirs, theirs.Digest().Short())
	if err != nil {
		s.t.Fatal(err)
	}
	return s.sign(joined)
}

func randomKey() (key trust.Key) {
	rand.Read(key[:])
	return key
}

func revokeSomeone(c *trust.Cluster) { c.Revoked = append(c.Revoked, randomKey()) }

// rekey returns a change that gives a server the same new keys each time that it is made.
func rekey(server int) func(*trust.Cluster) {
	sign, unwrap := randomKey(), randomKey()
	return func(c *trust.Cluster) {
		fresh := trust.Generation{Since: c.Version, Sign: sign, Unwrap: unwrap}
		c.Servers[server].Keys = append(c.Servers[server].Keys, fresh)
	}
}

func TestAFileComesIntoForceOnlyIfItNamesTheOneThatIs(t *testing.T) {
	s := newSigner(t)
	first := s.Cluster
	inForce := s.amend(first, revokeSomeone, rekey(9))
	lower := s.amend(first, revokeSomeone)
	same := s.amend(lower, revokeSomeone)
	higher := s.amend(same, revokeSomeone)

	known := trust.Known{Own: first}.With(inForce)
	for _, forgetful := range []*trust.Cluster{lower, same, higher} {
		shown, err := known.Parse(forgetful.Marshal())
		if err != nil {
			t.Fatalf("version %d of another branch goes unnoticed: %v", forgetful.Version, err)
		}
		known = known.With(shown)
		if known.Own != inForce || !slices.Equal(known.Others, []*trust.Cluster{shown}) {
			t.Fatalf("after version %d of another branch, version %d is in force, beside %d others", shown.Version, known.Own.Version, len(known.Others))
		}
	}
	for _, old := range []*trust.Cluster{first, inForce, lower, higher} {
		if _, err := known.Parse(old.Marshal()); !errors.Is(err, trust.ErrNotNewer) {
			t.Errorf("version %d is parsed again: %v", old.Version, err)
		}
	}

	known = known.With(s.amend(inForce, revokeSomeone))
	if known.Own.Version != 4 || len(known.Others) != 1 {
		t.Error("a step on its own branch is not taken, or makes it forget the other")
	}
	joined := s.join(higher, known.Own)
	if known = known.With(joined); known.Own != joined || len(known.Others) != 0 {
		t.Error("the join is not taken, or leaves another branch behind")
	}
}

func TestARestartUndoesNothing(t *testing.T) {
	s := newSigner(t)
	kept := s.amend(s.Cluster, rekey(9))
	later := s.amend(kept, revokeSomeone)
	forgetful := s.amend(s.Cluster, revokeSomeone, revokeSomeone)
	for name, test := range map[string]struct {
		given  *trust.Cluster
		kept   []byte
		want   *trust.Cluster
		others int
	}{
		"an earlier file":     {s.Cluster, kept.Marshal(), kept, 0},
		"a later file":        {later, kept.Marshal(), later, 0},
		"another branch":      {forgetful, kept.Marshal(), kept, 1},
		"no copy":             {later, nil, later, 0},
		"a damaged copy":      {s.Cluster, kept.Marshal()[:500], s.Cluster, 0},
		"another's old spool": {later, fixture.New().Cluster.Marshal(), later, 0},
	} {
		got := trust.Resume(test.given, test.kept)
		if got.Own.Digest() != test.want.Digest() || len(got.Others) != test.others {
			t.Errorf("%s: version %d is in force, beside %d others", name, got.Own.Version, len(got.Others))
		}
	}
}

func TestAJoinKeepsTheOrdersOfBothBranches(t *testing.T) {
	s := newSigner(t)
	purge := func(host string, from uint32) trust.Purge {
		return trust.Purge{Host: host, Life: 1, Enrollment: trust.Digest{host[0]}, FromEpoch: from, Ordered: time.Unix(2e9, 0).UTC()}
	}
	holds := []trust.Hold{{Name: "case", Hosts: "db-*"}, {Name: "case", Hosts: "web-*"}}
	a := s.amend(s.Cluster, revokeSomeone, func(c *trust.Cluster) {
		c.RetentionDays = 365
		c.Holds = holds[:1]
		c.Purges = []trust.Purge{purge("mail", 9), purge("dns", 4)}
	})
	b := s.amend(s.Cluster, revokeSomeone, revokeSomeone, func(c *trust.Cluster) {
		c.Holds = holds[1:]
		c.Purges = []trust.Purge{purge("mail", 5)}
		c.Servers[2].Address = "moved.invalid:7400"
	})

	for _, pair := range [][2]*trust.Cluster{{a, b}, {b, a}} {
		theirs := pair[1]
		joined := s.join(pair[0], theirs)
		if !joined.Supersedes(a) || !joined.Supersedes(b) || !joined.Supersedes(s.Cluster) {
			t.Error("the join does not supersede both branches and their common past")
		}
		if joined.RetentionDays != 365 || len(joined.Revoked) != 3 || len(joined.Holds) != 2 {
			t.Errorf("it has %d days, %d revocations and the holds %v", joined.RetentionDays, len(joined.Revoked), joined.Holds)
		}
		if len(joined.Purges) != 2 || !slices.Contains(joined.Purges, purge("mail", 5)) {
			t.Errorf("it has the purges %v", joined.Purges)
		}
		if joined.Servers[2].Address != theirs.Servers[2].Address {
			t.Errorf("server 2 is at %s", joined.Servers[2].Address)
		}
	}
}

func TestAJoinSuspendsOnlyWhatTheHoldingBranchHasNotPurgedItself(t *testing.T) {
	s := newSigner(t)
	purgeFrom := func(epoch uint32) func(*trust.Cluster) {
		order := trust.Purge{Host: "web-1", Life: 1, Enrollment: trust.Digest{1}, FromEpoch: epoch, Ordered: time.Unix(2e9, 0).UTC()}
		return func(c *trust.Cluster) { c.Purges = []trust.Purge{order} }
	}
	hold := func(c *trust.Cluster) { c.Holds = []trust.Hold{{Name: "case", Hosts: "web-*"}} }
	purging := s.amend(s.Cluster, revokeSomeone, purgeFrom(5))
	for name, test := range map[string]struct {
		holding *trust.Cluster
		want    uint32
	}{
		"it has purged nothing":  {s.amend(s.Cluster, hold), trust.Suspended},
		"it has purged less":     {s.amend(s.Cluster, purgeFrom(9), hold), 9},
		"it has purged the same": {s.amend(s.Cluster, purgeFrom(5), hold), 5},
	} {
		for _, joined := range []*trust.Cluster{s.join(purging, test.holding), s.join(test.holding, purging)} {
			if len(joined.Purges) != 1 || joined.Purges[0].FromEpoch != test.want {
				t.Errorf("%s: the purges are %v", name, joined.Purges)
			}
		}
	}
}

func counts(c *trust.Cluster, key trust.Key, version uint32) bool {
	return slices.ContainsFunc(c.Servers[0].From(version), func(g trust.Generation) bool { return g.Sign == key })
}

// Each branch re-keys server 0 at random, partly with the same keys as the other.
func TestAJoinKeepsEveryReceiptGoodAndNoRetiredKeyInForce(t *testing.T) {
	s := newSigner(t)
	dice := mathrand.New(mathrand.NewPCG(1, 2))
	for round := range 60 {
		rekeyings := []func(*trust.Cluster){rekey(0), rekey(0), rekey(0)}
		var branches [2]*trust.Cluster
		for i := range branches {
			branches[i] = s.amend(s.Cluster, revokeSomeone)
			for _, rekeying := range rekeyings {
				for _, change := range []func(*trust.Cluster){revokeSomeone, rekeying} {
					if dice.IntN(2) == 0 {
						branches[i] = s.amend(branches[i], change)
					}
				}
			}
		}
		for _, running := range []*trust.Cluster{branches[0], branches[1], s.Cluster} {
			joined, err := trust.Join(branches[0], branches[1], running.Digest().Short())
			if err == nil {
				err = checkJoinedKeys(s.sign(joined), branches, running)
			}
			if err != nil {
				t.Fatalf("round %d: %v", round, err)
			}
		}
	}
}

func checkJoinedKeys(joined *trust.Cluster, branches [2]*trust.Cluster, running *trust.Cluster) error {
	inForce := joined.Servers[0].Current().Sign
	for _, branch := range branches {
		for _, g := range branch.Servers[0].Keys {
			if g.Sign == inForce && g != branch.Servers[0].Current() {
				return errors.New("a retired key is in force again")
			}
			for version := uint32(1); version <= joined.Version; version++ {
				countedOn := func(c *trust.Cluster) bool { return version <= c.Version && counts(c, g.Sign, version) }
				wasRetired := counts(running, g.Sign, 1) && !counts(running, g.Sign, version)
				want := g.Sign == inForce || slices.ContainsFunc(branches[:], countedOn) && !wasRetired
				if got := counts(joined, g.Sign, version); got != want {
					return fmt.Errorf("that a key counts at version %d is %t", version, got)
				}
			}
		}
	}
	return nil
}

func TestAJoinAsksWhichFileTheServersHaveOnlyIfThatMatters(t *testing.T) {
	s := newSigner(t)
	forgetful := s.amend(s.Cluster, revokeSomeone)
	if _, err := trust.Join(forgetful, s.amend(s.Cluster, revokeSomeone, rekey(3)), trust.ShortDigest{}); err != nil {
		t.Errorf("with a re-keying beyond the other branch's versions: %v", err)
	}
	for _, named := range []trust.ShortDigest{{}, {1}} {
		if _, err := trust.Join(forgetful, s.amend(s.Cluster, rekey(3)), named); !errors.Is(err, trust.ErrWhichBranch) {
			t.Errorf("with a re-keying at a version that both have: %v", err)
		}
	}
}

func TestBranchesThatRetireEachOthersKeysAreJoinedAfterARekeying(t *testing.T) {
	s := newSigner(t)
	first, second := rekey(3), rekey(3)
	ours, theirs := s.amend(s.Cluster, first, second), s.amend(s.Cluster, second, first)
	if _, err := trust.Join(ours, theirs, theirs.Digest().Short()); err == nil {
		t.Fatal("a retired key came back into force")
	}
	ours = s.amend(ours, rekey(3))
	if s.join(ours, theirs).Servers[3].Current().Sign != ours.Servers[3].Current().Sign {
		t.Error("the fresh key is not in force")
	}
}

func TestTheKeysDigestNamesTheLastFileThatChangedKeys(t *testing.T) {
	s := newSigner(t)
	rekeyed := s.amend(s.Cluster, revokeSomeone, rekey(9))
	later := s.amend(rekeyed, revokeSomeone, revokeSomeone)
	sameKeys := s.join(s.amend(rekeyed, revokeSomeone), later)
	otherKeys := s.join(s.amend(s.Cluster, rekey(2)), later)
	for name, test := range map[string]struct{ file, want *trust.Cluster }{
		"the first file":          {s.Cluster, s.Cluster},
		"no re-keying yet":        {s.amend(s.Cluster, revokeSomeone), s.Cluster},
		"a re-keying":             {rekeyed, rekeyed},
		"after it":                {later, rekeyed},
		"a join of the same keys": {sameKeys, rekeyed},
		"a join of other keys":    {otherKeys, otherKeys},
		"after that join":         {s.amend(otherKeys, revokeSomeone), otherKeys},
	} {
		if test.file.KeysDigest() != test.want.Digest() {
			t.Errorf("%s: it is not the digest of version %d", name, test.want.Version)
		}
	}
}

func TestTenYearsOfDailyChangesKeepTheFileSmall(t *testing.T) {
	s := newSigner(t)
	old := s.Cluster.Successor()
	old.Replaces = make([]trust.ShortDigest, 3650)
	for day := range old.Replaces {
		binary.BigEndian.PutUint64(old.Replaces[day][:], uint64(day))
	}
	old = s.sign(old)
	if size := len(old.Marshal()); size > 100<<10 {
		t.Errorf("it has %d bytes", size)
	}
	stranger := s.Cluster.Digest()
	if allocations := testing.AllocsPerRun(10, func() { old.Includes(stranger) }); allocations > 0 {
		t.Errorf("a look-up allocates %v times", allocations)
	}
}

func TestAJoinBringsNoRevokedRelayBack(t *testing.T) {
	s := newSigner(t)
	relay := func(name, address string) trust.Relay {
		return trust.Relay{Name: name, Address: address, Site: "site", Key: randomKey()}
	}
	list := func(relays ...trust.Relay) func(*trust.Cluster) {
		return func(c *trust.Cluster) { c.Relays = append(c.Relays, relays...) }
	}
	stolen, ours, theirs := relay("stolen", "a:1"), relay("ours", "b:1"), relay("theirs", "c:1")
	base := s.amend(s.Cluster, list(stolen))
	revoke := func(c *trust.Cluster) {
		c.Relays = nil
		c.Revoked = append(c.Revoked, stolen.Key)
	}
	ourBranch := s.amend(base, revoke, list(ours, relay("theirs", "d:1"), relay("at-their-address", "c:1")))
	theirBranch := s.amend(base, list(theirs))

	joined := s.join(ourBranch, theirBranch)
	if want := []trust.Relay{theirs, ours}; !slices.Equal(joined.Relays, want) {
		t.Errorf("the join has the relays %+v, want %+v", joined.Relays, want)
	}
	if _, isListed := s.join(theirBranch, ourBranch).RelayOf(stolen.Key); isListed {
		t.Error("the revoked relay is back")
	}
}

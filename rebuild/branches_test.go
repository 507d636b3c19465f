package rebuild

import (
	"errors"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// withFile returns a bundle's first record, with another cluster file in it.
func (s *script) withFile(t *testing.T, first *record, file *trust.Cluster) *record {
	params, err := parseParameters(s.World.Cluster, first.body)
	check(t, err)
	params.Cluster = file
	return &record{kind: recordParameters, body: appendParameters(nil, &params)}
}

func fileRecord(file *trust.Cluster) *record {
	return &record{kind: recordClusterFile, body: file.Marshal()}
}

// naming returns a bundle in which the statements of the first few servers name a file.
func (s *script) naming(all []*record, servers uint8, file *trust.Cluster) []*record {
	all = slices.Clone(all)
	for i, r := range all {
		if r.kind != recordStatement {
			continue
		}
		var statement chain.Statement
		statement.Read(codec.NewReader(r.body))
		if statement.Server < servers {
			statement.ClusterDigest = file.Digest()
			statement.Sign(file.ID(), s.World.Servers[statement.Server].Link())
			all[i] = &record{kind: recordStatement, body: statement.Append(nil)}
		}
	}
	return all
}

func (s *script) verifies(t *testing.T, want string, parts ...[]*record) {
	t.Helper()
	o, err := s.verify(t, s.forge(t, slices.Concat(parts...)))
	check(t, err)
	o.is(t, want)
}

func TestAnInvestigatorCannotEditAPurgeOutOfABundle(t *testing.T) {
	t.Parallel()
	s := newScript(fixture.New(), "web-1").epoch(chain.Stop)
	purged := s.purgedFrom(t, 2)
	honest := records(t, purged.run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; purged 7").evidence.Bytes())
	backdated := []*record{s.withFile(t, honest[0], s.World.Cluster)}

	_, err := purged.verify(t, s.forge(t, slices.Concat(backdated, honest[1:])))
	if !errors.Is(err, ErrEvidence) {
		t.Errorf("a bundle without the file that its statements name: %v", err)
	}

	// The file counts wherever it is put, and so does its order.
	var statements, epochs []*record
	for _, r := range honest[1 : len(honest)-1] {
		if r.kind == recordStatement {
			statements = append(statements, r)
		} else {
			epochs = append(epochs, r)
		}
	}
	order, end := []*record{fileRecord(purged.World.Cluster)}, honest[len(honest)-1:]
	nextLife := []*record{{kind: recordBlank, body: slices.Concat(codec.U32(nil, 2), epochs[len(epochs)-1].body[4:])}}
	s.verifies(t, "damaged; valid 1-6; purged 7", backdated, order, statements, epochs, end)
	s.verifies(t, "damaged; valid 1-6; purged 7", backdated, epochs, order, statements, end)
	s.verifies(t, "damaged; valid 1-6; purged 7", backdated, epochs, nextLife, order, statements, end)

	// Nobody else's file will do in its place.
	foreign := []*record{fileRecord(fixture.New().Cluster)}
	_, err = s.verify(t, s.forge(t, slices.Concat(honest[:1], foreign, honest[1:])))
	if !errors.Is(err, ErrEvidence) {
		t.Errorf("a bundle with another authority's file: %v", err)
	}
}

func TestFourServersOnAnotherBranchMakeARebuildIncomplete(t *testing.T) {
	t.Parallel()
	s := newScript(fixture.New(), "web-1").epoch(chain.Stop)
	signed := func(retention uint32) *trust.Cluster {
		next := s.World.Cluster.Successor()
		next.RetentionDays = retention
		check(t, next.Sign(s.World.Authority))
		return next
	}
	ours, theirs, withPurge := signed(100), signed(200), s.purgedFrom(t, 2).World.Cluster
	joined, err := trust.Join(ours, theirs, theirs.Digest().Short())
	check(t, err)
	check(t, joined.Sign(s.World.Authority))
	honest := records(t, s.run(t, chain.Whole, nil).evidence.Bytes())
	first, rest := s.withFile(t, honest[0], ours), honest[1:]

	s.verifies(t, "intact; valid 1-6", []*record{first, fileRecord(theirs)}, s.naming(rest, 3, theirs))
	s.verifies(t, "incomplete; valid 1-6; unavailable 0", []*record{first, fileRecord(theirs)}, s.naming(rest, 4, theirs))
	s.verifies(t, "intact; valid 1-6", []*record{first, fileRecord(theirs), fileRecord(joined)}, s.naming(rest, 10, theirs))
	s.verifies(t, "damaged; valid 1-6; purged 7", []*record{first, fileRecord(withPurge)}, s.naming(rest, 1, withPurge))
}

// Receipts are checked under the first file of a rebuild. If the servers turn out to have
// other keys, their true receipts have counted for nothing, and retired keys' for something.
func TestARekeyingThatComesLateMakesARebuildIncomplete(t *testing.T) {
	t.Parallel()
	before := fixture.New()
	after := rekeyed(t, before)
	s := newScript(before, "web-1").epoch(chain.Stop)
	s.World = after
	honest := records(t, s.run(t, chain.Whole, nil).is(t, "intact; valid 1-6").evidence.Bytes())
	late := []*record{s.withFile(t, honest[0], before.Cluster), fileRecord(after.Cluster)}
	s.verifies(t, "incomplete; valid 1-6; unavailable 0", late, honest[1:])
}

// R34. A restored authority has forgotten a hold, and has signed a purge that only one server shows.
func TestThePurgeOfOneBranchHidesNothingThatAnotherHolds(t *testing.T) {
	t.Parallel()
	s := newScript(fixture.New(), "web-1").epoch(chain.Turn).epoch(chain.Stop)
	signed := func(next *trust.Cluster, holds ...trust.Hold) *trust.Cluster {
		next.Holds = holds
		check(t, next.Sign(s.World.Authority))
		return next
	}
	purging := s.purgedFrom(t, 2).World.Cluster
	holding := signed(s.World.Cluster.Successor(), trust.Hold{Name: "case-1", Hosts: "web-*"})
	holdingOthers := signed(s.World.Cluster.Successor(), trust.Hold{Name: "case-1", Hosts: "db-*"})
	released := signed(holding.Successor())
	heldTooLate := signed(purging.Successor(), holding.Holds...)
	joined, err := trust.Join(purging, holding, trust.ShortDigest{})
	check(t, err)
	check(t, joined.Sign(s.World.Authority))

	honest := records(t, s.run(t, chain.Whole, nil).evidence.Bytes())
	files := func(first *trust.Cluster, others ...*trust.Cluster) []*record {
		all := []*record{s.withFile(t, honest[0], first)}
		for _, other := range others {
			all = append(all, fileRecord(other))
		}
		return all
	}
	rest, last := honest[1:], len(honest)-1
	const spared, purged = "damaged; valid 1-12; purged 13", "damaged; valid 1-6; purged 7"
	s.verifies(t, spared, files(holding, purging), s.naming(rest, 10, holding))
	s.verifies(t, spared, files(s.World.Cluster, purging, holding), rest)
	s.verifies(t, spared, files(purging, joined), rest)
	s.verifies(t, spared, files(holding), honest[1:last], []*record{fileRecord(purging)}, honest[last:])
	s.verifies(t, purged, files(holdingOthers, purging), rest)
	s.verifies(t, purged, files(holding, released, purging), rest)
	s.verifies(t, purged, files(purging, heldTooLate), rest)
}

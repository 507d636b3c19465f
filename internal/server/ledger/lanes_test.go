package ledger

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
)

func TestWhatIsStoredSideBySideKeepsTheOrderOfEachStream(t *testing.T) {
	const parcels, batches = 10, 4
	f := &fleet{bench: newBench(t), share: make([]byte, 64)}
	f.addHosts(parcels * parcel.MaxItems)
	for range parcels * batches {
		f.offerParcel(f.newBurst())
	}
	proposals, _ := f.TakeProposals(nil, nil)
	f.NoteSynced(proposals)
	var ballots []Ballot
	for i := range proposals {
		ballots = append(ballots, proposals[i].Ballot)
	}
	f.NoteAgreed(ballots)
	f.running.Go(func() { f.RunStoring(t.Context()) })
	f.awaitStored(len(f.hosts) * batches)

	if open, unwritten := f.CountOpenVotes(), f.committer.Unwritten(); open != 0 || unwritten != 0 {
		t.Errorf("%d votes are still open, and %d bytes unwritten", open, unwritten)
	}
	for _, host := range f.hosts {
		var spans []chain.Span
		err := f.store.Outlines(host.stream.id, chain.Everything, func(held chain.Outline) error {
			spans = append(spans, held.Spans...)
			return nil
		})
		if err != nil || len(spans) != 1 || spans[0].Tip != host.last.Fingerprint {
			t.Fatalf("of %v, the store has %+v: %v", host.stream.id, spans, err)
		}
		if host.stream.fragments.Load() > 0 {
			t.Fatalf("the batches of %v have overtaken each other", host.stream.id)
		}
	}
}

package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// Offers end in any order, and some never do. None may see its share change, and the boxes stay within their bound.
func TestAWaitingShareKeepsItsBytesWhileBoxesAreUsedAgain(t *testing.T) {
	t.Parallel()
	const boxes = 8
	var from shelf
	from.left.Store(boxes)
	var through desk
	random := rand.New(rand.NewPCG(1, 2))
	type kept struct {
		frame, want []byte
		box         *box
	}
	var waiting []kept
	boxed, unboxed := 0, 0
	for i := range 20_000 {
		share := bytes.Repeat([]byte{byte(i)}, 1+random.IntN(1<<random.IntN(18)))
		record := &store.Record{Share: chain.Share{Data: share}}
		frame, in := through.encode(record, &from)
		waiting = append(waiting, kept{frame: frame, want: store.AppendFrame(nil, record), box: in})
		if waiting[len(waiting)-1].box == nil {
			unboxed++
		} else {
			boxed++
		}
		inUse := map[*box]bool{nil: true}
		for _, w := range waiting {
			inUse[w.box] = true
		}
		if len(inUse)-1 > boxes {
			t.Fatalf("%d boxes are in use", len(inUse)-1)
		}
		for len(waiting) > 50 || i == 19_999 && len(waiting) > 0 {
			at := random.IntN(len(waiting))
			if !bytes.Equal(waiting[at].frame, waiting[at].want) {
				t.Fatal("a share changed while it waited")
			}
			waiting[at].box.release()
			waiting = append(waiting[:at], waiting[at+1:]...)
		}
	}
	through.box.release()
	if left := from.left.Load(); left != boxes || boxed < 1000 || unboxed < 1000 {
		t.Errorf("%d boxes of %d came back, after %d offers in boxes and %d without", left, boxes, boxed, unboxed)
	}
}

// All offers of a box have ended, and the commit has yet to read their frames.
func TestABoxIsNotUsedAgainBeforeItsCommit(t *testing.T) {
	b := newBench(t)
	host := b.world.Enroll("web-1", 1)
	e := b.mustEnter(host.Stream(), checkpointOffer(host.Begin()))
	boxes := b.shelf.left.Load()
	var noise [bytesInBox]byte // of which a share has a quarter
	rand.NewChaCha8([32]byte{}).Read(noise[:])
	const batches = 16
	for range batches {
		b.mustEnter(host.Stream(), shareOffer(e, host.Batch(chain.More, noise[:])))
	}
	if taken := boxes - b.shelf.left.Load(); taken < 3 {
		t.Fatalf("only %d further boxes are in use", taken)
	}

	b.startCommitting()
	if _, err := b.AwaitStored(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	if taken := boxes - b.shelf.left.Load(); taken != 0 {
		t.Errorf("%d boxes have not come back", taken)
	}
}

// A whole fleet's garbage is what decides how often the collector holds a server up.
func TestTheBallotOfASecuredBatchIsUsedAgain(t *testing.T) {
	f := &fleet{bench: openBench(t, store.Options{}), share: make([]byte, 440)}
	f.addHosts(parcel.MaxItems)
	used := map[*ballot]bool{}
	for range 20 {
		f.offerParcel(f.newBurst())
		proposals, _ := f.TakeProposals(nil, nil)
		f.NoteSynced(proposals)
		var ballots []Ballot
		for i := range proposals {
			ballots = append(ballots, proposals[i].Ballot)
			used[proposals[i].Ballot.memory] = true
		}
		f.carryOut(ballots, agreed, &f.toStore)
		f.awaitStored(len(ballots))
		f.carryOut(ballots, secured, &f.toSign)
	}
	if len(used) > parcel.MaxItems {
		t.Errorf("%d batches have taken %d ballots", f.offered, len(used))
	}
}

func TestABallotTakesNoMoreThanItIsCountedFor(t *testing.T) {
	t.Parallel()
	if size := unsafe.Sizeof(ballot{}); size > ballotMemory {
		t.Errorf("a ballot takes %d bytes", size)
	}
}

func TestAnIndexSetHasJustWhatWasAdded(t *testing.T) {
	t.Parallel()
	for range 200 {
		var set indexSet
		var want [200]bool
		for i := range 150 {
			index := i + rand.IntN(1+rand.IntN(4)) + rand.IntN(20)/19*rand.IntN(40)
			set.add(uint32(index))
			want[index] = true
			for other, wasAdded := range want {
				if set.has(uint32(other)) != wasAdded {
					t.Fatalf("has(%d) is %t", other, !wasAdded)
				}
			}
		}
	}
}

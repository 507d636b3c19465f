package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unsafe"
)

// Offers end in any order, and some never do. None may see its share change, and the boxes stay within their bound.
func TestAWaitingShareKeepsItsBytesWhileBoxesAreUsedAgain(t *testing.T) {
	t.Parallel()
	const boxes = 8
	var from shelf
	from.left.Store(boxes)
	var through lane
	random := rand.New(rand.NewPCG(1, 2))
	type kept struct {
		offer *waitingOffer
		share []byte
	}
	var waiting []kept
	boxed, unboxed := 0, 0
	for i := range 20_000 {
		share := bytes.Repeat([]byte{byte(i)}, 1+random.IntN(1<<random.IntN(18)))
		waiting = append(waiting, kept{offer: through.newWaitingOffer(share, &from), share: share})
		if waiting[len(waiting)-1].offer.box == nil {
			unboxed++
		} else {
			boxed++
		}
		inUse := map[*box]bool{nil: true}
		for _, w := range waiting {
			inUse[w.offer.box] = true
		}
		if len(inUse)-1 > boxes {
			t.Fatalf("%d boxes are in use", len(inUse)-1)
		}
		for len(waiting) > 50 || i == 19_999 && len(waiting) > 0 {
			at := random.IntN(len(waiting))
			if !bytes.Equal(waiting[at].offer.data, waiting[at].share) {
				t.Fatal("a share changed while it waited")
			}
			waiting[at].offer.box.release()
			waiting = append(waiting[:at], waiting[at+1:]...)
		}
	}
	through.box.release()
	if left := from.left.Load(); left != boxes || boxed < 1000 || unboxed < 1000 {
		t.Errorf("%d boxes of %d came back, after %d offers in boxes and %d without", left, boxes, boxed, unboxed)
	}
}

func TestBoxesAndBallotsTakeNoMoreThanTheyAreCountedFor(t *testing.T) {
	t.Parallel()
	if size := unsafe.Sizeof(box{}) + bytesInBox; size > boxMemory {
		t.Errorf("a box takes %d bytes", size)
	}
	if size := unsafe.Sizeof(Ballot{}); size > ballotMemory {
		t.Errorf("a ballot takes %d bytes", size)
	}
}

func TestATotalIsOffByAtMostAStepForEachLane(t *testing.T) {
	t.Parallel()
	sum := total{step: 100}
	var want int64
	for range 10_000 {
		amount := max(-want, rand.Int64N(90)-40)
		want += amount
		sum.add(rand.IntN(lanes), amount)
		if off := sum.roughly() - want; sum.exactly() != want || max(off, -off) > lanes*sum.step {
			t.Fatalf("it is %d exactly and %d roughly, want %d", sum.exactly(), sum.roughly(), want)
		}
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

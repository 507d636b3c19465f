//go:build slow

package rebuild

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// large seals batches of one entry each, as large as an entry may be.
func (s *script) large(batches int, notes ...chain.Notes) *script {
	for range batches {
		s.Epoch.Sealer.Append(s.Now, bytes.Repeat([]byte(s.says[:1]), chain.MaxEntry))
		s.batch(0, chain.More, notes...)
	}
	return s
}

// The thief has a stale receipt for a rival of the host's checkpoint (R36). He also fills the epoch in which the host has sealed
// its own receipts with rivals, so that there is no room to open that batch. It must be read all the same (R21).
func TestLargeRivalsDoNotHideTheHostsReceipts(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed in the next epoch: ", isLate), func(t *testing.T) {
			w, listeners := listen(t)
			s := newScript(w, "web-1")
			s.Now = time.Now().Add(-time.Minute).UnixMicro()
			s.dated(chain.Turn)
			rivals := s.thief().dated(chain.Stop).epochs[1:]
			if isLate {
				s.epoch(chain.Turn)
			}
			for range 6 {
				rivals = append(rivals, s.thief().begin().large(8).epochs[1])
			}
			s.begin().batch(3, chain.More)
			for range 8 {
				s.batch(0, chain.More)
			}
			s.large(1, s.witnessed(s.epochs[1], s.Now))
			s.epochs = append(s.epochs, rivals...)

			o := s.serve(t, w.Cluster, listeners).outcome(t, Request{From: 7, To: 9}, nil)
			for seq := uint64(7); seq <= 9; seq++ {
				if fault := o.faultAt(seq, false); fault != "" {
					t.Errorf("entry %d %s: %v", seq, fault, o)
				}
			}
		})
	}
}

// The thief seals more false receipts than a rebuild keeps, and has it look through them for six forks. At the
// seventh he has a stale receipt, and the host has sealed its own after his false ones. They must still be found.
func TestEarlierForksDoNotUseUpTheSearchForReceipts(t *testing.T) {
	w, listeners := listen(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	decoys := s.dated(chain.Turn).thief()
	for range 6 {
		s.dated(chain.Turn)
		decoys.begin().batch(0, chain.Turn)
	}
	rival := s.thief().dated(chain.Stop).epochs[1]
	first := s.Tip.NextSeq
	contested := s.epoch(chain.Turn).epochs[7]
	s.dated(chain.Turn).begin().batch(3, chain.Stop, s.witnessed(contested, s.Now))

	junk := chain.Notes{Witnessed: slices.Repeat([]chain.Witnessed{{Epoch: contested.checkpoint.Epoch}}, chain.MaxWitnessed)}
	decoys.begin().batch(0, chain.Turn).begin()
	for range 1100 {
		decoys.batch(0, chain.More, junk)
	}
	s.epochs = slices.Concat(s.epochs, decoys.epochs[1:], []*epoch{rival})

	o := s.serve(t, w.Cluster, listeners).outcome(t, Request{}, nil)
	if fault := o.faultAt(first, false); fault != "" {
		t.Errorf("entry %d %s: %v", first, fault, o)
	}
}

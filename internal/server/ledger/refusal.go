package ledger

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Refusal turns an offer down, and shows what stands in its way. If a thief or a copy
// of the host has signed that, the host learns of it from this, and stops (R7).
type Refusal struct {
	Reason wire.Error
	Shown  wire.Rival
}

func (r *Refusal) Error() string { return r.Reason.Text }

// RefuseForRival returns the refusal of an offer that has a rival.
func RefuseForRival(rival *wire.Rival) *Refusal {
	return &Refusal{
		Reason: wire.Error{Code: wire.CodeRival, Text: "this position, or its sequence numbers, already belong to something else"},
		Shown:  *rival,
	}
}

// refuseIfRival returns the refusal for the first suspect that has a rival to a part, or
// nil if none has. The stream must not be locked.
func (s *StreamState) refuseIfRival(suspects []suspect, part conflict.Part, bill *budget.Work) error {
	for i := range suspects {
		rival, err := s.examine(&suspects[i], part, bill)
		if err != nil {
			return err
		}
		if rival != nil {
			return RefuseForRival(rival)
		}
	}
	return nil
}

// refuseAsExpired returns the refusal of an offer for an epoch that is closed (R14). It
// shows the checkpoint at which the stream is open. The stream must not be locked.
func (s *StreamState) refuseAsExpired(bill *budget.Work) error {
	openFrom := s.ledger.store.OpenFrom(s.id)
	text := fmt.Sprintf("epochs below %d have expired; if this host has not come that far, its keys were copied and it must be enrolled again", openFrom)
	refusal := &Refusal{Reason: wire.Error{Code: wire.CodeExpired, Text: text}}

	// The refusal stands even if the disk cannot show the checkpoint just now.
	first, found := s.lockAndFindFirstSpan(openFrom, bill)
	if !found {
		return refusal
	}
	checkpoint, err := s.checkpointOf(&first, bill)
	if err == nil {
		refusal.Shown.Checkpoint = checkpoint.Append(nil)
	}
	return refusal
}

func (s *StreamState) lockAndFindFirstSpan(epoch uint32, bill *budget.Work) (first suspect, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, err := s.lookUp(epoch, bill)
	if err != nil || e.isEmpty() {
		return suspect{}, false
	}
	return suspectIn(e, &e.outline.Spans[0], rivalCheckpoint), true
}

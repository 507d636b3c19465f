package ledger

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/budget"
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

// refuseAsExpired returns the refusal of an offer for an epoch below the first that is open.
func refuseAsExpired(openFrom uint32) *Refusal {
	text := fmt.Sprintf("epochs below %d have expired; if this host has not come that far, its keys were copied and it must be enrolled again", openFrom)
	return &Refusal{Reason: wire.Error{Code: wire.CodeExpired, Text: text}}
}

// checkOpen fails if the server has promised to give no receipt in an epoch (R14).
// It shows the checkpoint at which the stream is open.
func (s *StreamState) checkOpen(number uint32, bill *budget.Work) error {
	openFrom := s.ledger.store.OpenFrom(s.id)
	if number >= openFrom {
		return nil
	}
	refusal := refuseAsExpired(openFrom)

	// The refusal stands even if the disk cannot show the checkpoint just now.
	first, err := s.lookUp(openFrom, bill)
	if err != nil || first.isEmpty() {
		return refusal
	}
	shown, err := s.exhibit(first, first.outline.Spans[0].Checkpoint, nil, bill)
	if err == nil {
		refusal.Shown = *shown
	}
	return refusal
}

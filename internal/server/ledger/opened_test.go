package ledger

import (
	"errors"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

func TestOnlyAnExactCopyOfTheNewestCheckpointIsNotOpenedAgain(t *testing.T) {
	b := newBench(t)
	host := b.world.Enroll("web-1", 1)
	older, newer := host.Begin(), host.Begin()
	forged := *newer
	forged.Signature[0]++

	errForged := errors.New("its signature is not good")
	steps := []struct {
		name       string
		checkpoint *chain.Checkpoint
		opening    Opening
		err        error
	}{
		{"a forgery, before anything is known", &forged, Worked, errForged},
		{"the first", older, FirstOfStream, nil},
		{"a copy of it", new(*older), Remembered, nil},
		{"the next", newer, Worked, nil},
		{"a forgery with the same hash", &forged, Worked, errForged},
		{"the older one, to be resent", older, Worked, nil},
		{"the newer one again", new(*newer), Remembered, nil},
	}
	for _, step := range steps {
		wanted := seal.TicketSecret{byte(step.checkpoint.Epoch)}
		wasChecked := false
		key, opening, err := b.Open(step.checkpoint, func() (seal.TicketSecret, error) {
			wasChecked = true
			return wanted, step.err
		})
		if err != step.err || opening != step.opening || wasChecked == (opening == Remembered) {
			t.Errorf("%s: opening %d, error %v, checked: %v", step.name, opening, err, wasChecked)
		}
		if err == nil && key != wanted {
			t.Errorf("%s has another checkpoint's ticket key", step.name)
		}
	}
}

package seal

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/tune/lanes"
)

func TestAdvanceInIsAdvance(t *testing.T) {
	t.Parallel()
	secret := TicketSecret{1, 2, 3}
	plain, stepped := secret.Ratchet(0), secret.Ratchet(0)
	h := lanes.Get()
	defer h.Close()
	for index := uint32(0); index < 2500; index += 1 + index%97/96*7 {
		plain.Advance(index)
		stepped.AdvanceIn(h, index)
		h.Flush()
		if stepped != plain {
			t.Fatalf("the ratchets differ at index %d", index)
		}
	}
}

package emitter_test

import (
	"errors"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
)

func TestTheMarkOfARefusedEntryIsNeitherSavedNorExpired(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		host := w.open(w.config("a")).Hosts()[0]
		mark, err := host.Append(make([]byte, 2<<20))
		if !errors.Is(err, emitter.ErrTooLarge) {
			t.Fatal(err)
		}
		if _, err := host.Wait(w.ctx, mark); err == nil || errors.Is(err, emitter.ErrExpired) {
			t.Errorf("its mark gets %v", err)
		}
	})
}

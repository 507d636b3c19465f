package emitter_test

import (
	"errors"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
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

func TestAHostDoesNotConfirmTheMarkOfAnother(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		w.start(cluster.All()...)
		hosts := w.open(w.config("a", "b")).Hosts()
		saved, _ := hosts[0].Append([]byte("saved"))
		if _, err := hosts[0].Wait(w.ctx, saved); err != nil {
			t.Fatal(err)
		}
		unsaved, err := hosts[1].Append([]byte("only in memory"))
		if err != nil {
			t.Fatal(err)
		}
		if seq, err := hosts[0].Wait(w.ctx, unsaved); err == nil {
			t.Errorf("it is confirmed as entry %d, and its host has saved %d", seq, hosts[1].Stats().Saved)
		}
	})
}

func TestAMarkHoldsInTheNextRun(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		w.start(cluster.All()...)
		config := w.config("a")
		e := w.open(config)
		mark, _ := e.Hosts()[0].Append([]byte("spooled"))
		if err := e.Close(w.ctx); err != nil {
			t.Fatal(err)
		}
		if seq, err := w.open(config).Hosts()[0].Wait(w.ctx, mark); seq != 1 {
			t.Errorf("it gets %d and %v", seq, err)
		}
	})
}

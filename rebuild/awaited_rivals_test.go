package rebuild

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// onFourServers is for what a host has saved on servers 0 to 3 and on three liars, who deny it.
func onFourServers(epochs ...*epoch) {
	for _, e := range epochs {
		e.lacking = 0b1111110000
	}
}

// awaitedHistories returns histories in which a host has saved entries 7 to 9 after its memory was copied, and a thief
// has rivals of them. Server 0 is away, and without it the host's branch cannot be read, or cannot be shown to be saved.
func awaitedHistories(t *testing.T) map[string]*script {
	world := host(t).World
	histories := map[string]*script{}
	add := func(name string, write func(before, own, thief *script)) {
		before := newScript(world, "web-1").dated(chain.More)
		own, thief := before.thief(), before.thief()
		own.says = before.says
		write(before, own, thief)
		shown := before.with(own).with(thief)
		shown.silent = 0b1
		histories[name] = shown
	}
	add("two batches", func(_, own, thief *script) {
		onFourServers(own.batch(3, chain.More).epochs...)
		thief.batch(3, chain.Stop)
	})
	add("the host's batch and a saved checkpoint", func(_, own, thief *script) {
		onFourServers(own.confirmed(3, chain.More).epochs...)
		thief.dated(chain.Stop)
	})
	add("the host's whole epoch and a saved checkpoint", func(before, own, thief *script) {
		onFourServers(before.epochs...)
		onFourServers(own.confirmed(3, chain.More).epochs...)
		thief.dated(chain.Stop)
	})
	add("two saved checkpoints", func(_, own, thief *script) {
		onFourServers(own.dated(chain.Stop).epochs...)
		thief.dated(chain.Stop)
	})
	add("a batch and the host's checkpoint", func(_, own, thief *script) {
		onFourServers(own.dated(chain.Stop).epochs...)
		thief.confirmed(6, chain.Stop)
	})
	add("the batch with the host's receipts", func(_, own, thief *script) {
		rest := own.begin().batch(3, chain.More).thief()
		onFourServers(rest.batch(0, chain.Stop, own.witnessed(own.epochs[1], own.Now)).epochs...)
		own.epochs = append(own.epochs, rest.epochs...)
		thief.dated(chain.Stop)
	})
	add("a fork, and a later epoch at the numbers of its awaited branch", func(_, own, thief *script) {
		other := thief.thief()
		onFourServers(own.batch(3, chain.More).epochs...)
		other.batch(0, chain.More)
		thief.batch(0, chain.More).begin().dated(chain.Stop)
		thief.epochs = append(slices.Delete(thief.epochs, 1, 2), other.epochs...)
	})
	return histories
}

// P2 and R21. Whatever is asked for, a rebuild must not present a thief's entries as final while the host's may yet come.
func TestARivalThatMayYetComeIsReportedInEveryWindow(t *testing.T) {
	for name, shown := range awaitedHistories(t) {
		t.Run(name, func(t *testing.T) {
			windows := []chain.Window{chain.Whole, numbers(7, 9), numbers(8, 8), numbers(9, 20)}
			for _, e := range shown.run(t, chain.Whole, nil).valid {
				if isThiefs(e) {
					windows = append(windows, times(e.Time.UnixMicro(), e.Time.UnixMicro()))
				}
			}
			for _, window := range windows {
				o := shown.run(t, window, nil)
				if !slices.ContainsFunc(o.Findings, isUnavailable) {
					t.Errorf("the window %v gives %v", window, o)
				}
			}

			// What was saved before the theft waits for nobody.
			if shown.epochs[0].lacking == 0 {
				shown.run(t, numbers(1, 6), nil).is(t, "intact; valid 1-6")
			}

			shown.silent = 0
			o := shown.run(t, numbers(7, 9), nil)
			if len(o.valid) > 0 || slices.ContainsFunc(o.Findings, isUnavailable) {
				t.Errorf("once the server is back, the rebuild gives %v", o)
			}
		})
	}
}

func TestAThiefsRivalIsNotValidWhileAHolderOfTheHostsIsAway(t *testing.T) {
	for name, shown := range awaitedHistories(t) {
		o := shown.run(t, numbers(7, 9), nil)
		knownbug.Expect(t, "while a holder of what the host saved after a theft is away, the thief's rival is valid", func(t testing.TB) {
			if slices.ContainsFunc(o.valid, isThiefs) {
				t.Errorf("%s: the host has saved 7 to 9, and the thief's entries are valid there: %v", name, o)
			}
		})
	}
}

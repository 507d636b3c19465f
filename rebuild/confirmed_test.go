package rebuild

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// These tests are of what a host has reported as saved after its memory was copied (R11, R21).
// Each history begins after entry 6, and the host's next entries are 7 to 9.

// onServers returns servers that hold all that a host and its copy have signed.
func onServers(s, thief *script) *spread {
	s.epochs[0].batches = append(s.epochs[0].batches, thief.epochs[0].batches...)
	slices.SortStableFunc(s.epochs[0].batches, func(a, b *chain.Batch) int { return int(a.Index) - int(b.Index) })
	s.epochs = append(s.epochs, thief.epochs[1:]...)
	return &spread{script: s}
}

// No rival of 7 to 9 has seven receipts of its own, whatever else the thief has saved and named in his file.
func TestAConfirmedBatchIsValidWhateverTheThiefsFileDescendsFrom(t *testing.T) {
	hosts := map[string]func(s *script){
		"the host dies":              func(s *script) { s.confirmed(3, chain.More) },
		"it has an empty batch":      func(s *script) { s.batch(0, chain.More).confirmed(3, chain.More) },
		"it seals them in the close": func(s *script) { s.confirmed(3, chain.Stop) },
	}
	thieves := map[string]func(thief *script){
		"a later batch": func(thief *script) {
			thief.batch(3, chain.More).batch(0, chain.More).batch(0, chain.More).confirmed(3, chain.More)
		},
		"a later epoch": func(thief *script) { thief.batch(3, chain.Turn).confirming().dated(chain.Stop) },
		"empty batches": func(thief *script) {
			thief.batch(0, chain.More).batch(0, chain.More).batch(0, chain.More).batch(0, chain.More)
		},
	}
	for hostsPart, write := range hosts {
		for thiefsPart, steal := range thieves {
			t.Run(hostsPart+", and the file names "+thiefsPart, func(t *testing.T) {
				s := host(t).dated(chain.More)
				thief := s.thief()
				write(s)
				steal(thief)
				for _, file := range [][]*chain.LastSaved{nil, thief.lastSaved()} {
					o := s.with(thief).run(t, numbers(7, 9), file)
					if ranges(o.valid) != " 7-9" || slices.ContainsFunc(o.valid, isThiefs) {
						t.Errorf("with %d files, the rebuild gives %v", len(file), o)
					}
				}
			})
		}
	}
}

// The thief has seven receipts for a rival, of which one is stale (R36). He names it in his file, or seals them.
func TestARivalWithStaleReceiptsOnlyForksAConfirmedBatch(t *testing.T) {
	for name, write := range map[string]func(s, thief *script) (file []*chain.LastSaved){
		"his file names it": func(s, thief *script) []*chain.LastSaved {
			s.confirmed(3, chain.More)
			return thief.batch(3, chain.More).lastSaved()
		},
		"no server shows what his file names": func(s, thief *script) []*chain.LastSaved {
			s.confirmed(3, chain.More)
			return thief.thief().batch(3, chain.More).lastSaved()
		},
		"he seals them": func(s, thief *script) []*chain.LastSaved {
			s.confirmed(3, chain.More)
			return thief.confirmed(3, chain.More).lastSaved()
		},
		"it stands against an empty batch": func(s, thief *script) []*chain.LastSaved {
			s.batch(0, chain.More).confirmed(3, chain.More)
			return thief.batch(3, chain.More).lastSaved()
		},
		"it stands against the close before the host's entries": func(s, thief *script) []*chain.LastSaved {
			s.batch(0, chain.Turn).confirming().dated(chain.More).batch(0, chain.More)
			return thief.batch(3, chain.More).lastSaved()
		},
		"it is a checkpoint, and his file is of the next": func(s, thief *script) []*chain.LastSaved {
			s.confirming().dated(chain.More).batch(0, chain.More)
			return thief.confirming().dated(chain.Turn).dated(chain.Stop).lastSaved()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := host(t).dated(chain.More)
			thief := s.thief()
			file := write(s, thief)
			o := s.with(thief).run(t, chain.Whole, file)
			servers := onServers(s, thief)
			servers.receiptsFile = file
			for _, o := range []*outcome{o, servers.ask(t, numbers(7, 9), false)} {
				isContested := func(e Entry) bool { return 7 <= e.Seq && e.Seq <= 9 }
				isFork := func(f Finding) bool { return f.Kind == Fork && f.First == 7 && f.Last >= 9 }
				if slices.ContainsFunc(o.valid, isContested) || !slices.ContainsFunc(o.Findings, isFork) {
					t.Errorf("the rebuild gives %v", o)
				}
			}
		})
	}
}

// sealedAfterACrash has a host die with the receipts of 7 to 9, and get them again some epochs later.
// The thief's file names his rival, with a stale receipt.
func sealedAfterACrash(t *testing.T, epochsBetween int) *spread {
	s := host(t).dated(chain.More)
	thief := s.thief().batch(3, chain.More)
	s.batch(3, chain.More)
	late := s.savedBatch(s.epochs[0], s.epochs[0].batches[2])
	for range epochsBetween {
		s.dated(chain.Turn)
	}
	s.begin().batch(0, chain.Stop, chain.Notes{Saved: []chain.SavedBatch{late}})
	file := thief.lastSaved()
	servers := onServers(s, thief)
	servers.receiptsFile = file
	return servers
}

func TestABatchsReceiptsAreFoundHoweverLateTheyAreSealed(t *testing.T) {
	for _, epochsBetween := range []int{0, 1, 18} {
		t.Run(fmt.Sprint(epochsBetween), func(t *testing.T) {
			servers := sealedAfterACrash(t, epochsBetween)
			servers.ask(t, numbers(7, 9), false).is(t, "damaged; valid; fork 7-9")
			servers.receiptsFile = nil
			servers.ask(t, numbers(7, 9), false).is(t, "damaged; valid 7-9; inserted 7-9")
		})
	}
}

// The host's receipts are in an epoch that cannot be read for now, so the thief's must not decide.
func TestARivalWithReceiptsIsNotValidWhileTheHostsMayBeAwaited(t *testing.T) {
	servers := sealedAfterACrash(t, 18)
	servers.isOut = whileReading(20)
	o := servers.ask(t, numbers(7, 9), false)
	if len(o.valid) > 0 || !slices.ContainsFunc(o.Findings, isUnavailable) {
		t.Errorf("the rebuild gives %v", o)
	}
}

// The thief forks an empty batch at the end of an epoch, and goes on with the numbers of the next.
func TestAForkOfEmptyBatchesDoesNotReachTheNextEpoch(t *testing.T) {
	s := host(t).dated(chain.More)
	thief := s.thief().batch(0, chain.More).batch(3, chain.More)
	s.batch(0, chain.Turn).confirming().dated(chain.More).batch(0, chain.Stop)
	s.with(thief).run(t, chain.Whole, nil).is(t, "damaged; valid 1-12; inserted 7-9; fork 7; 3 apart")
}

// P4. The thief saves a batch far ahead that has the numbers of the past, and seals its receipts.
func TestReceiptsForOldNumbersDoNotReachThePast(t *testing.T) {
	s := host(t).begin()
	early := s.thief()
	s.batch(3, chain.More).batch(3, chain.More)
	early.batch(0, chain.More).batch(0, chain.More).confirmed(3, chain.More)
	early.epochs[0].batches = early.epochs[0].batches[2:] // no honest server takes the first two, whose tickets he lacks
	o := s.with(early).run(t, numbers(1, 6), early.lastSaved())
	if ranges(o.valid) != " 1-6" || slices.ContainsFunc(o.valid, isThiefs) {
		t.Errorf("the rebuild gives %v", o)
	}
}

// The thief has sealed seven receipts, of which one is stale, for a rival of a batch without entries. A server is
// away, so some of the host's way from that batch to its entries cannot be read. The rival must not be valid meanwhile.
func TestARivalOfAnEmptyBatchIsNotValidWhileTheHostsWayOnIsAwaited(t *testing.T) {
	for name, c := range map[string]struct {
		write   func(s *script)
		awaited []chain.Position
	}{
		"that batch": {
			write:   func(s *script) { s.batch(0, chain.More).confirmed(3, chain.More) },
			awaited: []chain.Position{at(1, 3)},
		},
		"the empty batch after it": {
			write:   func(s *script) { s.batch(0, chain.More).batch(0, chain.More).confirmed(3, chain.More) },
			awaited: []chain.Position{at(1, 4)},
		},
		"the entries and their receipts": {
			write:   func(s *script) { s.batch(0, chain.More).confirmed(3, chain.More) },
			awaited: []chain.Position{at(1, 4), at(1, 5)},
		},
		"the epoch after a close": {
			write:   func(s *script) { s.batch(0, chain.Turn).confirming().dated(chain.More).batch(0, chain.More) },
			awaited: []chain.Position{at(2, 1), at(2, 2), at(2, 3)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			before := host(t).dated(chain.More)
			own, thief := before.thief(), before.thief().confirmed(3, chain.More)
			own.says = before.says
			c.write(own)
			shown := before.with(thief)
			shown.silent = 0b1
			for _, e := range own.epochs {
				for _, b := range e.batches {
					part := *e
					part.batches = []*chain.Batch{b}
					if slices.Contains(c.awaited, at(e.checkpoint.Epoch, b.Index)) {
						onFourServers(&part)
					}
					shown.epochs = append(shown.epochs, &part)
				}
			}
			o := shown.run(t, chain.Whole, nil)
			if ranges(o.valid) != " 1-6" || !slices.ContainsFunc(o.apart, isThiefs) {
				t.Errorf("the host has confirmed 7 to 9, and the rebuild gives %v", o)
			}
		})
	}
}

// The thief's file names a rival of the host's close, with a stale receipt, and so claims the first number of the host's next epoch.
// The receipts of that epoch's checkpoint are awaited. It must not lose for that, and leave its numbers to the thief's next epoch.
func TestAThiefsFileDoesNotBeatACheckpointWhoseReceiptsAreAwaited(t *testing.T) {
	before := host(t).dated(chain.More)
	own, thief := before.thief(), before.thief()
	own.says = before.says
	file := thief.batch(1, chain.Turn).lastSaved()
	thief.confirming().dated(chain.Stop)

	own.batch(0, chain.Turn).begin().confirming().batch(3, chain.More)
	rest := own.thief()
	onFourServers(rest.batch(0, chain.More, chain.Notes{
		Witnessed: own.witnessed(own.epochs[1], own.Now).Witnessed,
		Saved:     own.owed,
	}).epochs...)
	shown := before.with(own).with(rest).with(thief)
	shown.silent = 0b1
	if o := shown.run(t, numbers(7, 9), file); slices.ContainsFunc(o.valid, isThiefs) {
		t.Errorf("the host has confirmed 7 to 9, and the rebuild gives %v", o)
	}
}

// R11 and R35. The host has confirmed 7 to 9 by a carrier that went ahead, and has died before the rest of its backlog was saved.
func TestACarrierBeyondAHoleConfirmsItsBatch(t *testing.T) {
	for name, c := range map[string]struct {
		hasRival, hasFile bool
		want              string
	}{
		"nobody has copied the host":    {false, false, "open; valid 1-9"},
		"a thief has signed a rival":    {true, false, "damaged; valid 1-9"},
		"his rival has a stale receipt": {true, true, "damaged; valid 1-6"},
	} {
		t.Run(name, func(t *testing.T) {
			s := host(t).dated(chain.More)
			thief := s.thief()
			if c.hasRival {
				thief.batch(3, chain.More)
			}
			s.batch(3, chain.More)
			late := s.savedBatch(s.epochs[0], s.epochs[0].batches[2])
			s.ahead(4, chain.More).ahead(4, chain.Turn)
			s.begin().ahead(0, chain.More).ahead(0, chain.Stop)
			s.begin().ahead(0, chain.More)
			s.Epoch.Sealer.UnsavedFrom(0)
			s.batch(0, chain.More, chain.Notes{Saved: []chain.SavedBatch{late}})

			servers := onServers(s, thief)
			servers.reached = map[chain.Position]disperse.Set{at(1, 4): 0, at(1, 5): 0, at(2, 1): 0, at(2, 2): 0, at(3, 1): 0, at(3, 2): 0b1111}
			if c.hasFile {
				servers.receiptsFile = thief.lastSaved()
			}
			o := servers.ask(t, chain.Whole, false)
			if got := fmt.Sprintf("%s; valid%s", o.Verdict, ranges(o.valid)); got != c.want || slices.ContainsFunc(o.valid, isThiefs) {
				t.Errorf("the rebuild gives %v", o)
			}
			o = servers.ask(t, numbers(7, 9), false)
			if isValid := ranges(o.valid) == " 7-9"; isValid == c.hasFile || slices.ContainsFunc(o.valid, isThiefs) {
				t.Errorf("a window gives %v", o)
			}
		})
	}
}

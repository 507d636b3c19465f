package emitter_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// loseKeys destroys the keys of some servers that are down, and gives them new ones. Their disks stay.
func (w *world) loseKeys(servers ...int) {
	for _, n := range servers {
		name := must(identity.Load(w.Identity(n)))(w.t).Name
		check(w.t, os.RemoveAll(w.Identity(n)))
		_, request, err := identity.Create(w.Identity(n), identity.Server, name)
		check(w.t, err)
		w.rekey(n, request)
	}
}

func (w *world) rekey(server int, request identity.Request) {
	w.Trust = must(must(authority.Open(w.Authority()))(w.t).Rekey(server, request))(w.t)
	check(w.t, os.WriteFile(w.File(), w.Trust.Marshal(), 0o600))
}

// appendInEpochs appends each entry to an epoch of its own.
func appendInEpochs(t testing.TB, h *emitter.Host, entries [][]byte) (marks []emitter.Mark) {
	for _, entry := range entries {
		marks = append(marks, must(h.Append(entry))(t))
		h.Turn()
	}
	return marks
}

func (w *world) expectWeak(h *emitter.Host, marks ...emitter.Mark) {
	w.t.Helper()
	for _, mark := range marks {
		if _, err := h.Wait(w.ctx, mark); !errors.Is(err, emitter.ErrWeaklyStored) {
			w.t.Fatalf("waiting for an entry that cannot be saved: %v", err)
		}
	}
}

// saveAfterHole demands that Wait does not succeed past an entry that can never be saved.
func (w *world) saveAfterHole(h *emitter.Host, entry []byte, want uint64) {
	w.t.Helper()
	if seq, err := h.Wait(w.ctx, must(h.AppendWait(w.ctx, entry))(w.t)); seq != want || !errors.Is(err, emitter.ErrNotAllSaved) {
		w.t.Fatalf("waiting for entry %d, after one that cannot be saved: %d, %v", want, seq, err)
	}
}

func (w *world) closeAfterHole(e *emitter.Emitter) {
	w.t.Helper()
	if err := e.Close(w.ctx); !errors.Is(err, emitter.ErrNotAllSaved) {
		w.t.Fatalf("closing with entries that cannot be saved: %v", err)
	}
}

func errorOfClose(stats emitter.HostStats) error {
	if stats.GivenUp+stats.WeaklyStored > 0 {
		return emitter.ErrNotAllSaved
	}
	return nil
}

// expectWeakFinding demands all entries, and that exactly those from first to last are said to be weakly stored.
func (w *world) expectWeakFinding(verdict rebuild.Verdict, want [][]byte, first, last uint64) {
	w.t.Helper()
	findings := w.expect("a", verdict, want).Findings
	findings = slices.DeleteFunc(findings, func(f rebuild.Finding) bool { return f.Kind != rebuild.WeaklyStored })
	if len(findings) != 1 || findings[0].First != first || findings[0].Last != last {
		w.t.Fatalf("the findings are %+v, want one from %d to %d", findings, first, last)
	}
}

func TestAHostGoesOnAfterFourServersHaveLostTheirKeys(t *testing.T) {
	for _, relays := range []int{0, 2} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				w := withRelays(t, relays)
				w.startServers()
				w.honestRelays([]int{0, 1}[:relays]...)
				w.firewall.isOpen.Store(relays == 0)
				e := w.open(w.hostsConfig())
				h := e.Hosts()[0]
				written := entries("a", 6, 10)
				w.save(h, written[0])
				before := must(h.Append(written[1]))(t)
				must(h.Wait(w.ctx, before))(t)

				w.stop(cluster.All()...)
				marks := appendInEpochs(t, h, written[2:5])
				w.loseKeys(0, 1, 2, 3)
				w.start(cluster.All()...)
				w.expectWeak(h, marks...)
				if stats := h.Stats(); stats.Saved != 2 || stats.SavedThrough != 2 || stats.WeaklyStored != 3 {
					t.Fatalf("%+v", stats)
				}
				w.saveAfterHole(h, written[5], 6)
				must(h.Wait(w.ctx, before))(t)
				w.expectWeak(h, marks...)
				w.closeAfterHole(e)
				if stats := h.Stats(); stats.Saved != 3 || stats.SavedThrough != 6 || stats.WeaklyStored != 3 {
					t.Fatalf("%+v", stats)
				}
				w.expectWeakFinding(rebuild.Intact, written, 3, 5)
			})
		})
	}
}

// Promises 6 and 38. Never more than one server is down, and no disk is lost.
func TestEntriesOutlastTheKeysOfSevenServersThatAreLostOneByOne(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		e := w.open(w.config("a"))
		w.save(e.Hosts()[0], []byte("an early entry"))
		check(t, e.Close(w.ctx))
		for server := range 7 {
			w.stop(server)
			w.loseKeys(server)
			w.start(server)
			time.Sleep(5 * time.Second)
		}
		got, report := w.rebuild("a")
		if len(got) == 0 && report.Verdict == rebuild.Intact {
			t.Error("the host is intact without its entry")
		}
		knownbug.Expect(t, "no epoch's secret is shared anew with a server's new keys", func(t testing.TB) {
			if len(got) == 0 {
				t.Errorf("the entry does not come back, and the host is %s", report.Verdict)
			}
		})
	})
}

// leaveSpoolAndLoseKeys has a run give up in an outage, after which all ten start, some without their old keys.
func leaveSpoolAndLoseKeys(t *testing.T, written [][]byte, lost ...int) *world {
	w := newWorld(t, "a")
	e := w.open(w.config("a"))
	appendInEpochs(t, e.Hosts()[0], written)
	if err := e.Close(briefly(t)); !errors.Is(err, emitter.ErrUnsaved) {
		t.Fatal(err)
	}
	w.loseKeys(lost...)
	w.start(cluster.All()...)
	return w
}

func TestARunThatOnlyFindsWeaklyStoredEntriesSealsTheFinding(t *testing.T) {
	for _, lost := range []int{4, 6} {
		t.Run(fmt.Sprint(lost, " lost"), func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				written := entries("a", 70, 10) // more epochs than a host sends ahead
				w := leaveSpoolAndLoseKeys(t, written, cluster.All()[:lost]...)
				e := w.open(w.config("a"))
				w.closeAfterHole(e)
				if stats := e.Hosts()[0].Stats(); stats.SavedThrough != 0 || stats.WeaklyStored != 70 {
					t.Fatalf("%+v", stats)
				}

				e = w.open(w.config("a"))
				check(t, e.Close(w.ctx))
				if stats := e.Hosts()[0].Stats(); stats.SavedThrough != 0 || stats.WeaklyStored != 0 {
					t.Fatalf("the next run says %+v", stats)
				}
				w.expectWeakFinding(rebuild.Intact, written, 1, 70)
			})
		})
	}
}

func TestAKillDoesNotLoseTheFindingOfWeaklyStoredEntries(t *testing.T) {
	for _, after := range []time.Duration{0, 3 * time.Millisecond, 20 * time.Millisecond, 15 * time.Second} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				written := entries("a", 3, 10)
				w := leaveSpoolAndLoseKeys(t, written, 0, 1, 2, 3)
				e := w.open(w.config("a"))
				for e.Hosts()[0].Stats().WeaklyStored == 0 {
					check(t, cluster.Sleep(w.ctx, time.Millisecond))
				}
				time.Sleep(after)
				e.Kill()

				e = w.open(w.config("a"))
				err := e.Close(w.ctx)
				if stats := e.Hosts()[0].Stats(); stats.SavedThrough != 0 || err != errorOfClose(stats) {
					t.Fatalf("%+v, %v", stats, err)
				}
				w.expectWeakFinding(rebuild.Open, written, 1, 3)
			})
		})
	}
}

func TestAFullDiskFreesItselfOfWeaklyStoredEntries(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		disk := squeezed{diskOf(t, w.Host("a"))}
		e := w.open(w.config("a").WithFS(disk))
		h := e.Hosts()[0]
		disk.squeeze()
		var written [][]byte
		for round := range 10 {
			written = append(written, appendUntilRefused(t, h, fmt.Sprint("round ", round), 60)...)
			h.Flush()
			time.Sleep(50 * time.Millisecond)
		}
		weak := uint64(len(written))
		w.loseKeys(0, 1, 2, 3)
		w.start(cluster.All()...)
		eventually(t, "all is weakly stored", func() bool { return h.Stats().WeaklyStored == weak })

		written = append(written, []byte("afterwards"))
		w.saveAfterHole(h, written[weak], weak+1)
		w.closeAfterHole(e)
		w.expectWeakFinding(rebuild.Intact, written, 1, weak)
	})
}

// The cluster file still lists the keys of the destroyed servers, and six receipts and a seventh would look like a save.
func TestALostSiteThatIsRebuiltOneServerAtATimeSavesNothingFalsely(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		e := w.open(w.config("a"))
		h := e.Hosts()[0]
		mark := must(h.Append([]byte("an entry")))(t)
		w.start(cluster.All()[4:]...)
		for n := range 4 {
			ctx, cancel := context.WithTimeout(w.ctx, patience/2)
			defer cancel()
			if _, err := h.Wait(ctx, mark); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("with %d of the four rebuilt: %v", n, err)
			}
			w.loseKeys(n)
			w.start(n)
			w.publishToAll(cluster.All()[:n+1], cluster.All()[4:])
		}
		w.expectWeak(h, mark)
	})
}

func (w *world) publishToAll(groups ...[]int) {
	client := must(w.Client())(w.t)
	defer client.Close()
	for _, n := range slices.Concat(groups...) {
		check(w.t, client.Ask(w.ctx, n, &wire.ClusterFile{File: w.Trust.Marshal()}, nil))
	}
}

// A routine re-keying of many servers must not turn a few lost keys into a weak outcome.
func TestThreeLostKeysLeaveEntriesSavedHoweverManyServersWereRekeyed(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		e := w.open(w.config("a"))
		h := e.Hosts()[0]
		written := entries("a", 3, 10)
		marks := appendInEpochs(t, h, written)
		w.loseKeys(0, 1, 2)
		for _, n := range cluster.All()[3:] {
			w.rekey(n, must(must(identity.Load(w.Identity(n)))(t).Rekey())(t))
		}

		w.start(cluster.All()[:9]...)
		ctx, cancel := context.WithTimeout(w.ctx, patience)
		defer cancel()
		if _, err := h.Wait(ctx, marks[0]); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("with six receipts and three weak ones: %v", err)
		}
		w.start(9)
		must(h.Wait(w.ctx, marks[2]))(t)
		check(t, e.Close(w.ctx))
		w.stop(3, 4, 5)
		if got, _ := w.rebuild("a"); len(got) != len(written) {
			t.Fatalf("%d entries come back", len(got))
		}
	})
}

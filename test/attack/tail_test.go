package attack

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

var tailSeeds = flag.Uint64("tail-seeds", 2, "how many schedules a tail is compared with a rebuild under")

// R55. Real emitters write, stop and crash. Three servers tell the tail one lie after another,
// others go away, its receiver stalls, and it is stopped and killed.
func TestATailDeliversWhatARebuildProves(t *testing.T) {
	for seed := range *tailSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) { compareTailWithRebuild(t, s, seed) })
		})
	}
}

type tailedHost struct {
	dir    string
	writer *writer // nil while its emitter is not running
	next   uint64
}

func compareTailWithRebuild(t *testing.T, s *site, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 73))
	s.startAll(t)
	hosts := make([]*tailedHost, 3)
	var names []string
	for i := range hosts {
		dir, _ := s.enroll(t, "web")
		hosts[i], names = &tailedHost{dir: dir, next: 1}, append(names, hostIn(dir).Host)
	}
	if seed%2 == 0 {
		names = nil // the hosts are found in the lists
	}
	f := s.newFeed(t, names...).start(t)
	followsKill := []bool{false} // of each run
	stopped := disperse.Set(0)
	tellLies := func() {
		how := hostile.Hows[random.IntN(len(hostile.Hows))]
		for server := range accomplices.All() {
			f.v.hears(servers(server), s.named(t, how, server))
		}
	}

	write := func(h *tailedHost) {
		if h.writer == nil {
			h.writer = s.writer(t, h.dir)
		}
		count := 1 + random.Uint64N(20)
		h.writer.write(t, h.next, h.next+count-1)
		h.next += count
	}

	for range 120 {
		h := hosts[random.IntN(len(hosts))]
		switch dice := random.IntN(100); {
		case dice < 50:
			write(h)
		case dice < 55: // the liars are needed to make four, and leave holes
			honest := slices.Collect((everyone &^ accomplices).All())
			f.v.hears(everyone, down).hears(servers(honest[random.IntN(5):][:3]...), nil).hears(accomplices, s.named(t, "drop", 0))
			for range 6 {
				write(h)
				time.Sleep(time.Second)
			}
		case dice < 62 && h.writer != nil:
			ended, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(2))*time.Second)
			_ = h.writer.close(ended) // without time, or without servers, that is a crash
			cancel()
			h.writer = nil
		case dice < 70:
			tellLies()
		case dice < 75: // honest servers are out of the tail's reach
			f.v.hears(everyone&^accomplices, nil).hears(disperse.Set(random.UintN(uint(everyone)))&^accomplices, down)
		case dice < 80:
			f.v.hears(everyone&^accomplices, nil)
		case dice < 84:
			s.start(t, stopped)
			stopped = servers(random.IntN(disperse.Servers), random.IntN(disperse.Servers))
			s.cutPower(stopped)
		case dice < 88:
			f.slowDown(time.Duration(random.IntN(2)) * 3 * time.Second)
		case dice < 92:
			f.end(t)
			f.start(t)
			followsKill = append(followsKill, false)
		case dice < 97:
			f.cutPower(t)
			f.start(t)
			followsKill = append(followsKill, true)
		default:
			time.Sleep(time.Minute)
		}
		time.Sleep(time.Duration(random.IntN(3)*random.IntN(400)) * time.Millisecond)
	}

	s.start(t, stopped)
	f.slowDown(0)
	f.v.hears(everyone&^accomplices, nil)
	s.waitGreen(t, everyone)
	for _, h := range hosts {
		write(h)
		check(t, h.writer.close(patient(t)))
	}
	time.Sleep(time.Minute)
	f.end(t)

	honest := s.newInvestigator(t)
	defer honest.Close()
	for _, h := range hosts {
		compareFeed(t, f.linesByRun(), followsKill, honest.rebuild(t, hostIn(h.dir)))
	}
}

// compareFeed demands the entries of a rebuild in their order, with its findings among them, and repeats only after a kill.
func compareFeed(t *testing.T, runs [][]fedLine, followsKill []bool, want *outcome) {
	t.Helper()
	describe := func(f *rebuild.Finding) string { return fmt.Sprint(f.Kind, " at ", f.First, " since ", f.Since) }
	isLasting := func(f *rebuild.Finding) bool {
		return f.Kind != rebuild.RejectedShare && f.Kind != rebuild.Unavailable && !f.MayBeOnItsWay() && !f.Ongoing
	}
	found := map[string]bool{}
	var next, highest uint64 = 1, 0
	mayGoBack, wasKilled := false, false
	for run, lines := range runs {
		mayGoBack, wasKilled = mayGoBack || followsKill[run], wasKilled || followsKill[run]
		for _, l := range lines {
			switch {
			case l.Host != want.Host:
			case l.Finding == nil:
				isInOrder := l.Seq == next || mayGoBack && l.Seq < next
				if !isInOrder || l.Seq > uint64(len(want.valid)) || l.Text != string(want.valid[l.Seq-1].Data) {
					t.Fatalf("%s, run %d: entry %d (%q) comes where %d is due", want.Host, run, l.Seq, l.Text, next)
				}
				next, highest, mayGoBack = l.Seq+1, max(highest, l.Seq), false
			case isLasting(l.Finding):
				if l.Finding.First != next && !mayGoBack || found[describe(l.Finding)] && !wasKilled {
					t.Errorf("%s, run %d: %+v comes before entry %d", want.Host, run, l.Finding, next)
				}
				found[describe(l.Finding)] = true
			}
		}
	}
	if highest != want.Entries {
		t.Errorf("%s: the tail has ended at %d, and a rebuild is %v", want.Host, highest, want)
	}
	wanted := map[string]bool{}
	for _, f := range want.Findings {
		if isLasting(&f) {
			wanted[describe(&f)] = true
		}
	}
	if !maps.Equal(found, wanted) {
		t.Errorf("%s: the tail has found %q, and a rebuild %q", want.Host, slices.Sorted(maps.Keys(found)), slices.Sorted(maps.Keys(wanted)))
	}
}

// hostInAnEpoch returns a host that has saved the entries 1-5 in an open epoch.
func (s *site) hostInAnEpoch(t *testing.T) *host {
	h := s.host("web")
	h.epoch(t, 1, chain.More)
	h.save(t)
	return h
}

func TestALineShowsWithinASecondWhateverThreeServersDo(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		for _, how := range hostile.Hows {
			f := s.newFeed(t)
			h := s.hostInAnEpoch(t)
			f.config.Hosts = []string{h.name()}
			f.start(t).hasAfter(t, time.Second, "1-5")
			for server := range accomplices.All() {
				f.v.hears(servers(server), s.named(t, how, server))
			}
			for last := 10; last <= 60; last += perBatch {
				if last%20 == 0 {
					h.batch(0, chain.Turn)
					h.begin()
				}
				h.batch(perBatch, chain.More)
				h.save(t)
				f.hasAfter(t, time.Second, fmt.Sprint("1-", last))
			}
			f.end(t)
		}
	})
}

// The second batch is late, and the third says that it is not saved yet.
func TestATailWaitsAtAHoleThatMayFill(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t).start(t)
		h := s.hostInAnEpoch(t)
		late := h.batch(perBatch, chain.More)
		h.unsent()
		h.Epoch.Sealer.UnsavedFrom(2)
		h.batch(perBatch, chain.More)
		h.save(t)
		f.hasAfter(t, time.Minute, "1-5; open-end 6-10")
		if status := f.current.Status(); status.Waiting != 1 || time.Since(status.CompleteUpTo) > time.Second {
			t.Errorf("a batch that was never saved gives %+v", status)
		}
		f.end(t)
		if verdict := f.once(t); verdict != rebuild.Intact {
			t.Errorf("catching up is %s", verdict)
		}

		f.start(t)
		h.push(t, everyone, late)
		h.batch(perBatch, chain.More)
		h.save(t)
		f.hasAfter(t, 10*time.Second, "1-5; open-end 6-10; 6-20")
	})
}

// Liars hide a saved batch while one of its four honest holders is away.
func TestATailWaitsForServersThatMayHaveASavedBatch(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t)
		h := s.hostInAnEpoch(t)
		s.noRepair(h.name())
		holders := slices.Collect((everyone &^ accomplices).All())[:disperse.Needed]
		h.to = accomplices | servers(holders...)
		h.batch(perBatch, chain.More)
		h.save(t)
		h.to = everyone
		h.batch(perBatch, chain.More)
		h.save(t)

		f.v.hears(accomplices, rewriting(func(e *hostile.Epoch) { e.Drop(chain.Only(2)) })).hears(servers(holders[0]), down)
		if verdict := f.once(t); verdict != rebuild.Incomplete {
			t.Errorf("catching up is %s", verdict)
		}
		f.start(t).hasAfter(t, time.Minute, "1-5; unavailable 6-10")
		if status := f.current.Status(); time.Since(status.CompleteUpTo) < time.Minute {
			t.Errorf("a saved batch is missing, and the status is %+v", status)
		}
		f.v.hears(servers(holders[0]), nil)
		f.hasAfter(t, 10*time.Second, "1-5; unavailable 6-10; 6-15")
	})
}

// What the tail has told is out of reach when it resumes, and so is the stop that follows, which has no number.
func TestATailPassesNoStopInAHoleThatBeginsBeforeItsMark(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t)
		h := s.hostInAnEpoch(t)
		f.once(t)
		h.batch(0, chain.Stop)
		h.epoch(t, 1, chain.More)
		h.save(t)

		away := servers(slices.Collect((everyone &^ accomplices).All())[:disperse.Needed]...)
		f.v.hears(away, down).hears(accomplices, inEpoch(1, func(e *hostile.Epoch) { e.Drop(chain.Range{First: 1, Last: 2}) }))
		f.once(t)
		f.v.hears(away, nil)
		f.start(t)
		time.Sleep(10 * time.Second)
		if got := f.String(); got != "1-5; unavailable 6-; stopped 6-; 6-10" {
			t.Errorf("the feed has %s", got)
		}
	})
}

func TestATailNamesALossOnceAndGoesOn(t *testing.T) {
	for name, isShownLater := range map[string]bool{"by the next header": false, "only by a later epoch": true} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
				s.startAll(t)
				f := s.newFeed(t)
				h := s.hostInAnEpoch(t)
				h.batch(perBatch, chain.More)
				h.unsent()
				if isShownLater {
					h.Epoch.Sealer.UnsavedFrom(2)
				}
				h.batch(perBatch, chain.Turn)
				h.epoch(t, 1, chain.More)
				h.save(t)
				if verdict := f.once(t); verdict != rebuild.Damaged {
					t.Errorf("catching up is %s", verdict)
				}
				if verdict := f.once(t); verdict != rebuild.Intact {
					t.Errorf("catching up beyond the loss is %s", verdict)
				}
				f.start(t)
				h.batch(perBatch, chain.More)
				h.save(t)
				f.hasAfter(t, time.Second, "1-5; gap 6-10; 11-25")
			})
		})
	}
}

// The new life's clock is a day behind, and it begins while the tail is not running.
func TestATailBeginsNowAndTakesAllOfANewLife(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.hostInAnEpoch(t)
		time.Sleep(time.Second)
		f := s.newFeed(t).start(t)
		f.hasAfter(t, time.Second, "")
		h.batch(perBatch, chain.More)
		h.save(t)
		f.hasAfter(t, time.Second, "6-10")
		f.end(t)

		h.batch(perBatch, chain.More)
		h.batch(0, chain.Stop)
		h.save(t)
		next := s.life(h.name(), 2)
		next.Now -= (24 * time.Hour).Microseconds()
		next.epoch(t, 1, chain.More)
		next.save(t)
		f.start(t).hasAfter(t, 2*time.Second, "6-15; new-life 2:1-; clock 2:1-5; 2:1-5")
	})
}

func TestATailAsksOnlyForTheListAndForNewBatches(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t).start(t)
		var hosts []*host
		for range 20 {
			hosts = append(hosts, s.hostInAnEpoch(t))
		}
		time.Sleep(5 * time.Second)
		f.v.hears(everyone, &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if fetch, isFetch := question.(*wire.Fetch); question.Kind() != wire.KindAskHeads && (!isFetch || fetch.Indexes.First != 2) {
				t.Errorf("it has asked %+v", question)
			}
			return nil
		}})
		for _, h := range hosts {
			h.batch(perBatch, chain.More)
			h.save(t)
		}
		time.Sleep(5 * time.Second)
		if entries := f.current.Status().Entries; entries != 20*2*perBatch {
			t.Errorf("it has proven %d entries", entries)
		}
	})
}

// A rebuild would ask for outlines.
func TestATailBeginsAndResumesWithoutARebuild(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.hostInAnEpoch(t)
		h.batch(0, chain.Turn)
		h.epoch(t, 1, chain.More)
		h.save(t)
		time.Sleep(time.Second)
		f := s.newFeed(t)
		f.v.hears(everyone, &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if question.Kind() == wire.KindAskOutlines {
				t.Errorf("it has asked %+v", question)
			}
			return nil
		}})
		f.start(t).hasAfter(t, time.Second, "")
		for _, want := range []string{"11-15", "11-20"} {
			h.batch(perBatch, chain.More) // its clock is a second before the tail's beginning
			h.save(t)
			f.hasAfter(t, time.Second, want)
			f.end(t)
			f.start(t)
		}
	})
}

// The thief dates a checkpoint before the tail's beginning, so that it would seem to be the place to begin.
func TestABackdatedCheckpointHidesNothingFromATailThatBegins(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t)
		time.Sleep(time.Second)
		h := s.hostInAnEpoch(t)
		h.batch(0, chain.Turn)
		h.Now -= (10 * time.Second).Microseconds()
		h.epoch(t, 1, chain.More)
		h.save(t)
		f.start(t).hasAfter(t, 5*time.Second, "1-5; clock 6-; 6-10")
	})
}

func TestATailNamesWhatHasExpiredWhileItWasDown(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t).start(t)
		h := s.hostInAnEpoch(t)
		f.hasAfter(t, time.Second, "1-5")
		f.end(t)

		h.batch(perBatch, chain.Turn)
		h.epoch(t, 1, chain.More)
		h.save(t)
		s.publish(t, h.CutAt(h.Epoch.Checkpoint), everyone)
		f.start(t).hasAfter(t, 5*time.Second, "1-5; expired 6-10; 11-15")
		f.end(t)

		h.batch(perBatch, chain.More)
		h.batch(0, chain.Stop)
		h.save(t)
		s.publish(t, h.CutWhole(), everyone)
		for range 2 {
			f.start(t).hasAfter(t, 5*time.Second, "1-5; expired 6-10; 11-15; expired 16-20")
			f.end(t)
		}
	})
}

func TestATailNamesALifeThatHasComeAndGoneWhileItWasDown(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t).start(t)
		f.hasAfter(t, time.Second, "")
		f.end(t)
		h := s.host("web").usual(t)
		s.publish(t, h.CutWhole(), everyone)
		f.start(t).hasAfter(t, 5*time.Second, "expired 1-60")
		f.end(t)

		h = s.host("web").usual(t)
		s.amend(t, everyone, func(c *trust.Cluster) {
			c.Revoked = append(c.Revoked, h.link())
			c.Purges = append(c.Purges, trust.Purge{Host: h.name(), Life: 1, Enrollment: h.Enrollment.Digest(), FromEpoch: 1, Ordered: time.Now().Truncate(time.Second)})
		})
		f.start(t).hasAfter(t, time.Minute, "expired 1-60; purged 1-")
	})
}

func TestATailReportsAPurge(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t).start(t)
		h := s.hostInAnEpoch(t)
		f.hasAfter(t, time.Second, "1-5")
		s.amend(t, everyone, func(c *trust.Cluster) {
			c.Revoked = append(c.Revoked, h.link())
			c.Purges = append(c.Purges, trust.Purge{Host: h.name(), Life: 1, Enrollment: h.Enrollment.Digest(), FromEpoch: 2, Ordered: time.Now().Truncate(time.Second)})
		})
		f.hasAfter(t, time.Minute, "1-5; purged 6-")
		f.end(t)
		f.start(t).hasAfter(t, time.Minute, "1-5; purged 6-")
	})
}

// No wait would open an epoch that claims a time before the grant.
func TestABackdatedEpochDoesNotEndATail(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newNarrowInvestigator(t, trust.Narrowing{Since: time.Now().Add(-time.Hour).Truncate(time.Second)}).newFeed(t).start(t)
		h := s.hostInAnEpoch(t)
		h.batch(0, chain.Turn)
		const day = int64(24 * time.Hour / time.Microsecond)
		h.Now -= day
		h.epoch(t, 1, chain.Turn)
		h.Now += day
		h.epoch(t, 1, chain.More)
		h.save(t)
		f.hasAfter(t, time.Minute, "1-5; unavailable 6-10; 11-15")
	})
}

// R40. No server is to blame for what a grant does not open, and a wider grant goes on from the same cursor.
func TestATailNamesTheGrantThatKeepsEntriesFromIt(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		began := time.Now()
		dir, _ := s.enroll(t, "web")
		w := s.writer(t, dir)
		w.save(t, 1, 5)
		time.Sleep(2 * time.Minute)
		edge := time.Now().Truncate(time.Second)
		time.Sleep(4 * time.Minute)
		w.save(t, 6, 10)
		expect := func(f *feed, lines string, isBarred, awaitsServers bool) {
			t.Helper()
			f.config.Since = began
			outcome := f.catchUp(t)
			if f.String() != lines || (len(outcome.Barred) > 0) != isBarred || outcome.AwaitsServers != awaitsServers {
				t.Errorf("the tail has written %q, and ends with %+v", f, outcome)
			}
		}

		past := s.newNarrowInvestigator(t, trust.Narrowing{Until: edge}).newFeed(t)
		for server := range accomplices.All() {
			past.v.hears(servers(server), s.named(t, "mixed", server))
		}
		expect(past, "1-5; unavailable 6-", true, false)
		w.save(t, 11, 15)
		expect(past, "1-5; unavailable 6-", true, false)
		if err := past.start(t).stop(); err == nil {
			t.Error("it follows under a grant that opens nothing new")
		}
		past.stop = nil
		past.config.Investigator = s.investigator(t).Investigator
		expect(past, "1-5; unavailable 6-; 6-15", false, false)

		late := s.newNarrowInvestigator(t, trust.Narrowing{Since: edge}).newFeed(t)
		expect(late, "unavailable 1-5; 6-15", true, false)
		late.v.hears(servers(0, 1, 2, 3), down)
		expect(late, "unavailable 1-5; 6-15; unavailable 16-", false, true)
		check(t, w.close(patient(t)))
	})
}

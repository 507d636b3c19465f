package attack

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/watch"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// newWatcher returns a watcher whose grant opens no entries, and to whom some servers tell a story.
func (s *site) newWatcher(t *testing.T, liars disperse.Set, story *hostile.Story) *watch.Watcher {
	client, key := s.narrowClient(t, trust.Narrowing{NoEntries: true})
	s.tell(liars, key, story)
	w := watch.New(client, watch.Limits{SilentAfter: 2 * time.Minute, QuietAfter: 4 * time.Minute})
	t.Cleanup(w.Close)
	return w
}

// claiming returns the story that some hosts have just sent something far ahead, which ends in some way.
func claiming(end chain.End, life uint32, hosts []string) *hostile.Story {
	return claimingAt(0, end, life, hosts)
}

// claimingAt is claiming, with a date of arrival that is so far ahead.
func claimingAt(ahead time.Duration, end chain.End, life uint32, hosts []string) *hostile.Story {
	return &hostile.Story{Instead: func(_ int, question wire.Message) (answer []wire.Message) {
		if _, isList := question.(*wire.AskHeads); !isList {
			return nil
		}
		now := time.Now()
		span := chain.Span{Indexes: chain.Range{Last: 1}, FirstSeq: 1, NextSeq: uint64(now.Unix()), End: end}
		outline := chain.Outline{Epoch: uint32(now.Unix()), Received: now.Add(ahead).UnixMicro(), Spans: []chain.Span{span}}
		for _, host := range hosts {
			answer = append(answer, &wire.Listed{Stream: chain.Stream{Host: host, Life: life}, Outline: outline})
		}
		return append(answer, &wire.Mark{State: chain.Ready})
	}}
}

// answering returns the story that has one answer to every question.
func answering(answer wire.Message) *hostile.Story {
	return &hostile.Story{Instead: func(int, wire.Message) []wire.Message { return []wire.Message{answer} }}
}

// datingEarlierEpochs returns the story that each epoch which is asked for ends with entry 1, and came at a time so far ahead.
func datingEarlierEpochs(ahead time.Duration) *hostile.Story {
	return &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
		asked, isForOutlines := question.(*wire.AskOutlines)
		if !isForOutlines {
			return nil
		}
		outline := chain.Outline{Epoch: asked.Epochs.First, Received: time.Now().Add(ahead).UnixMicro(), Spans: []chain.Span{{FirstSeq: 2, NextSeq: 2}}}
		return []wire.Message{&wire.Listed{Stream: asked.Stream, Outline: outline}}
	}}
}

// showingCheckpoint returns the story that one checkpoint is every host's.
func showingCheckpoint(c *chain.Checkpoint) *hostile.Story {
	return &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
		if question.Kind() != wire.KindFetch {
			return nil
		}
		return []wire.Message{&wire.HeldCheckpoint{Checkpoint: c.Append(nil)}}
	}}
}

// listingAt returns the story that a host's first life ends in some epoch, and has the given checkpoint there.
func listingAt(host string, epoch uint32, c *chain.Checkpoint) *hostile.Story {
	return &hostile.Story{Instead: func(server int, question wire.Message) []wire.Message {
		if question.Kind() != wire.KindAskHeads {
			return showingCheckpoint(c).Instead(server, question)
		}
		span := chain.Span{Indexes: chain.Range{Last: 1}, FirstSeq: 1, NextSeq: 2}
		outline := chain.Outline{Epoch: epoch, Received: time.Now().UnixMicro(), Spans: []chain.Span{span}}
		return []wire.Message{&wire.Listed{Stream: chain.Stream{Host: host, Life: 1}, Outline: outline}, &wire.Mark{State: chain.Ready}}
	}}
}

// R39. Every watcher hears other lies, and all must say the same: those that have watched all along, and new ones.
func TestThreeLiarsNeitherRaiseNorSilenceAnAlert(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		writers := map[string]*writer{}
		keys := map[string]trust.Key{}
		var inventory []string
		for _, name := range []string{"busy", "idle", "stopping", "unborn"} {
			dir, key := s.enroll(t, name)
			inventory = append(inventory, hostIn(dir).Host)
			keys[name] = key
			if name != "unborn" {
				writers[name] = s.writer(t, dir)
				writers[name].save(t, 1, 1)
			}
		}
		killed := s.host("killed")
		killed.epoch(t, 1, chain.More)
		killed.save(t)

		revoked := s.host("revoked")
		relabelled := *killed.Epoch.Checkpoint
		relabelled.Enrollment.Link = revoked.link()

		named := append([]string{"invented", killed.Stream().Host}, inventory...)
		stories := map[string]*hostile.Story{
			"the truth": nil, "down": down, "nothing is held": claiming(chain.More, 1, nil),
			"all are busy": claiming(chain.More, 1, named), "all have stopped": claiming(chain.Stop, 1, named),
			"all have a new life": claiming(chain.More, 2, named),
			"silence":             {Manner: hostile.Always(hostile.Silent)}, "a byte a second": {Manner: hostile.Always(hostile.Slow)},
			"noise":                            {Manner: hostile.Always(hostile.Noise)},
			"an endless list":                  {Manner: hostile.Always(hostile.Babble)},
			"the same list for ever":           {Manner: hostile.Always(hostile.Repeat)},
			"a huge frame that never ends":     {Manner: hostile.Always(hostile.Bloat)},
			"the grant is refused":             answering(&wire.Error{Code: wire.CodeDenied}),
			"they are starting":                answering(&wire.Mark{State: chain.Starting}),
			"all came a day ago":               claimingAt(-24*time.Hour, chain.More, 1, named),
			"all comes tomorrow":               claimingAt(24*time.Hour, chain.More, 1, named),
			"the last entry is ancient":        datingEarlierEpochs(-24 * time.Hour),
			"the last entry has just come":     datingEarlierEpochs(0),
			"all have a revoked key":           showingCheckpoint(revoked.begin().checkpoint),
			"the killed one has a revoked key": showingCheckpoint(&relabelled),
		}
		for _, how := range hostile.Hows {
			stories[how] = s.named(t, how, 0)
		}
		watchers := map[string]*watch.Watcher{}
		for name, story := range stories {
			watchers[name] = s.newWatcher(t, accomplices, story)
		}
		expect := func(want string) {
			t.Helper()
			var looking sync.WaitGroup
			for name, story := range stories {
				for _, w := range []*watch.Watcher{watchers[name], s.newWatcher(t, accomplices, story)} {
					looking.Go(func() {
						statuses, err := w.Look(t.Context(), inventory)
						var got []string
						for _, status := range statuses {
							got = append(got, fmt.Sprint(status.State))
						}
						if err != nil || strings.Join(got, " ") != want {
							t.Errorf("told %q, a watcher says %+v (%v), and not %s", name, statuses, err, want)
						}
					})
				}
			}
			looking.Wait()
		}
		seq := uint64(1)
		pass := func(minutes int) {
			for range minutes {
				time.Sleep(time.Minute)
				seq++
				writers["busy"].save(t, seq, seq)
			}
		}

		expect("running running running running never-seen")
		pass(1)
		check(t, writers["stopping"].close(patient(t)))
		expect("running running running stopped never-seen")
		pass(1)
		expect("running running silent stopped never-seen")
		pass(6)
		expect("running quiet silent stopped never-seen")
		writers["idle"].save(t, 2, 2)
		s.amend(t, everyone, func(c *trust.Cluster) { c.Revoked = append(c.Revoked, keys["stopping"], revoked.link()) })
		expect("running running silent retired never-seen")

		if _, err := s.newWatcher(t, servers(0, 1, 2, 3), down).Look(t.Context(), nil); !errors.Is(err, watch.ErrTooFew) {
			t.Errorf("with six servers, a look ends with %v", err)
		}
	})
}

func expectWatched(t *testing.T, w *watch.Watcher, state watch.State, life uint32) {
	t.Helper()
	statuses, err := w.Look(t.Context(), nil)
	if err != nil || len(statuses) != 1 || statuses[0].State != state || statuses[0].Life != life {
		t.Errorf("a watcher says %+v (%v), and not that life %d is %s", statuses, err, life, state)
	}
}

// R39. A stop is saved on seven servers. Three of them deny it, and three are down. Then the host starts again.
func TestAWatcherTakesAStopAndAStartFromTheirOneHonestHolder(t *testing.T) {
	liars, behind := servers(0, 1, 2), servers(7, 8, 9)
	onSimulatedTime(t, marked, liars, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		s.noRepair(h.Stream().Host)
		h.epoch(t, 1, chain.Turn)
		h.save(t)
		h.to = everyone &^ behind
		h.epoch(t, 1, chain.Stop)
		h.save(t)

		client, key := s.narrowClient(t, trust.Narrowing{NoEntries: true})
		s.tell(liars, key, claiming(chain.More, 1, nil))
		s.tell(servers(3, 4, 5), key, down)
		w := watch.New(client, watch.Limits{SilentAfter: 2 * time.Minute})
		defer w.Close()
		expectWatched(t, w, watch.Stopped, 1)

		h.epoch(t, 1, chain.More)
		h.save(t)
		expectWatched(t, w, watch.Running, 1)
	})
}

// R39. A host's only run is on three of the servers that answer. The other four hold all that repair could get them.
func TestServersThatAreBehindHideNoHostFromAWatcher(t *testing.T) {
	behind, away := servers(0, 1, 2, 3), servers(4, 5, 6)
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		h.epoch(t, 1, chain.Stop)
		h.save(t)

		client, key := s.narrowClient(t, trust.Narrowing{NoEntries: true})
		w := watch.New(client, watch.Limits{SilentAfter: 2 * time.Minute})
		defer w.Close()
		s.tell(behind, key, claiming(chain.More, 1, nil))
		s.tell(away, key, down)
		expectWatched(t, w, watch.Stopped, 1)
		s.tell(servers(0), key, listingAt("invented", 1, h.Epoch.Checkpoint))
		expectWatched(t, w, watch.Stopped, 1)
	})
}

// R39. Liars have kept the checkpoint of a life that has wholly expired.
func TestLiarsCannotShowAWatcherAHostThatHasExpired(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		h.epoch(t, 1, chain.Stop)
		h.save(t)
		name := h.Stream().Host
		cut := h.CutWhole()
		client, _ := s.narrowClient(t, trust.Narrowing{})
		for server := range everyone.All() {
			check(t, client.PublishCuts(t.Context(), server, []trust.Cut{*cut}))
		}
		time.Sleep(3 * time.Minute)

		for _, epoch := range []uint32{1, 2, trust.WholeLife} {
			story := listingAt(name, epoch, h.Epoch.Checkpoint)
			if statuses, err := s.newWatcher(t, accomplices, story).Look(t.Context(), nil); err != nil || len(statuses) > 0 {
				t.Errorf("told of epoch %d, a watcher says %+v (%v)", epoch, statuses, err)
			}
		}
	})
}

// R39. An emitter crashes every few seconds, and each start opens an epoch.
func TestANewWatcherFindsACrashLoopQuiet(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		h.epoch(t, 1, chain.More)
		h.save(t)
		for _, state := range []watch.State{watch.Running, watch.Quiet} {
			for range 18 {
				time.Sleep(10 * time.Second)
				h.begin()
				h.save(t)
			}
			expectWatched(t, s.newWatcher(t, accomplices, nil), state, 1)
		}
	})
}

// R25. A host seals the stop for a freeze, and dies before its next checkpoint is saved.
func TestNoCommandTakesTheStopForAFreezeForAnEnd(t *testing.T) {
	for name, runsOn := range map[string]bool{"a freeze": true, "an end after trouble": false} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
				s.startAll(t)
				h := s.host("web")
				h.epoch(t, 1, chain.More)
				h.notes.Refused = 1
				h.batch(0, chain.More)
				h.notes.Later.RunsOn = runsOn
				h.batch(0, chain.Stop)
				h.save(t)

				verdict, audited, state := rebuild.Intact, rebuild.Unbroken, watch.Stopped
				if runsOn {
					verdict, audited, state = rebuild.Open, rebuild.Open, watch.Silent
				}
				v, name := s.investigator(t), h.Stream().Host
				report, err := v.Rebuild(t.Context(), rebuild.Request{Host: name}, func(rebuild.Entry) error { return nil })
				check(t, err)
				audit, err := v.Audit(t.Context(), name, time.Time{}, time.Time{})
				check(t, err)
				census, err := v.Hosts(t.Context())
				check(t, err)
				if report.Verdict != verdict || audit.Verdict != audited || census.Heads[0].Stopped == runsOn || census.Heads[0].Paused != runsOn {
					t.Errorf("a rebuild says %s, an audit %s, and a census %+v", report.Verdict, audit.Verdict, census.Heads)
				}
				expectWatched(t, s.newWatcher(t, accomplices, nil), state, 1)
			})
		})
	}
}

// R39. A thief has begun a second life of a host, and the authority has revoked its key.
func TestARevokedLifeHidesNoEarlierOneFromAWatcher(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		first := s.host("web")
		second := s.life(first.Stream().Host, 2)
		for _, h := range []*host{first, second} {
			h.epoch(t, 1, chain.More)
			h.save(t)
		}
		s.amend(t, everyone, func(c *trust.Cluster) { c.Revoked = append(c.Revoked, second.link()) })
		time.Sleep(3 * time.Minute)
		expectWatched(t, s.newWatcher(t, accomplices, nil), watch.Silent, 1)

		first.batch(1, chain.More)
		first.save(t)
		expectWatched(t, s.newWatcher(t, accomplices, nil), watch.Running, 1)

		s.amend(t, everyone, func(c *trust.Cluster) { c.Revoked = append(c.Revoked, first.link()) })
		time.Sleep(3 * time.Minute)
		expectWatched(t, s.newWatcher(t, accomplices, nil), watch.Retired, 2)
	})
}

// R39 and R50. Such an order is not in the cluster file.
func TestAWatcherAndAnExhibitTakeAnOrderToStopForARevocation(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.AddRegistrar("provisioning", "other-*")
		check(t, durable.WriteFile(s.office.Disk(), s.file, s.Cluster.Marshal()))
		s.startAll(t)
		h := s.host("web")
		h.epoch(t, 1, chain.Stop)
		h.save(t)
		orders := &wire.Retirements{List: []trust.Retirement{*s.Stop(h.name(), 1, time.Now())}}

		claimingTheOrder := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if question.Kind() != wire.KindAskRetirements {
				return nil
			}
			return []wire.Message{orders}
		}}
		expectWatched(t, s.newWatcher(t, accomplices, claimingTheOrder), watch.Stopped, 1)

		client, _ := s.narrowClient(t, trust.Narrowing{})
		for server := range everyone.All() {
			check(t, client.Ask(t.Context(), server, orders, func(wire.Frame) error { return nil }))
		}
		expectWatched(t, s.newWatcher(t, accomplices, nil), watch.Retired, 1)

		_, shows, err := s.investigator(t).Exhibit(t.Context(), rebuild.ExhibitRequest{Places: []rebuild.Place{{Host: h.name(), Life: 1, Seq: 1}}})
		check(t, err)
		if len(shows.RevokedLives) != 1 {
			t.Error("an exhibit does not say that the life is revoked")
		}
	})
}

package attack

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/watch"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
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

package attack

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/watch"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func expectEvents(t *testing.T, name string, w *watch.Watcher, want string) {
	t.Helper()
	if _, err := w.Look(t.Context(), nil); err != nil {
		t.Errorf("told %q, a watcher cannot look: %v", name, err)
	}
	events, err := w.Events(t.Context())
	var got []string
	for _, event := range events {
		got = append(got, string(event.Kind))
	}
	if err != nil || strings.Join(got, " ") != want {
		t.Errorf("told %q, a watcher finds %+v (%v), and not %q", name, events, err, want)
	}
}

// relabelling returns the story that every header is troubled, or none, and that each ends in some way.
func relabelling(isTroubled bool, end chain.End) *hostile.Story {
	return &hostile.Story{Epoch: func(e *hostile.Epoch) {
		for i := range e.Shares {
			share := &e.Shares[i]
			share.Troubled, share.End = isTroubled, end
			share.Fingerprint = share.Sum()
		}
	}}
}

// R39. Each event is told once, even if later epochs have buried it before the watcher looks.
func TestThreeLiarsNeitherInventNorHideAnEvent(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		epoch := func(end chain.End) {
			time.Sleep(time.Second)
			h.epoch(t, 1, end)
			h.save(t)
		}
		h.notes.Refused = 1
		epoch(chain.Turn) // from before the watchers
		h.notes = chain.Notes{}
		epoch(chain.Turn)

		stories := map[string]*hostile.Story{
			"the truth": nil, "down": down, "nothing is held": claiming(chain.More, 1, nil),
			"it is far ahead":    claiming(chain.Stop, 1, []string{h.Stream().Host}),
			"all is troubled":    relabelling(true, chain.More),
			"all has stopped":    relabelling(false, chain.Stop),
			"all has gone well":  relabelling(false, chain.Turn),
			"silence":            {Manner: hostile.Always(hostile.Silent)},
			"an endless answer":  {Manner: hostile.Always(hostile.Babble)},
			"the same for ever":  {Manner: hostile.Always(hostile.Repeat)},
			"another checkpoint": showingCheckpoint(s.host("other").begin().checkpoint),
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
			for name, w := range watchers {
				looking.Go(func() {
					expectEvents(t, name, w, want)
					expectEvents(t, name, w, "")
				})
			}
			looking.Wait()
		}

		expect("")
		epoch(chain.Turn)
		expect("")

		epoch(chain.More)
		h.notes.Refused = 1
		h.batch(0, chain.More)
		h.save(t)
		h.notes = chain.Notes{}
		expect("trouble")
		epoch(chain.Stop)
		expect("crashed")
		epoch(chain.Turn)
		expect("restarted")

		h.notes.Refused = 1
		epoch(chain.Turn)
		h.notes = chain.Notes{}
		epoch(chain.Stop)
		time.Sleep(time.Second)
		h.begin()
		h.save(t)
		for range 5 {
			epoch(chain.Turn)
		}
		expect("trouble restarted crashed")

		// The stop for a freeze is no restart.
		epoch(chain.More)
		h.notes.Later.RunsOn = true
		h.batch(0, chain.Stop)
		h.save(t)
		h.notes = chain.Notes{}
		epoch(chain.Turn)
		expect("trouble")
	})
}

func TestAWatcherTakesEventsFromTheirOneHonestHolder(t *testing.T) {
	liars, behind := servers(0, 1, 2), servers(7, 8, 9)
	onSimulatedTime(t, marked, liars, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		s.noRepair(h.Stream().Host)
		h.epoch(t, 1, chain.Turn)
		h.save(t)

		client, key := s.narrowClient(t, trust.Narrowing{NoEntries: true})
		s.tell(liars, key, relabelling(false, chain.Turn))
		s.tell(servers(3, 4, 5), key, down)
		w := watch.New(client, watch.Limits{SilentAfter: 2 * time.Minute})
		defer w.Close()
		expectEvents(t, "lies", w, "")

		h.to = everyone &^ behind
		h.notes.Refused = 1
		h.epoch(t, 1, chain.More)
		h.save(t)
		h.notes = chain.Notes{}
		time.Sleep(time.Second)
		h.epoch(t, 1, chain.Turn)
		h.save(t)
		expectEvents(t, "lies", w, "trouble crashed")
		expectEvents(t, "lies", w, "")
	})
}

// Four servers never give one epoch. It hides no later event, and is given up in time.
func TestAWatcherGetsPastAnEpochThatTooFewGive(t *testing.T) {
	liars, behind := servers(0, 1, 2), servers(7, 8, 9)
	onSimulatedTime(t, marked, liars, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		s.noRepair(h.Stream().Host)
		h.epoch(t, 1, chain.Turn)
		h.save(t)
		client, key := s.narrowClient(t, trust.Narrowing{NoEntries: true})
		s.tell(liars, key, &hostile.Story{Epoch: func(e *hostile.Epoch) { e.Shares = nil }})
		s.tell(servers(3, 4, 5), key, down)
		w := watch.New(client, watch.Limits{SilentAfter: 2 * time.Minute})
		defer w.Close()
		expectEvents(t, "nothing", w, "")

		h.to = everyone &^ behind
		h.epoch(t, 1, chain.Turn)
		h.save(t)
		h.to = everyone
		for epoch := range 80 {
			time.Sleep(20 * time.Second)
			want := ""
			h.notes = chain.Notes{}
			if epoch%39 == 0 {
				h.notes.Refused, want = 1, "trouble"
			}
			h.epoch(t, 1, chain.Turn)
			h.save(t)
			expectEvents(t, "nothing", w, want)
		}
	})
}

// An intruder cannot bury an event under more epochs than one look reads.
func TestAWatcherReadsALongBacklogOfEpochs(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		h.epoch(t, 1, chain.Turn)
		h.save(t)
		w := s.newWatcher(t, accomplices, down)
		expectEvents(t, "nothing", w, "")
		for epoch := range 140 {
			h.notes = chain.Notes{}
			if epoch == 70 {
				h.notes.Refused = 1
			}
			time.Sleep(time.Second)
			h.epoch(t, 1, chain.Turn)
			h.save(t)
		}
		for _, want := range []string{"", "trouble", ""} {
			expectEvents(t, "nothing", w, want)
		}
	})
}

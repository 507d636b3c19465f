package attack

import (
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/watch"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A keptWatcher is started again and again with one cursor.
type keptWatcher struct {
	*watch.Watcher
	client *wire.Client
	key    trust.Key
	disk   *faultfs.FS
	cursor *watch.Cursor
	events []watch.Event // of all runs
}

func (s *site) newKeptWatcher(t *testing.T) *keptWatcher {
	w := &keptWatcher{disk: faultfs.New()}
	w.client, w.key = s.narrowClient(t, trust.Narrowing{NoEntries: true})
	w.open(t)
	t.Cleanup(func() { w.Close() })
	return w
}

func (w *keptWatcher) open(t *testing.T) {
	var err error
	w.Watcher = watch.New(w.client, watch.Limits{SilentAfter: 2 * time.Minute})
	w.cursor, err = w.OpenCursor(w.disk, "/cursor")
	check(t, err)
}

// restart leaves only what was synced.
func (w *keptWatcher) restart(t *testing.T) {
	w.Close()
	w.disk = w.disk.Image(faultfs.LoseAll, 0)
	w.open(t)
}

// look may fail for want of servers.
func (w *keptWatcher) look(t *testing.T) {
	_, err := w.Look(t.Context(), nil)
	if err == nil {
		var events []watch.Event
		events, err = w.Events(t.Context())
		w.events = append(w.events, events...)
	}
	if err != nil && !errors.Is(err, watch.ErrTooFew) {
		t.Fatal(err)
	}
	check(t, w.cursor.Save())
}

// epochNow saves one epoch, a second after all else.
func (h *host) epochNow(t *testing.T, isTroubled bool, end chain.End) {
	t.Helper()
	time.Sleep(time.Second)
	h.Now = time.Now().UnixMicro()
	if isTroubled {
		h.notes.Refused = 1
	}
	h.epoch(t, 1, end)
	h.save(t)
}

func (h *host) purge(t *testing.T, fromEpoch uint32) {
	h.site.amend(t, everyone, func(c *trust.Cluster) {
		c.Revoked = append(c.Revoked, h.link())
		order := trust.Purge{Host: h.name(), Life: h.Enrollment.Life, Enrollment: h.Enrollment.Digest(), FromEpoch: fromEpoch, Ordered: time.Now().Truncate(time.Second)}
		c.Purges = append(c.Purges, order)
	})
}

func TestAWatcherThatBeginsInAnOutageTellsWhatCameSince(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		for _, end := range []chain.End{chain.Stop, chain.More, chain.Turn} {
			h.epochNow(t, true, end)
		}
		time.Sleep(time.Second)
		w := s.newKeptWatcher(t)
		s.tell(servers(0, 1, 2, 3), w.key, down)
		w.look(t)
		h.epochNow(t, true, chain.More)
		for range 10 {
			h.epochNow(t, false, chain.Turn)
		}
		s.tell(everyone, w.key, nil)
		s.tell(accomplices, w.key, datingEarlierEpochs(-24*time.Hour))
		expectEvents(t, "all is old", w.Watcher, "trouble crashed")
	})
}

// The first life has a long past, part of which has expired. A second speaks for the host, until it is revoked.
func TestAWatcherTellsOfEveryLifeAndOfNoPast(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		first := s.host("web")
		for range 70 {
			first.epochNow(t, false, chain.Stop)
		}
		first.epochNow(t, true, chain.Turn)
		s.publish(t, first.CutAt(first.at(68, 0).checkpoint), everyone)
		second := s.life(first.name(), 2)
		second.epochNow(t, false, chain.Turn)
		time.Sleep(3 * time.Minute)

		w := s.newWatcher(t, accomplices, down)
		expectEvents(t, "nothing", w, "")
		first.epochNow(t, true, chain.More)
		first.epochNow(t, false, chain.Turn)
		expectEvents(t, "nothing", w, "trouble crashed")
		expectEvents(t, "nothing", w, "")

		s.amend(t, everyone, func(c *trust.Cluster) { c.Revoked = append(c.Revoked, second.link()) })
		first.epochNow(t, true, chain.Turn)
		expectEvents(t, "nothing", w, "trouble")
		expectWatched(t, w, watch.Running, 1)
	})
}

// What is newer is saved first, and the backlog takes over ten minutes.
func TestAWatcherComesBackForALateBacklog(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		h.epochNow(t, false, chain.Turn)
		w := s.newKeptWatcher(t)
		expectEvents(t, "the truth", w.Watcher, "")
		h.begin()
		h.notes.Refused = 1
		h.batch(perBatch, chain.Turn)
		backlog := h.unsent()
		h.epochNow(t, false, chain.Turn)
		for range 11 {
			time.Sleep(time.Minute)
			expectEvents(t, "the truth", w.Watcher, "")
		}
		h.epochNow(t, true, chain.Turn)
		w.look(t)
		w.restart(t)
		h.push(t, everyone, backlog...)
		w.look(t)
		w.look(t)
		if len(w.events) != 2 || w.events[1].At.UnixMicro() != backlog[1].batch.MaxTime {
			t.Errorf("it tells of %+v", w.events)
		}
	})
}

func TestAWatcherWithACursorTellsOfTheTimeWithoutIt(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		w := s.newKeptWatcher(t)
		h.epochNow(t, true, chain.More)
		w.look(t)

		for range 70 {
			h.epochNow(t, false, chain.Stop)
		}
		h.epochNow(t, true, chain.Turn)
		s.publish(t, h.CutAt(h.Epoch.Checkpoint), everyone)
		later := s.host("web")
		later.epochNow(t, false, chain.More)
		later.epochNow(t, false, chain.Turn)
		time.Sleep(3 * time.Minute)
		w.restart(t)
		w.events = nil
		for range 2 {
			w.look(t)
			w.restart(t)
		}
		w.look(t)
		if len(w.events) != 2 || w.events[0].Kind != watch.Crashed || w.events[1].Kind != watch.Trouble {
			t.Errorf("it tells of %+v", w.events)
		}
	})
}

// Only one server gives the epoch, so it is still unread when the watcher ends.
func TestAWatcherWithACursorRepeatsNoEvent(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		w := s.newKeptWatcher(t)
		s.tell(everyone&^servers(5), w.key, rewriting(func(e *hostile.Epoch) { e.Shares = nil }))
		h.epochNow(t, true, chain.More)
		h.epochNow(t, false, chain.Turn)
		for range 3 {
			w.look(t)
			w.restart(t)
		}
		if len(w.events) != 2 {
			t.Errorf("it tells of %+v", w.events)
		}
	})
}

// A real emitter starts and stops within an outage, and so seals an epoch for its receipts.
func TestAWatcherTellsOfOneRestartForEachRun(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		earlier := s.writer(t, dir)
		earlier.save(t, 1, 1)
		check(t, earlier.close(patient(t)))
		time.Sleep(time.Second)
		w := s.newWatcher(t, accomplices, relabelling(false, chain.Turn))
		expectEvents(t, "lies", w, "")

		s.stop(servers(0, 1, 2, 3))
		inOutage := s.writer(t, dir)
		inOutage.write(t, 2, 2)
		closed := make(chan error)
		go func() { closed <- inOutage.close(t.Context()) }()
		time.Sleep(15 * time.Second)
		s.start(t, servers(0, 1, 2, 3))
		check(t, <-closed)
		s.waitGreen(t, everyone)
		expectEvents(t, "lies", w, "restarted")
		expectEvents(t, "lies", w, "")

		withoutEntries := s.writer(t, dir)
		time.Sleep(time.Millisecond)
		check(t, withoutEntries.close(patient(t)))
		expectEvents(t, "lies", w, "restarted")
	})
}

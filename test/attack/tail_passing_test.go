package attack

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/tail"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R55. These tests are about what a tail passes, and about claims that fall.

const aDay = int64(24 * time.Hour / time.Microsecond)

func TestALifeWhoseEndFallsHoldsBackNoLaterOne(t *testing.T) {
	for name, lower := range map[string]func(*testing.T, *host){
		"purged 6-":    func(t *testing.T, h *host) { h.purge(t, 2) },
		"expired 6-20": func(t *testing.T, h *host) { h.site.publish(t, h.CutWhole(), everyone) },
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
				s.startAll(t)
				f := s.newFeed(t).start(t)
				h := s.host("web")
				h.epochNow(t, false, chain.Turn)
				f.hasAfter(t, time.Second, "1-5")

				f.v.hears(everyone, slowToSend)
				h.epoch(t, 3, chain.Stop)
				h.save(t)
				s.life(h.name(), 2).epochNow(t, false, chain.More)
				time.Sleep(time.Second)
				lower(t, h)
				f.v.hears(everyone, nil)
				time.Sleep(time.Minute)
				if got := f.String(); !strings.Contains(got, name) || !strings.Contains(got, "2:1-5") {
					t.Errorf("the feed has %s", got)
				}
				if lag := time.Since(f.current.Status().CompleteUpTo); lag > time.Second {
					t.Errorf("it is %v behind", lag)
				}
			})
		})
	}
}

// slowToSend has a server list what it holds, and be slow to send it.
var slowToSend = &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
	if question.Kind() != wire.KindAskHeads {
		time.Sleep(3 * time.Second)
	}
	return nil
}}

func TestAPurgeThatWasToldHidesNoOutage(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t)
		s.hostInAnEpoch(t).purge(t, 2)
		f.v.Refresh(t.Context())
		for _, want := range []rebuild.Verdict{rebuild.Damaged, rebuild.Intact} {
			if got := f.once(t); got != want {
				t.Errorf("catching up is %s, and not %s, with %s", got, want, f)
			}
		}
	})
}

func TestATailTellsWhatAClockThatWasSetBackHasSealed(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		once, running := s.newFeed(t), s.newFeed(t)
		h := s.hostInAnEpoch(t)
		for _, step := range []int64{-aDay, aDay} {
			h.Now += step
			h.batch(perBatch, chain.More)
		}
		h.save(t)
		once.once(t)
		once.hasAfter(t, 0, "1-5; clock 6-; 6-15")
		running.start(t).hasAfter(t, time.Second, "1-5; clock 6-; 6-15")
	})
}

// The clock is set back just before the time at which the tails begin, so nothing shows on which side 6-10 lie.
func TestATailNamesWhatOnlyAWrongClockPutsBeforeItsStart(t *testing.T) {
	for want, isSetRight := range map[string]bool{"clock 6-10; 11-15": true, "clock 6-10": false} {
		t.Run(want, func(t *testing.T) {
			onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
				s.startAll(t)
				h := s.hostInAnEpoch(t)
				time.Sleep(time.Second)
				once, running := s.newFeed(t), s.newFeed(t)
				h.Now -= aDay
				h.batch(perBatch, chain.More)
				if isSetRight {
					h.Now = time.Now().UnixMicro()
					h.batch(perBatch, chain.More)
				}
				h.save(t)
				for range 2 {
					once.once(t)
					once.hasAfter(t, 0, want)
				}
				running.start(t).hasAfter(t, time.Second, want)
			})
		})
	}
}

// The tail first lists the lives only when the new one has written.
func TestATailThatBeginsInAnOutageTakesAllOfANewLife(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t)
		f.v.hears(everyone, down)
		f.start(t).hasAfter(t, time.Second, "")
		h := s.host("web")
		h.Now -= aDay
		h.epoch(t, 1, chain.More)
		h.save(t)
		f.v.hears(everyone, nil)
		f.hasAfter(t, 10*time.Second, "clock 1-5; 1-5")
	})
}

// publishAncientCut has the servers learn of a life that they no longer list.
func (s *site) publishAncientCut(t *testing.T, date time.Time) {
	cut := &trust.Cut{Host: unique("gone"), Life: 1, Date: date.UTC().Truncate(time.Second), Epoch: trust.WholeLife, Checkpoint: trust.EndIsStop.AsCheckpoint(), FirstSeq: 8}
	check(t, cut.Sign(s.Cluster, s.Authority))
	s.publish(t, cut, everyone)
}

// The cursor is one of 7989df8b, which has not been used for two years.
func TestATailSaysOnceThatLivesAreNoLongerListed(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.hostInAnEpoch(t)
		h.batch(perBatch, chain.More)
		h.save(t)
		lastUsed := time.Now().AddDate(-2, 0, 0)
		s.publishAncientCut(t, lastUsed.Add(time.Hour))

		for want, completeUpTo := range map[string]time.Time{"expired 0-; 6-10": lastUsed, "6-10": lastUsed.Add(2 * time.Hour)} {
			f := s.newFeed(t)
			cursor, err := json.Marshal(map[string]any{
				"format": 1, "authority": f.v.Authority(), "since": lastUsed, "has_census": true, "complete_up_to": completeUpTo,
				"lives": []any{map[string]any{"host": h.name(), "life": 1, "in_census": true, "epoch": 1, "index": 1, "next": 6}},
			})
			check(t, errors.Join(err, f.disk.MkdirAll("/cursor"), durable.WriteFile(f.disk, "/cursor/cursor.json", cursor)))
			for range 2 {
				f.once(t)
				f.hasAfter(t, 0, want)
			}
		}
	})
}

func TestARunningTailNamesALifeThatHasComeAndGoneUnseen(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("web")
		f := s.newFeed(t, h.name()).start(t) // so it asks for statements, and not for lists
		f.hasAfter(t, time.Second, "")
		f.v.hears(everyone, down)
		s.publish(t, h.usual(t).CutWhole(), everyone)
		time.Sleep(10 * time.Minute)
		f.v.hears(everyone, nil)
		f.hasAfter(t, time.Minute, "expired 1-60")
	})
}

// The receiver takes one line at a time, and fails after every second. The tail is then stopped, mostly within a batch.
func TestAFeedThatIsStoppedWithinADeliveryRepeatsNothing(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	h := s.host("web")
	f := s.newFeed(t, h.name())
	f.config.Since = time.Now().Add(-time.Hour)
	for _, end := range []chain.End{chain.Stop, chain.More, chain.Stop} {
		h.epoch(t, 1, end)
	}
	h.save(t)

	var room atomic.Int32
	isFull := make(chan struct{}, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		switch {
		case bytes.Count(body, []byte("\n")) > 1:
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		case room.Add(-1) < 0:
			w.WriteHeader(http.StatusServiceUnavailable)
			select {
			case isFull <- struct{}{}:
			default:
			}
		default:
			f.Deliver(request.Context(), body)
		}
	}))
	defer receiver.Close()
	poster, err := tail.NewPoster(receiver.URL, nil, f.config.Log)
	check(t, err)
	f.config.To = poster
	for range 8 {
		room.Store(2)
		f.start(t)
		<-isFull
		f.end(t)
		select {
		case <-isFull:
		default:
		}
	}
	room.Store(100)
	f.once(t)
	f.hasAfter(t, 0, "1-5; stopped 6-; 6-10; open-end 11-; 11-15")
}

// The mark's own epoch is purged, and the next grant opens none of those that are left.
func TestARenewedGrantMissesNothingOfAPurgedLife(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		f := s.newFeed(t)
		h := s.host("web").usual(t)
		f.once(t)
		h.purge(t, 2)
		f.v.Refresh(t.Context())
		f.once(t)
		time.Sleep(trust.EdgeOfAGrant + time.Minute)
		renewed := s.newNarrowInvestigator(t, trust.Narrowing{Since: time.Now().Truncate(time.Second)})
		defer renewed.Close()
		f.config.Investigator = renewed.Investigator
		if verdict := f.once(t); verdict != rebuild.Intact || f.String() != "1-60; purged 61-" {
			t.Errorf("catching up is %s, with %s", verdict, f)
		}
	})
}

// R40. The next grant begins long after the mark's epoch. What that had beyond the mark is unavailable, and nothing else.
func TestARenewedGrantCostsATailOnlyWhatItHadNotTold(t *testing.T) {
	for name, c := range map[string]struct {
		end          chain.End
		untold       int
		idle, goesOn string
	}{
		"a stop":         {chain.Stop, 0, "1-5", "1-5; stopped 6-; 6-10"},
		"a crash":        {chain.More, 0, "1-5", "1-5; open-end 6-; 6-10"},
		"untold entries": {chain.More, perBatch, "1-5; unavailable 6-", "1-5; unavailable 6-; unavailable 6-10; 11-15"},
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
				s.startAll(t)
				f := s.newFeed(t)
				h := s.host("web")
				h.epochNow(t, false, c.end)
				f.once(t)
				if c.untold > 0 {
					h.batch(c.untold, chain.More)
					h.save(t)
				}
				time.Sleep(trust.EdgeOfAGrant + time.Minute)
				renewed := s.newNarrowInvestigator(t, trust.Narrowing{Since: time.Now().Truncate(time.Second)})
				defer renewed.Close()
				f.config.Investigator = renewed.Investigator
				expect := func(want string) {
					t.Helper()
					if verdict := f.once(t); (verdict == rebuild.Intact) != (c.untold == 0) || f.String() != want {
						t.Errorf("catching up is %s, with %s", verdict, f)
					}
				}
				expect(c.idle)
				expect(c.idle)
				f.start(t).hasAfter(t, time.Minute, c.idle)
				f.end(t)
				h.epochNow(t, false, chain.More)
				expect(c.goesOn)
			})
		})
	}
}

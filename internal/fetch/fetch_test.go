package fetch_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var lingering = fetch.Config{Linger: 50 * time.Millisecond}

func TestManyHostsShareFewQuestions(t *testing.T) {
	inWorld(t, lingering, func(w *world) {
		const hosts = 10_000
		together(hosts, func(i int) {
			time.Sleep(time.Duration(i) * 50 * time.Microsecond)
			w.mustRead(3, hostName(i), i%3)
		})
		if n := w.questionsTo(3); n > hosts/400 {
			t.Errorf("%d questions for %d hosts", n, hosts)
		}
	})
}

func TestOneHostWaitsForNobody(t *testing.T) {
	inWorld(t, fetch.Config{}, func(w *world) {
		if took := timed(func() { w.mustRead(0, "web", 1) }); took != roundTrip {
			t.Errorf("one part took %v", took)
		}
	})
}

func TestEachPartEndsByItself(t *testing.T) {
	inWorld(t, lingering, func(w *world) {
		refusal, disliked := &wire.Error{Code: wire.CodeFailed, Text: "no disk"}, errors.New("disliked")
		w.answer = func(c *conversation, part wire.Part) error {
			if part.About() == "broken" {
				return refusal
			}
			return c.honestly(part)
		}
		var got [5]int
		requests := make([]fetch.Request, len(got))
		for i, host := range []string{"first", "broken", "enough", "disliked", "last"} {
			requests[i] = w.request(0, host, 5, &got[i])
		}
		requests[2].Each = func(wire.Frame) error { got[2]++; return wire.ErrEnough }
		requests[3].Each = func(wire.Frame) error { got[3]++; return disliked }

		errs := w.AskAll(w.t.Context(), requests)
		told, _ := errors.AsType[*wire.Error](errs[1])
		if told == nil || *told != *refusal || !errors.Is(errs[3], disliked) || errors.Join(errs[0], errs[2], errs[4]) != nil {
			t.Errorf("the parts ended with %v", errs)
		}
		if got != [...]int{5, 0, 1, 1, 5} || w.questionsTo(0) != 1 || w.Suspects() != 0 {
			t.Errorf("frames %v in %d questions; suspects %v", got, w.questionsTo(0), w.Suspects())
		}
	})
}

func TestCancellingOnePartSparesTheOthers(t *testing.T) {
	inWorld(t, lingering, func(w *world) {
		w.linkRate = 100 * frameSize
		together(2, func(i int) {
			if i == 0 {
				w.mustRead(0, "patient", 100)
				return
			}
			time.Sleep(time.Millisecond) // so that it is answered first
			ctx, cancel := context.WithTimeout(w.t.Context(), 500*time.Millisecond)
			defer cancel()
			got := 0
			err := w.Ask(ctx, w.request(0, "hasty", 100, &got))
			atReturn := got
			time.Sleep(patience)
			if !errors.Is(err, context.DeadlineExceeded) || got == 0 || got != atReturn {
				t.Errorf("%v; %d frames by then, and %d in the end", err, atReturn, got)
			}
		})
		if n := w.questionsTo(0); n != 1 {
			t.Errorf("%d questions", n)
		}
	})
}

func TestThievesPartsHoldUpNoOtherHost(t *testing.T) {
	inWorld(t, lingering, func(w *world) {
		isThief := func(part wire.Part) bool { return strings.HasPrefix(part.About(), "thief") && !isProbe(part) }
		w.handsBack = isThief
		w.answer = func(c *conversation, part wire.Part) error {
			if isThief(part) {
				return c.hang()
			}
			return c.honestly(part)
		}
		together(1020, func(i int) {
			if i < 20 {
				if err := w.read(w.Ask, 0, "thief-"+hostName(i), 1); !errors.Is(err, fetch.ErrSlow) {
					t.Errorf("a thief's part ended with %v", err)
				}
				return
			}
			time.Sleep(time.Duration(i-20) * 30 * time.Millisecond)
			if took := timed(func() { w.mustRead(0, hostName(i), 1) }); took > 200*time.Millisecond {
				t.Errorf("%s took %v", hostName(i), took)
			}
		})
		if w.Suspects() != 0 {
			t.Error("the server is suspected")
		}
	})
}

func TestOneHostCannotTakeEveryPlaceForLargeParts(t *testing.T) {
	inWorld(t, lingering, func(w *world) {
		const large = 200
		w.answer = func(c *conversation, part wire.Part) error {
			if part.About() == "thief" && !isProbe(part) {
				return c.hang()
			}
			return c.honestly(part)
		}
		together(80, func(i int) {
			if i < 40 {
				w.read(w.Ask, 0, "thief", large)
				return
			}
			time.Sleep(time.Duration(i-39) * time.Second)
			if took := timed(func() { w.mustRead(0, hostName(i), large) }); took > 200*time.Millisecond {
				t.Errorf("%s took %v", hostName(i), took)
			}
		})
	})
}

// The window goes from 4 to 20 and then to 64. Doubling it would take seven round trips.
func TestAFastLinkIsFilledWithinAFewRoundTrips(t *testing.T) {
	inWorld(t, fetch.Config{LargeAtOnce: 64}, func(w *world) {
		const large = 200
		took := timed(func() {
			together(200, func(int) { w.mustRead(0, hostName(0), large) })
		})
		if took > 5*roundTrip {
			t.Errorf("200 large parts took %v", took)
		}
	})
}

func TestAPartThatIsHandedBackComesWhole(t *testing.T) {
	inWorld(t, lingering, func(w *world) {
		w.handsBack = func(part wire.Part) bool { return part.About() == hostName(7) }
		together(10, func(i int) { w.mustRead(0, hostName(i), 3) })
		if n := w.questionsTo(0); n != 2 {
			t.Errorf("%d questions", n)
		}
	})
}

func TestASilentServerIsWaitedForOnceAndTakenBack(t *testing.T) {
	inWorld(t, fetch.Config{}, func(w *world) {
		var isPaused atomic.Bool
		isPaused.Store(true)
		w.answer = func(c *conversation, part wire.Part) error {
			for isPaused.Load() && c.server == 0 {
				if err := c.sleep(100 * time.Millisecond); err != nil {
					return err
				}
			}
			return c.honestly(part)
		}
		for _, want := range []struct {
			err  error
			took time.Duration
		}{{fetch.ErrSlow, patience}, {fetch.ErrSilent, patience}, {fetch.ErrSilent, 0}} {
			var err error
			took := timed(func() { err = w.read(w.Ask, 0, "web", 1) })
			if !errors.Is(err, want.err) || took < want.took || took > want.took*11/10 {
				t.Errorf("%v after %v, want %v after %v", err, took, want.err, want.took)
			}
		}
		if rank := w.Rank(disperse.Everyone); w.Silent() != disperse.Set(0).With(0) || rank[len(rank)-1] != 0 {
			t.Errorf("silent %v, ranked %v", w.Silent(), rank)
		}
		w.mustRead(1, "web", 1)

		isPaused.Store(false)
		time.Sleep(patience)
		w.mustRead(0, "web", 1)
	})
}

func TestALinkMayBeAsSlowAsItLikes(t *testing.T) {
	for name, rate := range map[string]int{"25 Mbit": 3_125_000, "1 Mbit": 125_000, "56 kbit": 7000} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, fetch.Config{}, func(w *world) {
				const chunks, servers, frames = 48, 4, 300
				w.linkRate = rate
				took := timed(func() {
					together(chunks*servers, func(i int) { w.mustRead(i%servers, "web", frames) })
				})
				atLinkSpeed := time.Duration(chunks*servers*frames*frameSize/rate+1) * time.Second
				if took > atLinkSpeed*11/10 {
					t.Errorf("it took %v, and the link needs %v", took, atLinkSpeed)
				}
			})
		})
	}
}

func TestThreeLiarsCannotPassForASlowLink(t *testing.T) {
	inWorld(t, fetch.Config{}, func(w *world) {
		w.linkRate = 10 << 20
		w.answer = func(c *conversation, part wire.Part) error {
			for c.server < disperse.Liars {
				if err := errors.Join(c.sleep(200*time.Millisecond), c.sendRun(part.About())); err != nil {
					return err
				}
			}
			return c.honestly(part)
		}
		together(disperse.Quorum, func(server int) {
			var err error
			took := timed(func() { err = w.read(w.Ask, server, "web", 300) })
			isLiar := server < disperse.Liars
			if errors.Is(err, fetch.ErrSlow) != isLiar || took > patience*5/4 {
				t.Errorf("server %d: %v after %v", server, err, took)
			}
		})
	})
}

func TestTenServersCannotTrickleForEver(t *testing.T) {
	inWorld(t, fetch.Config{}, func(w *world) {
		w.answer = func(c *conversation, _ wire.Part) error {
			for {
				if err := errors.Join(c.sleep(time.Second), c.send(&wire.HeldRun{Run: make([]byte, 40)})); err != nil {
					return err
				}
			}
		}
		together(disperse.Servers, func(server int) {
			request := w.request(server, "web", 1, nil)
			request.Each = func(wire.Frame) error { return nil }
			var err error
			if took := timed(func() { err = w.Ask(w.t.Context(), request) }); !errors.Is(err, fetch.ErrSlow) || took > patience*11/10 {
				t.Errorf("server %d: %v after %v", server, err, took)
			}
		})
	})
}

func TestAnEndlessPartIsHungUpOn(t *testing.T) {
	inWorld(t, lingering, func(w *world) {
		w.answer = func(c *conversation, part wire.Part) error {
			for {
				if err := c.sendRun(part.About()); err != nil {
					return err
				}
			}
		}
		requests := []fetch.Request{w.request(0, "one", 1, nil), w.request(0, "two", 1, nil)}
		requests[1].Each = func(wire.Frame) error { return wire.ErrEnough }
		errs := w.AskAll(w.t.Context(), requests)
		if !fetch.IsJunk(errs[0]) || !w.Suspects().Has(0) {
			t.Errorf("%v; suspects %v", errs, w.Suspects())
		}
	})
}

func TestALongListHasTheSameLimits(t *testing.T) {
	inWorld(t, fetch.Config{}, func(w *world) {
		w.linkRate = 20 << 10
		w.answer = func(c *conversation, _ wire.Part) error {
			if c.server == 0 {
				return c.hang()
			}
			return c.honestly(&wire.Fetch{Stream: chain.Stream{Life: 1000}, Epochs: chain.Everything})
		}
		together(disperse.Servers, func(server int) {
			err := w.AskWhole(w.t.Context(), server, &wire.AskHeads{}, func(wire.Frame) error { return nil })
			if server == 0 && !errors.Is(err, fetch.ErrSlow) || server > 0 && err != nil {
				t.Errorf("server %d: %v", server, err)
			}
		})
	})
}

// lateAfter asks four servers through a hedge, and returns when that was late, or 0 if all delivered first.
func (w *world) lateAfter(frames int) time.Duration {
	began := time.Now()
	hedge := w.NewHedge()
	delivered := make(chan struct{})
	go func() {
		together(disperse.Needed, func(server int) { w.read(hedge.Ask, server, "web", frames) })
		close(delivered)
	}()
	select {
	case <-hedge.Late():
		return time.Since(began)
	case <-delivered:
		return 0
	}
}

func TestAHedgeMeasuresServersAgainstEachOther(t *testing.T) {
	inWorld(t, fetch.Config{}, func(w *world) {
		var stalling atomic.Int32
		w.linkRate = 20 << 10
		w.answer = func(c *conversation, part wire.Part) error {
			if c.server < int(stalling.Load()) {
				return c.hang()
			}
			return c.honestly(part)
		}
		if after := w.lateAfter(500); after != 0 {
			t.Errorf("on a slow link it was late after %v", after)
		}
		time.Sleep(time.Minute)
		stalling.Store(disperse.Liars)
		if after := w.lateAfter(0); after == 0 || after > 200*time.Millisecond {
			t.Errorf("with three stalling it was late after %v", after)
		}
		time.Sleep(time.Second)
		stalling.Store(disperse.Needed)
		if after := w.lateAfter(0); after == 0 || after > 3*time.Second {
			t.Errorf("with all stalling it was late after %v", after)
		}
	})
}

// Server 0 has nothing, server 1 needs a second, and server 2 stalls.
func TestAHedgeThatIgnoresEmptyAnswersGoesByTheFirstFullOne(t *testing.T) {
	inWorld(t, fetch.Config{}, func(w *world) {
		w.linkRate = 10 * frameSize
		w.answer = func(c *conversation, part wire.Part) error {
			if c.server == 2 {
				return c.hang()
			}
			return c.honestly(part)
		}
		hedge := w.NewHedge()
		hedge.IgnoresEmpty = true
		lateAfter := make(chan time.Duration)
		go func() { lateAfter <- timed(func() { <-hedge.Late() }) }()
		together(3, func(server int) { w.read(hedge.Ask, server, "web", 10*server) })
		if after := <-lateAfter; after < 3*time.Second || after > 4*time.Second {
			t.Errorf("it was late after %v", after)
		}
	})
}

// readFromChosen asks the chosen servers, and waits for the first four to deliver.
func (w *world) readFromChosen() disperse.Set {
	chosen := w.Choose(disperse.Everyone, 0)
	ctx, cancel := context.WithCancel(w.t.Context())
	defer cancel()
	var delivered atomic.Int32
	servers := slices.Collect(chosen.All())
	together(len(servers), func(i int) {
		err := w.Ask(ctx, w.request(servers[i], "web", 1, new(int)))
		if err == nil && delivered.Add(1) == disperse.Needed {
			cancel()
		}
	})
	return chosen
}

func TestARunLearnsWhomToAskAndForgivesARestart(t *testing.T) {
	inWorld(t, fetch.Config{}, func(w *world) {
		const restarting, lying = 3, 4
		var isDown atomic.Bool
		isDown.Store(true)
		w.answer = func(c *conversation, part wire.Part) error {
			if c.server == restarting && isDown.Load() {
				return io.EOF
			}
			delay := time.Duration(c.server) * time.Millisecond
			if c.server < 2 {
				delay = time.Second
			}
			return errors.Join(c.sleep(delay), c.honestly(part))
		}
		if first := w.readFromChosen(); first.Len() != disperse.Quorum {
			t.Errorf("at first it asks %v", first)
		}
		w.Suspect(disperse.Set(0).With(lying))
		var chosen disperse.Set
		for range 10 {
			chosen = w.readFromChosen()
		}
		avoided := disperse.Set(0).With(0).With(1).With(restarting).With(lying)
		if chosen.Len() > disperse.Needed+1 || chosen&avoided != 0 {
			t.Errorf("soon it asks %v", chosen)
		}

		isDown.Store(false)
		var asked [disperse.Servers]int
		reads, spares := 0, 0
		for began := time.Now(); time.Since(began) < 2*time.Minute; reads++ {
			chosen = w.readFromChosen()
			spares += chosen.Len() - disperse.Needed
			for server := range chosen.All() {
				asked[server]++
			}
		}
		if asked[restarting] < reads/4 || asked[lying] < reads/4 || asked[0] > reads/20 || spares > reads/10 {
			t.Errorf("in %d more reads it asks %v", reads, asked)
		}
	})
}

func TestOnlyASignedAnswerToTheQuestionIsAStatement(t *testing.T) {
	inWorld(t, lingering, func(w *world) {
		lies := []func(s *chain.Statement){
			nil,
			func(s *chain.Statement) { s.State = chain.Starting },
			func(s *chain.Statement) { s.Index = 1 },
			func(s *chain.Statement) { s.Nonce[0]++; s.Sign(w.Cluster.ID(), w.Servers[3].Link()) },
			func(s *chain.Statement) { s.Server = 0; s.Sign(w.Cluster.ID(), w.Servers[0].Link()) },
			func(s *chain.Statement) { s.Sign(w.Cluster.ID(), w.Servers[0].Link()) },
		}
		w.answer = func(c *conversation, part wire.Part) error {
			s := chain.Statement{Question: part.(*wire.AskStatement).Question, Server: uint8(c.server), State: chain.Ready}
			s.Sign(w.Cluster.ID(), w.Servers[c.server].Link())
			// The true one is remembered first, so that a lie could pass for it.
			if err := w.CheckStatement(c.server, s.Question, &s); err != nil {
				t.Error(err)
			}
			if lie := lies[c.server]; lie != nil {
				lie(&s)
			}
			return c.send(&wire.Statement{Statement: s})
		}
		for server, lie := range lies {
			_, err := w.Statement(w.t.Context(), server, chain.Question{Host: "web", Window: chain.Whole})
			if lie == nil && err != nil || lie != nil && !fetch.IsJunk(err) {
				t.Errorf("server %d: %v", server, err)
			}
		}
	})
}

func TestClosingEndsEveryRequest(t *testing.T) {
	inWorld(t, lingering, func(w *world) {
		w.answer = func(c *conversation, _ wire.Part) error { return c.hang() }
		time.AfterFunc(time.Second, w.Close)
		together(5000, func(i int) {
			if err := w.read(w.Ask, 0, hostName(i), 1); !errors.Is(err, fetch.ErrClosed) {
				t.Errorf("%s: %v", hostName(i), err)
			}
		})
		if err := w.read(w.Ask, 1, "late", 1); !errors.Is(err, fetch.ErrClosed) {
			t.Errorf("afterwards: %v", err)
		}
	})
}

package attack

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Three servers acknowledge a batch and discard it, three honest ones never get
// it, the host is gone, and the four that hold it answer last (P1).
func TestWorstCaseForEveryThreeLiars(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	for liars := range everyone {
		if liars.Len() != disperse.Liars {
			continue
		}
		run(t, fmt.Sprint(slices.Collect(liars.All())), func(t *testing.T) {
			honest := slices.Collect((everyone &^ liars).All())
			honest = slices.Concat(honest[int(liars)%7:], honest[:int(liars)%7])
			holders, one := servers(honest[:4]...), servers(honest[0])

			h := s.host(fmt.Sprint("worst-", liars))
			s.noRepair(h.name())
			h.begin()
			h.batch(perBatch, chain.More)
			h.to = liars | holders
			h.save(t)
			s.vouch(liars, h.name())
			s.tell(liars, h.link(), &hostile.Story{Discard: true})
			h.batch(perBatch, chain.More)
			h.save(t)

			v := s.investigator(t).hears(liars, &hostile.Story{}).hears(holders, late)
			v.hears(one, down).rebuild(t, whole(h)).is(t, "incomplete; valid 1-5; unavailable 6-10")
			v.hears(one, late).rebuild(t, whole(h)).is(t, "open; valid 1-10; open-end 11-")
		})
	}
}

// The same, for a whole stream and with the named lies: the liars hold the data
// this time, and only four honest servers do.
func TestThreeLiarsAndOnlyFourHonestHolders(t *testing.T) {
	t.Parallel()
	liars, holders := servers(0, 1, 2), servers(4, 6, 7, 9)
	s := sharedSite(t, accomplices)
	h := s.host("bare")
	s.noRepair(h.name())
	h.to = liars | holders
	h.usual(t)
	for _, how := range hostile.Hows {
		run(t, how, func(t *testing.T) {
			v := s.investigator(t).hears(holders, late)
			for i := range liars.All() {
				v.hears(servers(i), s.named(t, how, i))
			}
			v.rebuild(t, whole(h)).is(t, "intact; valid 1-60")
			v.rebuild(t, between(h.at(1, 4), h.at(2, 2))).is(t, "intact; valid 16-30")
		})
	}
	run(t, "rejected shares are reported where they were", func(t *testing.T) {
		v := s.investigator(t).fetchesFirstFrom(t, liars, 3, inEpoch(2, func(e *hostile.Epoch) { e.Edit(3, hostile.RealHeader) }).Epoch)
		o := v.rebuild(t, whole(h))
		o.is(t, "intact; valid 1-60")
		if r := o.found(rebuild.RejectedShare); len(r) != 1 || r[0].First != 31 || r[0].Last != 35 {
			t.Errorf("rejected shares: %+v, want one finding for 31-35", r)
		}
	})
}

// fetchesFirstFrom holds the honest servers' shares back until every liar has come to
// the last epoch of its own. A rebuild does not look at shares that it no longer
// needs, and a delay alone does not put the liars first on a busy machine.
func (v *investigator) fetchesFirstFrom(t *testing.T, liars disperse.Set, last uint32, lie func(*hostile.Epoch)) *investigator {
	told := map[int]chan struct{}{}
	for i := range liars.All() {
		done := make(chan struct{})
		told[i] = done
		var fetching atomic.Bool
		finish := sync.OnceFunc(func() { close(done) })
		t.Cleanup(finish)
		v.hears(servers(i), &hostile.Story{
			Manner: func(q wire.Kind) hostile.Manner {
				fetching.CompareAndSwap(false, q == wire.KindFetch)
				return hostile.Prompt
			},
			Epoch: func(e *hostile.Epoch) {
				if lie(e); e.Number == last && fetching.Load() {
					finish()
				}
			},
		})
	}
	return v.hears(everyone&^liars, &hostile.Story{Honest: true, Delay: late.Delay, Manner: func(q wire.Kind) hostile.Manner {
		if q == wire.KindFetch {
			for _, done := range told {
				<-done
			}
			time.Sleep(late.Delay)
		}
		return hostile.Prompt
	}})
}

func statement(lie func(*chain.Statement)) *hostile.Story { return &hostile.Story{Statement: lie} }

func eachLife(lie func(*chain.Life)) *hostile.Story {
	return statement(func(s *chain.Statement) {
		for i := range s.Lives {
			lie(&s.Lives[i])
		}
	})
}

// afterStatement gives a good statement, and then answers in the given manner.
func afterStatement(m hostile.Manner) *hostile.Story {
	return &hostile.Story{Manner: func(q wire.Kind) hostile.Manner {
		if q == wire.KindAskStatement {
			return hostile.Prompt
		}
		return m
	}}
}

// onlyFetches answers everything but requests for shares as it should.
func onlyFetches(m hostile.Manner) *hostile.Story {
	return &hostile.Story{Manner: func(q wire.Kind) hostile.Manner {
		if q == wire.KindFetch {
			return m
		}
		return hostile.Prompt
	}}
}

func cutAfter(epoch, index uint32) *hostile.Story {
	return rewriting(func(e *hostile.Epoch) {
		if e.Number > epoch {
			e.Drop(chain.Everything)
		} else if e.Number == epoch {
			e.Drop(chain.Range{First: index + 1, Last: chain.MaxEpochBatches})
		}
	})
}

// Three liars who answer first hide nothing and raise no alarm, even when three
// honest servers have never heard of the host (R18).
func TestThreeLiarsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	liars, holders := servers(0, 3, 8), servers(1, 5, 6, 9)
	s := sharedSite(t, accomplices)
	first := s.host("twice")
	second := s.life(first.name(), 2)
	s.noRepair(first.name())
	first.to, second.to = liars|holders, liars|holders
	first.usual(t)
	second.Now = first.Now + 1e6
	second.epoch(t, 1, chain.Stop)
	second.save(t)

	var questions atomic.Int32
	for name, story := range map[string]*hostile.Story{
		"hide the host":       statement(func(s *chain.Statement) { s.Lives = nil }),
		"hide the first life": statement(func(s *chain.Statement) { s.Lives = s.Lives[1:] }),
		"hide the last life":  statement(func(s *chain.Statement) { s.Lives = s.Lives[:1] }),
		"hide the tail":       cutAfter(2, 1),
		"hide the start":      inEpoch(1, denyAll.Epoch),
		"hide the window":     eachLife(func(l *chain.Life) { l.Start, l.Touched = 0, nil }),
		"move the window":     eachLife(func(l *chain.Life) { l.Start, l.Touched = 3, []chain.Range{chain.Only(3)} }),
		"claim expiry":        claimCut(3, 41),
		"claim expiry in every answer": {Cut: func(stream chain.Stream, _ *trust.Cut) *trust.Cut {
			return hostile.ForgeCut(stream, 3, 41)
		}},
		"claim a huge head": statement(hostile.HugeHead),
		"claim only a far epoch": eachLife(func(l *chain.Life) {
			l.Epochs, l.Start, l.Touched = chain.Only(seal.MaxEpoch), seal.MaxEpoch, []chain.Range{chain.Only(seal.MaxEpoch)}
		}),
		"claim thousands of lives": statement(func(s *chain.Statement) {
			for n := len(s.Lives); n < chain.MaxLives; n++ {
				s.Lives = append(s.Lives, chain.Life{Life: uint32(n + 1)})
			}
			hostile.HugeHead(s)
		}),
		"claim the limits of every field": statement(func(s *chain.Statement) {
			for i := range s.Lives {
				l := &s.Lives[i]
				l.Cut = hostile.ForgeCut(chain.Stream{Host: s.Host, Life: l.Life}, trust.WholeLife, math.MaxUint64)
				l.Epochs, l.Start, l.Touched = chain.Everything, math.MaxUint32, []chain.Range{{First: 9, Last: 1}, chain.Everything}
			}
		}),
		"claim a life 0": statement(func(s *chain.Statement) { s.Lives = []chain.Life{{Life: 0}} }),
		"claim the last life there is": statement(func(s *chain.Statement) {
			s.Lives = []chain.Life{{Life: math.MaxUint32}}
			hostile.HugeHead(s)
		}),
		"claim to be behind":            statement(func(s *chain.Statement) { s.State = chain.CatchingUp }),
		"claim to be starting":          statement(func(s *chain.Statement) { s.State = chain.Starting }),
		"claim another cluster file":    statement(func(s *chain.Statement) { s.ClusterDigest[0]++ }),
		"claim a time far ahead":        statement(func(s *chain.Statement) { s.Time = 1<<63 - 1 }),
		"answer for another nonce":      statement(func(s *chain.Statement) { s.Nonce[0]++; s.Lives = nil }),
		"answer for another server":     statement(func(s *chain.Statement) { s.Server++; s.Lives = nil }),
		"invent a batch after the stop": rewriting((*hostile.Epoch).Extend),
		"invent an epoch":               {Sequel: true},
		"spoil the checkpoint's signature": rewriting(func(e *hostile.Epoch) {
			for _, c := range e.Checkpoints {
				c.Signature[0]++
			}
		}),
		"spoil the headers' signatures": rewriting(func(e *hostile.Epoch) {
			for i := range e.Shares {
				e.Shares[i].Signature[0]++
			}
		}),
		"huge head, then junk for ever": {Statement: hostile.HugeHead, Manner: afterStatement(hostile.Babble).Manner},
		"huge head, then silence":       {Statement: hostile.HugeHead, Manner: afterStatement(hostile.Silent).Manner},
		"noise for ever":                afterStatement(hostile.Noise),
		"junk shares for ever":          onlyFetches(hostile.Babble),
		"true shares for ever":          onlyFetches(hostile.Repeat),
		"a byte a second":               afterStatement(hostile.Slow),
		"shares at a byte a second":     onlyFetches(hostile.Slow),
		"no shares":                     onlyFetches(hostile.Silent),
		"turn bad halfway": rewriting(func(e *hostile.Epoch) {
			for i := uint32(3); e.Number >= 2 && i <= 5; i++ {
				e.Edit(i, hostile.RealHeader)
			}
		}),
		"change the story": rewriting(func(e *hostile.Epoch) {
			e.Invent(uint32(questions.Add(1)%4 + 1))
		}),
	} {
		run(t, name, func(t *testing.T) {
			v := s.investigator(t).hears(holders, late).hears(liars, story)
			v.rebuild(t, whole(first)).is(t, "intact; valid 1-60 2:1-5")
			v.rebuild(t, rebuild.Request{Host: first.name(), From: 18, To: 42}).is(t, "intact; valid 18-42")
			v.rebuild(t, between(first.at(1, 2), first.at(2, 3))).is(t, "intact; valid 6-35")
		})
	}
}

// With fewer than seven statements, what can be proven is returned, and the
// answer is never called whole (R18).
func TestTooFewStatementsAreIncomplete(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	h := s.host("few")
	h.epoch(t, 2, chain.Stop)
	h.epoch(t, 2, chain.Stop)
	h.save(t)
	o := s.investigator(t).hears(servers(0, 1, 2, 3), down).hears(servers(4, 5, 6), cutAfter(1, 3)).rebuild(t, whole(h))
	if o.Verdict != rebuild.Incomplete || ranges(o.valid) != "1-10" {
		t.Errorf("got %v, want incomplete with 1-10", o)
	}
}

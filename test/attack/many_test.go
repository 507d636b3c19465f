package attack

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A spot is a batch of the usual stream, and what is left without it.
type spot struct {
	name         string
	epoch, index uint32
	lost, left   string
}

var spots = []spot{
	{"the start", 1, 1, "1-5", "6-60"},
	{"the middle", 2, 2, "26-30", "1-25 31-60"},
	{"an epoch's end", 1, 4, "16-20", "1-15 21-60"},
	{"an epoch's start", 2, 1, "21-25", "1-20 26-60"},
	{"the end", 3, 4, "56-60", "1-55"},
}

// damage returns the outcomes in which exactly lost is reported, as one of kinds.
func damage(left, lost string, kinds ...string) (allowed []string) {
	for _, kind := range kinds {
		allowed = append(allowed, fmt.Sprintf("damaged; valid %s; %s %s", left, kind, lost))
	}
	return allowed
}

// offline seals the usual stream without any server, to splice from.
func offline(w *fixture.World, name string, life uint32) *host {
	h := &host{Host: w.Enroll(name, life)}
	h.says = func(seq uint64) string { return text(chain.Stream{Host: "elsewhere", Life: life}, seq) }
	for range 3 {
		h.begin()
		for _, end := range []chain.End{chain.More, chain.More, chain.More, chain.Turn} {
			h.batch(perBatch, end)
		}
	}
	return h
}

// splice puts a share from elsewhere at index. If relabel is set, its header is
// made to fit the place, though its signature then does not.
func splice(e *hostile.Epoch, index uint32, from *part, relabel bool) {
	at, s := &e.Shares[index-1], from.shareFor(e)
	if relabel {
		s.Checkpoint, s.Index, s.FirstSeq, s.Prev = at.Checkpoint, at.Index, at.FirstSeq, at.Prev
		s.Fingerprint = s.Sum()
	}
	*at = s
}

// Whatever four to ten servers do to a batch, with the epoch secret in their
// hands, nothing false is valid, the loss is named exactly, and everything else
// is still proven (P2, P6).
func TestManyLiarsAtEverySpot(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	h := s.host("victim").usual(t)
	otherHost, otherLife, otherCluster := offline(s.World, "neighbour", 1), offline(s.World, h.name(), 2), offline(fixture.New(), h.name(), 1)
	altered, gap, either := []string{"altered"}, []string{"gap"}, []string{"altered", "gap"}
	for _, lie := range []struct {
		name  string
		kinds []string
		do    func(e *hostile.Epoch, index uint32)
	}{
		{"re-encrypt under the real header", altered, func(e *hostile.Epoch, i uint32) { e.Edit(i, hostile.RealHeader) }},
		{"re-encrypt under a forged header", either, func(e *hostile.Epoch, i uint32) { e.Edit(i, hostile.ForgedHeader) }},
		{"reorder its entries", altered, func(e *hostile.Epoch, i uint32) { e.Shuffle(i, hostile.RealHeader) }},
		{"invent its entries", either, (*hostile.Epoch).Invent},
		{"drop", gap, func(e *hostile.Epoch, i uint32) { e.Drop(chain.Only(i)) }},
		{"splice from another host", either, func(e *hostile.Epoch, i uint32) { splice(e, i, otherHost.at(e.Number, i), false) }},
		{"splice from another life", either, func(e *hostile.Epoch, i uint32) { splice(e, i, otherLife.at(e.Number, i), true) }},
		{"splice from another cluster", either, func(e *hostile.Epoch, i uint32) { splice(e, i, otherCluster.at(e.Number, i), false) }},
		{"splice from another epoch", either, func(e *hostile.Epoch, i uint32) { splice(e, i, h.at(e.Number%3+1, i), false) }},
		{"splice from another index", either, func(e *hostile.Epoch, i uint32) { splice(e, i, h.at(e.Number, 3), true) }},
	} {
		for n, at := range spots {
			run(t, lie.name+" at "+at.name, func(t *testing.T) {
				story := inEpoch(at.epoch, func(e *hostile.Epoch) { lie.do(e, at.index) })
				s.investigator(t).hears(everyone, story).rebuild(t, whole(h)).is(t, damage(at.left, at.lost, lie.kinds...)...)
				// Up to six leave four honest holders; seven or more do not.
				liars := disperse.Set(1<<(4+n) - 1)
				o := s.investigator(t).hearsFirst(liars, story).rebuild(t, whole(h))
				if liars.Len() <= 6 {
					o.is(t, "intact; valid 1-60")
				} else {
					o.is(t, damage(at.left, at.lost, either...)...)
				}
			})
		}
	}
}

// R35. Liars who understate what they hold put the stop, which shows the batch to have been saved, beyond the horizon.
func TestLiarsCannotPassOffALossAsOnItsWay(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	h := s.host("victim").usual(t)
	story := inEpoch(3, func(e *hostile.Epoch) { e.Drop(chain.Only(2)) })
	story.Statement = func(statement *chain.Statement) {
		for i := range statement.Lives {
			statement.Lives[i].LastIndex = 0
		}
	}
	s.investigator(t).hears(everyone, story).rebuild(t, whole(h)).is(t, "damaged; valid 1-45 51-60; gap 46-50")
}

// spliceEpoch puts a whole epoch from elsewhere in e's place, key shares included.
func spliceEpoch(e *hostile.Epoch, from *host, epoch uint32) {
	e.Checkpoints, e.Shares = opened(from.World, e.Server, from.at(epoch, 0).checkpoint), nil
	for i := range uint32(4) {
		e.Shares = append(e.Shares, from.at(epoch, i+1).shareFor(e))
	}
}

func TestTenLiarsAndWholeEpochs(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	h := s.host("victim").usual(t)
	otherHost, otherLife, otherCluster := offline(s.World, "neighbour", 1), offline(s.World, h.name(), 2), offline(fixture.New(), h.name(), 1)
	for name, lie := range map[string]func(*hostile.Epoch){
		"drop":                        denyAll.Epoch,
		"drop the checkpoint":         func(e *hostile.Epoch) { e.Drop(chain.Only(0)) },
		"drop every batch":            func(e *hostile.Epoch) { e.Shares = nil },
		"spoil the key shares":        (*hostile.Epoch).SpoilKeyShare,
		"edit the checkpoint":         func(e *hostile.Epoch) { e.Checkpoints[0].Time++ },
		"invent and chain anew":       func(e *hostile.Epoch) { e.Invent(1); e.Rechain(1) },
		"splice from another host":    func(e *hostile.Epoch) { spliceEpoch(e, otherHost, e.Number) },
		"splice from another life":    func(e *hostile.Epoch) { spliceEpoch(e, otherLife, e.Number) },
		"splice from another cluster": func(e *hostile.Epoch) { spliceEpoch(e, otherCluster, e.Number) },
	} {
		run(t, name, func(t *testing.T) {
			v := s.investigator(t)
			v.hears(everyone, inEpoch(1, lie)).rebuild(t, whole(h)).is(t, damage("21-60", "1-20", "gap", "altered")...)
			v.hears(everyone, inEpoch(2, lie)).rebuild(t, whole(h)).is(t, damage("1-20 41-60", "21-40", "gap", "altered")...)
			// Nothing after the last epoch is proven, so it takes receipts to show that it
			// was there (R20), unless seven servers show signed batches that do not open.
			alone, receipts := "open; valid 1-40; open-end 41-", "damaged; valid 1-40; truncated 41-60"
			if name == "spoil the key shares" {
				alone, receipts = "damaged; valid 1-40; altered 41-60", "damaged; valid 1-40; altered 41-60"
			}
			v.hears(everyone, inEpoch(3, lie)).rebuild(t, whole(h)).is(t, alone)
			v.rebuild(t, withReceipts(h)).is(t, receipts)
		})
	}
}

func TestTenLiarsReorder(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	h := s.host("victim").usual(t)
	run(t, "neighbours", func(t *testing.T) {
		s.investigator(t).hears(everyone, inEpoch(2, func(e *hostile.Epoch) { e.Swap(2, 3) })).
			rebuild(t, whole(h)).is(t, damage("1-25 36-60", "26-35", "altered", "gap")...)
	})
	run(t, "shares under their true headers", func(t *testing.T) {
		s.investigator(t).hears(everyone, inEpoch(2, func(e *hostile.Epoch) {
			e.Shares[1].Data, e.Shares[2].Data = e.Shares[2].Data, e.Shares[1].Data
		})).rebuild(t, whole(h)).is(t, damage("1-25 36-60", "26-35", "altered")...)
	})
	run(t, "only the order of sending", func(t *testing.T) {
		s.investigator(t).hears(everyone, rewriting(func(e *hostile.Epoch) { slices.Reverse(e.Shares) })).
			rebuild(t, whole(h)).is(t, "intact; valid 1-60")
	})
	run(t, "every batch twice", func(t *testing.T) {
		s.investigator(t).hears(everyone, rewriting(func(e *hostile.Epoch) { e.Shares = slices.Repeat(e.Shares, 2) })).
			rebuild(t, whole(h)).is(t, "intact; valid 1-60")
	})
	run(t, "additions", func(t *testing.T) {
		// What the host never signed is no evidence of anything, however many serve it.
		v := s.investigator(t)
		v.hears(everyone, rewriting((*hostile.Epoch).Extend)).rebuild(t, whole(h)).is(t, "intact; valid 1-60")
		// But that nothing follows a stop rests on the statements, and these deny it (R22).
		v.hears(everyone, &hostile.Story{Sequel: true}).rebuild(t, whole(h)).is(t, "open; valid 1-60; open-end 61-")
	})
}

// A tail that is cut on all ten is an open end, and a truncation for whoever has
// the emitter's last receipts (R20, R22).
func TestTenLiarsCutTheTail(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	h := s.host("victim")
	h.epoch(t, 4, chain.Stop)
	h.epoch(t, 4, chain.Turn)
	h.epoch(t, 4, chain.Stop)
	h.save(t)
	for _, c := range []struct {
		name            string
		epoch, index    uint32
		alone, receipts string
	}{
		{"at the start", 1, 0, "open; valid; open-end 1-", "damaged; valid; truncated 1-60"},
		{"at an earlier clean stop", 1, 5, "intact; valid 1-20", "damaged; valid 1-20; truncated 21-60"},
		{"after a checkpoint", 2, 0, "open; valid 1-20; open-end 21-", "damaged; valid 1-20; truncated 21-60"},
		{"in the middle", 2, 2, "open; valid 1-30; open-end 31-", "damaged; valid 1-30; truncated 31-60"},
		{"at an epoch's end", 2, 4, "open; valid 1-40; open-end 41-", "damaged; valid 1-40; truncated 41-60"},
		{"before the last entries", 3, 3, "open; valid 1-55; open-end 56-", "damaged; valid 1-55; truncated 56-60"},
		{"nowhere", 3, 5, "intact; valid 1-60", "intact; valid 1-60"},
	} {
		run(t, c.name, func(t *testing.T) {
			v := s.investigator(t).hears(everyone, cutAfter(c.epoch, c.index))
			o := v.rebuild(t, whole(h))
			if o.is(t, c.alone); o.Verdict == rebuild.Intact && len(o.Caveats) == 0 {
				t.Error("the report does not say that nothing after a clean stop rests on the servers' word")
			}
			v.rebuild(t, withReceipts(h)).is(t, c.receipts)
		})
	}
	run(t, "before the stop", func(t *testing.T) {
		s.investigator(t).hears(everyone, cutAfter(3, 4)).rebuild(t, whole(h)).is(t, "open; valid 1-60; open-end 61-")
	})
	run(t, "with the whole host", func(t *testing.T) {
		s.investigator(t).hears(everyone, denyAll).rebuild(t, withReceipts(h)).is(t, "damaged; valid; truncated 1-60")
	})
	run(t, "and forge a stop", func(t *testing.T) {
		s.investigator(t).hears(everyone, rewriting(func(e *hostile.Epoch) {
			if cutAfter(2, 2).Epoch(e); e.Number == 2 {
				e.Shares[1].End = chain.Stop
				e.Shares[1].Fingerprint = e.Shares[1].Sum()
			}
		})).rebuild(t, whole(h)).is(t, "open; valid 1-25; open-end 26-")
	})
	run(t, "and call the start expired", func(t *testing.T) {
		story := claimCut(3, 41)
		story.Epoch = func(e *hostile.Epoch) {
			if e.Number < 3 {
				e.Drop(chain.Everything)
			}
		}
		s.investigator(t).hears(everyone, story).rebuild(t, whole(h)).is(t, "damaged; valid 41-60; gap 1-40")
	})
	run(t, "and call everything expired", func(t *testing.T) {
		story := statement(func(s *chain.Statement) {
			s.Lives = []chain.Life{{Life: 1, Cut: hostile.ForgeCut(h.Stream(), trust.WholeLife, 61)}}
		})
		story.Epoch = denyAll.Epoch
		v := s.investigator(t).hears(everyone, story)
		if o := v.rebuild(t, whole(h)); o.Verdict == rebuild.Intact {
			t.Errorf("the authority has signed no cut, yet: %v", o)
		}
		v.rebuild(t, withReceipts(h)).is(t, "damaged; valid; truncated 1-60")
	})
}

// A life that all ten hide is missed, if a later one shows that it existed (R2).
func TestTenLiarsHideALife(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	var lives []*host
	name := unique("reborn")
	for life := range uint32(2) {
		h := s.life(name, life+1)
		h.epoch(t, 1, chain.Stop)
		h.save(t)
		lives = append(lives, h)
	}
	v := s.investigator(t).hears(everyone, rewriting(func(e *hostile.Epoch) {
		if e.Stream.Life == 1 {
			e.Drop(chain.Everything)
		}
	}))
	v.rebuild(t, withReceipts(lives[0])).is(t, "damaged; valid 2:1-5; truncated 1-5")
	// The life may have been enrolled and never used, so this is no proof of damage.
	v.rebuild(t, whole(lives[0])).is(t, "open; valid 2:1-5; open-end 1-")
}

// CVE-2023-31438: journald sealed nothing while idle, so a cut tail looked like
// a quiet time. Here silence is sealed, and a quiet time can be proven.
func TestCutTailDoesNotPassForSilence(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	h := s.host("idle")
	h.epoch(t, 1, chain.Turn)
	for range 3 {
		h.epoch(t, 0, chain.Turn)
	}
	h.epoch(t, 1, chain.Turn)
	h.epoch(t, 0, chain.Stop)
	h.save(t)
	v := s.investigator(t)
	v.rebuild(t, between(h.at(2, 1), h.at(4, 1))).is(t, "intact; valid")
	busy := between(h.at(2, 1), h.at(5, 1))
	v.rebuild(t, busy).is(t, "intact; valid 6-10")
	v.hears(everyone, cutAfter(4, 1)).rebuild(t, busy).is(t, "open; valid; open-end 6-")
	v.hears(everyone, inEpoch(5, denyAll.Epoch)).rebuild(t, busy).is(t, "damaged; valid; gap 6-10")
	// An idle epoch that goes missing loses no entry, but its silence is unproven.
	if o := v.hears(everyone, inEpoch(3, denyAll.Epoch)).rebuild(t, whole(h)); o.Verdict == rebuild.Intact || ranges(o.valid) != "1-10" {
		t.Errorf("with an idle epoch missing: %v", o)
	}
}

// CVE-2023-31437: journald's index was not sealed, so entries could be hidden
// from queries. Here the servers' statements are the index. Whatever they say,
// a window is whole or is not called intact (R22).
func TestFalseIndexHidesNothing(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	h := s.host("victim").usual(t)
	only := func(epochs ...uint32) *hostile.Story {
		return eachLife(func(l *chain.Life) {
			l.Start, l.Touched = epochs[0], nil
			for _, e := range epochs {
				l.Touched = append(l.Touched, chain.Only(e))
			}
		})
	}
	for name, story := range map[string]*hostile.Story{
		"no epoch":             eachLife(func(l *chain.Life) { l.Start, l.Touched = 0, nil }),
		"not the first":        only(2, 3),
		"not the middle":       only(1, 3),
		"not the last":         only(1, 2),
		"only the first":       only(1),
		"only the last":        only(3),
		"a stream that starts": eachLife(func(l *chain.Life) { l.Epochs, l.Start, l.Touched = chain.Only(3), 3, []chain.Range{chain.Only(3)} }),
		"a stream that ends":   eachLife(func(l *chain.Life) { l.Epochs, l.Start, l.Touched = chain.Only(1), 0, nil }),
	} {
		run(t, name, func(t *testing.T) {
			for _, r := range []rebuild.Request{between(h.at(1, 3), h.at(3, 2)), {Host: h.name(), From: 11, To: 50}} {
				if o := s.investigator(t).hears(everyone, story).rebuild(t, r); o.Verdict == rebuild.Intact {
					o.is(t, "intact; valid 11-50")
				} else {
					o.is(t, o.String())
				}
			}
		})
	}
}

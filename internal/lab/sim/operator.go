package sim

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file is the operator, who has old entries expire by the three steps of R33.

const (
	// operatorPatience is how long a server may keep the operator waiting.
	operatorPatience = 2 * time.Second
	// operatorTries bounds how often a step is repeated while too few servers answer.
	operatorTries = 5
	// settlingTime is usually enough for servers that were switched on to become ready.
	settlingTime = 3 * time.Second
)

// manyWipesFault is a wipe every half second or so, from the moment of a cut on. It goes
// round all ten servers, which the ordinary wipe does too seldom to guard R33.
const manyWipesFault = "many-wipes"

// askWhatToCut returns nil if too few servers answer, however often they are asked.
func (w *world) askWhatToCut(date time.Time) *expiry.Answers {
	for range operatorTries {
		var asked *cutting.Asked
		var err error
		w.asOperator(func(ctx context.Context, client *wire.Client) {
			asked, err = cutting.Ask(ctx, client, date, operatorPatience)
		})
		w.tell("the operator has asked what is older than %v (error: %v)", date, err)
		if err == nil {
			return asked.Answers
		}
		w.sleep(time.Second)
	}
	return nil
}

// signCuts is the authority's step.
func (w *world) signCuts(asked *expiry.Answers) []trust.Cut {
	if asked == nil {
		return nil
	}
	plan, err := expiry.NewPlan(w.cluster, asked, time.Now())
	check(err)
	cuts, err := plan.Sign(w.authority)
	check(err)
	for _, cut := range cuts {
		w.tell("the authority cuts %s at epoch %d and entry %d", cut.Host, cut.Epoch, cut.FirstSeq)
		s := w.streamOf(&cut)
		if s.firstKept() > 0 && cut.Epoch > s.firstKept() {
			w.saw("a cut rose")
		}
		s.cuts = append(s.cuts, &signedCut{Cut: &cut})
		w.checkCuts(s)
	}
	return cuts
}

// publishCuts tries until seven servers have taken the cuts. The rest have their peers.
func (w *world) publishCuts(cuts []trust.Cut) {
	for try := 0; try < operatorTries && len(cuts) > 0; try++ {
		var faults expiry.Faults
		w.asOperator(func(ctx context.Context, client *wire.Client) {
			faults = cutting.Publish(ctx, client, cuts, operatorPatience)
		})
		takers := 0
		for _, fault := range faults {
			if fault == nil {
				takers++
			}
		}
		w.tell("%d servers have taken the cuts", takers)
		if takers >= disperse.Quorum {
			for _, cut := range cuts {
				s := w.streamOf(&cut)
				s.published = max(s.published, cut.Epoch)
			}
			return
		}
		w.sleep(time.Second)
	}
}

// expireAmidFaults goes through the three steps twice while the faults strike: for a date
// before the outage, so that some of what was written then must stay, and for the latest.
func (w *world) expireAmidFaults(earlierDate time.Time) {
	for _, date := range []time.Time{earlierDate, expiry.LatestDate(w.cluster, time.Now())} {
		w.sleep(w.dice.between(0, settlingTime))
		asked := w.askWhatToCut(date)
		w.sleep(w.dice.between(0, time.Second))
		cuts := w.signCuts(asked)
		if len(cuts) > 0 && w.dice.oneIn(3) {
			w.spawn(&w.faulting, func() { w.rebuildAll(amidFaults, w.judgeAmidFaults) })
			w.sleep(w.dice.between(0, 10*w.plan.longestDistance))
		}
		w.publishCuts(cuts)
	}
	if w.plan.hasManyWipes {
		w.wipeMany()
	}
}

// wipeMany keeps three servers faulty for as much of the time as it can.
func (w *world) wipeMany() {
	const length = 12 * time.Second
	for end := time.Now().Add(length); time.Now().Before(end); {
		f := &fault{world: w, kind: manyWipesFault, lasts: w.dice.between(0, 500*time.Millisecond).Round(time.Millisecond)}
		w.spawn(&w.faulting, f.wipe)
		w.sleep(w.dice.between(0, 800*time.Millisecond))
	}
}

func (w *world) asOperator(step func(context.Context, *wire.Client)) {
	client := wire.NewClientOn(w.office, w.cluster, w.credentials)
	w.unlocked(func() {
		defer client.Close()
		step(context.Background(), client)
	})
}

func (w *world) streamOf(cut *trust.Cut) *stream {
	return w.streams[slices.IndexFunc(w.streams, func(s *stream) bool { return s.name == cut.Host })]
}

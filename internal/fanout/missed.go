package fanout

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file finds the saved batches that a server has missed, so that a relay can replay them (R47).
//
// It does not ask why. A server has missed a batch if it has not signed for it soon after the save,
// whether it was away, was skipped, has refused it, or has left it unread.

// signsWithin is how long after a save a server that is connected may take over its receipt.
const signsWithin = time.Second

// Missed is a saved and marked batch, for which at most three servers have not signed.
type Missed struct {
	By         disperse.Set
	Checkpoint *Checkpoint
	Batch      *chain.Batch
	Receipts   []quorum.Receipt // of seven others
}

// A lateSave is a saved batch for which the last three servers may still sign.
type lateSave struct {
	Missed
	request *request
	loan    Loan
	at      time.Time
}

// memory is about what the save keeps from being collected.
func (s *lateSave) memory() int64 {
	const besideShares = 2 << 10
	return int64(besideShares + disperse.Expanded(int(s.Batch.Size)))
}

// lateSaves has them in the order in which they were saved.
type lateSaves struct {
	queue[lateSave]
	room  int64 // bytes that are still free
	used  int64
	shown []Loan // of those that takeMissed has last returned
}

// keepLateSave takes an offer that is about to end as decided. Without room, the batch is left to the servers' repair.
func (d *dispatcher) keepLateSave(r *request, now time.Time) {
	l := &d.lateSaves
	if !r.mayBePacked || !r.tally.Saved() {
		return // it is no marked batch of a relay's, or its receipts are weak
	}
	save := lateSave{Missed: Missed{Checkpoint: r.checkpoint, Batch: r.batch, Receipts: r.receipts}, request: r, loan: r.loan, at: now}
	if save.memory() > l.room {
		d.stats.Unkept += uint64((disperse.Everyone &^ r.acknowledgedBy).Len())
		return
	}
	l.room -= save.memory()
	l.used += save.memory()
	l.push(save)
	r.loan = nil
}

// takeMissed appends the oldest saves that some server has missed, up to the first that has to be waited for.
func (d *dispatcher) takeMissed(missed []Missed, now time.Time) []Missed {
	l := &d.lateSaves
	for _, loan := range l.shown {
		d.giveUp(loan)
	}
	l.shown = slices.Delete(l.shown, 0, len(l.shown))
	for !l.isEmpty() {
		first := &l.rest()[0]
		first.By = disperse.Everyone &^ first.request.acknowledgedBy
		maySignYet := first.By&d.stats.Connected != 0 && now.Sub(first.at) < signsWithin
		// A share that is kept in vain costs little. One that finds no room here is not kept at all.
		if maySignYet && l.used <= l.room {
			break
		}
		save := l.pop()
		l.room += save.memory()
		l.used -= save.memory()
		if save.By == 0 {
			d.giveUp(save.loan)
			continue
		}
		missed = append(missed, save.Missed)
		l.shown = append(l.shown, save.loan)
	}
	return missed
}

// TakeMissed appends the saved batches that have been found missed since the last call. They are valid until the next.
func (f *Fanout) TakeMissed(missed []Missed) []Missed {
	f.do(func(d *dispatcher) { missed = d.takeMissed(missed, time.Now()) })
	return missed
}

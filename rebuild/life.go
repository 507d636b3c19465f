package rebuild

import (
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A life is the fold's place in one stream.
type life struct {
	*fold
	window chain.Window
	number uint32
	testimony
	heard   int
	epoch   uint32 // of the last dossier
	proven  stretches
	entries uint64

	purge     *trust.Purge       // nil unless the authority has ordered one
	lastSaved []*chain.LastSaved // those of the host's receipts that count for this life
	version   uint32             // of the cluster file: the highest that an accepted checkpoint names

	// The last thing that was accepted.
	position   chain.Position
	checkpoint chain.Hash
	nextEpoch  uint32       // the number that follows that checkpoint's
	tips       []chain.Hash // its hash, and those of its twins
	end        chain.End
	next       uint64 // the first number after it
	clock      int64  // its time

	hole     hole
	missed   frontier            // of what was signed and did not open
	reserved uint64              // numbers below it are claimed by signed headers that did not open
	forked   uint64              // if not zero, the chain broke at a fork that covers the numbers below it
	barred   map[chain.Hash]Kind // the last epoch's checkpoints whose successors need receipts
	// lapsed has the last epoch's checkpoints if it has expired, and whether each is proven old.
	lapsed   map[chain.Hash]bool
	sawYoung bool // a checkpoint has claimed to be within the retention period
	// floorIsRefuted says that an epoch at or below the floor was proven young.
	floorIsRefuted bool

	entered, passed bool // the window's left edge in time, and its right edge
	reopened        bool // something after that edge claims a time inside

	watch  *recording.Watch
	record lifeRecord
}

func (f *fold) newLife(number uint32) *life {
	l := &life{fold: f, window: f.question.Window, number: number, testimony: f.testify(number), heard: disperse.Servers,
		tips: make([]chain.Hash, 1), nextEpoch: 1, next: 1, clock: math.MinInt64, hole: hole{turnout: judge.Full},
		watch: recording.NewWatch(f.timeWindow(), f.question.Window.From), record: lifeRecord{number: number}}
	if order, isPurged := f.cluster.PurgeOf(f.question.Host, number); isPurged {
		l.purge = &order
	}
	for _, saved := range f.receipts {
		if saved.Checkpoint.Enrollment.Life == number && !l.isPurged(saved.Checkpoint.Epoch) {
			l.lastSaved = append(l.lastSaved, saved)
		}
	}
	return l
}

// isPastWindow reports whether the window's right edge is proven. That takes one
// checkpoint beyond it, whose receipts show whether the host's clock was ahead. An
// audit sees no receipts, and does not wait for them.
func (l *life) isPastWindow() bool {
	return l.passed && (l.sealed || !l.watch.AwaitsConfirmation())
}

func (l *life) count(t judge.Turnout) {
	l.heard, l.hole.turnout = min(l.heard, t.Heard), l.hole.turnout.Min(t)
}

// take folds in one epoch.
func (l *life) take(d *judge.Dossier) error {
	l.epoch = d.Epoch
	l.count(d.Turnout)
	if l.isPurged(d.Epoch) {
		return nil
	}
	l.dropRetiredKeys(d)
	lapsed := l.lapsed
	l.lapsed = nil
	if l.hasLapsed(d) {
		l.lapse(d)
		return nil // R14: nothing is taken from below the floor
	}
	mayFollowExpiry := l.mayHaveExpired(d.Epoch)
	if mayFollowExpiry && slices.ContainsFunc(d.Branches, l.provenYoung) {
		l.floorIsRefuted = true
	}
	followsYoung := l.sawYoung
	l.sawYoung = l.sawYoung || slices.ContainsFunc(d.Branches, l.claimsYoung)
	for _, r := range d.Rejected {
		l.reject(r)
	}
	for _, saved := range l.receiptsAhead() {
		if saved.Checkpoint.Epoch < d.Epoch {
			l.reserved = max(l.reserved, saved.Header.NextSeq())
		}
	}
	br := l.chooseBranch(d)
	if br == nil {
		return nil
	}
	c := br.Checkpoint
	if mayFollowExpiry && c.PrevCheckpoint != l.checkpoint {
		parentIsProvenOld, parentHasLapsed := lapsed[c.PrevCheckpoint]
		if !l.claimsYoung(br) || parentHasLapsed || l.witnessedOld(br) {
			isProven := l.provenOld(br) || parentIsProvenOld
			l.expire(c, isProven && !followsYoung)
		}
	}
	if br.Lack != judge.None {
		l.hole.add(piece{c.FirstSeq, c.FirstSeq, br.Lack})
		l.missed.add(chain.Position{Epoch: d.Epoch}, chain.More)
		for _, b := range br.Batches {
			if !br.Overrules(b) {
				l.miss(b)
			}
		}
		return nil
	}
	linked := c.PrevCheckpoint == l.checkpoint && slices.Contains(l.tips, c.PrevBatch)
	adjoins := linked && c.FirstSeq == l.next && l.forked == 0
	if adjoins {
		l.checkBoundary(br)
	}
	l.bridge(c.FirstSeq, c.Time, linked)
	l.watchCheckpoint(br, l.joinOf(c, adjoins))
	l.accepted(d, 0, br.Hash)
	l.checkpoint, l.end = br.Hash, chain.More
	l.nextEpoch = c.Epoch + 1
	l.raiseVersion(c.ClusterVersion)
	begun, dated := br.Witness.Claim()
	if dated && recording.Lead(c.Time, begun) > recording.Skew {
		l.reportSkew(d, br, sayAhead)
	}
	return l.takeBatches(d, br)
}

// checkBoundary reports what may have been destroyed, unsaved, between the fold's
// place and a checkpoint that adjoins it (R22).
func (l *life) checkBoundary(br *judge.Branch) {
	crashed := l.end == chain.More && l.position.Epoch != 0
	// An emitter uses every epoch number in turn. A thief who deletes epochs that no
	// server has seen yet can chain to the one before them, but their keys are gone.
	skipsEpochs := br.Checkpoint.Epoch > l.nextEpoch
	if !crashed && !skipsEpochs {
		return
	}
	if !l.inside(br.Checkpoint.Time) {
		l.watchBreak(l.next)
		return
	}
	if crashed {
		l.reportCrash(br)
	}
	if skipsEpochs {
		l.note(OpenEnd, l.next, l.next, saySkipped)
	}
}

// accepted moves the fold's place to a checkpoint or a batch.
func (l *life) accepted(d *judge.Dossier, index uint32, hash chain.Hash) {
	l.position, l.tips = chain.Position{Epoch: d.Epoch, Index: index}, append(l.tips[:0], hash)
	l.hole, l.reserved, l.forked = hole{turnout: d.Turnout, pieces: l.hole.pieces[:0]}, 0, 0
}

// release passes on the entries of the batch that holds its position.
func (l *life) release(br *judge.Branch, b *judge.Batch) error {
	if l.sealed {
		l.skim(b)
		return nil
	}
	var out Entry
	if b.Count > 0 { // an idle host's receipts need no checking
		out = l.entryOf(br)
	}
	w := l.window
	for i := range b.Contents.Entries {
		e := &b.Contents.Entries[i]
		if !e.Valid {
			if l.inside(b.MaxTime) {
				l.note(Altered, e.Seq, e.Seq+1, sayTag)
			} else {
				l.watchBreak(e.Seq)
			}
		} else if l.see(e.Time, true); member(w, e) {
			out.Seq, out.Time, out.Data = e.Seq, timeOf(e.Time), e.Data
			if l.passed {
				l.reopen(e.Seq)
				l.note(Clock, e.Seq, e.Seq+1, sayStray)
				l.export(out, sayStray)
				l.report.Withheld++
			} else if err := l.yield(&out, br.Witness); err != nil {
				return err
			}
		}
		l.next = e.Seq + 1
		l.passed = l.passed || l.next > w.To
	}
	if b.Count == 0 {
		l.see(b.MinTime, false)
	}
	if n := b.Contents.Notes.Refused; n > 0 && l.inside(b.MaxTime) && b.NextSeq() >= w.From {
		l.findings.add(Finding{Kind: Refused, Life: l.number, First: b.NextSeq(), Count: n, Detail: sayRefused, Time: l.lastTime()})
	}
	l.reportSources(b)
	return nil
}

func member(w chain.Window, e *chain.Entry) bool {
	return w.From <= e.Seq && e.Seq <= w.To && w.Since <= e.Time && e.Time <= w.Until
}

func (l *life) entryOf(br *judge.Branch) Entry {
	e := Entry{Host: l.question.Host, Life: l.number}
	if !l.unwitnessed {
		e.Witnessed = witnessed(br.Witness)
	}
	return e
}

func (l *life) yield(e *Entry, w *judge.Witness) error {
	l.proven.add(e, w)
	l.entries++
	l.report.Entries++
	l.report.Bytes += uint64(len(e.Data))
	return l.each(*e)
}

func (l *life) export(e Entry, why string) {
	if l.report.Apart++; l.apart != nil {
		l.apart(e, why)
	}
}

// see moves the clock to a proven time, which may prove an edge of the window (R23).
func (l *life) see(now int64, isEntry bool) {
	if !l.passed {
		runsBackwards := now < l.clock && uint64(l.clock-now) > uint64(recording.Jitter)
		if runsBackwards && l.entered {
			l.note(Clock, l.next, l.next, sayBackwards)
		}
		l.watch.Time(now, isEntry, l.next)
		l.record.span.Last = max(l.record.span.Last, now)
	} else {
		l.watch.ConfirmByTime(now)
	}
	l.clock, l.entered, l.passed = now, l.entered || now >= l.window.Since, l.passed || now > l.window.Until
}

// reopen takes back the proof of the window's right edge, since the entry first comes
// after it and claims a time inside. Without it the output would pass for all there is.
func (l *life) reopen(first uint64) {
	if !l.reopened {
		l.reopened = l.note(OpenEnd, first, first, sayReopened)
	}
}

// inside reports whether what lies between the fold's place and something of
// the given time may be inside the window.
func (l *life) inside(until int64) bool { return !l.passed && (l.entered || until >= l.window.Since) }

func (l *life) lastTime() time.Time {
	if l.clock == math.MinInt64 {
		return time.Time{}
	}
	return timeOf(l.clock)
}

// note adds a finding about the numbers from first up to next, as far as they are
// in the window. If there are none, it is about the place just before first.
func (l *life) note(kind Kind, first, next uint64, detail string) bool {
	f, ok := l.clip(first, next)
	if f.Kind, f.Detail = kind, detail; ok {
		l.findings.add(f)
	}
	return ok
}

func (l *life) clip(first, next uint64) (f Finding, ok bool) {
	f = Finding{Life: l.number, First: first, Time: l.lastTime()}
	if next <= first {
		return f, l.window.From <= first && first <= l.window.To
	}
	f.First, f.Last = max(first, l.window.From), min(next-1, l.window.To)
	return f, f.First <= f.Last
}

func (l *life) reject(r judge.Rejection) {
	if r.First == 0 {
		r.First, r.Last = max(l.next, l.window.From), 0
	}
	if f, ok := l.clip(r.First, r.Last+1); ok {
		f.Kind, f.Count, f.Detail = RejectedShare, r.Count, sayRejected
		l.findings.add(f)
	}
}

// receiptsAhead returns the host's receipts for positions after the fold's place.
func (l *life) receiptsAhead() (ahead []*chain.LastSaved) {
	for _, saved := range l.lastSaved {
		c := saved.Checkpoint
		if l.position.Compare(chain.Position{Epoch: c.Epoch, Index: saved.Header.Index}) < 0 {
			ahead = append(ahead, saved)
		}
	}
	return ahead
}

// finish accounts for the end of the life, and adds the life to the report.
func (l *life) finish() {
	// The authority counts lives from 1, so a later one shows that this one was enrolled.
	wasEnrolled := l.number <= l.latest || l.purge != nil
	if wasEnrolled || l.listed || len(l.receiptsAhead()) > 0 {
		l.reported[l.number] = true
		stopped := false
		if l.purge != nil {
			l.finishPurged()
		} else if !l.passed {
			stopped = l.finishTail()
		}
		l.reportDoubts(stopped)
		reported := Life{Life: l.number, Entries: l.entries, Stopped: stopped, Proven: l.proven.dated(), Next: l.next}
		if l.record.span.FromStart {
			reported.Began = timeOf(l.record.span.First)
		}
		if stopped {
			reported.StoppedAt = timeOf(l.clock)
		}
		l.report.Lives = append(l.report.Lives, reported)
	}
	if l.heard < disperse.Quorum {
		l.findings.add(Finding{Kind: Unavailable, Life: l.number, First: l.next, Detail: sayFewServers, Time: l.lastTime()})
	}
}

package rebuild

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file decides who holds a position (R21). With an honest host there is
// never more than one candidate, whatever the servers do.

// chooseBranch returns the checkpoint that holds d's epoch, or nil, and reports the others.
func (l *life) chooseBranch(d *judge.Dossier) *judge.Branch {
	saved := map[chain.Hash]bool{}
	for _, r := range l.receiptsAhead() {
		if r.Checkpoint.Epoch == d.Epoch {
			saved[r.Header.Checkpoint] = true
		}
	}
	for _, br := range d.Branches {
		// A checkpoint that nothing stands against needs no receipts.
		if len(d.Branches) > 1 || len(saved) > 0 || len(l.barred) > 0 {
			if _, ok := br.Witness.Time(); ok {
				saved[br.Hash] = true
			}
		}
	}
	parents := l.barred
	l.barred = map[chain.Hash]Kind{}
	var standing, forks []*judge.Branch
	for _, br := range d.Branches {
		switch c := br.Checkpoint; {
		case c.FirstSeq < max(l.next, l.reserved):
			l.insertBranch(br, sayReused)
		case saved[br.Hash]:
			standing = append(standing, br)
		case len(saved) > 0:
			l.insertBranch(br, sayLost)
		case parents[c.PrevCheckpoint] == Inserted:
			l.insertBranch(br, sayDescended)
		case parents[c.PrevCheckpoint] == Fork:
			forks = append(forks, br)
		default:
			standing = append(standing, br)
		}
	}
	if len(standing) == 1 && len(forks) == 0 {
		return standing[0]
	}
	if forks = append(forks, standing...); len(forks) > 0 {
		first := slices.MinFunc(forks, func(a, b *judge.Branch) int { return cmp.Compare(a.Checkpoint.FirstSeq, b.Checkpoint.FirstSeq) })
		l.bridge(first.Checkpoint.FirstSeq, first.Checkpoint.Time, true)
		for _, br := range forks {
			l.fork(br, br.Batches)
		}
	}
	return nil
}

func (l *life) insertBranch(br *judge.Branch, why string) {
	l.barred[br.Hash] = Inserted
	if br.Lack != judge.None {
		// Fewer than four servers took it, so it is an attempt and no more.
		l.note(RejectedShare, br.Checkpoint.FirstSeq, br.Checkpoint.FirstSeq, sayFailedRival)
		return
	}
	l.setApart(Inserted, br, br.Checkpoint.FirstSeq, br.Batches, why)
}

// fork sets a branch apart from the fold's place on.
func (l *life) fork(br *judge.Branch, batches []*judge.Batch) {
	l.barred[br.Hash] = Fork
	l.forked = max(l.forked, l.setApart(Fork, br, l.next, batches, sayFork))
	// What silent servers may hold of any branch is not lost with the fork (R20).
	awaited := l.next
	for _, p := range l.hole.pieces {
		if p.lack == judge.Awaited {
			awaited = max(awaited, p.next)
		}
	}
	for _, b := range batches {
		if b.Lack == judge.Awaited {
			awaited = max(awaited, b.NextSeq())
		}
	}
	if l.hole.pieces, l.reserved = nil, 0; awaited > l.next {
		l.hole.add(piece{l.next, awaited, judge.Awaited})
	}
}

// setApart reports batches that are signed and not valid, and exports their
// entries. It returns the number after the last of them.
func (l *life) setApart(kind Kind, br *judge.Branch, first uint64, batches []*judge.Batch, why string) (next uint64) {
	out, lo, hi := l.entryOf(br), int64(math.MaxInt64), int64(math.MinInt64)
	next = first
	for _, b := range batches {
		if b.Lack != judge.None {
			continue
		}
		next, lo, hi = max(next, b.NextSeq()), min(lo, b.MinTime), max(hi, b.MaxTime)
		for i := range b.Contents.Entries {
			if e := &b.Contents.Entries[i]; e.Valid && member(l.window, e) {
				out.Seq, out.Time, out.Data = e.Seq, timeOf(e.Time), e.Data
				l.export(out, why)
			}
		}
	}
	if l.inside(max(hi, br.Checkpoint.Time)) || lo <= l.window.Until && hi >= l.window.Since && lo <= hi {
		l.note(kind, first, next, why)
	}
	return next
}

// takeBatches folds in the batches of the branch that holds an epoch.
func (l *life) takeBatches(d *judge.Dossier, br *judge.Branch) error {
	c := contest{life: l, branch: br, saved: l.savedBatches(br)}
	for rest := br.Batches; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Index == rest[0].Index {
			n++
		}
		rivals := rest[:n]
		lookAhead(rest)
		b, forked := rivals[0], false
		if n > 1 || b.Lack != judge.None || c.objection(b) != "" {
			b, forked = c.decide(rivals)
		}
		if b != nil {
			l.hole.forged = l.hole.forged || forgedBetween(d, l.position.Index, b.Index)
			// The hash alone is no link: a thief has the header key, and could chain past a
			// batch that has notes and no entries. Its index is bound to its ciphertext.
			linked := slices.Contains(l.tips, b.Prev) && b.Index == l.position.Index+1
			l.bridge(b.FirstSeq, b.MinTime, forked || linked)
			if forked {
				l.fork(br, rest)
				return nil
			}
			l.watchReceipts(d, br, b)
			if err := l.release(br, b); err != nil {
				return err
			}
			l.accepted(d, b.Index, b.Fingerprint)
			l.end = b.Contents.End
			for _, twin := range rivals {
				if twin != b && twins(twin, b) {
					l.tips = append(l.tips, twin.Fingerprint)
				}
			}
		}
		rest = rest[n:]
	}
	l.hole.forged = l.hole.forged || l.end == chain.More && forgedBetween(d, l.position.Index, math.MaxUint32)
	return nil
}

// lookAhead has the next small batches loaded, each a step further than the one
// after it. Other cores wrote them, and the fold is one goroutine that all wait for.
func lookAhead(batches []*judge.Batch) {
	const most = 8 // entries, and 512 bytes of each: longer stretches the processor follows by itself
	if len(batches) < 4 {
		return
	}
	prefetch.Value(batches[3])
	entries := batches[2].Contents.Entries
	prefetch.ToRead(entries[:min(len(entries), most)])
	entries = batches[1].Contents.Entries
	for _, e := range entries[:min(len(entries), most)] {
		prefetch.ToRead(e.Data[:min(len(e.Data), 512)])
	}
}

func forgedBetween(d *judge.Dossier, after, before uint32) bool {
	return after+1 < before && slices.ContainsFunc(d.Forged, chain.Range{First: after + 1, Last: before - 1}.Overlaps)
}

// twins reports whether two headers differ at most in the parent that they name.
// Whoever has the header key can sign such a copy, and it is the same batch.
func twins(a, b *judge.Batch) bool {
	h := a.Header
	h.Prev = b.Prev
	return h == b.Header
}

// savedBatches returns, by index, the batches that the host's receipts show as
// saved: the one that they name, and the sound ones that it descends from.
func (l *life) savedBatches(br *judge.Branch) (saved map[uint32]*judge.Batch) {
	for _, r := range l.receiptsAhead() {
		if r.Header.Checkpoint != br.Hash {
			continue
		}
		if saved == nil {
			saved = map[uint32]*judge.Batch{}
		}
		child := &judge.Batch{SignedHeader: r.Header}
		saved[child.Index] = child
		for _, b := range slices.Backward(br.Batches) {
			if b.Sound && child.Follows(&b.SignedHeader) {
				saved[b.Index], child = b, b
			}
		}
	}
	return saved
}

// A contest is the choosing among one epoch's batches.
type contest struct {
	*life
	branch *judge.Branch
	saved  map[uint32]*judge.Batch
	lost   map[chain.Hash]bool
}

// objection says why an opened batch cannot hold its position, whatever its rivals.
func (c *contest) objection(b *judge.Batch) string {
	saved := c.saved[b.Index]
	switch {
	case c.end != chain.More:
		return sayAfterClose
	case b.FirstSeq < c.next:
		return sayReused
	case saved != nil && !twins(b, saved):
		return sayLost
	case saved == nil && c.lost[b.Prev]:
		return sayDescended
	case c.isOverruled(b):
		return sayOverruled
	}
	return ""
}

// isOverruled reports whether b takes numbers from a saved checkpoint of the next
// epoch, and has no receipts of its own to set against that.
func (c *contest) isOverruled(b *judge.Batch) bool {
	return c.branch.Overrules(b) && c.saved[b.Index] == nil
}

// decide returns the batch that holds a position, or nil, and reports its rivals.
// If the position has forked, it returns the branch that starts lowest.
func (c *contest) decide(rivals []*judge.Batch) (holder *judge.Batch, forked bool) {
	standing := slices.DeleteFunc(slices.Clone(rivals), func(b *judge.Batch) bool { return b.Lack != judge.None || c.objection(b) != "" })
	if slices.ContainsFunc(standing, func(b *judge.Batch) bool { return b.Sound }) {
		standing = slices.DeleteFunc(standing, func(b *judge.Batch) bool { return !b.Sound })
	}
	for _, b := range standing {
		forked = forked || !twins(b, standing[0])
		if holder == nil || b.FirstSeq < holder.FirstSeq || b.FirstSeq == holder.FirstSeq && slices.Contains(c.tips, b.Prev) {
			holder = b
		}
	}
	if forked {
		return holder, true
	}
	for _, b := range rivals {
		if holder == nil || !twins(b, holder) {
			c.dismiss(b, holder != nil)
		}
	}
	return holder, false
}

// dismiss reports a signed batch that does not hold its position.
func (c *contest) dismiss(b *judge.Batch, taken bool) {
	if b.Lack == judge.None {
		if c.lost == nil {
			c.lost = map[chain.Hash]bool{}
		}
		c.lost[b.Fingerprint] = true
	}
	switch why := c.objection(b); {
	case b.Lack == judge.None && why != "" && (b.Sound || !taken):
		c.setApart(Inserted, c.branch, b.FirstSeq, []*judge.Batch{b}, why)
	case b.Lack != judge.None && !taken && c.end == chain.More && !c.isOverruled(b):
		c.miss(b)
	case b.Lack == judge.Awaited && taken && why == "" && c.inside(b.MaxTime):
		c.note(Unavailable, b.FirstSeq, b.FirstSeq, sayAwaitedRival)
	default:
		c.note(RejectedShare, b.FirstSeq, b.NextSeq(), sayFailedRival)
	}
}

package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const (
	floorsFile = "floors"

	// closingTime lets a record that the server has found to be in an open
	// epoch reach Append before that epoch is closed.
	closingTime = 5 * time.Second

	lookEvery = int64(6 * time.Hour / time.Microsecond)
)

var errEnough = errors.New("no need to look further")

// SetPolicy sets the retention, the legal holds and the purges. Nothing expires
// until there is a policy.
func (s *Store) SetPolicy(c *trust.Cluster) {
	s.expiring.Lock() // once this returns, no floor is raised under the old policy
	defer s.expiring.Unlock()
	s.setPurges(c)
	if s.policy.Swap(c) != c {
		wake(s.newPolicy)
	}
}

// expireAndRest rests the longer, the more streams a pass has to look at. It waits for the
// peers' clocks first, or the pass that follows a start would always be wasted.
func (s *Store) expireAndRest() error {
	for !s.peersConfirmClock() {
		if err := s.sleep(askClocksEvery); err != nil {
			return err
		}
	}
	if err := s.expire(); err != nil {
		return err
	}
	return s.sleep(min(time.Hour, time.Duration(s.streams.count())*100*time.Millisecond))
}

// expire closes the epochs that are due, raises the floors (R14), and then frees the
// room of what is below them.
func (s *Store) expire() error {
	if err := s.tickClock(); err != nil {
		return err
	}
	policy := s.policy.Load()
	if policy == nil || policy.RetentionDays == 0 || s.clock.paused.Load() {
		return nil
	}
	// The steady clock of a new disk starts from the wall clock, however wrong that is.
	wall := s.opts.Now().UnixMicro()
	if !s.opts.PeersConfirm(wall) {
		return nil
	}
	cutoff := min(wall, s.clock.now.Load()) - policy.Retention().Microseconds()
	retention := expiry.Retention{Cutoff: cutoff, Now: wall}
	if !slices.ContainsFunc(s.view.Load().segments, func(f *file) bool { return f.pieces > 0 && f.oldest < cutoff }) {
		return nil
	}
	if err := s.closeWhatIsDue(policy, retention); err != nil {
		return err
	}
	if err := s.raiseFloors(policy, retention); err != nil {
		return err
	}
	return s.freeExpired(policy, cutoff)
}

// closeWhatIsDue first has the server refuse the epochs that are due, and then
// looks at them again: a late batch that got in meanwhile keeps its epoch.
func (s *Store) closeWhatIsDue(policy *trust.Cluster, retention expiry.Retention) error {
	proposed := map[*stream]uint32{}
	defer func() {
		for st := range proposed {
			st.closing.Store(0)
		}
	}()
	for _, name := range s.Streams("") {
		st := s.streams.find(name)
		due, err := s.lastDue(st, math.MaxUint32, policy, retention)
		if err != nil {
			return err
		}
		if due > max(1, st.closedBelow()) {
			proposed[st] = due
			st.closing.Store(due)
		}
	}
	if len(proposed) == 0 {
		return nil
	}
	if err := s.awaitClosing(); err != nil {
		return err
	}
	changes := map[*stream]expiryMarks{}
	for st, limit := range proposed {
		due, err := s.lastDue(st, limit, policy, retention)
		if err != nil {
			return err
		}
		if due > 1 {
			changes[st] = expiryMarks{closed: due}
		}
	}
	return s.commitMarks(policy, changes)
}

// raiseFloors hides the epochs that are closed, as far as the peers have closed them too.
// It looks at them once more, since repair may have brought in something young.
func (s *Store) raiseFloors(policy *trust.Cluster, retention expiry.Retention) error {
	changes := map[*stream]expiryMarks{}
	for _, name := range s.Streams("") {
		st := s.streams.find(name)
		limit := st.closedBelow()
		if s.opts.HighestFloor != nil {
			limit = min(limit, s.opts.HighestFloor(name, limit))
		}
		floor := max(1, st.floor.Load())
		if limit <= floor {
			continue
		}
		due, err := s.lastDue(st, limit, policy, retention)
		if err != nil {
			return err
		}
		if due > floor {
			changes[st] = expiryMarks{floor: due}
		}
	}
	return s.commitMarks(policy, changes)
}

// awaitClosing waits in steps, each of which outlasts a commit that is under
// way, so that neither a paused process nor a slow disk uses the time up.
func (s *Store) awaitClosing() error {
	if s.opts.closing != nil {
		s.opts.closing()
		return s.Append(nil)
	}
	const steps = 50
	for range steps {
		if err := errors.Join(s.sleep(closingTime/steps), s.Append(nil)); err != nil {
			return err
		}
	}
	return nil
}

// checkStillOpen is for records that may have waited for room for longer than
// closingTime. Expiry cannot wait for them, since it is what makes room.
func (s *Store) checkStillOpen(g *Group) error {
	for i := range g.entries {
		e := &g.entries[i]
		if !e.repaired && e.epoch < s.OpenFrom(e.stream) {
			return fmt.Errorf("epoch %d of %v expired while a record of it waited for room", e.epoch, e.stream)
		}
	}
	return nil
}

// expiryMarks says how far a stream has expired. Neither mark ever falls.
type expiryMarks struct {
	floor  uint32 // epochs below it are hidden, and their room is freed
	closed uint32 // epochs below it get no receipt
}

// commitMarks raises the marks of some streams, on the disk first.
func (s *Store) commitMarks(policy *trust.Cluster, changes map[*stream]expiryMarks) error {
	if len(changes) == 0 {
		return nil
	}
	s.expiring.Lock()
	defer s.expiring.Unlock()
	if s.policy.Load() != policy {
		return nil
	}
	var b []byte
	for _, name := range s.Streams("") {
		st := s.streams.find(name)
		floor := max(st.floor.Load(), changes[st].floor)
		closed := max(st.closedBelow(), changes[st].closed)
		if closed > 0 {
			b = name.Append(b)
			b = codec.U32(b, floor)
			b = codec.U32(b, closed)
		}
	}
	// A write that fails may still have taken effect, and the next start would then
	// vouch for epochs in which receipts were given since.
	for st, marks := range changes {
		raise(&st.perhapsClosed, marks.closed)
	}
	if err := s.writeState(floorsFile, kindFloors, b); err != nil {
		return err
	}
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	for st, marks := range changes {
		raise(&st.closed, marks.closed)
		raise(&st.floor, marks.floor)
		s.account.streamChanged(st)
	}
	return nil
}

func (s *Store) loadFloors() error {
	r, err := s.readState(floorsFile, kindFloors)
	if r != nil && r.Err() != nil {
		s.opts.Logger.Warn("the expiry floors are damaged, and will rise again with the next epochs that expire")
	}
	for r != nil && r.Len() > 0 {
		var name chain.Stream
		name.Read(r)
		marks := expiryMarks{floor: r.U32(), closed: r.U32()}
		if r.Err() == nil {
			st := s.streams.ensure(name)
			st.floor.Store(marks.floor)
			st.closed.Store(marks.closed)
		}
	}
	return err
}

// lastDue returns the last of the leading epochs, up to limit, that are old enough to go.
// That one stays: its sealed time is how a rebuild knows that what is missing
// before it was old enough too, even if the host was off for weeks afterwards.
// An epoch is as old as its newest record, so a checkpoint stays with its batches.
func (s *Store) lastDue(st *stream, limit uint32, policy *trust.Cluster, retention expiry.Retention) (uint32, error) {
	holds := slices.DeleteFunc(slices.Clone(policy.Holds), func(h trust.Hold) bool { return !h.Covers(st.name.Host) })
	floor := st.floor.Load()
	err := s.walk(st.name, chain.Range{Last: limit}, func(parts []part, left *chain.Range) error {
		keep, err := s.firstYoung(st.name, parts, *left, retention)
		if err == nil && len(holds) > 0 {
			keep, err = s.firstHeld(st.name, parts, chain.Range{First: left.First, Last: keep}, floor+1, holds)
		}
		if err != nil {
			return err
		}
		for i := range parts {
			if held := parts[i].held(chain.Range{First: left.First, Last: min(keep-1, limit)}); keep > 0 && len(held) > 0 {
				floor = max(floor, held[len(held)-1].Last)
			}
		}
		if keep < math.MaxUint32 {
			return errEnough
		}
		return s.sleep(0)
	})
	if err == errEnough {
		err = nil
	}
	return floor, err
}

// firstYoung returns the lowest of the epochs with a record that the retention
// keeps, or the highest number if there is none.
func (s *Store) firstYoung(name chain.Stream, parts []part, epochs chain.Range, retention expiry.Retention) (uint32, error) {
	first := uint32(math.MaxUint32)
	for i, p := range parts {
		held := p.held(epochs)
		isAllOld := max(p.newest, p.maxTime) < retention.Cutoff
		if len(held) == 0 || isAllOld {
			continue
		} else if p.oldest >= retention.Cutoff || p.file.hurt.Load() {
			first = min(first, held[0].First)
			continue
		}
		pieces, err := s.pieces(name, parts[i:i+1], epochs)
		if err != nil {
			return 0, err
		}
		at := slices.IndexFunc(pieces, func(p piece) bool { return retention.Keeps(p.received, p.span.MaxTime) })
		if at >= 0 {
			first = min(first, pieces[at].epoch)
		} else if p.file.hurt.Load() {
			first = min(first, held[0].First)
		}
	}
	return first, nil
}

// firstHeld returns the lowest of the epochs that a hold keeps, or else their
// last. An epoch lasts from the earliest to the latest of its claimed and its
// received times. One that follows a hole stands for the hole too.
func (s *Store) firstHeld(name chain.Stream, parts []part, epochs chain.Range, next uint32, holds []trust.Hold) (uint32, error) {
	pieces, err := s.pieces(name, parts, epochs)
	for epoch := range byEpoch(pieces) {
		m, number := summarize(epoch, 0), epoch[0].epoch
		from, to := min(m.minTime, m.oldest), max(m.maxTime, m.newest)
		afterHole := number > next
		for _, h := range holds {
			if (h.Since.IsZero() || h.Since.UnixMicro() <= to) && (h.Until.IsZero() || afterHole || from <= h.Until.UnixMicro()) {
				return number, nil
			}
		}
		next = number + 1
	}
	if slices.ContainsFunc(parts, func(p part) bool { return p.file.hurt.Load() }) {
		return min(epochs.Last, next), err // what is damaged cannot be dated
	}
	return epochs.Last, err
}

// freeExpired rewrites the segments in which enough has expired. One that has
// nothing else leaves an empty segment, so that its going is no gap. It does
// not wait for rewriting, which may itself be waiting for room.
func (s *Store) freeExpired(policy *trust.Cluster, cutoff int64) (err error) {
	for _, f := range s.view.Load().segments {
		looked := f.lookedUnder == policy && cutoff-f.lookedAt < lookEvery && (f.newest < f.lookedAt || f.newest >= cutoff)
		if f.pieces == 0 || f.oldest >= cutoff || looked {
			continue
		}
		err = errors.Join(err, s.withClaim([]*file{f}, func() error {
			dead, live, err := s.expiredBytes(f)
			if err != nil {
				return err
			} else if (dead > 0 && f.newest < cutoff || 3*dead > live) && live <= max(0, s.free.Load()-s.reserve()/2) {
				return s.merge([]*file{f}, s.behindCommits())
			}
			f.lookedUnder, f.lookedAt = policy, cutoff
			return nil
		}))
	}
	return err
}

func (s *Store) expiredBytes(f *file) (dead, live int64, err error) {
	_, err = s.eachIndex(f, s.behindCommits(), func(x *index, _ extent) error {
		kept := s.unexpired(x.stream)
		for _, p := range x.pieces {
			if !kept.Has(p.epoch) {
				dead += p.size
			} else {
				live += p.size
			}
		}
		return s.sleep(0)
	})
	return dead, live, err
}

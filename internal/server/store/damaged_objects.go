package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// What the damaged blocks of an object had is awaited, like what a missing object had (R43). A copy that
// was cut off can leave the same blocks wrong on all servers, and comparing with the peers cannot show that.
//
// The holes of a purge or a cut are the same zeros, and nothing will bring those back. Store.punchable
// covers a hole only until it is marked. So the two are told apart at that moment, by a second mark.

// awaitedBit turns the mark of a block into its second mark. No offset is that large.
const awaitedBit = 1 << 62

// reportBlock records that a piece of a stream is damaged.
func (s *Store) reportBlock(name chain.Stream, p *piece) {
	f, block := p.file, p.Extents[0].Offset
	if f.isBad(block) {
		return
	}
	loss := Loss{name, chain.Only(p.Epoch)}
	if !f.isMoved() || !s.view.Load().has(f) || s.mayHavePunched(name, p.Epoch) {
		s.report(f, block, loss)
		return
	}
	s.noteAway(f)
	s.hurt(f, loss, "stored records are damaged", func() {
		f.addMark(block)
		f.addMark(block | awaitedBit)
	})
}

// mayHavePunched reports whether a block that has no mark yet may be a hole of the store's own making.
func (s *Store) mayHavePunched(name chain.Stream, epoch uint32) bool {
	if st := s.streams.find(name); st != nil && epoch < st.firstUnpunched() {
		return true
	}
	return epoch > s.punchable.Load().lastUnpurged(name) && epoch > s.erased.Load().lastUnpurged(name)
}

// addMark is called by way of mark.
func (f *file) addMark(mark int64) {
	f.bad[mark] = true
	if mark >= awaitedBit {
		f.hasDamagedObject.Store(true)
	}
}

// mayBeAwaited reports whether f's object is missing, cut short or damaged.
func (f *file) mayBeAwaited() bool { return f.hasDamagedObject.Load() || f.lacksSomeOfObject() }

// awaits reports whether a piece of a moved segment is awaited, unless it is held elsewhere.
func (f *file) awaits(p *segment.Piece) bool {
	block := p.Extents[0]
	return (f.isCutAt(block.End()) || f.isBad(block.Offset|awaitedBit)) && !f.wasNeverSaved(block.Offset)
}

// awaitsRestOfObject reports whether f's object is cut short or damaged, and what it lacks is not yet
// held elsewhere. No rewrite may then replace f, whose indexes alone say what that is. The caller has claimed f.
func (s *Store) awaitsRestOfObject(f *file) (bool, error) {
	if !f.mayBeAwaited() || f.lacksObject() {
		return false, nil
	}
	isAwaited, err := s.isAnyAwaited(f)
	if !isAwaited || err != nil || !f.hasDamagedObject.Load() || !s.beginRereading(f) {
		return isAwaited, err
	}
	if err := s.takeBackDamaged(f); err != nil {
		return true, err
	}
	return s.isAnyAwaited(f)
}

// rereadDamagedObjects is for those that the mend passes over, for lack of room or in their grace.
func (s *Store) rereadDamagedObjects() (failure error) {
	for _, f := range s.view.Load().segments {
		if !f.hasDamagedObject.Load() || f.lacksObject() || f.gone.Load() {
			continue
		}
		err := s.withClaim([]*file{f}, func() error {
			if !s.beginRereading(f) {
				return nil
			}
			return s.takeBackDamaged(f)
		})
		failure = cmp.Or(failure, err)
	}
	return failure
}

// A rereading is the last attempt at the damaged blocks of an object, and how its copies were then.
type rereading struct {
	at      time.Duration // on the clock of Store.elapsed
	seen    version
	onDisks []durable.Info
}

// beginRereading reports whether another attempt is due, and notes it.
func (s *Store) beginRereading(f *file) bool {
	last, next := f.lastRereading, &rereading{at: s.elapsed()}
	next.seen, _ = f.ofObject.get()
	for _, d := range s.disks.all {
		next.onDisks = append(next.onDisks, d.Object(f.object()))
	}
	isUnchanged := last != nil && last.seen == next.seen && slices.Equal(last.onDisks, next.onDisks)
	if isUnchanged && next.at < last.at+retryKeptEvery && !s.opts.manual {
		return false
	}
	f.lastRereading = next
	return true
}

// regainBlocks takes the marks off the awaited blocks that are sound now. Like a loss, that has the server compare anew.
func (s *Store) regainBlocks(f *file) error {
	in := s.sweepBlocks(f, s.paceOn(f.disk.Load()))
	d := decoder{source: func(_ *file, e frame.Extent) ([]byte, error) { return in.get(e) }}
	var sound []int64
	_, err := s.eachIndex(f, s.behindCommits(), func(x *segment.Index, _ frame.Extent) error {
		for _, p := range x.Pieces {
			if !f.isBad(p.Extents[0].Offset | awaitedBit) {
				continue
			}
			_, err := d.fromSegment(&piece{Piece: p, file: f})
			if err == nil {
				sound = append(sound, p.Extents[0].Offset)
			} else if !errors.Is(err, frame.ErrDamaged) {
				return err
			}
		}
		return nil
	})
	if len(sound) == 0 {
		return unlessAway(err)
	}
	s.hurt(f, lossOfAnything, "an object has changed", func() {
		for _, block := range sound {
			delete(f.bad, block)
			delete(f.bad, block|awaitedBit)
			delete(f.neverSaved, block)
			f.accepted.Delete(block)
		}
		s.absences.Add(1) // what was never saved counts again
	})
	return unlessAway(err)
}

// takeBackDamaged reads f's damaged blocks again. It appends those that are sound only in another copy, and lacking.
func (s *Store) takeBackDamaged(f *file) error {
	if err := s.regainBlocks(f); err != nil {
		return err
	}
	copies, failure := s.otherCopiesOf(f)
	for _, from := range copies {
		_, err := s.eachIndex(f, s.behindCommits(), func(x *segment.Index, _ frame.Extent) error {
			damaged := *x
			damaged.Pieces = slices.DeleteFunc(slices.Clone(x.Pieces), func(p segment.Piece) bool { return !f.awaits(&p) })
			return s.importer.takeBack(from, &damaged)
		})
		failure = cmp.Or(failure, unlessAway(err))
	}
	return failure
}

// otherCopiesOf returns a file outside the view for each further disk that has f's object, or for each earlier version in the bucket.
func (s *Store) otherCopiesOf(f *file) (copies []*file, err error) {
	add := func(d *dataDisk, versionID string) {
		c := &file{first: f.first, last: f.last, generation: f.generation, id: f.id, owner: f.owner,
			remote: f.remote, onDisk: f.onDisk, Info: f.Info, versionID: versionID}
		c.disk.Store(d)
		copies = append(copies, c)
	}
	if f.onDisk {
		for _, d := range s.disks.all {
			if d != f.disk.Load() && d.Has(f.object()) {
				add(d, "")
			}
		}
		return copies, nil
	}
	earlier, err := s.bucket.earlierVersions(s.ctx, f.object(), f.RemoteSize)
	for _, id := range earlier {
		add(nil, id)
	}
	return copies, err
}

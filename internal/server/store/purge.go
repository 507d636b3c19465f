package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// Once a purge (R27) may erase, it takes two steps. Readers lose the purged epochs at once, and no
// rewrite or merge copies them. Their room is then got back in the background.
//
// The store keeps no note of how far either step has got. The orders are in the cluster
// file for ever, and doing the second step again does no harm.

var errNoRoomToPurge = errors.New("this file system cannot free a part of a file, and there is no room to rewrite one: free some room")

// purgeOrders gives the first purged epoch of each purged stream. It never changes.
type purgeOrders struct {
	from     map[chain.Stream]uint32
	hidden   map[chain.Stream]uint32 // the same, with the epochs that are only hidden so far
	unerased map[chain.Stream]bool   // see SetUnerasedPurges
}

// lastSpared returns the highest epoch of a stream that stays, given the orders that
// bear its number and the enrollments of which it has records.
//
// The store can only drop epochs whole. So it drops nothing while it holds an enrollment
// that no order names, and otherwise only what all their orders cover. If it knows of
// none, it hides what any order covers. To delete that takes more (purge_proof.go).
func lastSpared(orders []trust.Purge, held []trust.Digest) uint32 {
	if len(held) == 0 {
		last := uint32(math.MaxUint32)
		for _, order := range orders {
			last = min(last, order.FromEpoch-1)
		}
		return last
	}
	var last uint32
	for _, digest := range held {
		i := slices.IndexFunc(orders, func(order trust.Purge) bool { return order.Enrollment == digest })
		if i < 0 {
			return math.MaxUint32
		}
		last = max(last, orders[i].FromEpoch-1)
	}
	return last
}

// lastToKeep returns what lastShown should. The caller holds the lock of the enrollments.
//
// A stream that could not be examined yet is not purged, since no rewrite would copy it.
// Only the recovery, which drops nothing, goes by the numbers alone.
func (s *Store) lastToKeep(name chain.Stream) uint32 {
	held := s.enrollments.known[name]
	if s.isRecovered() && !held.oldestRead {
		return math.MaxUint32
	}
	return lastSpared(s.enrollments.orders[name], held.digests)
}

// SetPolicy takes the purges of a cluster file, which may be nil. Calls must not overlap.
func (s *Store) SetPolicy(c *trust.Cluster) {
	orders := ordersByStream(c)
	if s.isRecovered() {
		for _, name := range slices.SortedFunc(maps.Keys(orders), chain.Stream.Compare) {
			_ = s.examine(name, false) // freePurged tries again, and reports a failure
		}
	}
	s.enrollments.mu.Lock()
	defer s.enrollments.mu.Unlock()
	s.enrollments.orders = orders
	before := s.purges.Load()
	s.applyPurges()

	// A join can suspend an order that was carried out (R34). What it took is then lost, like
	// anything else that the server should hold and does not, so it has to compare anew.
	if s.isRecovered() && s.isAnyLifted(before) {
		s.losses.add(lossOfAnything)
	}
}

func ordersByStream(c *trust.Cluster) map[chain.Stream][]trust.Purge {
	orders := map[chain.Stream][]trust.Purge{}
	if c != nil {
		for _, order := range c.Purges {
			name := chain.Stream{Host: order.Host, Life: order.Life}
			orders[name] = append(orders[name], order)
		}
	}
	return orders
}

// orderedStreams returns the streams whose number some order bears, be it suspended or not.
func (s *Store) orderedStreams() []chain.Stream {
	s.enrollments.mu.Lock()
	defer s.enrollments.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.enrollments.orders), chain.Stream.Compare)
}

func (s *Store) isRecovered() bool { return s.view.Load() != nil }

// applyPurges works out what is purged. It keeps what it has if that is the same, so that no
// segment is looked at again for nothing. The caller holds the lock of the enrollments.
func (s *Store) applyPurges() {
	orders := &purgeOrders{from: map[chain.Stream]uint32{}, hidden: map[chain.Stream]uint32{}, unerased: s.enrollments.unerased}
	for name := range s.enrollments.orders {
		if last := s.lastToKeep(name); last < math.MaxUint32 {
			orders.hidden[name] = last + 1
		}
	}
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	for name, first := range orders.hidden {
		if !orders.unerased[name] {
			orders.from[name] = first
		} else if erased, mayBeErased := s.erased.Load().from[name]; mayBeErased {
			orders.from[name] = max(first, erased)
		}
	}
	old := s.purges.Load()
	if old == nil || !maps.Equal(old.from, orders.from) || !maps.Equal(old.hidden, orders.hidden) || !maps.Equal(old.unerased, orders.unerased) {
		s.purges.Store(orders)
		for _, st := range s.streams.inOrder() {
			s.followPurge(st, old.lastUnpurged(st.name))
		}
	}
	if s.isRecovered() { // the recovery goes by the numbers alone, and punches nothing
		s.widenPunchable(orders.from)
		s.erased.Store(s.erased.Load().widened(orders.from))
	}
}

// followPurge brings a stream's holdings, which reach up to an epoch, into line
// with the orders. The caller holds the account's lock.
func (s *Store) followPurge(st *stream, reach uint32) {
	unpurged := s.lastUnpurged(st.name)
	if agreed := min(reach, unpurged); reach != unpurged && agreed < st.last.Load() {
		s.account.doubt(st, chain.Range{First: agreed + 1, Last: st.last.Load()})
	}
}

// lastUnpurged returns the highest epoch that no order may erase.
func (s *Store) lastUnpurged(name chain.Stream) uint32 { return s.purges.Load().lastUnpurged(name) }

func (o *purgeOrders) lastUnpurged(name chain.Stream) uint32 {
	if from, purged := o.from[name]; purged {
		return from - 1
	}
	return math.MaxUint32
}

// lastShown returns the highest epoch that no order covers.
func (o *purgeOrders) lastShown(name chain.Stream) uint32 {
	if from, isHidden := o.hidden[name]; isHidden {
		return from - 1
	}
	return math.MaxUint32
}

// widened adds the epochs from some first ones on. It returns o itself if that has them all.
func (o *purgeOrders) widened(from map[chain.Stream]uint32) *purgeOrders {
	wider := &purgeOrders{from: map[chain.Stream]uint32{}}
	maps.Copy(wider.from, o.from)
	for name, first := range from {
		if first <= wider.lastUnpurged(name) {
			wider.from[name] = first
		}
	}
	if maps.Equal(o.from, wider.from) {
		return o
	}
	return wider
}

// isAnyLifted reports whether some epochs that were purged are no longer so.
func (s *Store) isAnyLifted(earlier *purgeOrders) bool {
	for name, from := range earlier.from {
		if s.lastUnpurged(name) >= from {
			return true
		}
	}
	return false
}

// Keepable returns the epochs of a stream that repair may bring in. It leaves out
// those that a cut or a purge may erase.
//
// Until a checkpoint has come, nothing says whether the peers hold the enrollment that is purged.
func (s *Store) Keepable(name chain.Stream) chain.Range {
	keepable := chain.Range{First: s.unexpired(name).First, Last: s.lastUnpurged(name)}
	if keepable.Last < math.MaxUint32 && len(s.enrollments.of(name).digests) == 0 {
		keepable.Last = math.MaxUint32
	}
	return keepable
}

// freePurged examines the streams that still wait for that, and gets back the room of purged epochs.
func (s *Store) freePurged() error {
	var firstErr error
	for _, name := range s.orderedStreams() {
		firstErr = cmp.Or(firstErr, s.examine(name, true))
	}
	return errors.Join(firstErr, s.saveErased(), s.freePurgedSegments(), s.freePurgedLogs())
}

// freePurgedSegments looks at each segment that was written before the orders came, or that has been put back.
func (s *Store) freePurgedSegments() error {
	orders := s.purges.Load()
	if len(orders.hidden) == 0 {
		return nil
	}
	isDone := func(f *file) bool {
		waitsForItsDisk := f.onDisk && f.lacksObject()
		return f.purgedUnder.Load() == orders || waitsForItsDisk
	}
	segments := slices.DeleteFunc(slices.Clone(s.view.Load().segments), isDone)
	if len(segments) == 0 {
		return nil
	}
	purged, err := s.findPurged(orders)
	if err != nil {
		return err
	}

	// One segment may have the checkpoint that spares the shares in another. So all are looked at before any is punched.
	failures, err := s.examineHidden(segments, orders)
	if err != nil {
		return err
	}

	// Where a segment has to be rewritten, the small ones make room for the large.
	slices.SortFunc(segments, func(a, b *file) int { return cmp.Compare(a.Size, b.Size) })
	var firstErr error
	for _, f := range segments {
		err := s.withClaim([]*file{f}, func() error {
			if err := cmp.Or(s.freePurgedIn(f, purged[f], orders), failures[f]); err != nil {
				return err
			}
			f.purgedUnder.Store(orders)
			return nil
		})
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// examineHidden finds out whose the hidden checkpoints of some segments are, which may lift a purge. That does not
// wait until the purge may erase: one that only hides another enrollment's entries withholds them just as well.
func (s *Store) examineHidden(segments []*file, orders *purgeOrders) (failures map[*file]error, err error) {
	hidden, err := s.findPurged(&purgeOrders{from: orders.hidden})
	if err != nil {
		return nil, err
	}
	failures = map[*file]error{}
	for _, f := range segments {
		_, failures[f] = s.purgedBlocks(f, hidden[f])
	}
	return failures, nil
}

// A purgedIndex is an index of a segment that lists purged epochs.
type purgedIndex struct {
	at        frame.Extent
	fromEpoch uint32
}

// findPurged asks the catalogue, so that only the purged streams' indexes are read.
func (s *Store) findPurged(orders *purgeOrders) (map[*file][]purgedIndex, error) {
	found := map[*file][]purgedIndex{}
	for name, from := range orders.from {
		if err := s.findListing(found, name, chain.Range{First: from, Last: math.MaxUint32}); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// findListing adds to found those that list any of some epochs of a stream.
func (s *Store) findListing(found map[*file][]purgedIndex, name chain.Stream, epochs chain.Range) error {
	left := epochs
	for {
		parts, done, err := s.parts(name, left, chaptersStep)
		if err != nil {
			return err
		}
		for _, p := range parts {
			if p.inLog == 0 && len(p.Held(left)) > 0 {
				found[p.file] = append(found[p.file], purgedIndex{p.index, epochs.First})
			}
		}
		if done || len(parts) == 0 {
			return nil
		}
		reached := segment.EpochsOf(parts[len(parts)-1].Chapter).Last
		if reached >= left.Last {
			return nil
		}
		left.First = reached + 1
	}
}

// freePurgedIn punches holes where the purged blocks of a segment lie. A flood
// may be a tenth of each of many large segments, and a full disk has no room to
// copy the other nine tenths of even one. So rewriting is only for a segment that
// cannot be punched.
func (s *Store) freePurgedIn(f *file, indexes []purgedIndex, orders *purgeOrders) error {
	blocks, err := s.purgedBlocks(f, indexes)
	if err != nil || len(blocks) == 0 {
		return err
	}
	if s.isAnyLifted(orders) {
		return nil // the next pass goes by the new orders
	}
	if !f.remote {
		err := s.punch(f, blocks)
		if !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}

	var dead int64
	for _, e := range blocks {
		dead += e.Length
	}
	live := f.Size + f.RemoteSize - dead
	isWorthIt := 3*dead > live || !f.remote && s.Full()
	if !isWorthIt {
		return nil // it goes when the segment is merged or expires
	}
	if live > s.free.Load()-s.reserve()/2 {
		return errNoRoomToPurge
	}
	return s.merge([]*file{f}, s.behindCommits())
}

// purgedBlocks returns where the purged blocks lie. Neighbours are joined. Their checkpoints may
// lift a purge, so the caller must ask isAnyLifted before it frees them.
func (s *Store) purgedBlocks(f *file, indexes []purgedIndex) (blocks []frame.Extent, err error) {
	slices.SortFunc(indexes, func(a, b purgedIndex) int { return cmp.Compare(a.at.Offset, b.at.Offset) })
	for _, purged := range indexes {
		encoded, err := s.readExtent(f, purged.at)
		if err != nil {
			return nil, err
		}
		x, err := segment.ParseIndex(encoded, f.id)
		if err != nil {
			continue // the scrub reports it, and its blocks go when the segment is mended
		}
		failedReads := f.failedReads.Load()
		d := decoder{store: s, stream: x.Stream, source: s.readBlock}
		if err := s.provePurged(&d, appendPieces(nil, f, x.Pieces)); err != nil {
			return nil, err
		}
		if f.failedReads.Load() > failedReads {
			return nil, fmt.Errorf("%w: %s", errUnreadable, f.stem())
		}
		for _, p := range x.Pieces {
			if p.Epoch >= purged.fromEpoch && s.isProvenPurged(x.Stream, &p) {
				blocks = addExtent(blocks, p.Extents[0])
			}
		}
	}
	return blocks, nil
}

// addExtent appends an extent, or joins it to the last if they are neighbours.
func addExtent(extents []frame.Extent, next frame.Extent) []frame.Extent {
	last := len(extents) - 1
	if last < 0 || extents[last].End() != next.Offset {
		return append(extents, next)
	}
	extents[last].Length += next.Length
	return extents
}

// punch needs no fsync. If a crash undoes it, the next start punches again.
func (s *Store) punch(f *file, blocks []frame.Extent) error {
	if f.onDisk {
		return s.punchObject(f, blocks)
	}
	return s.changeKnowingly(f, func() error { return s.punchFile(f, blocks) })
}

func (s *Store) punchFile(f *file, blocks []frame.Extent) error {
	out, err := s.fs.Open(s.path(f), durable.Write)
	if err != nil {
		return err
	}
	defer out.Close()
	pace := s.behindCommits()
	for _, e := range blocks {
		began := time.Now()
		if err := durable.Punch(out, e.Offset, e.Length); err != nil {
			return err
		}
		if err := pace(0, time.Since(began)); err != nil {
			return err
		}
	}
	return s.measureSpace()
}

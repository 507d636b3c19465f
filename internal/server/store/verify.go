package store

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// The store vouches for a file only if it has written or read all of its blocks, on the device
// where it is now, and the file has not changed since. A copy of a disk may have runs of zeros behind
// the right names, lengths and indexes, and comparing with the peers cannot show those.
// But copied files have new times of change, which nobody can set, and an image is on a device with
// another serial number.
//
// That leaves an image which was written back onto the same device. Only its blocks tell it from a plain
// boot, and reading them can take days. So whenever a disk has been mounted anew, the store first checks a
// sample of each file. If that shows any damage, the disk is taken for a copy. Otherwise its files are only
// unread: the server is ready, and is left out of the proven margin until it has read them.
//
// A segment that is not verified is served like any other, since each read checks its
// own blocks. The server only does not tell the operator that it is ready, because the
// operator would then take the next server out.

type version = catalogue.Version

// neverVerified is for a file that the store has not written, and of which the catalogue knows nothing.
var neverVerified = version{Mounted: -1}

func versionOf(found durable.Info) version {
	v := version{Mounted: found.Changed}
	if found.Device != 0 {
		v.Lasting = found.Stamp ^ found.Device
	}
	return v
}

// A vouching says whether the store vouches for one file.
type vouching struct {
	mu       sync.Mutex
	seen     version // when its length was last checked
	verified version // when all its blocks were last written or read
	sampled  version // when a sample of them has last shown no damage in this run
}

func (v *vouching) get() (seen, verified version) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.seen, v.verified
}

func (v *vouching) set(seen, verified version) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.seen, v.verified = seen, verified
}

func (v *vouching) isVerified() bool {
	seen, verified := v.get()
	return seen.Mounted == verified.Mounted && verified != neverVerified // a start takes what is verified for seen
}

// isUnread reports whether the file has only been mounted anew, and has passed its sample.
func (v *vouching) isUnread() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return isMountedAnew(v.seen, v.verified) && v.sampled == v.seen
}

func isMountedAnew(seen, verified version) bool {
	return seen.Mounted != verified.Mounted && seen.Lasting != 0 && seen.Lasting == verified.Lasting
}

// isSuspect reports whether the file may be a copy. A file goes from unread to verified, so it asks in that order.
func (v *vouching) isSuspect() bool { return !v.isUnread() && !v.isVerified() }

func (v *vouching) noteSample(of version) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.sampled = of
}

// see notes how one of f's files is now. An older release has not recorded the devices, so it adds those.
func (s *Store) see(f *file, v *vouching, found durable.Info) {
	now := versionOf(found)
	v.mu.Lock()
	v.seen = now
	lacksDevice := v.verified.Mounted == now.Mounted && v.verified != now
	v.mu.Unlock()
	if lacksDevice {
		s.vouchFor(f, v, now)
	}
}

// vouchFor records that all damage is known that one of f's files had in some version.
func (s *Store) vouchFor(f *file, v *vouching, read version) {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	v.mu.Lock()
	v.verified = read
	v.mu.Unlock()
	s.account.fileChanged(f)
}

func (f *file) isVerified() bool { return f.ofFile.isVerified() && !f.hasUnverifiedObject() }

func (f *file) hasUnverifiedObject() bool {
	return f.isMoved() && !f.lacksObject() && !f.ofObject.isVerified()
}

// Unverified returns how many bytes the store claims to hold and cannot vouch for:
// those of the segments that may be copies, and all those in a remote store
// that did not answer the last check. Losses rises before this falls.
//
// A stream that verifySuspended has yet to read counts as one byte. So does each unfinished copy, and all suspended cuts together.
func (s *Store) Unverified() int64 {
	return countOf(&s.importer.awaitedStrays) + s.unverifiedBesideStrays()
}

// unverifiedBesideStrays is for the settling of strays, which must not wait for itself.
func (s *Store) unverifiedBesideStrays() (bytes int64) {
	bytes = int64(len(s.streamsWithUnseenHoles())) + countOf(&s.importer.awaitedFiles)
	if s.hasUnreadBelowSuspendedCuts() {
		bytes++
	}
	objectsAreChecked, distrusted := s.objectsAreChecked.Load(), s.distrusted.Load()
	for _, f := range s.view.Load().segments {
		if f.ofFile.isSuspect() {
			bytes += f.Size
		}
		if f.remote && !objectsAreChecked || f.hasUnverifiedObject() && f.ofObject.isSuspect() {
			bytes += f.RemoteSize
		}
	}
	if s.distrusted.Load() != distrusted {
		return max(bytes, 1) // some that were counted as verified no longer are
	}
	return bytes
}

// Unread returns how many bytes have passed their samples after a boot, and have not been read since.
// Bytes come here from Unverified, so ask that first. Losses rises before this falls.
func (s *Store) Unread() (bytes int64) {
	for _, f := range s.view.Load().segments {
		if f.ofFile.isUnread() {
			bytes += f.Size
		}
		if f.hasUnverifiedObject() && f.ofObject.isUnread() {
			bytes += f.RemoteSize
		}
	}
	return bytes
}

// verifySegments checks the files in the data folder that may be copies. Unlike the scrub it has no
// rate of its own, since someone is waiting. It still gives way to commits.
func (s *Store) verifySegments() error { return s.verifyOn(nil) }

// on returns what a disk has of f, and its size. A nil disk stands for the data folder.
func (f *file) on(d *dataDisk) (*vouching, int64) {
	if d == nil {
		return &f.ofFile, f.Size
	}
	if f.isOn(d) {
		return &f.ofObject, f.RemoteSize
	}
	return nil, 0
}

// verifyOn is verifySegments for any disk. A segment that fails holds up no other.
func (s *Store) verifyOn(d *dataDisk) error {
	suspects, total := s.segmentsOn(d, (*vouching).isSuspect)
	return s.verifyEach(suspects, d, float64(s.opts.sampled)/float64(total))
}

// readUnreadOn reads what the samples have left out. It runs beside verifyOn, which must not wait for days.
func (s *Store) readUnreadOn(d *dataDisk) error {
	if suspects, _ := s.segmentsOn(d, (*vouching).isSuspect); len(suspects) > 0 {
		return nil // the server is not ready until those are checked, so they have the disk first
	}
	unread, _ := s.segmentsOn(d, (*vouching).isUnread)
	return s.verifyEach(unread, d, 1)
}

// segmentsOn returns some of the segments of which a disk has a file, and the size of all those files.
func (s *Store) segmentsOn(d *dataDisk, isWanted func(*vouching) bool) (wanted []*file, total int64) {
	for _, f := range s.view.Load().segments {
		v, size := f.on(d)
		total += size
		if v != nil && isWanted(v) {
			wanted = append(wanted, f)
		}
	}
	return wanted, total
}

func (s *Store) verifyEach(due []*file, d *dataDisk, part float64) (failure error) {
	pace := s.paceOn(d)
	for _, f := range due {
		// The claim keeps it from reading a segment while a purge punches holes in it.
		err := s.withClaim([]*file{f}, func() error { return s.verify(f, d, part, pace) })
		failure = cmp.Or(failure, unlessAway(unlessRetired(err)))
		if err := s.sleep(0); err != nil {
			return err
		}
	}
	return failure
}

// verify reads what a disk has of f. If that has only been mounted anew, it reads just a part of it.
func (s *Store) verify(f *file, d *dataDisk, part float64, pace pacer) (err error) {
	v, size := f.on(d)
	if v == nil || v.isVerified() {
		return nil
	}
	seen, verified := v.get() // before the reading, so that a change during it counts
	isSampled := isMountedAnew(seen, verified) && part < 1
	hasBlocks := d != nil || !f.isMoved()
	marks := f.marks()
	switch {
	case isSampled:
		err = s.sample(f, 1+int(part*float64(size)/sampleSize), hasBlocks, pace)
	case hasBlocks:
		err = s.scrubSegment(f, pace)
	default:
		_, err = s.eachIndex(f, pace, func(*segment.Index, frame.Extent) error { return nil })
	}
	switch {
	case isSampled && f.marks() > marks:
		s.distrust(d)
	case isSampled && err == nil:
		v.noteSample(seen)
	case err == nil:
		s.vouchFor(f, v, seen)
	}
	return err
}

// sample checks some of a segment's clusters, and of each a stretch of the blocks that it lists.
func (s *Store) sample(f *file, samples int, hasBlocks bool, pace pacer) error {
	directory, err := s.findIndexes(f, pace)
	if err != nil || len(directory.Clusters) == 0 {
		return err
	}
	fetched := hauls.take()
	defer fetched.release()
	for range samples {
		began := time.Now()
		var pieces []piece
		streams := map[int64]chain.Stream{} // by the offset of each piece
		cluster := directory.Clusters[rand.N(len(directory.Clusters))]
		err := s.layoutOf(f).EachIndex([]frame.Extent{cluster}, func(x *segment.Index, _ frame.Extent) error {
			kept := s.unexpired(x.Stream)
			for _, p := range x.Pieces {
				if hasBlocks && kept.Has(p.Epoch) {
					p.Extents = slices.Clone(p.Extents)
					pieces, streams[p.Extents[0].Offset] = append(pieces, piece{Piece: p, file: f}), x.Stream
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		pieces = randomStretch(pieces)
		if err := s.fetch(s.ctx, fetched, pieces); err != nil {
			return err
		}
		for i := range pieces {
			d := decoder{store: s, stream: streams[pieces[i].Extents[0].Offset], source: fetched.get}
			if _, err := d.block(&pieces[i]); err != nil {
				return err
			}
		}
		if err := pace(sampleSize, time.Since(began)); err != nil {
			return err
		}
	}
	return nil
}

// randomStretch returns neighbouring pieces of about sampleSize together. After the last comes the first.
func randomStretch(pieces []piece) (stretch []piece) {
	if len(pieces) == 0 {
		return nil
	}
	first := rand.N(len(pieces))
	for size := int64(0); size < sampleSize && len(stretch) < len(pieces); {
		next := pieces[(first+len(stretch))%len(pieces)]
		stretch, size = append(stretch, next), size+next.Size
	}
	return stretch
}

// distrust has all of a disk read again.
func (s *Store) distrust(d *dataDisk) {
	s.opts.Logger.Warn("a disk that was mounted anew has damage, and may be a bad copy: all of it is being read")
	for _, f := range s.view.Load().segments {
		if v, _ := f.on(d); v != nil {
			s.vouchFor(f, v, neverVerified)
		}
	}
	s.distrusted.Add(1)
}

// distrustAll has the data folder and all disks read again, even those that are away just now.
func (s *Store) distrustAll() {
	for _, f := range s.view.Load().segments {
		s.distrustSegment(f)
	}
}

// distrustSegment has what the data folder and the disks hold of f read again.
func (s *Store) distrustSegment(f *file) {
	s.vouchFor(f, &f.ofFile, neverVerified)
	if f.onDisk {
		s.vouchFor(f, &f.ofObject, neverVerified)
	}
}

// changeKnowingly runs a change that the store itself makes to a segment, and that is
// therefore no reason to read it again. The caller has claimed the segment.
func (s *Store) changeKnowingly(f *file, change func() error) error {
	before, err := s.fs.Stat(s.path(f))
	if err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	after, err := s.fs.Stat(s.path(f))
	if err != nil {
		return err
	}
	s.noteOwnChange(f, &f.ofFile, before, after)
	return nil
}

func (s *Store) noteOwnChange(f *file, v *vouching, before, after durable.Info) {
	seen, verified := v.get()
	switch {
	case before.Changed == verified.Mounted:
		s.see(f, v, after)
		s.vouchFor(f, v, versionOf(after))
	case before.Changed == seen.Mounted && v.isUnread(): // it stays unread
		s.see(f, v, after)
		v.noteSample(versionOf(after))
		s.vouchFor(f, v, version{Mounted: verified.Mounted, Lasting: versionOf(after).Lasting})
	}
}

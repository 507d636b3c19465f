package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

const (
	scrubFile       = "scrub"
	remoteScrubFile = scrubFile + "-remote"

	// A pass reads at least minScrubRate, and faster if it would otherwise
	// outlast scrubPeriod. Between passes a small store rests, so that on
	// average it reads no more than restingRate.
	scrubPeriod  = 30 * 24 * time.Hour
	minScrubRate = 8 << 20
	restingRate  = 256 << 10

	// What the remote store has failed to give is tried again after 10 minutes, 20, and so on, for 21 hours.
	scrubRetries    = 7
	scrubRetryAfter = 10 * time.Minute
)

// scrubAndRest makes one pass over the segments on a disk, and waits for the next. A nil disk stands for all other segments.
func (s *Store) scrubAndRest(d *dataDisk) error {
	var total float64
	for _, f := range s.scrubbedWith(d) {
		total += float64(f.Size + f.RemoteSize)
	}
	rate, began := max(minScrubRate, total/scrubPeriod.Seconds()), time.Now()
	if err := s.scrub(d, s.atRate(rate, s.paceOn(d))); err != nil {
		return err
	}
	rest := time.Duration(min(total/restingRate, (24*time.Hour).Seconds()) * float64(time.Second))
	return s.sleep(rest - time.Since(began))
}

// scrubBucket makes one pass over the remote segments, if they have a rate of their own. However low that is,
// it must not hold up the pass over the data folder.
func (s *Store) scrubBucket() error {
	segments := slices.DeleteFunc(slices.Clone(s.view.Load().segments), func(f *file) bool { return !s.hasOwnScrub(f) })
	return s.scrubSegments(segments, remoteScrubFile, s.atRate(float64(s.opts.Remote.ScrubRate), s.paceOn(nil)))
}

func (s *Store) hasOwnScrub(f *file) bool { return f.remote && s.opts.Remote.ScrubRate > 0 }

func (s *Store) atRate(bytesPerSecond float64, behind pacer) pacer {
	return func(bytes int, took time.Duration) error {
		return errors.Join(behind(bytes, took), s.sleep(time.Duration(float64(bytes)/bytesPerSecond*float64(time.Second))-took))
	}
}

func (s *Store) scrub(d *dataDisk, pace pacer) error {
	return s.scrubSegments(s.scrubbedWith(d), scrubFileOf(d), pace)
}

// scrubSegments checks every block of them. A long pass notes its place, so that restarts do
// not keep it from reaching the end.
//
// The segments for which the remote store fails are tried again at the end. The next pass would
// begin with the oldest once more, and in a large bucket the later ones might never be reached.
func (s *Store) scrubSegments(segments []*file, placeFile string, pace pacer) error {
	place, err := s.readScrubPlace(placeFile)
	if err != nil {
		return err
	}
	s.scrubbedAt.LoadOrStore(placeFile, place.lastBegan)
	if place.done == 0 {
		place.began = s.opts.Now().UnixMicro()
	}
	var putOff []*file
	noted, remoteIsFailing := time.Now(), false
	for _, f := range segments {
		if f.last <= place.done {
			continue
		}
		isPutOff, err := s.tryToScrub(f, pace)
		if err != nil {
			return err
		}
		if isPutOff {
			putOff = append(putOff, f)
		}
		if f.remote {
			remoteIsFailing = isPutOff
		}
		// The place does not move during an outage, or a restart would skip all that it has put off.
		if time.Since(noted) > time.Minute && !remoteIsFailing {
			place.done = f.last
			if err := s.writeScrubPlace(placeFile, place); err != nil {
				return err
			}
			noted = time.Now()
		}
	}
	unread, err := s.scrubAgain(putOff, pace)
	if err != nil {
		return err
	}
	ended := scrubPlace{lastBegan: place.lastBegan}
	if len(unread) == 0 {
		ended.lastBegan = place.began
		s.scrubbedAt.Store(placeFile, place.began)
	}
	// A small store ends a pass every few seconds.
	isNews := len(segments) > 0 && ended.lastBegan-place.lastBegan > time.Hour.Microseconds()
	if place.done == 0 && !isNews {
		return nil
	}
	return unlessFull(s.writeScrubPlace(placeFile, ended))
}

// A scrubPlace is what a scrub keeps in its file. The times are in microseconds, and zero if they are not known.
type scrubPlace struct {
	done      uint64 // the pass has checked the segments up to this log number
	began     int64
	lastBegan int64 // of the last pass that has read everything
}

func (s *Store) readScrubPlace(name string) (place scrubPlace, err error) {
	r, err := s.readState(name, frame.Scrub)
	if r == nil {
		return place, err
	}
	place.done = r.U64()
	place.began, place.lastBegan = r.I64(), r.I64() // the file of an older release ends before these
	return place, err
}

func (s *Store) writeScrubPlace(name string, place scrubPlace) error {
	if s.IsReadOnly() {
		return nil
	}
	return s.writeState(name, frame.Scrub, codec.I64(codec.I64(codec.U64(nil, place.done), place.began), place.lastBegan))
}

// UncheckedFor returns how long ago the segment was written or scrubbed for which that is longest.
// Bytes can rot after any check, so this is all that the store can say of them.
func (s *Store) UncheckedFor() time.Duration {
	now := s.opts.Now().UnixMicro()
	oldest := now
	names := map[*dataDisk]string{nil: scrubFile}
	for _, d := range s.disks.all {
		names[d] = scrubFileOf(d)
	}
	for _, f := range s.view.Load().segments {
		if f.Pieces == 0 || f.Written >= oldest {
			continue
		}
		name := names[f.disk.Load()]
		if s.hasOwnScrub(f) {
			name = remoteScrubFile
		}
		found, _ := s.scrubbedAt.Load(name)
		scrubbedAt, _ := found.(int64)
		oldest = min(oldest, max(f.Written, scrubbedAt))
	}
	return time.Duration(now-oldest) * time.Microsecond
}

// scrubAgain gives up after some rounds, since one object that is never given out must not end all scrubbing.
// It returns the segments that are left.
func (s *Store) scrubAgain(segments []*file, pace pacer) ([]*file, error) {
	for round := 0; round < scrubRetries && len(segments) > 0; round++ {
		if !s.opts.manual {
			if err := s.sleep(scrubRetryAfter << round); err != nil {
				return nil, err
			}
		}
		var putOff []*file
		for _, f := range segments {
			isPutOff, err := s.tryToScrub(f, pace)
			if err != nil {
				return nil, err
			}
			if isPutOff {
				putOff = append(putOff, f)
			}
		}
		segments = putOff
	}
	return segments, nil
}

// tryToScrub puts a segment off if the remote store fails. One that cannot be opened becomes
// unverified, so that the server is not ready until it has been read, and the pass goes on.
func (s *Store) tryToScrub(f *file, pace pacer) (isPutOff bool, err error) {
	if f.lacksObject() {
		return false, nil
	}
	err = s.scrubSegment(f, pace)
	switch {
	case errors.Is(err, errRetired), errors.Is(err, errNoObject):
		return false, nil // there is nothing left to read
	case errors.Is(err, ErrRemote):
		s.opts.Logger.Warn("a segment in the remote store cannot be scrubbed", "file", f.stem(), "error", err)
		return true, nil
	case err == nil, errors.Is(err, ErrClosed), durable.IsShortage(err):
		return false, err
	}
	s.opts.Logger.Warn("a segment cannot be scrubbed", "file", f.stem(), "error", err)
	s.distrustSegment(f)
	return false, nil
}

func (s *Store) scrubSegment(f *file, pace pacer) error {
	in := s.sweepBlocks(f, pace)
	if f.remote {
		in.chunk = 2 * partSize * int64(s.bucket.moves) // a petabyte in 30 days takes several connections
	}
	d := decoder{store: s, source: func(_ *file, e frame.Extent) ([]byte, error) { return in.get(e) }}
	_, err := s.eachIndex(f, pace, func(x *segment.Index, _ frame.Extent) error { return s.scrubIndex(&d, f, x) })
	if err != nil || !f.isMoved() {
		return err
	}
	// An object's own indexes are all that is left after the loss of the data folder.
	_, err = s.eachIndexOfObject(f, func(*segment.Index) error { return s.sleep(0) })
	if errors.Is(err, frame.ErrDamaged) {
		s.report(f, segment.UnknownMark, lossOfAnything)
		return nil
	}
	return err
}

// scrubIndex checks the blocks that an index lists, apart from those that have expired or are purged.
func (s *Store) scrubIndex(d *decoder, f *file, x *segment.Index) error {
	d.stream = x.Stream
	kept := s.unexpired(x.Stream)
	for i := range x.Pieces {
		if p := &x.Pieces[i]; kept.Has(p.Epoch) {
			if _, err := d.block(&piece{Piece: *p, file: f}); err != nil {
				return err
			}
			s.counts.scrubbed.Add(p.Size)
		}
	}
	return nil
}

func (s *Store) scrubbedWith(d *dataDisk) []*file {
	return slices.DeleteFunc(slices.Clone(s.view.Load().segments), func(f *file) bool { return f.disk.Load() != d || s.hasOwnScrub(f) })
}

func scrubFileOf(d *dataDisk) string {
	if d == nil {
		return scrubFile
	}
	return fmt.Sprintf("%s-%08x", scrubFile, frame.Checksum([]byte(d.Path())))
}

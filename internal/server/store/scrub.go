package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

const (
	scrubFile = "scrub"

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
	return s.scrubSegments(segments, scrubFile+"-remote", s.atRate(float64(s.opts.Remote.ScrubRate), s.paceOn(nil)))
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
	r, err := s.readState(placeFile, frame.Scrub)
	if err != nil {
		return err
	}
	var done uint64
	if r != nil {
		done = r.U64()
	}
	var putOff []*file
	noted, remoteIsFailing := time.Now(), false
	for _, f := range segments {
		if f.last <= done {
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
			if err := s.writeState(placeFile, frame.Scrub, codec.U64(nil, f.last)); err != nil {
				return err
			}
			done, noted = f.last, time.Now()
		}
	}
	if err := s.scrubAgain(putOff, pace); err != nil || done == 0 {
		return err
	}
	return s.writeState(placeFile, frame.Scrub, codec.U64(nil, 0))
}

// scrubAgain gives up after some rounds, since one object that is never given out must not end all scrubbing.
func (s *Store) scrubAgain(segments []*file, pace pacer) error {
	for round := 0; round < scrubRetries && len(segments) > 0; round++ {
		if !s.opts.manual {
			if err := s.sleep(scrubRetryAfter << round); err != nil {
				return err
			}
		}
		var putOff []*file
		for _, f := range segments {
			isPutOff, err := s.tryToScrub(f, pace)
			if err != nil {
				return err
			}
			if isPutOff {
				putOff = append(putOff, f)
			}
		}
		segments = putOff
	}
	return nil
}

// tryToScrub puts a segment off if the remote store fails.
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
	}
	return false, err
}

func (s *Store) scrubSegment(f *file, pace pacer) error {
	in := s.sweepBlocks(f, pace)
	if f.remote {
		in.chunk = 2 * partSize * int64(s.bucket.moves) // a petabyte in 30 days takes several connections
	}
	d := decoder{store: s, source: func(_ *file, e frame.Extent) ([]byte, error) { return in.get(e) }}
	_, err := s.eachIndex(f, pace, func(x *segment.Index, _ frame.Extent) error { return s.scrubIndex(&d, f, x) })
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

package store

import (
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

const (
	scrubFile = "scrub"

	// A pass reads at least minScrubRate, and faster if it would otherwise
	// outlast scrubPeriod. Between passes a small store rests, so that on
	// average it reads no more than restingRate.
	scrubPeriod  = 30 * 24 * time.Hour
	minScrubRate = 8 << 20
	restingRate  = 256 << 10
)

// scrubAndRest makes one pass over the segments, and waits for the next.
func (s *Store) scrubAndRest() error {
	var total float64
	for _, f := range s.view.Load().segments {
		total += float64(f.size + f.remoteSize)
	}
	rate, began := max(minScrubRate, total/scrubPeriod.Seconds()), time.Now()
	behind := s.behindRewriting()
	err := s.scrub(func(bytes int, took time.Duration) error {
		return errors.Join(behind(bytes, took), s.sleep(time.Duration(float64(bytes)/rate*float64(time.Second))-took))
	})
	if err != nil {
		return err
	}
	rest := time.Duration(min(total/restingRate, (24*time.Hour).Seconds()) * float64(time.Second))
	return s.sleep(rest - time.Since(began))
}

// scrub checks every block of every segment. A long pass notes its place, so
// that restarts do not keep it from reaching the end. A remote store that is
// down leaves its segments for the next pass.
func (s *Store) scrub(pace pacer) error {
	r, err := s.readState(scrubFile, kindScrub)
	if err != nil {
		return err
	}
	var done uint64
	if r != nil {
		done = r.U64()
	}
	noted, skipRemote := time.Now(), false
	for _, f := range s.view.Load().segments {
		if f.last <= done || f.remote && skipRemote || f.lacksObject() {
			continue
		}
		switch err := s.scrubSegment(f, pace); {
		case errors.Is(err, errRetired), errors.Is(err, errNoObject):
			// There is nothing left to read.
		case errors.Is(err, ErrRemote):
			s.opts.Logger.Warn("segments in the remote store cannot be scrubbed", "error", err)
			skipRemote = true
		case err != nil:
			return err
		}
		if time.Since(noted) > time.Minute {
			if err := s.writeState(scrubFile, kindScrub, codec.U64(nil, f.last)); err != nil {
				return err
			}
			done, noted = f.last, time.Now()
		}
	}
	if done == 0 {
		return nil
	}
	return s.writeState(scrubFile, kindScrub, codec.U64(nil, 0))
}

func (s *Store) scrubSegment(f *file, pace pacer) error {
	in := s.sweepBlocks(f, pace)
	d := decoder{store: s, source: func(_ *file, e extent) ([]byte, error) { return in.get(e) }}
	_, err := s.eachIndex(f, pace, func(x *index, _ extent) error {
		d.stream = x.stream
		kept := s.unexpired(x.stream)
		for i := range x.pieces {
			if p := &x.pieces[i]; kept.Has(p.epoch) {
				if _, err := d.block(p); err != nil {
					return err
				}
				s.counts.scrubbed.Add(p.size)
			}
		}
		return nil
	})
	return err
}

package store

import (
	"cmp"
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// Indexes without their object stay until all that they list is held elsewhere (R43). An object without its indexes is for the importer.

// settleObjects runs when the objects have changed, and now and then.
func (s *Store) settleObjects() error {
	return errors.Join(s.importer.indexCutShort(), s.forgetRepaired(), s.importer.settleStrays(), s.rereadDamagedObjects())
}

// forgetRepaired puts an empty segment in the place of each whose object is missing, once nothing of it is awaited.
func (s *Store) forgetRepaired() (failure error) {
	for _, f := range s.view.Load().segments {
		if !f.lacksObject() || f.gone.Load() {
			continue
		}
		err := s.withClaim([]*file{f}, func() error {
			isAwaited, err := s.isAnyAwaited(f)
			if isAwaited || err != nil || !f.lacksObject() {
				return err
			}
			return s.forget(f)
		})
		failure = cmp.Or(failure, err)
	}
	return failure
}

// isAnyAwaited begins where it has last found something, since that usually still is.
func (s *Store) isAnyAwaited(f *file) (bool, error) {
	last := f.lastAwaited
	awaited, err := s.FirstAwaitedIn(last.Stream, chain.Only(last.Epoch))
	if awaited != nil || err != nil {
		return true, err
	}
	failedReads := f.failedReads.Load()
	_, err = s.eachIndex(f, s.behindCommits(), func(x *segment.Index, _ frame.Extent) error {
		awaited, err := s.FirstAwaitedIn(x.Stream, new(x.Summary()).Bounds())
		if awaited != nil {
			f.lastAwaited = EpochName{x.Stream, awaited.Epoch}
			return errAwaited
		}
		return cmp.Or(err, s.sleep(0))
	})
	if err == errAwaited {
		return true, nil
	}
	return f.failedReads.Load() > failedReads, err
}

// forget leaves the object alone, wherever that is. The caller has claimed f.
func (s *Store) forget(f *file) error {
	f.isForgotten = true
	err := s.replace(s.newFile(f.first, f.last, f.generation+1), []*file{f}, s.behindCommits())
	f.isForgotten = f.retired.Load()
	return err
}

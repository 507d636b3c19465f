package store

import "time"

// GiveWayTo has merging and the reading of doubts wait while live offers queue in front of the server (R17).
// The caller has to see to it that hasBacklog is false for most of the time.
func (s *Store) GiveWayTo(hasBacklog func() bool) { s.hasBacklog.Store(&hasBacklog) }

// outlastBacklog waits while there is one, and the work may wait.
func (s *Store) outlastBacklog(mayWait func() bool) error {
	const lookEvery = 100 * time.Millisecond
	hasBacklog := s.hasBacklog.Load()
	for hasBacklog != nil && (*hasBacklog)() && mayWait() {
		if err := s.sleep(lookEvery); err != nil {
			return err
		}
	}
	return nil
}

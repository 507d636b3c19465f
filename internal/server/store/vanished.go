package store

import "slices"

// This file counts the segments that were deleted while the store was closed. Repair brings their records
// back in any case, but the operator must hear that the disk loses files, or that someone removes them.

// noteVanished counts the segments that the catalogue has just named and the disk lacks, given those that
// the catalogue did not know.
//
// The store itself removes a segment only once another has replaced it, and a crash can come before the catalogue
// has learnt of that. The replacement is then among the unknown ones, and begins no later than what it replaces.
func (s *Store) noteVanished(unknown []*file) {
	a := &s.account
	a.mu.Lock()
	defer a.mu.Unlock()
	a.vanished = 0
	for _, missing := range a.dropped {
		mayHaveReplacedIt := func(f *file) bool { return f.Since <= missing.Since }
		if !slices.ContainsFunc(unknown, mayHaveReplacedIt) {
			a.vanished++
		}
	}
}

// reportVanished is for a start. A running store counts a segment when it finds it gone.
func (s *Store) reportVanished() error {
	a := &s.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.vanished > 0 {
		s.counts.damaged.Add(a.vanished)
		s.opts.Logger.Warn("segments were deleted while the server was down: what is lost will be repaired", "segments", a.vanished)
	}
	return nil
}

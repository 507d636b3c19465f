package recording

// A steadyLag follows a lag that a Watch has forgiven as the clock's usual one, in a life without uptimes.
// If the clock is then put right, that lag was not steady, and the entries that it has moved count after all.
type steadyLag struct {
	forgiven  int64  // the most that the clock was behind, or zero
	moved     uint64 // the first entry that this lag puts before the window, or zero
	displaced uint64 // the same, once the lag has gone away
}

// entry takes the time that an entry claims.
func (s *steadyLag) entry(w Window, claimed int64, place uint64) {
	if s.moved == 0 && claimed < w.Since && w.Since <= claimed+s.forgiven {
		s.moved = place
	}
}

// checkpoint takes any checkpoint. The servers saw it after it was sealed, so the clock was behind by no more than their times differ.
func (s *steadyLag) checkpoint(w Window, c Checkpoint) {
	hasGoneAway := c.Dated && s.forgiven-Lag(c.Time, c.Begun) > Step
	if !hasGoneAway {
		return
	}
	if s.displaced == 0 && !Anchors(c.Begun, w.Since) {
		s.displaced = s.moved
	}
	s.forgiven, s.moved = 0, 0
}

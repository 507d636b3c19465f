package recording

// Signs follows one life for an audit, which has headers but neither notes nor receipts.
//
// Most doubts of a Watch rest on those. So an audit cannot decide them, but it can see what
// may give rise to one, and have that part of its window rebuilt. The headers of a host that
// runs on with a right clock, and seals no note near the window's end, give no sign.
type Signs struct {
	window Window
	found  bool
	from   int64
	misled bool

	begun      bool  // a checkpoint has been seen
	first      int64 // the time of that checkpoint
	running    bool  // the emitter has been running since the open epoch's checkpoint
	opened     int64
	hasEntries bool
	clock      int64
}

// NewSigns returns the signs of a life of which nothing has been seen yet.
func NewSigns(window Window) *Signs {
	return &Signs{window: window}
}

// RebuildFrom reports whether there was a sign, and from which time on only a rebuild can judge the window.
func (s *Signs) RebuildFrom() (from int64, isNeeded bool) {
	return s.from, s.found
}

// add takes a sign that calls for a rebuild from a time on. A window without an
// end is in doubt only at its start.
func (s *Signs) add(from int64) {
	w := s.window
	concernsStart := w.HasSince && from <= w.Since
	if !w.HasUntil && !concernsStart {
		return
	}
	from = min(max(from, w.Since), w.Until)
	if !s.found || from < s.from {
		s.found = true
		s.from = from
	}
}

// Checkpoint takes a checkpoint, with its time.
//
// A start near the window's end is a sign, since a clock that was moved before it
// shows no jump, and may have dated the start on the wrong side of that end.
func (s *Signs) Checkpoint(c Checkpoint) {
	claimed := Clamp(c.Time)
	if c.Join != AfterTurn {
		s.running = false
		isRead := s.begun || c.Join == AtLifeStart
		if isRead && claimed >= s.window.Until-LongestEpoch {
			s.add(s.window.Until)
		}
	}
	s.Time(claimed, false)
	if !s.begun {
		s.first = claimed
	}
	s.begun = true
	s.running = true
	s.opened = claimed
	s.hasEntries = false
}

// An Offset is how far an epoch's latest time lies after (Lead) or before (Lag) the time at which the
// servers got its newest part. A lead is a clock that is ahead. A lag is one that is behind, or a backlog.
type Offset struct{ Lead, Lag int64 }

// Dates takes the offset of the epoch whose checkpoint was the last, with its latest time.
//
// A wrong clock need not jump, and matters only where it moves an edge. A rebuild measures its error
// there against the error at the window's start, so it has to judge the whole window.
func (s *Signs) Dates(join Join, latest int64, offset Offset) {
	w := s.window
	latest = Clamp(latest)
	// The batch's way to the servers hides a part of the lead.
	isAhead, isBehind := offset.Lead > Step/2, offset.Lag > Step
	mayEndEarly := isAhead && w.endsBefore(latest+LongestEpoch)
	mayBeDisplaced := isBehind && s.opened < w.Since
	mayHideAStop := isBehind && (join == AfterStop || join == AtLifeStart) && w.endsBefore(latest+offset.Lag)
	if mayEndEarly || mayHideAStop {
		s.add(s.first)
	}
	if mayBeDisplaced {
		s.add(w.Since)
	}
	if isAhead && w.endsBefore(latest) && latest-offset.Lead < w.Since {
		s.misled = true
	}
}

// IsMisled reports whether the clock passed the window's end in an epoch that the servers had before
// the window began. Receipts may then take the passing back (R23), and with it the audit's doubts.
func (s *Signs) IsMisled() bool {
	return s.misled
}

// Time takes a time that the host sealed.
//
// A rebuild measures a step against the clock's error before it, so it has to begin there.
// A long epoch without entries is what every idle host seals in an outage. It calls only for
// the window's last moment, which shows a clock that is wrong by more than Skew.
func (s *Signs) Time(claimed int64, isEntry bool) {
	claimed = Clamp(claimed)
	s.hasEntries = s.hasEntries || isEntry
	jumpsAhead := s.running && overruns(s.opened, claimed)
	switch {
	case s.begun && s.clock-claimed > Step:
		s.add(min(claimed, s.opened))
	case jumpsAhead && s.hasEntries:
		s.add(s.opened)
	case jumpsAhead:
		s.add(s.window.Until)
	}
	s.clock = claimed
}

// Note takes the latest time of a batch whose header says that it has a note. The note may
// be of a delay of any length, so it may reach the window's end from any time after that.
func (s *Signs) Note(claimed int64) {
	if s.window.Until <= Clamp(claimed)+NoteReach {
		s.add(s.window.Until)
	}
}

// Break takes a crash or damage that the host's times put before the window. What lies
// before the first checkpoint is no sign: it was not read.
func (s *Signs) Break() {
	if s.begun && s.window.HasSince {
		s.add(s.window.Since)
	}
}

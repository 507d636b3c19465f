package recording

// A Span is what a rebuild saw of one life, by the host's clock. Lives may overlap,
// since enrolling a host again does not stop the machine that has the old keys.
type Span struct {
	Seen        bool  // something of the life was accepted, so the rest is known
	First, Last int64 // the first time that was seen, and the highest
	FromStart   bool  // the first is that of the life's own first checkpoint
	Stopped     bool  // the life ends in a clean stop
	StoppedAt   int64

	// Unwitnessed is how long after First the servers first saw the life, if BeganLate is true of that.
	Unwitnessed int64
	// SetBack is as Uptimes.SetBack, for the life's first run, if IsDated.
	SetBack int64
	IsDated bool
	// Lag is how far its clock was behind at the end, and WitnessedLag as much of that as checked receipts bear out.
	Lag, WitnessedLag int64
}

// Began returns when the life began, as far as its uptimes or else its receipts show.
func (s Span) Began() int64 {
	if s.IsDated {
		return Clamp(s.First) + s.SetBack
	}
	return s.begunBy()
}

// begunBy returns the latest time at which the life may have begun. Uptimes are the host's own word, so they cannot make it earlier.
func (s Span) begunBy() int64 { return Clamp(s.First) + max(s.Unwitnessed, s.SetBack) }

// BeganAfter is Began by the clock of a life that has stopped. It is before neither that stop nor the life's own claim.
func (s Span) BeganAfter(stopped Span) int64 {
	return max(s.without(stopped.Lag, s.Began()), stopped.StoppedAt)
}

// without takes the lag of another life's clock out of a time at which this one began.
func (s Span) without(lag, began int64) int64 {
	return Clamp(s.First) + beyond(lag, began-Clamp(s.First))
}

// Unresumed is what StopAfter returns for a stop that no life has followed.
const Unresumed = -1

// StopAfter says whether the last stop of lives[i] is a finding for a window, and if
// so which life ended it.
//
// It is none if another life was recording at that moment, or if the next life's
// beginning was not read: it has expired, or the stop ended before the window. Nor
// is a stream that has stopped for good an alarm, unless the window asks about a
// time after the stop.
func StopAfter(w Window, lives []Span, i int) (resumedBy int, isFinding bool) {
	if !lives[i].Stopped {
		return Unresumed, false
	}
	stop := Clamp(lives[i].StoppedAt)
	begunBy := func(other Span) int64 { return other.without(lives[i].WitnessedLag, other.begunBy()) }
	resumedBy = Unresumed
	for j, other := range lives {
		if j == i || !other.Seen {
			continue
		}
		first := begunBy(other)
		if first <= stop && stop < Clamp(other.Last) {
			return Unresumed, false
		}
		isEarliest := resumedBy == Unresumed || first < begunBy(lives[resumedBy])
		if first > stop && isEarliest {
			resumedBy = j
		}
	}
	if resumedBy == Unresumed {
		return Unresumed, stop < w.Since || w.HasUntil && stop < w.Until
	}
	next := lives[resumedBy]
	return resumedBy, next.FromStart && next.begunBy() >= w.Since
}

// LastBegun returns the last of some lives that had begun by the end of w, and
// whether there is one.
func LastBegun(w Window, lives []Span) (i int, found bool) {
	for j, life := range lives {
		if Clamp(life.First) <= w.Until {
			i, found = j, true
		}
	}
	return i, found
}

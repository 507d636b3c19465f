package recording

// A Span is what a rebuild saw of one life, by the host's clock. Lives may overlap,
// since enrolling a host again does not stop the machine that has the old keys.
type Span struct {
	Seen        bool  // something of the life was accepted, so the rest is known
	First, Last int64 // the first time that was seen, and the highest
	FromStart   bool  // the first is that of the life's own first checkpoint
	Stopped     bool  // the life ends in a clean stop
	StoppedAt   int64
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
	resumedBy = Unresumed
	for j, other := range lives {
		if j == i || !other.Seen {
			continue
		}
		first := Clamp(other.First)
		if first <= stop && stop < Clamp(other.Last) {
			return Unresumed, false
		}
		isEarliest := resumedBy == Unresumed || first < Clamp(lives[resumedBy].First)
		if first > stop && isEarliest {
			resumedBy = j
		}
	}
	if resumedBy == Unresumed {
		return Unresumed, stop < w.Since || w.HasUntil && stop < w.Until
	}
	next := lives[resumedBy]
	return resumedBy, next.FromStart && Clamp(next.First) >= w.Since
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

package recording

// A stop begins at a time of the host's clock. So its end must be given by that clock too, or all that the clock is
// steadily behind would count as downtime. This file follows how far behind it is (R38).

// A ClockLag is how far the host's clock was behind the servers'.
type ClockLag struct {
	By        int64
	IsUnknown bool // By is then zero
}

// Or returns the lag, or the given one if it is unknown.
func (l ClockLag) Or(otherwise int64) int64 {
	if l.IsUnknown {
		return otherwise
	}
	return l.By
}

// beyond returns what remains of a start's lateness without the lag that the clock had before it.
func beyond(lag, lateness int64) int64 {
	if lateness-lag > Step {
		return lateness - lag
	}
	return 0
}

// Checkpoint takes each checkpoint, before its notes. Receipts stand in until a save has dated a note.
func (u *Uptimes) Checkpoint(c Checkpoint, join Join) {
	if join != AfterTurn {
		u.lagBefore = u.lag
	}
	switch {
	case u.hasDatedNote:
	case c.Dated:
		u.lag = ClockLag{By: max(0, Lag(c.Time, c.Begun))}
	case !u.hasCheckpoint:
		u.lag.IsUnknown = true
	}
	u.hasCheckpoint = true
}

// Lags returns the lag before the last start, and the latest.
func (u *Uptimes) Lags() (beforeStart, latest ClockLag) { return u.lagBefore, u.lag }

func (r *run) lagAt(note *Uptime) int64 { return max(0, micros(note.AtCut)+r.floor-Clamp(note.Cut)) }

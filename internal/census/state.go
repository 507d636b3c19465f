package census

import "time"

// DefaultSilence is how long nothing of a host may come. It is two epochs, since even an idle emitter opens one every minute.
const DefaultSilence = 2 * time.Minute

// A State says in one word how a life stands.
type State string

// The states of a life that may still write.
const (
	Running State = "running"
	Quiet   State = "quiet"   // it seals checkpoints, but no entries
	Silent  State = "silent"  // nothing of it comes, and it has not stopped cleanly
	Stopped State = "stopped" // its emitter has stopped cleanly
	Ahead   State = "ahead"   // its last time lies in the future, and so shows nothing
)

// The states of a life from which nothing more is expected.
const (
	Revoked  State = "revoked"
	Replaced State = "replaced"
	Retired  State = "retired"
	Expired  State = "expired" // it was revoked, and all of it has been cut
	Held     State = "held"    // it would be expired, but a legal hold has kept it
	Purged   State = "purged"
)

// IsOver reports whether nothing more is expected of a life in this state.
func (s State) IsOver() bool {
	switch s {
	case Revoked, Replaced, Retired, Expired, Held, Purged:
		return true
	}
	return false
}

// A Life is what a caller knows of one. It leaves out what it has not looked for.
type Life struct {
	LastHeard time.Time // by the host's signed claim, or by the servers' clocks

	IsIdle     bool // it has sealed no entry for too long
	IsStopped  bool // the last that it has signed is a clean stop
	IsPaused   bool // or a stop that may be for a freeze, after which it has not started
	HasLostEnd bool // the servers have lost its last part, so nothing shows how it stands (R43)

	IsRevoked, IsRetired, IsExpired, IsHeld, IsPurged bool
	IsReplaced                                        bool // see Replaces
}

// A Period is the times that count as recent.
type Period struct{ Earliest, Latest time.Time }

// Lately returns the times within some silence of now.
//
// It ends too. A date in the future stays for good, and would otherwise hide a silence until it has passed.
func Lately(now time.Time, silence time.Duration) Period {
	return Period{Earliest: now.Add(-silence), Latest: now.Add(silence)}
}

// StateOf says how a life stands. Orders of the authority outrank all that the host says of itself.
func StateOf(l Life, lately Period) State {
	switch {
	case l.IsPurged:
		return Purged
	case l.IsHeld:
		return Held
	case l.IsExpired:
		return Expired
	case l.IsRetired:
		return Retired
	case l.IsReplaced:
		return Replaced
	case l.IsRevoked:
		return Revoked
	case l.LastHeard.After(lately.Latest):
		return Ahead
	case l.IsStopped && !l.HasLostEnd:
		return Stopped
	case l.isUnheard(lately):
		return Silent
	case l.IsIdle:
		return Quiet
	}
	return Running
}

// IsOverdue reports whether a life ought to have been heard from by now, whether it has stopped cleanly or not.
func IsOverdue(l Life, lately Period) bool {
	return !StateOf(l, lately).IsOver() && l.isUnheard(lately)
}

func (l *Life) isUnheard(lately Period) bool {
	isRecent := !l.LastHeard.Before(lately.Earliest) && !l.LastHeard.After(lately.Latest)
	return !isRecent || l.IsPaused || l.HasLostEnd
}

// Replaces reports whether a later life of a host stands for it in the place of an earlier one.
//
// One that has ended replaces none that may still write. A registrar's thief could otherwise
// begin a life, end it, and so hide that the true one has gone silent.
func Replaces(later, earlier Life) bool {
	isOutlived := later.IsRevoked && !earlier.IsRevoked
	return !later.IsRetired && !later.IsExpired && !isOutlived
}

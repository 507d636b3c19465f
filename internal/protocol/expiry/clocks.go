package expiry

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Tolerance is how far apart two clocks may be and still agree.
const Tolerance = 10 * time.Minute

const toleranceMicros = int64(Tolerance / time.Microsecond)

// PeerClocks has the present time, in microseconds, by each peer that is being heard.
//
// A server on a new disk remembers no time, and so cannot tell by itself that its clock
// is wrong. The rules here hold with three liars and one such clock besides.
type PeerClocks []int64

// Confirm reports whether six peers agree with a server's own clock. A server closes and
// deletes nothing without that, since a clock that is ahead makes everything look old.
//
// Three of the six are honest. The rule delays no deletion that liars could not delay
// anyway, since a floor needs six peers too.
func (clocks PeerClocks) Confirm(own int64) bool {
	agreeing := 0
	for _, theirs := range clocks {
		if own-toleranceMicros <= theirs && theirs <= own+toleranceMicros {
			agreeing++
		}
	}
	return agreeing >= disperse.Quorum-1
}

// Reached returns the latest time that five peers have reached, if five are heard.
//
// Three liars and one wrong clock cannot make it later than the true time. If they could,
// they would date records beyond the end of every grant. Nor can they make it earlier,
// once five peers with right clocks are heard.
func (clocks PeerClocks) Reached() (int64, bool) {
	const needed = disperse.Liars + 2
	if len(clocks) < needed {
		return 0, false
	}
	inOrder := slices.Sorted(slices.Values(clocks))
	return inOrder[len(inOrder)-needed], true
}

// IsBehind reports whether a server must date what it receives by the time that its
// peers have reached. By its own clock, that would look old once the clock is set right.
func IsBehind(own, reached int64) bool { return own+toleranceMicros < reached }

// DateOfRepair returns the time of receipt for a record that repair has brought in.
// Witnessed is the peers' time for it, or zero if too few of them have one.
//
// A witnessed time that seems to lie in the future more likely shows that this server's
// clock is behind. So it is lowered only if the peers confirm the present time.
func (clocks PeerClocks) DateOfRepair(witnessed, now int64) int64 {
	if witnessed == 0 {
		return now
	}
	if witnessed > now && clocks.Confirm(now) {
		return now
	}
	return witnessed
}

// A Retention is the period whose records must be kept, at one moment.
type Retention struct {
	Cutoff int64 // its beginning
	Now    int64 // its end, which the peers have confirmed
}

// Keeps reports whether a record is too young to be closed or deleted.
//
// The time of receipt is wrong if the server's clock was behind and it heard too few honest
// peers to know. So the time that the host has sealed keeps a record too. A host can never
// hasten expiry by that, and a claim to be from the future does not delay it.
func (r Retention) Keeps(received, sealed int64) bool {
	claimsToBeYoung := r.Cutoff <= sealed && sealed <= r.Now+toleranceMicros
	return received >= r.Cutoff || claimsToBeYoung
}

package batching

import (
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// errOverAllowance is why an entry is not accepted while its host is slowed.
// Callers of the package see it as ErrBackpressure.
var errOverAllowance = errors.New("the host is over its allowance")

// A meter holds a host to its allowance (R27), before anything is sealed.
//
// Servers do the same, but what they put off has been accepted already, and all
// later entries wait behind it. An intruder could then flood one input, and have
// minutes in which the record of the next step exists only on the host. So the
// host counts as the servers do, and takes no more than they will.
type meter struct {
	allowance trust.Allowance
	spent     float64 // of the burst, in bytes
	at        time.Time
}

// refill gives back what the time since the last call has earned.
//
// A host is behind if the servers put it off all the same and much is unsaved, as
// after a long outage. Then it has nothing saved up, and earns half its rate. The
// other half drains the backlog, and its quiet inputs are still heard.
func (m *meter) refill(now time.Time, behind bool) {
	rate, burst := float64(m.allowance.BytesPerSecond), float64(m.allowance.Burst)
	earned := rate * max(now.Sub(m.at).Seconds(), 0)
	leastSpent := 0.0
	if behind {
		earned /= 2
		leastSpent = max(burst-rate*savedUpWhileBehind.Seconds(), 0)
	}
	m.spent = max(m.spent-earned, leastSpent)
	m.at = now
}

// admits reports whether an input of the given loudness may have an entry of the
// given cost now.
//
// The last part of the burst is a reserve, and the louder an input is, the more of
// that it has to leave. So the loudest is held back first, floods get equal shares,
// and an input that asks for less than such a share always finds something left. A
// large entry leaves some more, or a flood of rare, huge ones would pass for quiet.
func (m *meter) admits(cost int64, loudness float64, behind bool) bool {
	rate, burst := float64(m.allowance.BytesPerSecond), float64(m.allowance.Burst)
	capacity := burst
	if behind {
		capacity = min(burst, rate*savedUpWhileBehind.Seconds())
	}
	reserve := min(capacity/4, largestReserve)
	mustLeave := reserve*min(loudness/rate, 1) + min(float64(cost), reserve/4)
	return burst-m.spent >= float64(cost)+mustLeave
}

// overfillsBacklog reports whether a slowed host has to hold an entry back because
// of what it has unsaved, whatever its meter says. The servers may be slower than
// the allowance, and all that a flood piles up delays the entries after it. Past
// the limit each input keeps a trickle, so that the host is never silenced.
func overfillsBacklog(rate, unsaved, cost int64, loudness float64) bool {
	limit := max(float64(rate)*slowedBacklog.Seconds(), leastSlowedBacklog)
	trickle := max(float64(rate)/trickleShare, leastTrickle)
	return float64(unsaved) > limit && loudness+float64(cost) > trickle
}

// refilledBy returns the Unix time by which the whole burst is back. It goes on
// the disk, so it is in whole seconds: anything finer would tell an entry's length.
func (m *meter) refilledBy() int64 {
	return m.at.Unix() + int64(m.spent)/m.allowance.BytesPerSecond
}

// resumeMeter returns the meter of a host whose last run left the given refilledBy,
// and a backlog of the given cost. Without it a restart in the middle of a flood
// would take in a whole burst that the servers no longer grant.
func resumeMeter(allowance trust.Allowance, refilledBy, backlog int64, now time.Time) meter {
	secondsToRefill := max(refilledBy-now.Unix(), 0)
	spent := float64(secondsToRefill)*float64(allowance.BytesPerSecond) + float64(backlog)
	return meter{allowance: allowance, spent: min(spent, float64(allowance.Burst)), at: now}
}

// loudness is an input's recent rate in bytes a second. It fades over about a second.
type loudness struct {
	rate float64
	at   time.Time
}

func (l *loudness) fade(now time.Time) {
	elapsed := max(now.Sub(l.at).Seconds(), 0)
	l.rate /= 1 + elapsed + elapsed*elapsed
	l.at = now
}

// isPutOff reports whether the servers are believed to be slowing h.
func (h *Host) isPutOff() bool {
	until := time.Duration(h.putOffUntil.Load())
	return until > 0 && h.e.uptime() < until
}

// isSlowed reports whether h has lately been held to its allowance, by itself or by the servers.
func (h *Host) isSlowed() bool {
	return h.isPutOff() || h.e.uptime() < time.Duration(h.heldBackUntil.Load())
}

// isBehind reports whether the servers put h off while it has much unsaved.
func (h *Host) isBehind() bool {
	backlogLimit := float64(h.allowedRate.Load()) * behindAfter.Seconds()
	return float64(h.unsavedBytes.Load()) > backlogLimit && h.isPutOff()
}

// askMeter brings the meter up to date, and reports whether an input may have an entry
// of the given cost now. The caller holds h.mu.
func (h *Host) askMeter(in *Input, cost int64, now time.Time) bool {
	if cluster := h.e.cluster(); cluster != h.meteredUnder {
		h.meteredUnder = cluster
		h.meter.allowance = cluster.Allowance(h.Name())
		h.meter.spent = min(h.meter.spent, float64(h.meter.allowance.Burst))
		h.allowedRate.Store(h.meter.allowance.BytesPerSecond)
	}
	behind := h.isBehind()
	h.meter.refill(now, behind)
	in.loudness.fade(now)
	tooMuchUnsaved := overfillsBacklog(h.allowedRate.Load(), h.unsavedBytes.Load(), cost, in.loudness.rate) && h.isSlowed()
	if !tooMuchUnsaved && h.meter.admits(cost, in.loudness.rate, behind) {
		return true
	}
	h.heldBackUntil.Store(int64(h.e.uptime() + slowedLasts))
	return false
}

// spend charges the meter for what is not an entry: a checkpoint, or the rest of a
// batch. That cannot be refused. The caller holds h.mu.
func (h *Host) spend(cost int64, now time.Time) {
	h.meter.refill(now, h.isBehind())
	h.meter.spent += float64(cost)
}

// startMeter is called once what earlier runs left unsaved is known.
func (h *Host) startMeter() {
	h.meteredUnder = h.e.cluster()
	allowance := h.meteredUnder.Allowance(h.Name())
	h.meter = resumeMeter(allowance, h.state.RefilledBy, h.unsavedBytes.Load(), h.e.config.Now())
	h.allowedRate.Store(allowance.BytesPerSecond)
}

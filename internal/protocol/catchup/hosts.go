package catchup

import "time"

// This file decides which streams are left to their hosts for now. It only puts visits off, and
// each by a bounded time, so the sweep's invariant does not depend on it.
//
// A host resends one share where repair fetches and decodes four. That matters only to a server
// that is far behind. Such a server gives the hosts a moment to turn up, and then waits for as
// long as they are seen to be busy. Hosts that are gone, or that no longer have what an empty
// disk lacks, are not busy. A thief can seem to be, so each stream has a time limit too.

// awaitsHosts reports whether any stream may be left to its host.
//
// If the streams lack only a few entries each, the work goes by the stream, whoever does it.
// Resending then saves little, and repair need not wait for each host to ask.
func (t *Tracker) awaitsHosts(now time.Duration) bool {
	p := &t.progress
	areHolesLong := p.BehindEntries >= longHole*p.BehindStreams
	return now < t.hostsAwaitedUntil && p.workLeft() >= farBehind && areHolesLong
}

func (t *Tracker) awaitHostsUntil(until time.Duration) {
	t.hostsAwaitedUntil = max(t.hostsAwaitedUntil, until)
}

// noteHosts takes what the hosts have done since the last such event. A stream that has been
// resent to is compared again at the next tick, which keeps the count of entries behind true.
func (t *Tracker) noteHosts(seen HostsSeen, now time.Duration) {
	work := workOf(seen.ResentEntries, uint64(len(seen.Resending)))
	enough := min(max(t.progress.workLeft()/eventsForAll, leastBusyWork), mostBusyWork)
	// Quiet hosts trickle in for minutes, which says nothing of any resending.
	areTurningUp := seen.Arrivals > t.progress.BehindStreams/eventsToTurnUp
	if work >= enough || areTurningUp {
		t.awaitHostsUntil(now + busyLasts)
	}
	for stream := range seen.Resending {
		l := t.lags[stream]
		if l != nil && l.isLeftToHost {
			l.dueAt = now
		}
	}
}

// MayLeaveToHost reports whether the visit should ask nothing. It is for a pass that has just
// been compared with the disk.
//
// Any host gets a while to begin. One that has written since the start earns more time by what it
// has filled, so one that has nothing to resend, or a thief, holds up its own stream for a bounded time.
//
// The hosts of a fleet have to queue for the link. To repair a stream whose shares are in
// that queue would bring five in all, so a host also gets time for what the others have to resend.
func (v *Visit) MayLeaveToHost(isHostHere bool) bool {
	if !v.awaitsHosts || v.entriesAtFirst == 0 {
		return false
	}
	if !isHostHere {
		return v.passAge < resendingBegins
	}
	left := float64(believedEntries(v.Pass.entries)) / float64(v.entriesAtFirst)
	earned := time.Duration((1 - min(left, 1)) * float64(longestResending))
	return v.passAge < resendingBegins+earned+v.timeInQueue()
}

// timeInQueue returns about how long the other hosts need to resend what they have.
func (v *Visit) timeInQueue() time.Duration {
	othersBehind := v.allBehind - min(believedEntries(v.Pass.entries), v.allBehind)
	return time.Duration(min(othersBehind, mostQueuedEntries)) * resendingOfAnEntry
}

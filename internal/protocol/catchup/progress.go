package catchup

import "time"

// This file says how far a server has got, and how long the rest will take. No promise
// depends on it.

// Progress is what a server has still to fetch, and has so far gained by repair or by resending.
type Progress struct {
	BehindEntries, BehindStreams uint64
	GainedEntries, GainedStreams uint64
}

// note takes a change in the entries that one stream is behind.
func (p *Progress) note(before, after uint64) {
	p.BehindEntries = p.BehindEntries - before + after
	p.GainedEntries += before - min(before, after)
	switch {
	case before == 0 && after > 0:
		p.BehindStreams++
	case before > 0 && after == 0:
		p.BehindStreams--
		p.GainedStreams++
	}
}

// WithStored counts entries that have been stored and not yet reported. That never brings
// the count to zero, which only a comparison may do.
func (p Progress) WithStored(entries uint64) Progress {
	if p.BehindEntries == 0 {
		return p
	}
	entries = min(entries, p.BehindEntries-1)
	p.BehindEntries -= entries
	p.GainedEntries += entries
	return p
}

// An Unreported counts the entries that have been stored, and that a Progress does not show yet.
// The tracker hears of them when their visit ends, or earlier from new lists, and they must not count twice.
type Unreported struct{ entries, stored, gained uint64 }

// Update is told how many entries all visits have stored so far, and those that are under way. It returns the count.
func (u *Unreported) Update(p Progress, stored, byVisitsUnderWay uint64) uint64 {
	u.entries += stored - min(u.stored, stored)
	u.entries -= min(p.GainedEntries-u.gained, u.entries)
	u.entries = min(u.entries, byVisitsUnderWay)
	u.stored, u.gained = stored, p.GainedEntries
	return u.entries
}

// workOf weighs entries and streams. Most of a quiet host's cost is that of visiting it at all.
func workOf(entries, streams uint64) float64 {
	return float64(entries) + entriesInAVisit*float64(streams)
}

func (p Progress) workLeft() float64 { return workOf(p.BehindEntries, p.BehindStreams) }

// A Forecast follows how fast a server has lately been gaining.
type Forecast struct {
	at         time.Duration
	gained     float64 // work in all, at that time
	gainingFor time.Duration

	// Both of these fade at the same pace, so their ratio is right from the first moment.
	recentWork    float64
	recentSeconds float64
}

// TimeToGo is told of the progress again and again. It returns zero if nothing is
// lacking, or if too little has been gained to tell.
func (f *Forecast) TimeToGo(p Progress, now time.Duration) time.Duration {
	gained := workOf(p.GainedEntries, p.GainedStreams)
	work, elapsed := gained-f.gained, now-f.at
	f.gained, f.at = gained, now

	// The time before the first gain went on reading lists, and does not come again.
	hasBegun := f.gainingFor > 0 || work > 0
	if p.BehindEntries == 0 || !hasBegun {
		*f = Forecast{at: now, gained: gained}
		return 0
	}
	// The start is slow, so it has to be forgotten soon. A long refill is judged over longer.
	f.gainingFor += elapsed
	memory := min(max(f.gainingFor/partOfTimeJudged, shortestJudged), longestJudged)
	stillCounts := max(0, 1-elapsed.Seconds()/memory.Seconds())
	f.recentWork = f.recentWork*stillCounts + work
	f.recentSeconds = f.recentSeconds*stillCounts + elapsed.Seconds()
	if f.recentWork < 1 || f.gainingFor < shortestJudged {
		return 0
	}
	seconds := p.workLeft() / f.recentWork * f.recentSeconds
	return time.Duration(min(seconds, longestForecast.Seconds()) * float64(time.Second))
}

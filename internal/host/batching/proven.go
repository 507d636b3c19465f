package batching

import "time"

// A provenRate is the most bytes a second that an input has lately had saved, without being held back (R27).
//
// A trial counts the bytes that were both accepted and saved within it. So the rate is never more than the way to the
// servers has carried, and an input that is held to it cannot make a backlog grow while that way stays as it is.
// Reviews lower it again. An outage shows nothing, and so lowers nothing.
type provenRate struct {
	rate     int64
	accepted int64 // bytes, in all of the run

	trialBegan          time.Time
	acceptedBeforeTrial int64

	reviewedAt    time.Time
	savedAtReview int64
	slowReviews   int // in a row
}

func (p *provenRate) beginTrial(now time.Time) { p.trialBegan, p.acceptedBeforeTrial = now, p.accepted }

func (p *provenRate) update(now time.Time, unsaved int64) {
	saved := p.accepted - unsaved
	if passed := now.Sub(p.reviewedAt); passed.Abs() >= longestTrial {
		p.review(perSecond(saved-p.savedAtReview, passed), unsaved)
		p.reviewedAt, p.savedAtReview = now, saved
	}
	lasted := now.Sub(p.trialBegan)
	if lasted >= shortestTrial {
		p.rate = max(p.rate, perSecond(saved-p.acceptedBeforeTrial, lasted))
	}
	if lasted.Abs() >= longestTrial {
		p.beginTrial(now)
	}
}

// review halves a rate that the input no longer uses. If the servers keep saving less than that
// although there is a backlog, it leaves the input half of what they save, so that the backlog goes.
func (p *provenRate) review(saving, unsaved int64) {
	hasBacklog := unsaved > p.rate
	if !hasBacklog {
		p.rate = min(p.rate, max(p.rate/2, saving))
	}
	if !hasBacklog || saving <= 0 || saving >= p.rate {
		p.slowReviews = 0
		return
	}
	p.slowReviews++
	if p.slowReviews >= mostSlowReviews {
		p.rate = saving / 2
	}
}

func perSecond(bytes int64, d time.Duration) int64 { return int64(float64(bytes) / d.Seconds()) }

package fetch

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file decides when an answer is too slow. A question has the fetcher's patience, and the
// bytes of its answer earn it more time, at a rate that follows the link.

// A pace is how fast one of a server's long answers has lately arrived.
type pace struct {
	bytesPerSecond float64
	measuredAt     time.Time
}

// leastRate returns the bytes a second that an answer must bring in order to keep its time.
//
// If four servers are all slow, an honest one is among them, so the link or a host is the
// cause, and the same is no fault in any other server. Three liars cannot lower this rate by
// themselves, and nothing that they do can raise it. A server that sends nothing has no pace,
// so those that are down do not count.
func leastRate(paces []float64) float64 {
	if len(paces) <= disperse.Liars {
		return ampleRate
	}
	slices.Sort(paces)
	fourthSlowest := paces[disperse.Liars]
	return min(ampleRate, max(fourthSlowest/paceSlack, hopelessRate))
}

// notePace records what a question has brought in some time, and returns the least rate.
func (f *Fetcher) notePace(server int, bytes int64, took time.Duration) float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if bytes > 0 {
		f.servers[server].heardAt = now
		f.servers[server].pace = pace{bytesPerSecond: float64(bytes) / took.Seconds(), measuredAt: now}
	}
	var paces []float64
	for i := range f.servers {
		p := f.servers[i].pace
		if now.Sub(p.measuredAt) < paceMemory*f.config.Patience {
			paces = append(paces, p.bytesPerSecond)
		}
	}
	return leastRate(paces)
}

// partOfSharedRate returns a rate that is enough for a question. Our own questions share
// a server's link, and it is no fault of that server if each gets less of it.
func (f *Fetcher) partOfSharedRate(q *question) float64 {
	isFetch := len(q.calls) > 0 && q.calls[0].Part.Kind() == wire.KindFetch
	if !isFetch || f.config.SharedRate == 0 {
		return ampleRate
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	lanes := &f.servers[q.server].lanes
	return f.config.SharedRate / float64(max(lanes[fetchesLane].open+lanes[aloneFetchesLane].open, 1))
}

// noteWholeAnswer keeps a pace from outlasting the trouble that caused it.
func (r *record) noteWholeAnswer(bytes int64, took time.Duration) {
	if bytes >= measurableAnswer && took > 0 {
		r.pace = pace{bytesPerSecond: float64(bytes) / took.Seconds(), measuredAt: time.Now()}
	}
}

// keepingUp returns the servers whose long answers are arriving about as fast as the fastest.
// It returns none unless four have such answers, since three could all be liars. The mutex is held.
func (f *Fetcher) keepingUp(now time.Time) disperse.Set {
	var sending, keepingUp disperse.Set
	var fastest float64
	for i := range f.servers {
		if p := f.servers[i].pace; now.Sub(p.measuredAt) < f.config.Patience/2 {
			sending = sending.With(i)
			fastest = max(fastest, p.bytesPerSecond)
		}
	}
	if sending.Len() <= disperse.Liars {
		return 0
	}
	for i := range sending.All() {
		if f.servers[i].pace.bytesPerSecond*paceSlack >= fastest {
			keepingUp = keepingUp.With(i)
		}
	}
	return keepingUp
}

// IsLinkBusy reports whether four servers have lately been sending long answers.
func (f *Fetcher) IsLinkBusy() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.keepingUp(time.Now()) != 0
}

func (f *Fetcher) isOutOfTime() bool {
	return f.config.IsOutOfTime != nil && f.config.IsOutOfTime() && !f.IsLinkBusy()
}

// isLinkIdle reports whether no server has sent much of late. A question that has stalled
// meanwhile was not crowded out, so fewer at a time would do no better. The mutex is held.
func (f *Fetcher) isLinkIdle() bool {
	for i := range f.servers {
		if time.Since(f.servers[i].heardAt) < f.config.Patience/2 {
			return false
		}
	}
	return true
}

// watch waits until a question's answer is over, or is too slow, or nobody waits for it.
func (f *Fetcher) watch(q *question, answered <-chan error) (isOver bool, err error) {
	patience := f.config.Patience
	lookEvery := max(min(patience/looksInPatience, longestLookGap), 1)
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()

	// Time is counted in looks, so a pause of this process is not held against the server.
	extraTime := q.extraTime()
	timeLeft := patience + extraTime
	plainTimeLeft := patience // without the extra time, and what bytes have earned
	var quiet time.Duration   // since the last look that found new bytes
	var bytesBefore, partsBefore int64
	for {
		select {
		case err := <-answered:
			return true, err
		case <-q.unwanted:
			return false, errUnwanted
		case <-ticker.C:
		}
		bytes := q.bytes()
		if bytes-bytesBefore < leastProgress {
			bytes = bytesBefore
		}
		quiet += lookEvery
		rate := min(f.notePace(q.server, bytes-bytesBefore, quiet), f.partOfSharedRate(q))
		if bytes > bytesBefore {
			quiet = 0
		}
		paid := min(bytes, paidBytes) - min(bytesBefore, paidBytes)
		bytesBefore = bytes
		timeLeft += time.Duration(float64(paid) / rate * float64(time.Second))

		// A server with a cold disk takes time over each part, however short.
		parts := q.partsEnded.Load()
		forParts := time.Duration(parts-partsBefore) * patience / partsInQuestion
		partsBefore = parts

		// Time that was earned does not excuse a long silence.
		timeLeft = min(timeLeft+forParts-lookEvery, 2*patience+extraTime)
		plainTimeLeft += forParts - lookEvery
		if timeLeft <= 0 || plainTimeLeft <= 0 && f.isOutOfTime() {
			return false, fromServer(q.server, ErrSlow)
		}
	}
}

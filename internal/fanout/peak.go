package fanout

import "time"

// A peak is the longest queue that may have delayed a save which is still under way.
//
// Queues swing in an overload. A hedge comes because of the queues that its batch has met, and the one of
// the moment may be short. Its copy would then be saved quickly, and its host would blame an honest relay.
type peak struct {
	queue time.Duration
	until time.Time

	usualSave time.Duration // a moving average
}

// over takes the present queue, and returns the peak.
func (p *peak) over(queue time.Duration, now time.Time) time.Duration {
	if queue == NoQuorum {
		return queue
	}
	if queue >= p.queue || now.After(p.until) {
		p.queue = queue
		p.until = now.Add(min(peakLastsLeast+peakLastsTimes*queue, peakLastsMost))
	}
	// Pings do not see what the echoes wait for. The times of saves do, but a stolen host has a say in those.
	return min(max(p.queue, p.usualSave/3), mostHiddenQueues*p.queue)
}

func (p *peak) noteSave(took time.Duration) { p.usualSave += (took - p.usualSave) / savesAveraged }

package beat

import (
	"math"
	"time"
)

// A Pace says when one step of a server takes its next group. It belongs to that step's goroutine.
//
// A fleet's records move in waves, since its relays are read in rounds. A wave passes three more steps, and is a crossing or
// two late for each. If each waited for the end of a beat, that would add a beat and a half to every save, and save no
// work. So a step takes a wave as soon as that is in, and only what is left over waits for a beat (journal/waves.md).
type Pace struct {
	lastTaken time.Duration // uptime
	recent    float64       // the records that were taken, fading with paceWindow
}

const paceWindow = 100 * time.Millisecond

// NewPace returns one whose first group is due at once.
func NewPace() Pace { return Pace{lastTaken: -Long} }

// Gathered is what waits for the next group.
type Gathered struct {
	Records int
	Since   time.Duration // uptime
	// IsLull says that the step before has just run out of work, and IsWhole that it will have none for a beat.
	IsLull, IsWhole bool
}

// Wait returns how long it is until a group is due, at an uptime and for beats of some length.
func (p *Pace) Wait(now time.Duration, next Gathered, length time.Duration) time.Duration {
	usual := p.Usual(now, length)
	if usual < manyRecords {
		return Wait(time.Now(), now-p.lastTaken, length)
	}
	isWave := next.IsWhole || next.IsLull && next.Records >= usual*3/4
	if isWave {
		return 0
	}
	// The next wave is due after one beat, and is not to be cut in two if it is a little late.
	return max(0, next.Since+length+length/4-now)
}

// NoteTaken counts a group.
func (p *Pace) NoteTaken(now time.Duration, records int) {
	p.recent = p.fadedAt(now) + float64(records)
	p.lastTaken = now
}

// LastTaken returns the uptime of the last group.
func (p *Pace) LastTaken() time.Duration { return p.lastTaken }

// Usual returns how many records have lately come in a beat of some length.
func (p *Pace) Usual(now, length time.Duration) int {
	return int(p.fadedAt(now) * float64(length) / float64(paceWindow))
}

func (p *Pace) fadedAt(now time.Duration) float64 {
	return p.recent * math.Exp(-float64(now-p.lastTaken)/float64(paceWindow))
}

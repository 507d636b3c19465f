package input

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
)

// An intruder who can fill a disk, or keep a listener busy, stops an input from being
// read without touching the emitter. What the host logs meanwhile is sealed late, or
// is taken out of the log first. The stream would show a host that had nothing to
// say, so each input is watched, and a time in which it is held back is sealed (R25).

// signs is where an adapter's goroutines show how its input is doing.
type signs struct {
	handedOver atomic.Int64 // bytes that the emitter has accepted since the last look
	waiting    atomic.Int32 // goroutines that are waiting for it to accept an entry
	blocked    atomic.Int32 // clients and files that are not being read, whatever else flows
	turnedAway atomic.Bool  // a datagram or a request was refused, and the cause may last
	unanswered atomic.Int32 // clients that may send nothing more until an entry is saved
}

// A look is what an input's signs, and the emitter, showed at one moment.
type look struct {
	handedOver     int64
	waiting        bool
	blocked        bool
	needsEmitter   bool // a client was turned away, or is waiting for its answers
	emitterIsStuck bool // it is not saving, or its disk is full
}

// isHeldBack reports whether something that reached the input now would have to wait.
//
// A fast pipe waits for the emitter most of the time, and that is no alarm. So waiting
// counts only if little gets through. It must not take a single long wait, or an
// intruder would give a full disk one block back every few seconds.
func (l look) isHeldBack() bool {
	starved := l.waiting && l.handedOver < flowingBytes
	shutOut := l.needsEmitter && l.emitterIsStuck
	return l.blocked || starved || shutOut
}

// A delay measures one time in which an input is held back.
type delay struct {
	began    time.Time // zero while the input is read promptly
	reported uint64    // how many of its seconds
}

// advance takes the result of a look, and returns how many more seconds are to be
// reported. The first report includes those in which the delay was still too short.
func (d *delay) advance(heldBack bool, now time.Time) (seconds uint64) {
	if !heldBack {
		*d = delay{}
		return 0
	}
	if d.began.IsZero() {
		d.began = now
	}
	lasted := now.Sub(d.began)
	if lasted < heldBackAfter {
		return 0
	}
	seconds = uint64(lasted/time.Second) - d.reported
	d.reported += seconds
	return seconds
}

// watchForDelays reports the seconds in which the input is held back, until ctx ends or
// the result is called.
//
// Once stop has ended, the input takes nothing new. The emitter seals its own stop only
// when the last input has finished, which an outage can put off, so that time counts too.
//
// A full disk has no room for the note either. The emitter adds up what it cannot
// seal yet, so a note that comes late still says how far back the delay reaches.
func (s *sink) watchForDelays(ctx, stop context.Context) context.CancelFunc {
	(*batching.Input)(s.input).LeaveWaitsToCaller()
	ctx, end := context.WithCancel(ctx)
	go func() {
		var current delay
		for pause(ctx, lookEvery) {
			isNew := current.reported == 0
			heldBack := stop.Err() != nil || s.look().isHeldBack()
			seconds := current.advance(heldBack, time.Now())
			if seconds == 0 {
				continue
			}
			if isNew {
				s.log.Warn("the input is not being read promptly, and the stream will say so", "since", current.began)
			}
			s.input.Report(emitter.SourceUnreadable, seconds)
		}
	}()
	return end
}

func (s *sink) look() look {
	l := look{
		handedOver:   s.signs.handedOver.Swap(0),
		waiting:      s.signs.waiting.Load() > 0,
		blocked:      s.signs.blocked.Load() > 0,
		needsEmitter: s.signs.turnedAway.Load() || s.signs.unanswered.Load() > 0,
	}
	if !l.needsEmitter {
		return l
	}
	stats := s.emitter.Stats()
	l.emitterIsStuck = stats.DiskFull || stats.OldestUnsaved > lookEvery
	if !l.emitterIsStuck {
		// The cause has passed, even if the client sends nothing more that could show it.
		s.signs.turnedAway.Store(false)
	}
	return l
}

// A lag tells whether a follower keeps up with its file. An intruder can add so much
// to a log that later lines wait for long, however fast the earlier ones are taken.
type lag struct {
	goal     int64     // a size that the file had
	goalSet  time.Time // when it had that
	isBehind bool      // the follower has been short of the goal for longer than one look
}

// update takes how far the file has been read, and its size.
func (l *lag) update(signs *signs, offset, size int64, now time.Time) {
	if offset >= l.goal {
		l.end(signs)
		l.goal = size
		l.goalSet = now
		return
	}
	if !l.isBehind && now.Sub(l.goalSet) > lookEvery {
		l.isBehind = true
		signs.blocked.Add(1)
	}
}

func (l *lag) end(signs *signs) {
	if l.isBehind {
		signs.blocked.Add(-1)
	}
	*l = lag{}
}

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
//
// An input that is stuck cannot say so, wherever that is: on a file system that hangs, say.
// So it counts as held back unless it shows otherwise between every two looks. One that polls
// its source has to finish a poll. One that is sent its entries has to be waiting for them.

// signs is where an adapter's goroutines show how its input is doing.
type signs struct {
	alive      atomic.Bool  // it has been through its loop since the last look
	listening  atomic.Bool  // it is in a wait that the kernel ends as soon as something comes
	handedOver atomic.Int64 // bytes that the emitter has accepted since the last look
	waiting    atomic.Int32 // goroutines that are waiting for it to accept an entry
	blocked    atomic.Int32 // clients and files that are not being read, whatever else flows
	turnedAway atomic.Bool  // a datagram or a request was refused, and the cause may last
	unanswered atomic.Int32 // clients that may send nothing more until an entry is saved

	stopIsNoted atomic.Bool // it has been told to stop so long ago that it is reported as held back
}

// showLife is for an input that has looked at its source, and has dealt with what it found.
func (s *signs) showLife() { s.alive.Store(true) }

// beginListening and endListening enclose the wait of an input for its senders.
func (s *signs) beginListening() { s.listening.Store(true) }

func (s *signs) endListening() {
	s.showLife()
	s.listening.Store(false)
}

// takeSignOfLife reports whether the input has shown that it is alive since the last call.
func (s *signs) takeSignOfLife() bool {
	isListening := s.listening.Load() // first, or a wait could end unseen between the two
	wasAlive := s.alive.Swap(false)
	return isListening || wasAlive
}

// A look is what an input's signs, and the emitter, showed at one moment.
type look struct {
	lifeless       bool // it has not shown that it is alive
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
	return l.lifeless || l.blocked || starved || shutOut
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
			s.input.Report(emitter.SourceUnreadable, seconds)
			s.signs.stopIsNoted.Store(stop.Err() != nil)
			if isNew {
				// The watch waits for nothing that the input may be stuck on, and so not for the log.
				go s.log.Warn("the input is not being read promptly, and the stream will say so", "since", current.began)
			}
		}
	}()
	return end
}

func (s *sink) look() look {
	l := look{
		lifeless:     !s.signs.takeSignOfLife(),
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

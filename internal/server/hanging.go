package server

import (
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// watchDisk keeps diskHangs. A disk that blocks a write gives no error, and its server goes on
// answering questions from memory. But it acknowledges nothing, so it must count in neither margin.
//
// The watch counts looks, and not time. A process that is paused or starved misses its looks,
// and so does not blame the disk for that. It has a goroutine of its own, which touches no file.
func (s *Server) watchDisk() {
	tick := time.NewTicker(lookAtDiskEvery)
	defer tick.Stop()
	var records, votes, probes watchedWrite
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-tick.C:
		}
		looks := max(records.look(s.committer.Writing()), votes.look(s.voter.Writing()), probes.look(s.probe.writing.Load()))
		hangs := looks >= hangsAfterLooks
		hung := s.diskHangs.Swap(hangs)
		if hangs && !hung {
			s.log.Error("the disk hangs, so nothing is acknowledged: check the disk", "waited", hangsAfterLooks*lookAtDiskEvery)
		}
		if hung && !hangs {
			s.log.Warn("the disk has finished the write that hung")
		}
	}
}

// A watchedWrite counts the looks in a row that have found one write under way.
type watchedWrite struct {
	lastSeen uint64
	looks    int
}

// look takes the number of the write that is under way, or zero.
func (w *watchedWrite) look(write uint64) (looks int) {
	if write != 0 && write == w.lastSeen {
		w.looks++
	} else {
		w.looks = 0
	}
	w.lastSeen = write
	return w.looks
}

// probeFile, in the data folder, is written only to try the disk.
const probeFile = "probe"

// A diskProbe is what probeDisk has found. Without it, an idle server would never learn that its disk has stopped.
type diskProbe struct {
	requests  chan struct{}
	writing   atomic.Uint64             // the number of the write that is under way, or zero
	wroteAt   atomic.Pointer[time.Time] // when the last one that succeeded was begun
	hasFailed atomic.Bool               // the last one has, and not for lack of room
}

func (p *diskProbe) request() {
	select {
	case p.requests <- struct{}{}:
	default:
	}
}

// probeDisk makes a small synced write now and then, and on request. It runs until the server stops.
func (s *Server) probeDisk() {
	p := &s.probe
	for write := uint64(1); s.rest(shortestProbeRest); write++ {
		select {
		case <-s.ctx.Done():
			return
		case <-p.requests:
		case <-time.After(probeDiskEvery):
		}
		began := time.Now()
		p.writing.Store(write)
		err := durable.WriteFile(s.fs, filepath.Join(s.config.Data, probeFile), []byte("The server writes this file to try its disk.\n"))
		p.writing.Store(0)
		if err == nil {
			p.wroteAt.Store(&began)
		}

		s.store.NoteFailedWrite(err)
		fails := err != nil && !durable.IsFull(err)
		failedBefore := p.hasFailed.Swap(fails)
		if fails && !failedBefore {
			s.log.Error("cannot write to the data folder", "error", err)
		}
		if fails {
			p.request()
		}
	}
}

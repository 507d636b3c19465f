package server

import "time"

// watchDisk keeps diskHangs. A disk that blocks a write gives no error, and its server goes on
// answering questions from memory. But it acknowledges nothing, so it must count in neither margin.
//
// The watch counts looks, and not time. A process that is paused or starved misses its looks,
// and so does not blame the disk for that. It has a goroutine of its own, which touches no file.
func (s *Server) watchDisk() {
	tick := time.NewTicker(lookAtDiskEvery)
	defer tick.Stop()
	var records, votes watchedWrite
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-tick.C:
		}
		looks := max(records.look(s.committer.Writing()), votes.look(s.voter.Writing()))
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

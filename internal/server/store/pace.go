package store

import "time"

// Commits and votes share their disk with rewriting and merging, and every save waits for them. So that work goes
// in small pieces, and no faster than it must: a disk that can carry the mean then never has a queue.

const (
	// copyLead is how much faster files are copied than their successors come. They have to be listed and removed too.
	copyLead = 1.125

	// While a copy has that lead, it rests for restWhileAhead times as long as it has used the disk, and
	// at least so long that it stays below speedWhileAhead bytes a second.
	restWhileAhead  = 3
	speedWhileAhead = 256 << 20

	// mergeSlack is how many bytes of new segments a merge may fall behind while offers queue. That is 17 s of the fleet.
	mergeSlack = 4 << 30
)

// A pacer is told how long each piece of background I/O took, and waits
// before the next.
type pacer func(bytes int, took time.Duration) error

func (s *Store) unpaced() pacer { return func(int, time.Duration) error { return nil } }

// resting leaves the disk to commits for some time after each piece.
// When nothing is being appended there is no one to leave it to.
func (s *Store) resting(restAfter func(bytes int, took time.Duration) time.Duration) pacer {
	var owed time.Duration // timers are coarse, so short rests are saved up
	return func(bytes int, took time.Duration) error {
		rest := restAfter(bytes, min(took, 50*time.Millisecond))
		if s.elapsed()-time.Duration(s.lastAppend.Load()) < 250*time.Millisecond {
			owed += rest
		}
		if owed < time.Millisecond {
			return s.sleep(0)
		}
		began := time.Now()
		err := s.sleep(owed)
		owed -= min(time.Since(began), 2*owed)
		return err
	}
}

// restOfLeader is the rest of a copy that has its lead.
func restOfLeader(bytes int, took time.Duration) time.Duration {
	return max(restWhileAhead*took, time.Duration(bytes)*time.Second/speedWhileAhead)
}

// restOfRewriter is shorter the more logs are overdue.
func (s *Store) restOfRewriter(_ int, took time.Duration) time.Duration {
	return time.Duration(float64(took) * max(0, 1-s.lag()))
}

// lag is 0 when no log is overdue, and 1 when rewriting needs the disk to itself.
func (s *Store) lag() float64 { return 4 * float64(s.backlog()) / float64(s.opts.Backlog) }

// backlog is the weight of the logs, beyond those that a store holds only because it rewrites several together.
func (s *Store) backlog() int64 {
	usual := rewritesAtOnce * int64(s.opts.LogsAtOnce-1) * s.opts.LogSize
	return max(0, s.view.Load().weight()-usual)
}

func (s *Store) whileKeepingUp() pacer { return s.resting(s.restOfRewriter) }

// aheadOfNewLogs paces the rewriting of some logs, so that it ends a little before as many new ones have come.
func (s *Store) aheadOfNewLogs(logs []*file) pacer {
	var toRead int64
	for _, log := range logs {
		if !log.isRetained() {
			toRead += log.log.size.Load()
		}
	}
	written := -toRead // the reading comes first
	return s.resting(func(bytes int, took time.Duration) time.Duration {
		written += int64(bytes)
		arrived := s.view.Load().weightAfter(logs[len(logs)-1])
		if float64(written) > copyLead*float64(arrived) {
			return restOfLeader(bytes, took)
		}
		return s.restOfRewriter(bytes, took)
	})
}

// aheadOfRewriting paces one merge. It gives way to commits only while it is ahead of the segments
// that follow its own: so many bytes that are waiting, and those that are made meanwhile. Otherwise they
// would pile up for as long as the load lasts, and what a slow disk has once piled up would stay.
//
// For a backlog of offers it may fall behind them, by less than the room on the disk that it would have left at its end.
func (s *Store) aheadOfRewriting(waiting int64) pacer {
	rewrittenBefore := s.counts.rewritten.Load() - waiting
	var readAndWritten int64
	behind := func() int64 {
		arrived := s.counts.rewritten.Load() - rewrittenBefore
		return arrived - int64(float64(readAndWritten/2)/copyLead)
	}
	slack := min(mergeSlack, (s.free.Load()-s.reserve())/8)
	yield := s.resting(restOfLeader)
	return s.unlessLogsWait(func(bytes int, took time.Duration) error {
		readAndWritten += int64(bytes)
		if err := s.outlastBacklog(func() bool { return behind() < slack }); err != nil {
			return err
		}
		if behind() > 0 {
			return s.sleep(0)
		}
		return yield(bytes, took)
	})
}

// behindCommits leaves the disk to commits for as long as it has used it.
func (s *Store) behindCommits() pacer {
	return s.resting(func(_ int, took time.Duration) time.Duration { return took })
}

// behindRewriting paces work that gives way both to commits and to rewriting.
func (s *Store) behindRewriting() pacer { return s.unlessLogsWait(s.behindCommits()) }

// unlessLogsWait stops work for as long as rewriting needs the disk to itself.
func (s *Store) unlessLogsWait(yield pacer) pacer {
	return func(bytes int, took time.Duration) error {
		for !s.opts.manual && s.lag() > 1 {
			if err := s.sleep(100 * time.Millisecond); err != nil {
				return err
			}
		}
		return yield(bytes, took)
	}
}

// paceOn is for reading a disk, or the data folder if that is nil. Only there are commits to give way to.
func (s *Store) paceOn(d *dataDisk) pacer {
	if d == nil {
		return s.behindRewriting()
	}
	return func(int, time.Duration) error { return s.sleep(0) }
}

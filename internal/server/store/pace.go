package store

import "time"

// Commits and votes share their disk with rewriting and merging, and every save waits for them. So that work goes
// in small pieces, and no faster than it must: a disk that can carry the mean then never has a queue.
// Where the disk cannot carry it for a while, it is that work which falls behind, as far as mayPutOff allows.

const (
	// copyLead is how much faster files are copied than their successors come. They have to be listed and removed too.
	copyLead = 1.125

	// slowestCopy is the bytes a second at which a copy goes on although it has that lead.
	slowestCopy = 32 << 20

	// Above heavyLoad bytes of log a second, work that follows a start rests restUnderLoad times as long as it has worked.
	heavyLoad     = 32 << 20
	restUnderLoad = 9

	// mergeSlack is how many bytes of new segments a merge may fall behind while offers queue. That is 17 s of the fleet.
	mergeSlack = 4 << 30

	// Rewriting gives way to nothing once a quarter of the backlog is used. Of a large one, it may use all but urgentWithin.
	urgentWithin = 8 << 30
)

// A pacer is told how long each piece of background I/O took, and waits
// before the next.
type pacer func(bytes int, took time.Duration) error

func (s *Store) unpaced() pacer { return func(int, time.Duration) error { return nil } }

// yielding leaves the disk to commits for rest times as long as it was used.
// When nothing is being appended there is no one to leave it to.
func (s *Store) yielding(rest func() float64) pacer {
	var owed time.Duration // timers are coarse, so short rests are saved up
	return func(_ int, took time.Duration) error {
		if s.isBeingAppendedTo() {
			owed += time.Duration(float64(min(took, 50*time.Millisecond)) * rest())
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

// restWhileAhead follows a piece of a copy. It rests until the copy has lost its lead, or nothing is being appended.
func (s *Store) restWhileAhead(bytes int, isAhead func() bool) error {
	const looks = 16
	step := time.Duration(bytes) * time.Second / slowestCopy / looks
	for look := 0; look < looks && isAhead() && s.isBeingAppendedTo(); look++ {
		if err := s.sleep(step); err != nil {
			return err
		}
	}
	return s.sleep(0)
}

func (s *Store) isBeingAppendedTo() bool {
	return s.elapsed()-time.Duration(s.lastAppend.Load()) < 250*time.Millisecond
}

// lag is 0 when no log is overdue, and 1 when rewriting needs the disk to itself.
func (s *Store) lag() float64 {
	urgentAt := max(s.opts.Backlog/4, s.opts.Backlog-urgentWithin)
	return float64(s.backlog()) / float64(urgentAt)
}

// mayPutOff reports whether rewriting may fall further behind. Logs take more room than their segment, and cannot be moved.
func (s *Store) mayPutOff() bool { return s.lag() < 1 && s.backlog() < s.free.Load()-s.reserve() }

// backlog is the weight of the logs, beyond those that a store holds only because it rewrites several together.
func (s *Store) backlog() int64 {
	usual := rewritesAtOnce * int64(s.opts.LogsAtOnce-1) * s.opts.LogSize
	return max(0, s.view.Load().weight()-usual)
}

// whileKeepingUp gives way the less, the more logs are overdue.
func (s *Store) whileKeepingUp() pacer {
	return s.yielding(func() float64 { return max(0, 1-s.lag()) })
}

// aheadOfNewLogs paces the rewriting of some logs, so that it ends a little before as many new ones have come.
func (s *Store) aheadOfNewLogs(logs []*file) pacer {
	var toRead int64
	for _, log := range logs {
		if !log.isRetained() {
			toRead += log.log.size.Load()
		}
	}
	written := -toRead // the reading comes first
	isAhead := func() bool { return float64(written) > copyLead*float64(s.view.Load().weightAfter(logs[len(logs)-1])) }
	whileBehind := s.whileKeepingUp()
	return s.inTurn(func(bytes int, took time.Duration) error {
		limit, perByteLogged := &s.writingLimit, mostWritten
		if written < 0 {
			limit, perByteLogged = &s.readingLimit, mostRead
		}
		isTooFast := s.countAgainst(limit, perByteLogged, bytes)
		written += int64(bytes)
		mustRest := func() bool { return isAhead() || isTooFast() }
		if mustRest() {
			return s.restWhileAhead(bytes, mustRest)
		}
		return whileBehind(bytes, took)
	})
}

// inTurn has the next piece wait for its turn after any other rest.
func (s *Store) inTurn(rest pacer) pacer {
	return func(bytes int, took time.Duration) error {
		if err := rest(bytes, took); err != nil {
			return err
		}
		return s.turns.await(s.ctx, s.mayPutOff)
	}
}

// aheadOfRewriting paces one merge. It gives way to commits only while it is ahead of the segments
// that follow its own: so many bytes that are waiting, and those that are made meanwhile. Otherwise they
// would pile up for as long as the load lasts, and what a slow disk has once piled up would stay.
//
// For a backlog of offers or a busy disk it may fall behind them, by less than the room on the disk that it would have left at its end.
func (s *Store) aheadOfRewriting(waiting int64) pacer {
	rewrittenBefore := s.counts.rewritten.Load() - waiting
	var readAndWritten int64
	behind := func() int64 {
		arrived := s.counts.rewritten.Load() - rewrittenBefore
		return arrived - int64(float64(readAndWritten/2)/copyLead)
	}
	slack := min(mergeSlack, (s.free.Load()-s.reserve())/8)
	mayWait := func() bool { return behind() < slack }
	return s.unlessLogsWait(func(bytes int, _ time.Duration) error {
		readAndWritten += int64(bytes)
		if err := s.outlastBacklog(mayWait); err != nil {
			return err
		}
		if err := s.restWhileAhead(bytes/2, func() bool { return behind() <= 0 }); err != nil {
			return err
		}
		return s.turns.await(s.ctx, mayWait)
	})
}

// slowlyUnderLoad paces work that follows a start, when a server that returns under load needs its cores for catching up.
// In a virtual machine, touching the memory for ten logs takes one of them for 25 s.
func (s *Store) slowlyUnderLoad() pacer {
	began, loggedBefore := s.elapsed(), s.counts.logged.Load()
	return s.yielding(func() float64 {
		logged := float64(s.counts.logged.Load() - loggedBefore)
		if logged > heavyLoad*(s.elapsed()-began).Seconds() {
			return restUnderLoad
		}
		return 0
	})
}

// behindCommits leaves the disk to commits for as long as it has used it.
func (s *Store) behindCommits() pacer { return s.yielding(func() float64 { return 1 }) }

// behindRewriting paces work that gives way both to commits and to rewriting.
func (s *Store) behindRewriting() pacer { return s.unlessLogsWait(s.behindCommits()) }

// unlessLogsWait stops work for as long as rewriting needs the disk to itself. Without room for a log's
// segment, rewriting needs that work instead: a move frees room, and a merge holds some until it ends.
func (s *Store) unlessLogsWait(yield pacer) pacer {
	return func(bytes int, took time.Duration) error {
		for !s.opts.manual && s.lag() > 1 && s.hasRoomToRewrite() {
			if err := s.sleep(100 * time.Millisecond); err != nil {
				return err
			}
		}
		return yield(bytes, took)
	}
}

func (s *Store) hasRoomToRewrite() bool { return s.free.Load()-s.reserve() >= s.opts.LogSize }

// paceOn is for reading a disk, or the data folder if that is nil. Only there are commits to give way to.
func (s *Store) paceOn(d *dataDisk) pacer {
	if d == nil {
		return s.behindRewriting()
	}
	return func(int, time.Duration) error { return s.sleep(0) }
}

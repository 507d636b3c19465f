package server

import (
	"log/slog"
	"time"

	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A readTrace keeps an investigator from burying the record of one read under those of others (R13).
//
// Every key share is covered by a line in the log that names its grant, its stream and its epoch.
// But a grant gets only a few lines a minute for one stream. The last of them names all epochs,
// and so covers whatever else it reads of that stream in that minute.
//
// A fleet has many streams, so a grant also gets only so many such lines a day. After those, it
// gets one for each stream, which covers the rest of that day.
type readTrace struct {
	mu gate.Lock

	minute time.Duration
	lines  map[tracedRead]int // in that minute

	day          time.Duration
	linesOfGrant map[trust.Key]int   // in that day
	isCovered    map[tracedRead]bool // for the rest of it
}

type tracedRead struct {
	grant  trust.Key
	stream chain.Stream
}

// lineFor reports whether a read needs a line. If that line is to cover
// later reads too, it returns for how long. The caller holds t.mu.
func (t *readTrace) lineFor(read tracedRead, uptime time.Duration) (covers time.Duration, needsLine bool) {
	const day = 24 * time.Hour
	if t.lines == nil || uptime >= t.minute+time.Minute {
		t.minute = uptime.Truncate(time.Minute)
		t.lines = map[tracedRead]int{}
	}
	if t.isCovered == nil || uptime >= t.day+day {
		t.day = uptime.Truncate(day)
		t.linesOfGrant = map[trust.Key]int{}
		t.isCovered = map[tracedRead]bool{}
	}

	switch {
	case t.isCovered[read] || t.lines[read] == tracedReadsInMinute:
		return 0, false
	case t.linesOfGrant[read.grant] == tracedReadsInDay:
		return t.day + day - uptime, true
	case t.lines[read] == tracedReadsInMinute-1:
		return t.minute + time.Minute - uptime, true
	}
	return 0, true
}

// noteWritten counts the line that lineFor has just asked for. One that was not written must cover no later read.
func (t *readTrace) noteWritten(read tracedRead) {
	if t.linesOfGrant[read.grant] == tracedReadsInDay {
		t.isCovered[read] = true
		return
	}
	t.linesOfGrant[read.grant]++
	t.lines[read]++
}

var errNotLogged = refusef(wire.CodeLater, "this server cannot write to its log, and opens no key share without a record: see to its standard error")

// traceRead logs a fetch, before its first key share is sent. If it fails, none may be sent.
func (s *Server) traceRead(to *admittedConn, q *wire.Fetch) error {
	// The lock is kept until the line is written, since another read may rely on that line.
	s.trace.mu.Lock()
	defer s.trace.mu.Unlock()
	read := tracedRead{grant: to.key, stream: q.Stream}
	covers, needsLine := s.trace.lineFor(read, s.uptime())
	if !needsLine {
		return nil
	}
	// This goes to the handler itself, so that no choice of a log level leaves it out.
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "opening key shares", 0)
	line.Add("investigator", to.name, "key", to.key, "from", to.conn.RemoteAddr(),
		"host", q.Stream.Host, "life", q.Stream.Life)
	if covers > 0 {
		line.Add("first_epoch", chain.Everything.First, "last_epoch", chain.Everything.Last, "covers_reads_until", line.Time.Add(covers))
	} else {
		line.Add("first_epoch", q.Epochs.First, "last_epoch", q.Epochs.Last)
	}
	if err := s.config.ReadLogger.Handler().Handle(s.ctx, line); err != nil {
		return errNotLogged
	}
	s.trace.noteWritten(read)
	return nil
}

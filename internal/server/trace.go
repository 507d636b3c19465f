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
type readTrace struct {
	mu     gate.Lock
	minute time.Duration
	lines  map[tracedRead]int // in that minute
}

type tracedRead struct {
	grant  trust.Key
	stream chain.Stream
}

// note counts a read, and returns the epochs that its line has to name, if it needs one.
// The caller holds t.mu.
func (t *readTrace) note(read tracedRead, asked chain.Range, uptime time.Duration) (named chain.Range, needsLine bool) {
	minute := uptime.Truncate(time.Minute)
	if t.lines == nil || minute > t.minute {
		t.minute = minute
		t.lines = map[tracedRead]int{}
	}
	if t.lines[read] == tracedReadsInMinute {
		return chain.Range{}, false
	}
	t.lines[read]++
	if t.lines[read] == tracedReadsInMinute {
		return chain.Everything, true
	}
	return asked, true
}

// traceRead logs a fetch, before its first key share is sent.
func (s *Server) traceRead(to *admittedConn, q *wire.Fetch) {
	// The lock is kept until the line is written, since another read may rely on that line.
	s.trace.mu.Lock()
	defer s.trace.mu.Unlock()
	epochs, needsLine := s.trace.note(tracedRead{grant: to.key, stream: q.Stream}, q.Epochs, s.uptime())
	if !needsLine {
		return
	}
	// This goes to the handler itself, so that no choice of a log level leaves it out.
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "opening key shares", 0)
	line.Add("investigator", to.name, "key", to.key, "from", to.conn.RemoteAddr(),
		"host", q.Stream.Host, "life", q.Stream.Life, "first_epoch", epochs.First, "last_epoch", epochs.Last)
	s.log.Handler().Handle(s.ctx, line)
}

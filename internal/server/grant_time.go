package server

import (
	"context"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/release"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file keeps the time by which grants end (R28). Package steady has the argument.

// steadyTimeFile, in the data folder, has the steady time and a checksum, as one line of text.
const steadyTimeFile = "steady-time"

// timeFor returns the time by which a caller's credential is judged. A grant has ended once the
// server's own clocks say so, or those of four peers, of whom one is honest.
func (s *Server) timeFor(c *caller) time.Time {
	if !c.isInvestigator() {
		return s.config.Now()
	}
	own := max(s.now(), s.steadyTime())
	ofPeers := max(s.repairer.TimeOfFourPeers(), s.steady.OfFourPeers(s.uptime()))
	return time.UnixMicro(max(own, ofPeers))
}

func (s *Server) steadyTime() int64 { return s.steady.Follow(s.now(), s.uptime()) }

var ownRelease = release.Version()

func (r *response) about() error {
	r.isPressing = true
	return r.send(&wire.About{SteadyTime: r.server.steadyTime(), Release: ownRelease}, 0)
}

// askSteadyTime asks a peer over a new connection. One that does not say has what it told before.
func (s *Server) askSteadyTime(ctx context.Context, peer int, conn *wire.Conn) {
	stopWatching := context.AfterFunc(ctx, func() { conn.Close() })
	defer stopWatching()
	if err := conn.Send(&wire.AskAbout{}); err != nil {
		return
	}
	frame, err := conn.Receive()
	var about wire.About
	if err == nil && frame.Decode(&about) == nil {
		s.steady.Hear(peer, about.SteadyTime, s.uptime())
	}
}

// resumeSteadyTime goes on from the time on the disk. Without a sound file, the server is as a new one.
func (s *Server) resumeSteadyTime() {
	if kept := s.keptSteadyTime(); kept != 0 {
		s.steady.Begin(kept, s.uptime())
	}
}

// keptSteadyTime returns zero without a sound file.
func (s *Server) keptSteadyTime() int64 {
	file, _ := durable.ReadFile(s.fs, filepath.Join(s.config.Data, steadyTimeFile))
	text, _, _ := strings.Cut(string(file), " ")
	kept, err := time.Parse(time.RFC3339Nano, text)
	if err != nil || string(file) != formatSteadyTime(kept) {
		return 0
	}
	return kept.UnixMicro()
}

func formatSteadyTime(t time.Time) string {
	text := t.UTC().Format(time.RFC3339Nano)
	return fmt.Sprintf("%s %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// keepSteadyTime writes the steady time to the disk now and then, and asks the peers for theirs.
//
// A new server begins its steady time only once six peers confirm its wall clock. That of a new machine is often wrong.
func (s *Server) keepSteadyTime() {
	for s.steadyTime() == 0 && s.rest(housekeepingEvery) {
		now := s.now()
		if s.repairer.PeersNear(now, clocksAgreeWithin) >= catchup.Witnesses {
			s.steady.Begin(now, s.uptime())
		}
	}
	for s.rest(steadyTimeEvery) {
		s.writeSteadyTime()
		s.askPeersForNews(s.ctx, s.askPeerForNews)
	}
}

func (s *Server) writeSteadyTime() {
	name := filepath.Join(s.config.Data, steadyTimeFile)
	now := time.UnixMicro(s.steadyTime())
	if now.Sub(s.config.Now()) > steadyTimeAlarm {
		s.log.Warn("the clock is behind a time that this server has seen, and grants end by that time", "time", now.UTC(), "file", name)
	}
	if err := durable.WriteFile(s.fs, name, []byte(formatSteadyTime(now))); err != nil {
		s.log.Warn("cannot keep the time by which grants end", "error", err)
	}
}

// rest reports whether the server still runs after a wait.
func (s *Server) rest(wait time.Duration) bool {
	select {
	case <-s.ctx.Done():
		return false
	case <-time.After(wait):
		return true
	}
}

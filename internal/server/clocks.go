package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// This file keeps a wrong clock on this server from making young data expire (R14).

// A clockTable has the time that each peer last gave in its status. The readings are
// carried forward by this server's uptime, so they stay true when its own clock is set.
type clockTable struct {
	mu     sync.Mutex
	byPeer [disperse.Servers]*clockReading

	// reachedAtStart is the time that five peers have reached, less the uptime. Every
	// burst of offers reads it, and should not have to take the lock.
	reachedAtStart atomic.Int64
}

type clockReading struct {
	time    int64
	heardAt time.Duration // this server's uptime
}

func (t *clockTable) note(peer int, theirs int64, uptime time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byPeer[peer] = &clockReading{time: theirs, heardAt: uptime}
	reached, isKnown := t.freshReadings(uptime).Reached()
	if isKnown {
		t.reachedAtStart.Store(reached - uptime.Microseconds())
	}
}

func (t *clockTable) at(uptime time.Duration) expiry.PeerClocks {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.freshReadings(uptime)
}

// freshReadings is called with mu held.
func (t *clockTable) freshReadings(uptime time.Duration) (clocks expiry.PeerClocks) {
	for _, reading := range t.byPeer {
		if reading == nil {
			continue
		}
		age := uptime - reading.heardAt
		if age <= clockReadingLasts {
			clocks = append(clocks, reading.time+age.Microseconds())
		}
	}
	return clocks
}

func (h *holder) NoteClock(peer int, theirs int64) {
	h.server.clocks.note(peer, theirs, h.server.uptime())
}

// peersConfirm tells the store whether it may go by a reading of this server's clock.
func (s *Server) peersConfirm(own int64) bool { return s.clocks.at(s.uptime()).Confirm(own) }

// timeOfReceipt is the wall clock, unless the peers show that it is behind.
func (s *Server) timeOfReceipt() time.Time {
	own := s.config.Now()
	reached := s.clocks.reachedAtStart.Load() + s.uptime().Microseconds()
	if expiry.IsBehind(own.UnixMicro(), reached) {
		return time.UnixMicro(reached)
	}
	return own
}

// dateOfRepair returns the time of receipt for a record that the peers witnessed at a time.
func (s *Server) dateOfRepair(witnessed int64) int64 {
	return s.clocks.at(s.uptime()).DateOfRepair(witnessed, s.timeOfReceipt().UnixMicro())
}

package server

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/server/beat"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file reads a relay's connection once in a beat, while many relays are sending. See beat.Rounds.

const (
	// A relay joins them after so many bursts in a row that came soon after the last. Most polls of a quieter one would find nothing.
	leastQuickBursts = 4
	soonAfterBurst   = 2 * beat.Long
	// It leaves them after so many rounds without a frame.
	mostQuietRounds = 8
)

// A burstRate tells whether a connection brings something in most beats.
type burstRate struct {
	lastAt time.Duration // uptime
	quick  int           // bursts in a row
}

func (r *burstRate) note(now time.Duration) (isHigh bool) {
	if now-r.lastAt > soonAfterBurst {
		r.quick = 0
	}
	r.quick++
	r.lastAt = now
	return r.quick > leastQuickBursts
}

// readInRoundsIfBusy follows a burst. It returns when the relay or the server has become quiet, or with the error that ends the connection.
func (in *intake) readInRoundsIfBusy() (err error) {
	conn := in.from.conn
	mayJoin := in.from.isRelay && conn.CanBePolled() && in.bursts.note(in.burst.Uptime)
	if !mayJoin || !in.server.rounds.NoteArrival() {
		return nil
	}
	conn.BeginPolling()
	quietRounds := 0
	in.server.rounds.Join(func() (stays bool) {
		quietRounds++
		isBusy := true
		for isBusy && err == nil {
			var first wire.Frame
			first, err = in.from.receive()
			if err == wire.ErrNothingYet {
				err = nil
				return quietRounds < mostQuietRounds
			}
			if err == nil {
				quietRounds = 0
				isBusy = in.server.rounds.NoteArrival()
				err = in.takeBurst(first)
			}
		}
		return false
	})
	if err != nil {
		return err
	}
	return conn.EndPolling()
}

// HasBusyRelays reports whether any are read in rounds. The server then wakes few threads anyway, and a whole fleet waits for it.
func (s *Server) HasBusyRelays() bool { return s.rounds.Members() > 0 }

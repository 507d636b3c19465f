package server

import "github.com/shardwitness/shardwitness/internal/wire"

// This file reads a relay's connection once in a beat, while many relays are sending. See beat.Rounds.

// mostQuietRounds is after how many rounds without a frame a relay leaves them.
const mostQuietRounds = 8

// readInRoundsIfBusy follows a burst. It returns when the relay or the server has become quiet, or with the error that ends the connection.
func (in *intake) readInRoundsIfBusy() (err error) {
	conn := in.from.conn
	if !in.from.isRelay || !conn.CanBePolled() || !in.server.rounds.NoteArrival() {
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

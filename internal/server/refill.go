package server

import (
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file answers a peer that needs to know whether it has all that it had (R16, R36).

// term tells a peer whether this server still stands by its lists.
func (r *response) term() error {
	if !r.to.isPeer() {
		return errPeersOnly
	}
	r.isPressing = true
	return r.send(&wire.Term{Term: r.server.repairer.Term()}, 0)
}

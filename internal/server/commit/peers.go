package commit

import (
	"slices"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Loads has the load that each server has last found for itself. It is safe for concurrent use.
//
// A save is as slow as its seventh server, but a host believes only what four of its signers say. On uneven links
// six of those have room. So each signs for the fourth highest load of all ten, and counts a server that it does not hear
// as above that. Three servers that are away or lie thus cannot raise it above a sound server's.
type Loads struct {
	heard [disperse.Servers]atomic.Uint32 // one more than the load, or zero
}

// Note takes a server's load, be that a peer or this one.
func (l *Loads) Note(server int, load uint8) { l.heard[server].Store(uint32(load) + 1) }

// Forget is for a peer that is no longer heard.
func (l *Loads) Forget(server int) { l.heard[server].Store(0) }

// Of returns a server's load, or zero.
func (l *Loads) Of(server int) uint8 { return uint8(max(l.heard[server].Load(), 1) - 1) }

// toSign returns the load for a server's receipts.
func (l *Loads) toSign(server int) uint8 {
	loads := make([]uint8, 0, disperse.Servers)
	for other := range l.heard {
		if other == server || l.heard[other].Load() > 0 {
			loads = append(loads, l.Of(other))
		}
	}
	slices.Sort(loads)
	return max(l.Of(server), loads[min(len(loads), disperse.Quorum)-1])
}

// Loads returns where the peers' loads are to be noted, and this server's own is found.
func (c *Committer) Loads() *Loads { return &c.loads }

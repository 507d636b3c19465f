package lives

import (
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Listed is the lives in each peer's latest list of which the server had nothing. With it, a new disk
// need not take the whole fleet for new lives until repair has reached each (R49). Its zero value is ready.
type Listed struct {
	byPeer [disperse.Servers]atomic.Pointer[map[chain.Stream]bool]
}

// Note replaces what is known of one peer.
func (l *Listed) Note(peer int, lives map[chain.Stream]bool) { l.byPeer[peer].Store(&lives) }

// ByFour reports whether so many peers list a life that an honest one stores it.
func (l *Listed) ByFour(life chain.Stream) bool {
	count := 0
	for peer := range l.byPeer {
		lives := l.byPeer[peer].Load()
		if lives != nil && (*lives)[life] {
			count++
		}
	}
	return count >= disperse.Needed
}

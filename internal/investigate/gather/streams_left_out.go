package gather

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A server leaves the lives that expired long ago out of its list, and says the date of the newest (R33).
//
// A life is missing from the union only if every honest server that was heard has left it out. Among seven lists that
// makes four which name its date or a later one. So the fourth latest date covers it, and three liars cannot raise that.

// LeftOutUpTo returns the latest date of a life that expired and is missing from some list that g has made.
// It is zero if none is missing.
func (g *Gatherer) LeftOutUpTo() time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leftOutUpTo
}

func (u *streamUnion) noteLeftOut(server int, upTo time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.leftOutUpTo[server] = upTo
}

// believeLeftOut comes once all servers have been heard.
func (u *streamUnion) believeLeftOut() {
	dates := slices.SortedFunc(slices.Values(u.leftOutUpTo[:]), time.Time.Compare)
	g := u.gatherer
	g.mu.Lock()
	defer g.mu.Unlock()
	g.leftOutUpTo = later(g.leftOutUpTo, dates[disperse.Servers-disperse.Needed].UTC())
}

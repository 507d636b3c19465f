package repair

import (
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// lateSaves says in which streams the server may lack a batch that a receipt of its lost disk has
// helped to save (R36). The frontier was drawn before such a save, and does not show it.
// The zero value stands for all streams. A value is never changed.
type lateSaves struct {
	isNarrowed bool
	streams    map[chain.Stream]bool
}

// narrowedBy takes a view that is ready, and whose comparison began after those receipts had lapsed.
func (l lateSaves) narrowedBy(view *catchup.View) lateSaves {
	if l.areAllHeld() {
		return l
	}
	left := map[chain.Stream]bool{}
	for stream := range view.UnsettledStreams() {
		if l.mayBeIn(stream) {
			left[stream] = true
		}
	}
	return lateSaves{isNarrowed: true, streams: left}
}

func (l lateSaves) areAllHeld() bool { return l.isNarrowed && len(l.streams) == 0 }

func (l lateSaves) mayBeIn(stream chain.Stream) bool { return !l.isNarrowed || l.streams[stream] }

// mayBeOverruledBy reports whether a bid could take the numbers of such a batch. Only a checkpoint
// can reach into the past, and a life's first has none.
func (l lateSaves) mayBeOverruledBy(bid *wire.Bid) bool {
	return bid.Position.Index == 0 && bid.Position.Epoch > 1 && l.mayBeIn(bid.Stream)
}

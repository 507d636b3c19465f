package batching

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// On a full disk, a count of refusals can wait for a batch for as long as the run lasts (R4).
// So such refusals are also added to the stream's tally in the spool, which needs no room.
//
// The batch that seals them records how much of the tally is sealed, as the position of a source
// of the emitter's own. Both numbers only grow. A start seals their difference, and so no crash
// loses a count that was tallied, or repeats one.

const tallySource = "\x00tally"

// habitsSource may be in a spool of format 2. Nothing reads it.
const habitsSource = "\x00habits"

// inputPositions returns those of the sources that are the inputs'.
func inputPositions(sources []spool.Source) []spool.Source {
	isOwn := func(source spool.Source) bool {
		return slices.Contains([]string{tallySource, habitsSource, movedSource, weakSource, spool.UnconfirmedSource}, source.Name)
	}
	return slices.DeleteFunc(slices.Clone(sources), isOwn)
}

// resumeTallies gives each host's open batch what earlier runs could not seal. No other goroutine runs yet.
func (e *Emitter) resumeTallies() error {
	var streams []chain.Stream
	for _, h := range e.hosts {
		streams = append(streams, h.stream())
	}
	tallies, err := e.spool.OpenTallies(streams)
	if err != nil {
		return fmt.Errorf("making room in %s for counts of refused entries: %w", e.config.Spool, err)
	}
	for i, h := range e.hosts {
		err = h.checkReach(tallies[i].Reach)
		if err != nil {
			return err
		}
		if index := spool.Find(h.resumedAt.Sources, tallySource); index >= 0 {
			h.sealedTally = codec.NewReader(h.resumedAt.Sources[index].Position).U64()
		}
		if tallies[i].Refused > h.sealedTally {
			h.open.refused = tallies[i].Refused - h.sealedTally
			h.open.isTallied = true
		}
	}
	return nil
}

// sealEarlierRefusals has the first batch cut soon if it begins with a tally. The caller holds h.mu.
func (h *Host) sealEarlierRefusals() {
	if h.open.isTallied {
		h.overdrawRoom(0, chain.More)
		h.startLinger()
	}
}

// tallyRefusals keeps the open batch's count, if a batch may find no room. The write goes to the page
// cache, and nobody is told of a refusal before it. The caller holds h.mu.
func (h *Host) tallyRefusals() {
	mayFindNoRoom := h.startIsPutOff.Load() || h.e.diskIsShort() || h.open.arrears.waited
	if !mayFindNoRoom {
		return
	}
	h.open.isTallied = true
	err := h.e.spool.SetTally(h.stream(), h.sealedTally+h.open.refused)
	h.e.tallied.raise()
	h.open.tallyFailed = err != nil
	if unlessFull(err) != nil {
		h.e.fail(fmt.Errorf("writing the spool: %w", err))
	}
}

// keepTalliesSynced makes a count that is tallied durable as soon as one that gets a batch. It rests
// for a linger after each sync, so that a flood of refusals cannot keep the disk busy.
func (e *Emitter) keepTalliesSynced() {
	for {
		select {
		case <-e.running.Done():
			return
		case <-e.tallied:
		}
		err := unlessFull(e.spool.SyncTallies())
		if err != nil {
			e.fail(fmt.Errorf("writing the spool: %w", err))
			return
		}
		select {
		case <-e.running.Done():
			return
		case <-time.After(DefaultLinger):
		}
	}
}

// sealTally is for the open batch as it is cut. batchRoom includes the room for this. The caller holds h.mu.
func (h *Host) sealTally() {
	if !h.open.isTallied {
		return
	}
	h.sealedTally += h.open.refused
	h.open.sources = append(h.open.sources, spool.Source{Name: tallySource, Position: codec.U64(nil, h.sealedTally)})
}

// syncTallies is for the end of a run. No other goroutine runs any longer.
func (e *Emitter) syncTallies() error {
	for _, h := range e.hosts {
		if h.open.tallyFailed {
			e.log.Warn("the disk has no room for this run's count of refused entries", "host", h.Name(), "refused", h.open.refused)
		}
	}
	return unlessFull(e.spool.SyncTallies())
}

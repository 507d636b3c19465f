package sim

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A crash is a place in a stream at which a run ended without having sealed a stop.
type crash struct {
	checkpoint chain.Hash // of the last epoch that it had spooled
	nextSeq    uint64
}

// findCrashes looks at the spool that the next emitter is about to find.
//
// How the last process ended does not tell: one that is killed may have sealed its stop
// already, and one that is asked to stop may find no room for that.
//
// A run that was killed may have left a batch that is not synced. If the power fails before the next
// run has synced anything, that batch is gone, and was never sent. So the place is then found anew.
func (c *carrier) findCrashes() {
	for _, wr := range c.writers {
		wr.stream.crashes = slices.DeleteFunc(wr.stream.crashes, func(found *crash) bool { return found == wr.unsyncedCrash })
		wr.unsyncedCrash = nil
	}
	image := c.disk.Image(faultfs.KeepAll, 0)
	image.SetCapacity(roomyDisk)
	left, contents, err := spool.Open(image, spoolDir, c.world.plan.buffer)
	if err != nil {
		return // the emitter will not open it either, and that is judged
	}
	defer left.Close()
	for _, wr := range c.writers {
		s := wr.stream
		found := contents.Streams[s.id]
		hasBegun := found != nil && found.Last.Epoch > 0
		if hasBegun && !c.world.record.endsInAStop(found) {
			wr.unsyncedCrash = &crash{checkpoint: found.Last.Tip.Checkpoint, nextSeq: found.Last.Tip.NextSeq}
			s.crashes = append(s.crashes, wr.unsyncedCrash)
		}
	}
}

// noteSpoolSynced makes final the crashes that this run has found.
func (c *carrier) noteSpoolSynced() {
	for _, wr := range c.writers {
		wr.unsyncedCrash = nil
	}
}

// endsInAStop reports whether the last thing that a spool knows of a stream is a clean stop.
func (r *record) endsInAStop(found *spool.Stream) bool {
	if len(found.Unsaved) > 0 {
		return found.Unsaved[len(found.Unsaved)-1].Header.End == chain.Stop
	}
	return r.byHash[found.Last.Tip.Batch].header.End == chain.Stop
}

// checkCrashesAreOpen is R22. Entries may have died with an emitter, and the host was not
// recording until the next. So a rebuild must be open, and say where.
func (w *world) checkCrashesAreOpen(o *outcome) {
	for _, crash := range o.stream.crashes {
		if w.record.byHash[crash.checkpoint].isCutOff() {
			continue
		}
		w.saw("a crash was looked for in a rebuild")
		isReported := slices.ContainsFunc(o.report.Findings, func(f rebuild.Finding) bool {
			return f.Kind == rebuild.OpenEnd && f.First == crash.nextSeq
		})
		if !isReported || o.report.Verdict != rebuild.Open {
			w.violated("R22", "%v, although its emitter crashed before entry %d", o, crash.nextSeq)
		}
	}
}

package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// entryMarker is in every entry, so that a search of a disk can find any.
const entryMarker = "confidential"

// A carrier is a computer that runs an emitter, for one host or several.
type carrier struct {
	*computer
	writers []*writer
	emitter *emitter.Emitter // nil unless it is open
	run     int              // counts its emitters
	started time.Time        // when the last of those did
	closing bool             // the emitter is stopping cleanly
	claimed bool             // by a fault that stops or starts it

	keepsEpochsOpen bool // its hosts do not turn an epoch before its time
	isFrozen        bool

	rekeying rekeying // in this run

	spooledItems    []*item        // those that were first seen in its spool
	nextClusterFile *trust.Cluster // replaces the one on its disk when it next starts
}

// A writer is one carrier's view of one stream. A clone has another.
type writer struct {
	stream   *stream
	accepted map[uint64]string // by sequence number, as far as a crash has not taken them back
	nextSeq  uint64
	saved    uint64 // the last entry that this writer was told is saved
	floods   bool   // it is about to offer more than the whole buffer, at one moment

	batchesToFlush int // it is about to write so many small batches, one after another

	leastVersions map[uint64]uint32 // by sequence number: see carrier.leastVersion

	unsyncedCrash *crash // what this run has found, until it has synced its spool
}

func hostName(number int) string { return fmt.Sprint("host-", number) }

// newCarrier makes a computer, and enrolls so many new hosts on it.
func (w *world) newCarrier(hosts int) *carrier {
	c := &carrier{computer: w.newComputer(fmt.Sprint("emitter-", len(w.carriers)))}
	check(durable.WriteFile(c.disk, clusterFile, w.cluster.Marshal()))
	for range hosts {
		name := hostName(len(w.streams))
		s := &stream{name: name, dir: "/" + name, id: chain.Stream{Host: name, Life: 1}, written: map[uint64][]string{}, saved: map[uint64]string{}}
		id, request, err := identity.CreateOn(c.disk, s.dir, identity.Host, name)
		check(err)
		enrollment := &trust.Enrollment{Host: name, Life: s.id.Life, Root: request.Root, Link: request.Link}
		check(enrollment.Sign(w.cluster, w.authority))
		if w.plan.hasRegistrar {
			enrollment = w.byRegistrar(enrollment)
		}
		check(id.Install(identity.EncodeEnrollment(enrollment)))
		w.streams = append(w.streams, s)
		c.writers = append(c.writers, &writer{stream: s, accepted: map[uint64]string{}})
	}
	return c
}

// clone returns another computer with a copy of c's disk, on which nothing runs yet.
func (c *carrier) clone() *carrier {
	copied := &carrier{computer: c.world.newComputer(fmt.Sprint("clone-", len(c.world.carriers)))}
	copied.replaceDisk(c.disk.Image(faultfs.KeepAll, 0))
	c.markStolen()
	for _, original := range c.writers {
		copied.writers = append(copied.writers, &writer{stream: original.stream, accepted: maps.Clone(original.accepted), saved: original.saved})
	}
	return copied
}

// markStolen notes that someone else is about to have the keys of c's hosts.
func (c *carrier) markStolen() {
	for _, wr := range c.writers {
		if s := wr.stream; !s.stolen {
			s.stolen, s.safeThrough = true, s.savedThrough
		}
	}
}

// isStolen reports whether someone else has the keys of c's hosts.
func (c *carrier) isStolen() bool { return c.writers[0].stream.stolen }

// noteCrash is called when an emitter ends without having closed its streams.
func (c *carrier) noteCrash() {
	for _, wr := range c.writers {
		wr.stream.crashed = true
	}
}

// start runs an emitter, and starts it again should its disk make it give up.
func (c *carrier) start() {
	c.findCrashes()
	w, p := c.world, c.startProcess()
	c.emitter, c.closing = nil, false
	c.run++
	c.started = time.Now()
	c.rekeying = rekeying{}
	p.afterSync = func(file string) {
		if strings.HasPrefix(file, spoolDir) {
			w.locked(func() {
				c.noteSpoolSynced()
				c.readSpool(p)
			})
		}
	}
	w.spawn(&w.running, func() {
		err := c.runEmitter(p)
		if !p.isAlive() || c.closing {
			return
		}
		w.tell("%s gives up: %v", c.name, err)
		c.noteCrash()
		if errors.Is(err, emitter.ErrRival) {
			c.checkMayStop(err)
			c.kill()
			return
		}
		if !c.diskFailed && !c.diskWasFull {
			w.violated("robustness", "%s gave up although its disk works: %v", c.name, err)
		}
		w.sleep(restartDelay)
		if p.isAlive() {
			c.kill()
			c.start()
		}
	})
}

// checkMayStop is R7: no liar can stop a host whose keys nobody else has.
func (c *carrier) checkMayStop(err error) {
	c.world.saw("a copy of a host stopped")
	if !c.isStolen() {
		c.world.violated("R7", "%s stopped, although nobody else has its keys: %v", c.name, err)
	}
}

// runEmitter is the life of one emitter process.
func (c *carrier) runEmitter(p *process) (err error) {
	w := c.world
	c.installClusterFile(p)
	config := emitter.Config{
		ClusterFile: clusterFile, Spool: spoolDir, Buffer: w.plan.buffer, Machine: p, Now: c.now, Logger: w.logger(p),
		OnAck:   func(ack emitter.Ack) { w.locked(func() { c.noteAck(p, ack) }) },
		OnSaved: func(saved emitter.Saved) { w.locked(func() { c.noteSaved(p, saved) }) },
	}
	for _, wr := range c.writers {
		config.Identities = append(config.Identities, wr.stream.dir)
	}
	var e *emitter.Emitter
	w.unlocked(func() { e, err = emitter.Open(p.ctx, config) })
	if err != nil {
		return err
	}
	if p.isAlive() {
		c.emitter = e
		for i, host := range e.Hosts() {
			c.resume(c.writers[i], host)
			w.spawn(&w.running, func() { c.write(p, c.writers[i], host) })
		}
	}
	w.unlocked(func() {
		select {
		case <-p.ctx.Done():
		case <-e.Failed():
		}
		e.Close(p.ctx) // by now it can only let go of its goroutines
	})
	if p.isAlive() {
		c.emitter = nil
	}
	return e.Err()
}

// resume forgets the entries that a crash has taken back. None may be saved (R6).
func (c *carrier) resume(wr *writer, host *emitter.Host) {
	wr.nextSeq = host.FirstSeq()
	wr.leastVersions = map[uint64]uint32{}
	if wr.nextSeq <= wr.saved {
		c.world.violated("R6", "%s goes on with entry %d of %s, although %d is saved", c.name, wr.nextSeq, wr.stream.name, wr.saved)
	}
	maps.DeleteFunc(wr.accepted, func(seq uint64, _ string) bool { return seq >= wr.nextSeq })
}

// write gives a host entries at random moments, for as long as the process runs.
func (c *carrier) write(p *process, wr *writer, host *emitter.Host) {
	w, dice := c.world, c.world.workloadDice
	serial := 0
	offer := func(size int) {
		serial++
		entry := fmt.Sprintf("%s entry %d of %s in run %d of %s ", entryMarker, serial, wr.stream.name, c.run, c.name)
		c.append(p, wr, host, entry+strings.Repeat("x", size))
	}
	for {
		w.sleep(dice.between(0, 2*w.plan.entryEvery))
		if !p.isAlive() || c.closing {
			return
		}
		if c.isFrozen {
			continue
		}
		size := dice.below(400)
		if dice.oneIn(40) {
			size = dice.below(8 << 10)
		}
		offer(size)
		if wr.floods {
			wr.floods = false
			const entries = 24
			for i := 0; i < entries && p.isAlive(); i++ {
				offer(int(w.plan.buffer) / (entries - 4))
			}
		}
		for wr.batchesToFlush > 0 && p.isAlive() && !c.closing {
			wr.batchesToFlush--
			offer(0)
			w.unlocked(host.Flush)
			w.sleep(20 * time.Millisecond)
		}
		if dice.oneIn(w.plan.entriesByEpoch) && !c.keepsEpochsOpen {
			w.unlocked(host.Turn)
		} else if dice.oneIn(10) {
			w.unlocked(host.Flush)
		}
	}
}

// append offers one entry. It is noted first, since it may be saved before Append returns.
func (c *carrier) append(p *process, wr *writer, host *emitter.Host, entry string) {
	w, s, seq := c.world, wr.stream, wr.nextSeq
	wr.accepted[seq], s.written[seq] = entry, append(s.written[seq], entry)
	wr.leastVersions[seq] = c.leastVersion()
	var err error
	w.unlocked(func() { _, err = host.Append([]byte(entry)) })
	if !p.isAlive() {
		return
	}
	if err == nil {
		wr.nextSeq++
		c.checkBuffer(wr, host)
		return
	}
	// A refused entry takes no number (R4), and must never come back.
	delete(wr.accepted, seq)
	s.written[seq] = slices.DeleteFunc(s.written[seq], func(other string) bool { return other == entry })
	if errors.Is(err, emitter.ErrBackpressure) {
		w.saw("an entry was refused")
	}
}

// checkBuffer is P5: what cannot be saved is buffered up to a bound, and then refused.
// That nothing is reported as saved meanwhile is for checkSave.
func (c *carrier) checkBuffer(wr *writer, host *emitter.Host) {
	var unsaved int64
	for seq := max(wr.saved+1, host.FirstSeq()); seq < wr.nextSeq; seq++ {
		unsaved += int64(len(wr.accepted[seq]))
	}
	if unsaved > c.world.plan.buffer {
		c.world.violated("P5", "%s has accepted %d bytes that are not saved, with a buffer of %d", c.name, unsaved, c.world.plan.buffer)
	}
}

// readSpool adds to the record what a power cut would leave in the spool.
func (c *carrier) readSpool(p *process) {
	if !p.isAlive() {
		return
	}
	w := c.world
	image := c.disk.Image(faultfs.LoseAll, 0)
	image.SetCapacity(roomyDisk)
	synced, contents, err := spool.Open(image, spoolDir, w.plan.buffer)
	if err != nil {
		w.violated("R6", "a power cut would leave %s with a spool that does not open: %v", c.name, err)
		return
	}
	defer synced.Close()
	for _, wr := range c.writers {
		if found := contents.Streams[wr.stream.id]; found != nil {
			for _, pending := range found.Unsaved {
				if w.record.byHash[pending.Header.Fingerprint] == nil {
					c.spooledItems = append(c.spooledItems, w.record.addSpooled(wr.stream, synced, pending))
				}
			}
		}
	}
}

func (r *record) addSpooled(s *stream, from *spool.Spool, pending spool.Pending) *item {
	if pending.Checkpoint != nil {
		checkpoint, err := chain.ParseCheckpoint(pending.Checkpoint)
		check(err)
		return r.addCheckpoint(s, checkpoint)
	}
	batch, err := from.Read(nil, pending.Place)
	check(err)
	return r.addBatch(&batch.Header, disperse.Encode(slices.Clone(batch.Ciphertext)))
}

// spooled returns the item that a receipt is for, which must have been synced before it was sent (R6).
func (c *carrier) spooled(hash chain.Hash) *item {
	it := c.world.record.byReceiptHash[hash]
	if it == nil {
		c.world.violated("R6", "%s has sent %x, which its spool had not synced", c.name, hash[:3])
	}
	return it
}

func (c *carrier) noteAck(p *process, ack emitter.Ack) {
	w := c.world
	if !p.isAlive() {
		return
	}
	c.noteRekeying(ack.Raw)
	for _, hash := range ack.Hashes {
		it := c.spooled(hash)
		if it == nil {
			continue
		}
		if it.isCheckpoint() && it.checkedByHost == 0 {
			w.checkKeyIsErased(c, it)
		}
		it.checkedByHost = it.checkedByHost.With(ack.Server)
		signer := w.nodes[ack.Server]
		wasJudgedAtRelay := ack.Relay != "" && it.hasReceiptFrom(signer)
		if wasJudgedAtRelay {
			w.checkRelayedReceipt(signer, it)
		} else {
			w.noteReceipt(signer, it)
		}
	}
}

func (c *carrier) noteSaved(p *process, saved emitter.Saved) {
	w := c.world
	if !p.isAlive() {
		return
	}
	batch := c.spooled(saved.ReceiptHash)
	if batch == nil {
		return
	}
	w.trace.add(c.name, saved.Fingerprint[:])
	w.checkSave(batch)
	s := batch.stream
	wr := c.writers[slices.IndexFunc(c.writers, func(wr *writer) bool { return wr.stream == s })]
	for seq := saved.First; seq < saved.First+saved.Count; seq++ {
		w.checkKeysAreNew(batch, wr.leastVersions[seq])
		entry := wr.accepted[seq]
		if before, isSaved := s.saved[seq]; isSaved && before != entry {
			w.violated("R9", "entry %d of %s was saved twice: as %.60q, and as %.60q", seq, s.name, before, entry)
		}
		s.saved[seq], s.savedThrough, wr.saved = entry, max(s.savedThrough, seq), max(wr.saved, seq)
	}
}

// stop closes the emitter as SIGTERM does, ends its process, and returns why not all was saved.
func (c *carrier) stop(patience time.Duration) (err error) {
	w, e, p := c.world, c.emitter, c.process
	if p == nil {
		return errors.New("it is not running")
	}
	if c.closing = true; e == nil {
		err = errors.New("it is not open")
	} else {
		w.unlocked(func() {
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			defer cancel()
			err = e.Close(ctx)
		})
	}
	if errors.Is(err, emitter.ErrNotAllSaved) {
		err = nil // the stop is clean, and the check below allows only for entries that have expired
	}
	if errors.Is(err, emitter.ErrRival) {
		c.checkMayStop(err)
	}
	if err != nil {
		c.noteCrash()
	}
	for _, wr := range c.writers {
		if err == nil && wr.saved+1 < wr.nextSeq && !wr.stream.isExpired(wr.nextSeq-1) {
			w.violated("P5", "%s closed without an error, and entry %d of %s is not saved", c.name, wr.saved+1, wr.stream.name)
		}
	}
	c.kill()
	return err
}

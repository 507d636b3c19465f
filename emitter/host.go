package emitter

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Host is one stream of entries. Its methods are safe for concurrent use.
type Host struct {
	e          *Emitter
	index      int
	identity   *identity.Identity
	lock       io.Closer
	firstSeq   uint64 // of this run
	firstEpoch uint32
	tip        chain.Tip // where the last run ended
	certify    sync.Once
	certified  *wire.Credentials

	life context.Context // ends, with the reason, when nothing more will be saved
	end  context.CancelCauseFunc

	unsavedBytes      atomic.Int64
	opening           atomic.Int32 // its checkpoints of this run that are not saved
	pinning           atomic.Bool  // its unsaved batches keep the spool over its size
	accepted, refused atomic.Uint64
	givenUp           atomic.Uint64
	savedThrough      atomic.Uint64
	cutThrough        atomic.Uint32 // the last epoch of which entries have been cut
	savedMore         broadcast

	mu            sync.Mutex // guards the open batch, and the keys that are still to be used
	closed        bool
	stopping      bool // the batches that end the stream are being cut
	tree          *seal.Tree
	epoch         *epoch // nil once the stream has stopped
	next          []chan prepared
	open          openBatch
	sealedAt      time.Time // the latest time in the stream
	sealedFreezes int       // how many of the emitter's freezes the stream shows
	turning       *time.Timer
	sources       map[string]bool // those that have a position

	// Guarded by mu too.
	direct       Input // for the host's own Append methods
	inputs       []*Input
	sourceNotes  []chain.SourceNote // that no batch carries yet
	meter        meter
	meteredUnder *trust.Cluster // from which the meter has its allowance

	allowedRate   atomic.Int64 // bytes a second
	putOffUntil   atomic.Int64 // of the emitter's uptime: four servers say that it is over its allowance
	heldBackUntil atomic.Int64 // the same, of its own meter

	// Only for the goroutine that reports saves.
	noted    uint32 // the last epoch whose checkpoint's receipts are in a saved batch
	withheld []*item

	signing  sync.Mutex
	unsigned []*item

	// Guarded by Emitter.mu.
	unsaved        []*item // spooled, in order
	released       int     // how many of them may be sent
	erased         uint32  // the key file has no key of this epoch or an earlier one
	erasure        *erasure
	erasing        bool
	state          spool.State
	dirty          bool // the spool's state is older
	denied         disperse.Set
	stopped        bool
	overAllowance  claims
	spooledEntries uint64 // of this run
	proof          *proof // not yet in the receipts file

	ledger    sync.Mutex
	witnessed []chain.Witnessed // receipts that no batch carries yet
	positions []spool.Source    // as of the last batch spooled
}

// openBatch is what goes with the entries that are not yet cut.
type openBatch struct {
	reserved    int64 // of the buffer
	onDisk      int64 // the room that is promised to it there
	overhead    int64 // the part of onDisk that is for its record, and for a checkpoint after it
	refused     uint64
	witnessed   []chain.Witnessed
	sourceNotes []chain.SourceNote
	sources     []spool.Source
	due         time.Duration // the tick at which to cut; zero if there is no reason to
}

// A Mark stands for an accepted entry. It hides the sequence number, which a
// crash could still take back (R6).
type Mark struct{ seq uint64 }

// HostStats counts the entries of this run.
type HostStats struct {
	Accepted, Saved, Refused uint64
	SavedThrough             uint64 // the last sequence number saved, in any run
	// GivenUp counts the entries of earlier runs that this one found too old to be
	// saved: the servers have expired their epochs. They are not in SavedThrough
	// until a later entry is saved, which leaves a hole below it.
	GivenUp uint64
}

// Name returns the name that the host is enrolled under.
func (h *Host) Name() string { return h.identity.Enrollment.Host }

// FirstSeq returns the sequence number of this run's first entry.
func (h *Host) FirstSeq() uint64 { return h.firstSeq }

// Stats returns h's counts.
func (h *Host) Stats() HostStats {
	through := h.savedThrough.Load()
	return HostStats{h.accepted.Load(), max(through+1, h.firstSeq) - h.firstSeq, h.refused.Load(), through, h.givenUp.Load()}
}

// Err says why nothing more of h will be saved, or is nil. One host that is
// revoked, or meets a rival, does not stop the others.
func (h *Host) Err() error { return context.Cause(h.life) }

// Append seals an entry, which it does not keep. It waits for no server, and for
// the disk only if a burst has used up the room that was set aside there.
// ErrBackpressure and ErrTooLarge are counted, and sealed as refusals.
func (h *Host) Append(entry []byte) (Mark, error) { return h.direct.Append(entry) }

// AppendWait is Append, but waits for room, and for the host's allowance.
func (h *Host) AppendWait(ctx context.Context, entry []byte) (Mark, error) {
	return h.direct.AppendWait(ctx, entry)
}

// AppendAt is AppendWait, and also records how far a source has been read. The
// position is spooled with the entry's batch, so a crash keeps both or neither.
// It is not encrypted, so it must tell nothing of what entries say. An empty
// position forgets the source.
func (h *Host) AppendAt(ctx context.Context, entry []byte, source string, position []byte) (Mark, error) {
	return h.direct.AppendAt(ctx, entry, source, position)
}

// Position returns the position given with source's last spooled entry, in this
// run or an earlier one, or nil.
func (h *Host) Position(source string) []byte {
	h.ledger.Lock()
	defer h.ledger.Unlock()
	if i := spool.Find(h.positions, source); i >= 0 {
		return bytes.Clone(h.positions[i].Position)
	}
	return nil
}

// Sources returns the names of the sources that have a position.
func (h *Host) Sources() (names []string) {
	h.ledger.Lock()
	defer h.ledger.Unlock()
	for _, source := range h.positions {
		names = append(names, source.Name)
	}
	return names
}

func (h *Host) append(in *Input, entry []byte, at *spool.Source, patient bool) (Mark, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.writable(); err != nil {
		return Mark{}, err
	}
	if len(entry) > MaxEntry {
		h.refuse(1)
		return Mark{}, ErrTooLarge
	}
	if err := h.checkSource(at); err != nil {
		return Mark{}, err
	}
	cost := int64(len(entry) + chain.EntryOverhead)
	now := h.e.config.Now()
	if !h.withinAllowance(in, cost, now) {
		return Mark{}, errOverAllowance
	}
	if in.crowdsOthers() || !h.e.room.admit(h, cost, patient) {
		return Mark{}, ErrBackpressure
	}
	if err := h.prepareFor(cost+roomForPosition(at), now); err != nil {
		h.e.room.charge(h, -cost)
		return Mark{}, err
	}
	sealer := &h.epoch.Sealer
	mark := Mark{sealer.NextSeq()}
	sealer.Append(now.UnixMicro(), entry)
	h.sealedAt = now
	h.accepted.Add(1)
	h.open.reserved += cost
	in.accepted(cost)
	if at != nil {
		h.moveSource(*at)
	}
	if sealer.BatchFull() {
		h.cut(now, chain.More, false)
	} else {
		h.startLinger()
	}
	return mark, nil
}

// prepareFor turns the epoch if its time is up, and gets the open batch n more
// bytes on the disk.
func (h *Host) prepareFor(n int64, now time.Time) error {
	if h.mustTurn(now) {
		if !h.promiseRoom(0, chain.Turn) {
			return errNoDiskRoom
		}
		h.cut(now, chain.Turn, false)
		if h.epoch == nil {
			return h.Err()
		}
	}
	if !h.promiseRoom(n, chain.More) {
		return errNoDiskRoom
	}
	return nil
}

func (h *Host) writable() error {
	if h.closed {
		return ErrClosed
	} else if h.life.Err() != nil {
		return h.Err()
	}
	return nil
}

func (h *Host) moveSource(s spool.Source) {
	i := spool.Find(h.open.sources, s.Name)
	if i < 0 {
		i, h.open.sources = len(h.open.sources), append(h.open.sources, spool.Source{Name: s.Name})
	}
	h.open.sources[i].Position = append(h.open.sources[i].Position[:0], s.Position...)
	if len(s.Position) > 0 {
		h.sources[s.Name] = true
	} else {
		delete(h.sources, s.Name)
	}
}

// Refused seals a count of entries that an input had to drop.
func (h *Host) Refused(n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n > 0 && h.writable() == nil {
		h.refuse(uint64(n))
	}
}

func (h *Host) refuse(n uint64) {
	h.refused.Add(n)
	h.open.refused += n
	h.startLinger()
}

// Flush cuts the open batch now, and asks the servers to commit it at once.
// Servers can see that it was flushed.
func (h *Host) Flush() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.writable() == nil && h.epoch.Sealer.Pending() > 0 {
		h.cut(h.e.config.Now(), chain.More, true)
	}
}

// Turn closes the epoch now and opens the next, unless the epoch has no entry
// and the spool is short of room. Epochs turn by themselves: this is for a
// Config.Now that runs fast while the host is idle.
func (h *Host) Turn() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.writable() == nil {
		h.turn(h.e.config.Now())
	}
}

// Wait returns an entry's sequence number, once it and all before it are saved.
func (h *Host) Wait(ctx context.Context, mark Mark) (seq uint64, err error) {
	for {
		more := h.savedMore.wait()
		if h.savedThrough.Load() >= mark.seq {
			return mark.seq, nil
		} else if err != nil {
			return 0, err
		}
		select {
		case <-more:
		case <-h.life.Done():
			err = h.Err()
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
}

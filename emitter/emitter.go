package emitter

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Config says what an emitter carries. Only the first two fields are needed.
type Config struct {
	ClusterFile string
	Identities  []string         // one folder for each host
	Spool       string           // default: "spool" in the first identity's folder
	Buffer      int64            // bytes that the spool may hold; by default DefaultBuffer, and more for many hosts
	Linger      time.Duration    // from a batch's first entry until it is cut; by default from DefaultLinger to LongestLinger, with the servers' load
	Logger      *slog.Logger     // default: none
	Now         func() time.Time // gives the sealed times and turns the epochs; default time.Now

	// OnSaved is called for each saved batch, one at a time and in each host's
	// order. That includes batches without entries, and those of an earlier run
	// that were still in the spool. It must not block.
	OnSaved func(Saved)
	// OnAck is called, from several goroutines, for each acknowledgment that was
	// checked, before the OnSaved that it leads to. One that comes when all that
	// it covers is saved already is not checked.
	OnAck func(Ack)

	// Machine is for this module's simulator. Leave it nil.
	Machine machine.Machine

	fs durable.FS // of the spool and the key files, so that tests can make it fail
}

// Saved says that seven servers have given receipts for a batch.
type Saved struct {
	Host         *Host
	First, Count uint64 // sequence numbers
	Fingerprint  [32]byte
}

// An Ack is one server's signed acknowledgment. The callback may keep it.
type Ack struct {
	Server int
	Raw    []byte     // the body of the frame, as it arrived
	Hashes [][32]byte // the checkpoint or batch that each of its IDs stands for
}

// Stats describes an emitter. Counts are of entries, in this run.
type Stats struct {
	Accepted, Saved, Refused uint64

	Buffer        int64
	SpoolBytes    int64         // on disk, saved or not
	UnsavedBytes  int64         // the part of Buffer that is taken
	OldestUnsaved time.Duration // since the oldest unsaved batch or checkpoint was made
	LastSave      time.Time     // of a batch or a checkpoint; zero before the first
	DiskFull      bool          // the spool's disk has less room than the emitter wants to set aside
	Slowed        int           // hosts that have been held to their allowance in the last 15 s
	Connected     int           // servers
}

// An Emitter carries hosts over one spool and one connection to each server.
//
// Locks are taken in the order Host.mu, Host.signing, Emitter.mu, Host.ledger.
// No cryptography and no I/O is done under Emitter.mu.
type Emitter struct {
	config    Config
	log       *slog.Logger
	hosts     []*Host
	spool     *spool.Spool
	room      room
	disk      diskRoom
	metronome metronome
	freezes   freezeDetector
	scratches sync.Pool // for reading batches back

	notesPutOff  atomic.Bool    // some host has notes that found no room
	fullWarnings rarely         // only for the goroutine that writes the spool
	records      []spool.Record // the same
	stateIsShort bool           // of room on the disk; only for the goroutine that tidies

	recovered bool // until then it is not known which of the spool's files are needed

	cluster atomic.Pointer[trust.Cluster]
	links   [disperse.Servers]*link

	running   context.Context // ends when the goroutines are to stop
	stop      context.CancelFunc
	tasks     sync.WaitGroup
	closing   atomic.Bool
	closeOnce sync.Once
	closeErr  error
	failed    context.Context
	setFailed context.CancelCauseFunc

	unwritten queue[*item]  // signed, for the spool
	hurry     signal        // they should not wait for more
	saved     queue[*item]  // for the callers to be told
	erasing   chan struct{} // limits the key files that are being written
	untidy    signal
	progress  broadcast // something was spooled, erased, saved or kept

	mu          sync.Mutex
	files       []*file // of the spool, oldest first
	cached      int64   // bytes of shares that unsaved items keep in memory
	unsaved     int     // items that were released
	moved       time.Time
	lastSave    time.Time
	largeFrames claims // that a frame above the usual size is needed
	stopped     int    // hosts
	pinned      bool   // some host may be held back by findPinning
}

// Open recovers the spool and opens a new epoch for each host. It does not wait
// for any server. The context is for Open alone.
func Open(ctx context.Context, config Config) (*Emitter, error) {
	if len(config.Identities) == 0 || config.Buffer < 0 || config.Linger < 0 {
		return nil, errors.New("an emitter needs at least one identity, and neither its buffer nor its linger may be negative")
	}
	config.Spool = cmp.Or(config.Spool, filepath.Join(config.Identities[0], "spool"))
	config.Buffer = cmp.Or(config.Buffer, min(DefaultBuffer+int64(len(config.Identities)-1)*bufferPerHost, mostDefaultBuffer))
	config.Machine = machine.OrReal(config.Machine)
	config.fs = cmp.Or(config.fs, config.Machine.Disk())
	if config.Now == nil {
		config.Now = time.Now
	}
	forbidCoreDumps()
	if !seal.Erases {
		warnThatKeysStay(config.Logger)
	}
	e := &Emitter{config: config, log: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		erasing: make(chan struct{}, maxErasing), untidy: newSignal(), hurry: newSignal()}
	e.unwritten.ready, e.saved.ready = newSignal(), newSignal()
	e.running, e.stop = context.WithCancel(context.Background())
	e.failed, e.setFailed = context.WithCancelCause(context.Background())
	e.metronome.init(cmp.Or(config.Linger, DefaultLinger))
	e.room.init(config.Buffer, len(config.Identities))
	e.scratches.New = func() any { return new(scratch) }
	e.disk.low = newSignal()
	e.disk.ahead = min(roomAhead, config.Buffer/4) + int64(len(config.Identities))*roomAheadPerHost
	for i := range e.links {
		e.links[i] = &link{e: e, server: i}
	}
	if err := e.start(ctx); err != nil {
		e.shutDown()
		return nil, err
	}
	return e, nil
}

// Hosts returns the hosts, in the order of Config.Identities.
func (e *Emitter) Hosts() []*Host { return e.hosts }

// WaitOpened waits until the checkpoint with which each host began this run is
// saved, and with it all that earlier runs left in the spool.
func (e *Emitter) WaitOpened(ctx context.Context) error {
	opened := e.forAll(func(h *Host) bool { return h.state.Epoch >= h.firstEpoch })
	return e.await(ctx, func() bool { return opened() && e.stopped < len(e.hosts) })
}

// Failed is closed when the emitter can save nothing more: its disk has failed,
// or every one of its hosts has been stopped (see Host.Err).
func (e *Emitter) Failed() <-chan struct{} { return e.failed.Done() }

// Err says why Failed is closed, or is nil.
func (e *Emitter) Err() error { return context.Cause(e.failed) }

func (e *Emitter) fail(err error) {
	if e.Err() == nil {
		e.log.Error("the emitter has failed", "error", err)
	}
	e.setFailed(err)
	e.stop()
	for _, h := range e.hosts {
		h.end(e.Err())
	}
}

// Stats takes time in proportion to the number of hosts.
func (e *Emitter) Stats() Stats {
	s := Stats{Buffer: e.config.Buffer, UnsavedBytes: e.room.unsaved.Load()}
	s.DiskFull = e.diskIsShort()
	for _, h := range e.hosts {
		if h.isSlowed() {
			s.Slowed++
		}
		hs := h.Stats()
		s.Accepted, s.Saved, s.Refused = s.Accepted+hs.Accepted, s.Saved+hs.Saved, s.Refused+hs.Refused
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	for _, h := range e.hosts {
		if len(h.unsaved) > 0 {
			s.OldestUnsaved = max(s.OldestUnsaved, now.Sub(h.unsaved[0].made))
		}
	}
	s.SpoolBytes, s.LastSave, s.Connected = e.spoolBytes(), e.lastSave, e.connected()
	return s
}

// credentials returns what h presents to a server.
func (h *Host) credentials() *wire.Credentials {
	h.certify.Do(func() { h.certified = wire.AsEmitter(h.identity.Link(), h.identity.Enrollment) })
	return h.certified
}

func (h *Host) stream() chain.Stream {
	return chain.Stream{Host: h.identity.Enrollment.Host, Life: h.identity.Enrollment.Life}
}

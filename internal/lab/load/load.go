// Package load plays some of a workload's hosts through the public emitter
// package, and records what happens. The loop is open: entries come when they
// are due, however the earlier ones fare.
package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	watchEvery    = 100 * time.Millisecond
	lastSavesTake = 500 * time.Millisecond

	// See lookAtEmitters.
	lookEvery             = 500 * time.Millisecond
	longestWithoutBacklog = 2 * time.Second
)

// Tuning is how the emitters are set up. Zero leaves each to its default.
type Tuning struct {
	Linger time.Duration
	Buffer int64
	// Patience is how long to go on after the last arrival while nothing gets saved.
	Patience time.Duration
}

// Config says what to play.
type Config struct {
	Tuning
	Cluster    *cluster.Cluster
	Workload   *workload.Workload
	Hosts      []int
	Site       string // of these hosts, whose relays they prefer
	Faults     []int  // of the workload, that befall these hosts
	Records    string // a folder
	Part       string // names these hosts' records in it
	Buffered   bool   // as in record.Create
	Logger     *slog.Logger
	HostFaults workload.HostFaults // of these hosts; their clock follows them
	StopAt     time.Duration       // when to stop cleanly, if before the workload's end
	// Start returns time zero of the schedules. A first start calls it once
	// all hosts' checkpoints are saved. A part that has been started before
	// calls it at once, and leaves out what was due while it was dead.
	Start func() (time.Time, error)
}

type loader struct {
	Config
	plan     *workload.Plan
	record   *record.Writer
	heap     *heap
	machine  fillingMachine
	numbers  map[string]int // of the hosts, by name
	emitters []*emitter.Emitter
	start    atomic.Pointer[time.Time] // nil until it is known
	lastSave atomic.Int64              // Unix microseconds
	lag      atomic.Int64              // nanoseconds
}

// Run plays the hosts to the end of the workload, and stops their streams.
func Run(ctx context.Context, config Config) (err error) {
	l := &loader{Config: config, plan: config.Workload.Plan(), numbers: map[string]int{}}
	if len(l.Hosts) == 0 {
		return errors.New("this slice has no hosts: use fewer slices")
	}
	for _, host := range l.Hosts {
		l.numbers[workload.HostName(host)] = host
	}
	if l.Workload.HostsPerEmitter == 1 {
		l.setThreads()
	}
	if l.Workload.SharedChecks {
		chain.ShareChecks()
	}
	for _, i := range l.Faults {
		if fault := l.Workload.Faults[i]; fault.Do == workload.Full {
			l.machine.periods = append(l.machine.periods, fault.Period)
		}
	}
	starts, err := l.createRecord()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.record.Close()) }()
	begin, hosts, err := l.prepare(ctx, starts > 0)
	if err != nil {
		return err
	}
	l.machine.start.Store(&begin.Start)
	l.record.Begin(begin)
	stopWatching := l.watch(ctx, begin.Start)
	defer stopWatching()
	if err := l.generate(ctx, begin, hosts); err != nil {
		return err
	}
	if l.Workload.IsSpreadOut() && l.StopAt == 0 {
		cluster.Sleep(ctx, lastSavesTake) // a fleet does not stop all at once, and that must not delay the last entries
	}
	err = l.close(ctx)
	if err == nil || errors.Is(err, emitter.ErrUnsaved) {
		l.record.End(record.End{Stopped: err == nil, Time: time.Now()})
		return ctx.Err()
	}
	return err
}

// createRecord returns how often the part was started before.
func (l *loader) createRecord() (starts int, err error) {
	if err := os.MkdirAll(l.Records, 0o755); err != nil {
		return 0, err
	}
	for ; ; starts++ {
		if l.record, err = record.Create(record.Name(l.Records, l.Part, starts), l.Buffered); !errors.Is(err, os.ErrExist) {
			return starts, err
		}
	}
}

func (l *loader) prepare(ctx context.Context, again bool) (record.Begin, []*emitter.Host, error) {
	begin := record.Begin{Workload: l.Workload, Hosts: l.Hosts, Opened: time.Now()}
	if again {
		// The first checkpoint of this start needs the clock that the faults give it.
		start, err := l.Start()
		if err != nil {
			return begin, nil, err
		}
		l.start.Store(&start)
	}
	if err := l.open(ctx); err != nil {
		return begin, nil, err
	}
	var hosts []*emitter.Host
	for _, e := range l.emitters {
		if !again {
			if err := e.WaitOpened(ctx); err != nil {
				return begin, nil, fmt.Errorf("waiting for the first checkpoints to be saved: %w", err)
			}
		}
		for _, h := range e.Hosts() {
			hosts, begin.FirstSeqs = append(hosts, h), append(begin.FirstSeqs, h.FirstSeq())
		}
	}
	// A real emitter uses the same few pages again and again. The heap that whole emitters share here
	// takes seconds to touch, which is worth it only in a run that economizes on processors anyway.
	hasOwnHeap := l.Workload.LoadHeap > 0
	warmUp := !again && (l.Workload.HostsPerEmitter != 1 || l.Workload.SharedChecks || hasOwnHeap)
	if hasOwnHeap {
		l.heap = reserveHeap(l.Workload.LoadHeap)
	} else {
		l.heap = reserveHeap(usualHeap(len(hosts), len(l.emitters), l.rate()))
	}
	if warmUp {
		l.heap.touch()
	}
	begin.Emitters = len(l.emitters)
	if again {
		begin.Start = *l.start.Load()
		begin.From = max(time.Since(begin.Start), 1)
		return begin, hosts, nil
	}
	start, err := l.Start()
	if err != nil {
		return begin, nil, err
	}
	if warmUp && !hasOwnHeap {
		touchAgainBefore(ctx, start, l.heap.touch)
	}
	if late := time.Since(start); late > 0 {
		l.Logger.Warn("ready only after the start: the delay will count as time to saved", "late", late)
	}
	l.start.Store(&start)
	begin.Start = start
	return begin, hosts, nil
}

// wrongClock is the hosts' clock, as their faults set it.
func (l *loader) wrongClock() time.Time {
	now := time.Now()
	start := l.start.Load()
	if start == nil {
		return now
	}
	return now.Add(l.HostFaults.ClockOffset(now.Sub(*start)))
}

// hostsMachine returns the machine that the emitters run on.
func (l *loader) hostsMachine() machine.Machine {
	var m machine.Machine = machine.Real{}
	if len(l.machine.periods) > 0 {
		m = &l.machine
	}
	if l.Workload.LoadHeap > 0 {
		return unwipedMachine{m}
	}
	return m
}

func (l *loader) open(ctx context.Context) error {
	size := len(l.Hosts)
	if l.Workload.HostsPerEmitter > 0 {
		size = l.Workload.HostsPerEmitter
	}
	groups := slices.Collect(slices.Chunk(l.Hosts, size))
	l.emitters = make([]*emitter.Emitter, len(groups))
	return together(len(groups), func(i int) (err error) {
		config := emitter.Config{ClusterFile: l.Cluster.File(), Buffer: l.Buffer, Linger: l.Linger, Logger: l.Logger, OnSaved: l.saved, OnAck: l.acknowledged}
		config.Site = l.Site
		config.Machine = l.hostsMachine()
		if l.HostFaults.Has(workload.Clock) {
			config.Now = l.wrongClock
		}
		for _, host := range groups[i] {
			config.Identities = append(config.Identities, l.Cluster.Host(workload.HostName(host)))
		}
		l.emitters[i], err = emitter.Open(ctx, config)
		return err
	})
}

func (l *loader) saved(s emitter.Saved) {
	now := time.Now().UnixMicro()
	l.lastSave.Store(now)
	l.record.Saved(record.Saved{Host: l.numbers[s.Host.Name()], First: s.First, Count: s.Count, ReceiptHash: s.ReceiptHash, Time: now})
}

// An ackRoom is the memory in which one acknowledgment is put into the record's form. There are
// seven for each batch, and the lab's own garbage must not hold up the emitters.
type ackRoom struct {
	decoded  wire.Ack
	recorded record.Ack
}

var ackRooms = sync.Pool{New: func() any { return new(ackRoom) }}

func (l *loader) acknowledged(a emitter.Ack) {
	room := ackRooms.Get().(*ackRoom)
	defer ackRooms.Put(room)
	m := &room.decoded
	m.Read(codec.NewReader(a.Raw)) // what does not decode will not verify either

	leaves := room.recorded.Leaves[:0]
	for _, hash := range a.Hashes {
		leaves = append(leaves, hash)
	}
	proof := room.recorded.Proof[:0]
	for _, hash := range m.Proof {
		proof = append(proof, record.Hash(hash))
	}
	room.recorded = record.Ack{
		Server:         m.Commit.Server,
		Time:           m.Commit.Time,
		ClusterVersion: m.Commit.ClusterVersion,
		Size:           m.Commit.Size,
		Load:           m.Commit.Load,
		Keys:           record.Hash(m.Commit.Keys),
		Signature:      m.Commit.Signature[:],
		First:          m.First,
		Leaves:         leaves,
		Proof:          proof,
	}
	l.record.Ack(&room.recorded)
}

// watch flushes the record, minds the heap and notes the cost so far, until it is stopped. The
// cost has to be in the record because the process may not live to tell it.
func (l *loader) watch(ctx context.Context, start time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		cluster.Sleep(ctx, time.Until(start))
		before := usage().CPU
		var recovery record.Recovery
		var lookedAt time.Duration
		for going := true; going; {
			going = cluster.Sleep(ctx, watchEvery) == nil
			now := time.Since(start)
			isJudged := l.Workload.RecoveredBy > 0 && now < l.Workload.Duration.Duration()
			if isJudged && now-lookedAt >= lookEvery {
				lookedAt = now
				l.lookAtEmitters(&recovery, now)
			}
			u := usage()
			l.record.Usage(record.Usage{CPU: u.CPU - before, PeakRSS: u.PeakRSS, Lag: time.Duration(l.lag.Load()), Recovery: recovery})
			l.record.Flush()
			l.heap.follow()
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

// lookAtEmitters notes whether any emitter has a backlog, or is off its relays. One that has any
// connection to a server is, since those connections are what a large fleet must not keep.
func (l *loader) lookAtEmitters(recovery *record.Recovery, now time.Duration) {
	offRelays, direct := 0, 0
	for _, e := range l.emitters {
		s := e.Stats()
		if s.OldestUnsaved > longestWithoutBacklog {
			recovery.BehindUntil = now
		}
		if l.Workload.Relays > 0 && (s.Relay == "" || s.Connected > 0) {
			recovery.OffRelaysUntil = now
			offRelays++
		}
		if l.Workload.Relays > 0 && s.Relay == "" && s.Connected > 0 {
			direct++
		}
	}
	recovery.MostOffRelays = max(recovery.MostOffRelays, offRelays)
	recovery.MostDirect = max(recovery.MostDirect, direct)
}

func usage() record.Usage {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return record.Usage{CPU: time.Duration(u.Utime.Nano() + u.Stime.Nano()), PeakRSS: u.Maxrss << 10}
}

// close stops all streams, and gives up only once saves have stopped coming.
func (l *loader) close(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.lastSave.Store(time.Now().UnixMicro())
	go func() {
		defer cancel()
		for time.Since(time.UnixMicro(l.lastSave.Load())) < l.Patience && cluster.Sleep(ctx, watchEvery) == nil {
		}
	}()
	return together(len(l.emitters), func(i int) error { return l.emitters[i].Close(ctx) })
}

// together calls f for 0 to n-1 at once, and returns the first of the errors.
func together(n int, f func(i int) error) error {
	var group errgroup.Group
	for i := range n {
		group.Go(func() error { return f(i) })
	}
	return group.Wait()
}

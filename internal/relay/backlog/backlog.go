// Package backlog keeps, on a relay's disk, the shares of saved batches that a server has missed, and
// replays them when that server asks (R47). The server then catches up without any work of its peers.
//
// No promise rests on a backlog while at most three servers are faulty. The server checks all that it is replayed,
// and repairs from its peers whatever it is not. So the files are never synced, and none has a name: they end
// with the process, and there is no format to keep.
//
// But once four of a batch's seven signers are destroyed, only the shares in here can still save it. So a file is let go
// only when its server says that all of it is stored, when the retention has passed, or when room is short.
//
//	encoder.go   what the files have
//	queue.go     one server's files, and how far it has stored them
//	deliver.go   the connection on which it pulls
package backlog

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Source is the relay's fanout.
type Source interface {
	TakeMissed([]fanout.Missed) []fanout.Missed
	Stats() fanout.Stats
	Queue() time.Duration
}

// Config has what a Backlog is made of.
type Config struct {
	Dir   string
	Limit int64 // bytes, for all servers together

	Source      Source
	Machine     machine.Machine
	Cluster     func() *trust.Cluster
	Credentials *wire.Credentials
	Log         *slog.Logger
}

// A Backlog has a queue for each server.
type Backlog struct {
	config Config
	queues [disperse.Servers]queue

	replayed, dropped atomic.Uint64 // bytes
	unwritten         atomic.Uint64 // shares

	// Only the goroutine of Run uses these.
	encoders    [disperse.Servers]Encoder // of each queue's last file
	own         []fanout.Missed           // of one server
	block       []byte
	diskSize    int64
	mayWarnFrom time.Time
}

// New returns a backlog that is empty, and touches the disk only once a server misses something.
func New(config Config) *Backlog { return &Backlog{config: config} }

// CheckDir fails unless a backlog could be kept in a folder.
func CheckDir(disk durable.FS, dir string) error {
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	f, err := createFile(disk, dir)
	if err != nil {
		return err
	}
	return f.Close()
}

// Stats are a backlog's figures.
type Stats struct {
	Waiting [disperse.Servers]int64 // bytes that each server has yet to store
	// These count from the start.
	Replayed  uint64 // bytes
	Dropped   uint64 // bytes that were too old, or had to make room
	Unwritten uint64 // shares that the disk did not take
}

// Stats returns the present figures.
func (b *Backlog) Stats() Stats {
	stats := Stats{Replayed: b.replayed.Load(), Dropped: b.dropped.Load(), Unwritten: b.unwritten.Load()}
	for server := range b.queues {
		stats.Waiting[server] = b.queues[server].waiting()
	}
	return stats
}

// Run writes what the servers miss, and delivers it, until ctx ends.
func (b *Backlog) Run(ctx context.Context) {
	var couriers [disperse.Servers]courier
	var tasks sync.WaitGroup
	defer b.dropAll()
	defer tasks.Wait()

	tick := time.NewTicker(collectEvery)
	defer tick.Stop()
	var missed []fanout.Missed
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		missed = b.config.Source.TakeMissed(missed[:0])
		connected := b.config.Source.Stats().Connected
		expired := time.Now().Add(-b.config.Cluster().Retention()) // no cut reaches these files
		for server := range disperse.Servers {
			b.write(server, missed)
			b.dropped.Add(b.queues[server].dropBegunBefore(expired))
			b.review(ctx, &tasks, &couriers[server], server, connected.Has(server))
		}
		clear(missed)
	}
}

// write adds one server's shares of some batches to its queue.
func (b *Backlog) write(server int, missed []fanout.Missed) {
	own := b.own[:0]
	for _, m := range missed {
		if m.By.Has(server) {
			own = append(own, m)
		}
	}
	b.own = own
	defer clear(own)
	for len(own) > 0 {
		count := blockLength(own)
		if err := b.writeBlock(server, own[:count]); err != nil {
			b.unwritten.Add(uint64(len(own)))
			b.warn(err)
			return
		}
		own = own[count:]
	}
}

// writeBlock leaves no hole in a file. Each block builds on those before it, so after a failure the file takes no more.
func (b *Backlog) writeBlock(server int, missed []fanout.Missed) error {
	if err := b.makeRoom(); err != nil {
		return err
	}
	q := &b.queues[server]
	encoder := &b.encoders[server]
	f := q.beginWriting(b.fileSize(), b.config.Cluster().Retention()/partWritten)
	if f != nil && !encoder.HasSlotsFor(len(missed)) {
		q.endWriting(f, 0)
		f = nil
	}
	if f == nil {
		var err error
		f, err = createFile(b.config.Machine.Disk(), b.config.Dir)
		if err != nil {
			return err
		}
		*encoder = Encoder{Server: server}
		q.add(f)
	}

	b.block = encoder.AppendBlock(b.block[:0], missed)
	if _, err := f.WriteAt(b.block, f.size()); err != nil {
		q.endWriting(f, 0)
		q.removeIfEmpty(f)
		return err
	}
	q.endWriting(f, len(b.block))
	for b.size() > b.config.Limit {
		b.dropOldest()
	}
	return nil
}

func (b *Backlog) fileSize() int64 {
	return min(b.config.Limit/leastFiles, b.diskSize/leastFiles, largestFile)
}

func (b *Backlog) size() (bytes int64) {
	for server := range b.queues {
		bytes += b.queues[server].size()
	}
	return bytes
}

var errNoRoom = errors.New("less than a tenth of the disk is free")

// makeRoom comes before each block. It gives up old files while the disk is short of room, since others need that disk too.
func (b *Backlog) makeRoom() error {
	disk := b.config.Machine.Disk()
	if err := disk.MkdirAll(b.config.Dir); err != nil {
		return err
	}
	free, total, err := disk.Space(b.config.Dir)
	if err != nil {
		return err
	}
	if total == 0 {
		b.diskSize = math.MaxInt64 // the file system does not say, so only the limit counts
		return nil
	}
	b.diskSize = total
	const largestBlock = wire.MaxPortion
	lacking := total/partLeftFree + largestBlock - free
	for lacking > 0 && b.size() > 0 {
		lacking -= b.dropOldest()
	}
	if lacking > 0 {
		return errNoRoom
	}
	return nil
}

// dropOldest drops the oldest file of all, and returns its size.
func (b *Backlog) dropOldest() (freed int64) {
	var oldest *queue
	var oldestAt time.Time
	for server := range b.queues {
		q := &b.queues[server]
		begunAt, hasFile := q.oldest()
		if hasFile && (oldest == nil || begunAt.Before(oldestAt)) {
			oldest, oldestAt = q, begunAt
		}
	}
	if oldest == nil {
		return 0
	}
	freed, unstored := oldest.dropFirst()
	b.dropped.Add(uint64(unstored))
	return freed
}

func (b *Backlog) dropAll() {
	for server := range b.queues {
		unstored := b.queues[server].dropBegunBefore(time.Now().Add(time.Hour))
		if unstored > 0 {
			b.config.Log.Warn("a backlog ends with the relay, so its server has to catch up from its peers", "server", server, "bytes", unstored)
		}
	}
}

func (b *Backlog) warn(err error) {
	if time.Now().Before(b.mayWarnFrom) {
		return
	}
	b.mayWarnFrom = time.Now().Add(warnEvery)
	b.config.Log.Warn("cannot keep what a server has missed, so it will catch up from its peers, and more slowly: make room, or choose another --backlog-dir",
		"dir", b.config.Dir, "error", err)
}

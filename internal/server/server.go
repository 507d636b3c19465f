package server

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/repair"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Config describes a server. Cluster, Identity and Data are required.
type Config struct {
	Cluster     *trust.Cluster
	ClusterFile string // watched for newer versions, if set
	Identity    *identity.Identity
	Data        string
	// Limits are divided among the callers, the store and the rest; see budget.Divide.
	// The process's heap is not limited here, since it may hold several servers.
	Limits  budget.Limits
	Store   store.Options
	Now     func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Machine is the real one if nil. Store.FS, if set, stands in for its disk.
	Machine machine.Machine
}

// A Server is one of the ten.
type Server struct {
	stopwatch
	config      Config
	fs          durable.FS
	log         *slog.Logger
	index       int
	key         ed25519.PrivateKey
	credentials *wire.Credentials
	cluster     atomic.Pointer[trust.Cluster]
	news        *newsWatch

	lock      io.Closer
	folder    folderCheck
	store     *store.Store
	ledger    *ledger
	closings  closingTable
	committer *committer
	repairer  *repair.Repairer
	callers   callers
	counters  counters
	adopting  gate.Lock

	budget     *budget.Budget
	split      budget.Split
	passes     [disperse.Servers]atomic.Pointer[wire.Pass] // the good one of each peer, once it was shown
	complained atomic.Int64

	pacer              *budget.Pacer
	comparing, filling budget.Turn         // repair's turns with the pacer
	repairing          *semaphore.Weighted // room for repair in a commit

	ctx     context.Context // ends at Close, or with the error that the server died of
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	closing sync.Once
}

var errClosed = errors.New("the server is shutting down")

// Open takes over the data folder and starts to catch up.
func Open(c Config) (*Server, error) {
	if err := c.Identity.Expect(identity.Server); err != nil {
		return nil, err
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.Store.Now == nil {
		c.Store.Now = c.Now
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Store.Logger = cmp.Or(c.Store.Logger, c.Logger)
	c.Machine = machine.OrReal(c.Machine)
	c.Store.FS = cmp.Or(c.Store.FS, c.Machine.Disk())
	c.Limits.OpenFiles = cmp.Or(c.Limits.OpenFiles, defaultOpenFiles)
	c.Limits.Memory = cmp.Or(c.Limits.Memory, defaultMemory)
	c.Limits.Cores = cmp.Or(c.Limits.Cores, runtime.GOMAXPROCS(0))
	split := budget.Divide(c.Limits)
	c.Store.LogSize = cmp.Or(c.Store.LogSize, split.Log)
	c.Store.Backlog = cmp.Or(c.Store.Backlog, split.Backlog)
	c.Store.FanIn = cmp.Or(c.Store.FanIn, split.FanIn)
	c.Store.CatalogueCache = cmp.Or(c.Store.CatalogueCache, split.Cache)
	s := &Server{stopwatch: startStopwatch(), config: c, split: split, fs: c.Store.FS, log: c.Logger}
	s.counters.commits = newCommitHistogram()
	s.budget = budget.New(c.Limits, s.uptime)
	s.pacer, s.repairing = s.budget.Pacer(), semaphore.NewWeighted(maxQueuedRepair)
	s.callers.byKey = map[trust.Key]*caller{}
	if err := s.claimFolder(); err != nil {
		return nil, explainFullDisk(err, c.Data)
	}
	c.Store.Policy = s.Cluster()
	c.Store.HighestFloor = s.highestFloor
	var err error
	if s.store, err = store.Open(filepath.Join(c.Data, "store"), c.Store); err != nil {
		s.lock.Close()
		return nil, explainFullDisk(err, c.Data)
	}
	s.credentials = wire.AsServer(s.key)
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	s.committer = newCommitter(s, s.stopwatch, c.Machine)
	s.ledger = newLedger(s.store, s.committer, s.now)
	s.repairer = repair.New(repair.Config{
		Index:  s.index,
		Client: wire.NewClientOn(c.Machine, s.Cluster(), s.credentials),
		Holder: holder{s},
		Logger: s.log,
		Scale:  split.Repair,
	})
	s.news = newNewsWatch(s.askPeersForNews)
	s.running.Go(func() { s.news.run(s.ctx) })
	s.running.Go(s.committer.run)
	s.running.Go(func() { s.repairer.Run(s.ctx) })
	s.running.Go(s.keepHouse)
	if c.Metrics != nil {
		s.register(c.Metrics)
	}
	return s, nil
}

// keepHouse does what is due every second.
func (s *Server) keepHouse() {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	var watch fileWatch
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-tick.C:
			s.ledger.sweep()
			s.ledger.takeCensus(s.split.Ledger)
			s.checkFolder()
			s.reloadCluster(&watch)
		}
	}
}

// handle serves one connection from Welcome on.
func (s *Server) handle(tab *tab, conn *wire.Conn, who *wire.Caller) {
	v, err := s.admit(tab, conn, who)
	if err != nil {
		s.counters.strangers.Add(1)
		s.complain("connection refused", "from", conn.RemoteAddr(), "key", who.Key, "error", err)
		conn.SetWriteDeadline(time.Now().Add(stalledWriteTimeout))
		conn.Send(asWireError(err))
		return
	}
	defer s.callers.leave(v)
	cluster := s.Cluster()
	welcome := &wire.Welcome{State: s.repairer.State(), Version: cluster.Version}
	if cluster.Version > who.Version {
		welcome.Cluster = cluster.Marshal()
	}
	v.told.Store(cluster.Version)
	// A caller may claim an old version each time, to be sent the file again.
	err = v.account.Spend(tab.ctx, budget.Work(len(welcome.Cluster)))
	if err == nil {
		err = v.send(welcome)
	}
	if err == nil {
		err = s.converse(v)
	}
	s.log.Debug("connection ended", "from", conn.RemoteAddr(), "name", v.name, "error", err)
}

// converse serves offers or questions. A host may do either, and its first
// frame says which.
func (s *Server) converse(v *visit) error {
	v.conn.Limit = trust.MaxClusterSize
	for {
		f, err := v.receive()
		if err != nil {
			return err
		}
		if v.enrollment != nil && isOffer(f.Kind) {
			return s.takeOffers(v, f)
		}
		if err := s.answer(v, f); err != nil {
			return err
		}
	}
}

// fail stops the server for good.
func (s *Server) fail(err error) {
	s.log.Error("stopping", "error", err)
	s.stop(err)
}

func (s *Server) failure() error {
	if err := context.Cause(s.ctx); err != errClosed {
		return err
	}
	return nil
}

// Close stops the server and releases its data folder.
func (s *Server) Close() (err error) {
	s.closing.Do(func() {
		s.stop(errClosed)
		s.running.Wait()
		s.callers.wait()
		if err = errors.Join(s.store.Close(), s.lock.Close()); err != nil {
			err = fmt.Errorf("closing %s: %w", s.config.Data, err)
		}
	})
	return err
}

// Index returns the server's place in the cluster file.
func (s *Server) Index() int { return s.index }

// Address returns the server's address in the cluster file.
func (s *Server) Address() string { return s.Cluster().Servers[s.index].Address }

// Cluster returns the newest cluster file that the server has seen.
func (s *Server) Cluster() *trust.Cluster { return s.cluster.Load() }

// Status returns the server's view of itself.
func (s *Server) Status() wire.Status {
	status := s.repairer.Status()
	free, total := s.store.Space()
	status.ClusterVersion, status.Time = s.Cluster().Version, s.now()
	status.DiskFree, status.DiskTotal, status.DiskFull = uint64(free), uint64(total), s.store.Full()
	return status
}

func (s *Server) now() int64 { return s.config.Now().UnixMicro() }

func refuse(code wire.Code, format string, args ...any) *wire.Error {
	return &wire.Error{Code: code, Text: fmt.Sprintf(format, args...)}
}

func asWireError(err error) *wire.Error {
	if e, ok := errors.AsType[*wire.Error](err); ok {
		return e
	}
	if errors.Is(err, budget.ErrNoMemory) {
		return refuse(wire.CodeLater, "%v", err)
	}
	return refuse(wire.CodeFailed, "%v", err)
}

// Package voting carries out a server's part in agreement (R9). The ledger says what to vote
// for, package agree does the counting, and this one does the syncing, the sending and the asking.
//
//   - One goroutine syncs the ledger's new votes in groups, and only then has them echoed (sync.go, file.go, echo.go).
//   - The server keeps a link to each peer, on which it hears that peer's echoes (listen.go), and
//     each peer keeps one to it (speak.go).
//   - Where echoes are late, the peers are asked (ask.go).
//
// What is agreed goes back to the ledger, which stores it. The peers are then told so on the same
// links (stored.go), and the ledger has the receipts signed once six have said the same (R41).
package voting

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/detour"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Config gives a Voter all that it uses.
type Config struct {
	Index  int
	Ledger *ledger.Ledger
	Logger *slog.Logger
	Uptime func() time.Duration // the ledger's
	// BusyShare is as in commit.Config, but must not be nil.
	BusyShare func() float64

	// The file of votes is in the folder Data.
	FS   durable.FS
	Data string
	// NeedsFile reports whether there may be votes to write. Before the switch there are none (R37).
	NeedsFile func() bool

	// Client asks the peers, and has the cluster file by which links are made.
	Client      *wire.Client
	Router      *detour.Router
	Credentials *wire.Credentials
	// Memory is for the echoes of all peers together.
	Memory int64
	// Loads are exchanged along with the echoes.
	Loads *commit.Loads
	// OnReached, unless it is nil, is told of each peer to which a link has been made.
	OnReached func(peer int)

	// Failed is told if the disk fails.
	Failed func(error)
}

// A Voter has one server's votes synced, echoed and counted.
type Voter struct {
	config Config
	ledger *ledger.Ledger
	peers  disperse.Set

	file    *file         // only the goroutine that syncs uses it
	writing atomic.Uint64 // see Writing
	// hasFailed is about the last write to the file of votes.
	hasFailed atomic.Bool

	speakers *speakers
	redial   [disperse.Servers]chan struct{} // has an element if the peer has shown that it is up
	asking   chan struct{}                   // has an element if there may be something to ask about
	asked    atomic.Uint64

	mu    sync.Mutex
	clock clock
	count *agree.Count[ledger.Ballot]

	// These are on their way to the count.
	uncounted *uncountedFrames
	answered  atomic.Int64 // votes that questions have decided

	// Questions have a lock of their own, since they are many just when the count has most to do.
	inquiring     sync.Mutex
	inquirerClock clock
	inquirer      *agree.Inquirer[ledger.Ballot]
}

// Open reads the file of votes into the ledger, which must not have been offered anything yet.
func Open(config Config) (*Voter, error) {
	f, filed := openFile(config.FS, config.Data, config.Logger)
	if err := config.Ledger.LoadVotes(filed); err != nil {
		return nil, fmt.Errorf("%s: %w", f.path(f.current), err)
	}
	var salt [8]byte
	rand.Read(salt[:])
	room := min(maxEchoesOfPeer, int(config.Memory/disperse.Servers/echoMemory))
	v := &Voter{
		config:        config,
		ledger:        config.Ledger,
		peers:         disperse.Everyone.Without(config.Index),
		file:          f,
		speakers:      newSpeakers(),
		uncounted:     newUncountedFrames(),
		asking:        make(chan struct{}, 1),
		clock:         clock{lastRead: time.Now()},
		count:         agree.NewCount[ledger.Ballot](room, binary.BigEndian.Uint64(salt[:])),
		inquirerClock: clock{lastRead: time.Now()},
		inquirer:      agree.NewInquirer[ledger.Ballot](),
	}
	v.count.LifeOf = func(b ledger.Ballot) any { return b.Stream() }
	for peer := range v.peers.All() {
		v.redial[peer] = make(chan struct{}, 1)
	}
	return v, nil
}

// Run works until ctx ends.
func (v *Voter) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { v.ledger.RunStoring(ctx) })
	running.Go(func() { v.countFrames(ctx) })
	running.Go(func() { v.sayWhatIsStored(ctx) })
	running.Go(func() { v.askAboutLate(ctx) })
	for peer := range v.peers.All() {
		running.Go(func() { v.keepListening(ctx, peer) })
	}
	if err := v.syncVotes(ctx); err != nil && ctx.Err() == nil {
		v.config.Failed(err)
	}
}

// Hears returns the peers whose echoes reach the server.
func (v *Voter) Hears() disperse.Set {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.count.Hears(v.clock.now())
}

// IsNeeded reports whether there have been votes since the last call, with which fewer than seven peers have kept up.
func (v *Voter) IsNeeded() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	wereAny := v.count.Opened() > 0
	return v.count.TakePromptPeers().Len() < disperse.Quorum && wereAny
}

// Asked returns how many times a record has been asked about.
func (v *Voter) Asked() uint64 { return v.asked.Load() }

// Writing returns the number of the write to the file of votes that is under way, or zero if none is.
func (v *Voter) Writing() uint64 { return v.writing.Load() }

// CannotWrite reports whether the last write to the file of votes has failed. The server then echoes nothing.
func (v *Voter) CannotWrite() bool { return v.hasFailed.Load() }

// A clock says how old an echo may be. The monotonic clock stands still while a machine is suspended,
// so a leap of the wall clock counts too. That can only make an echo seem older than it is.
type clock struct {
	lastRead time.Time
	elapsed  time.Duration
}

func (c *clock) now() time.Duration {
	now := time.Now()
	c.elapsed += withLeap(now.Sub(c.lastRead), now.Round(0).Sub(c.lastRead.Round(0)))
	c.lastRead = now
	return c.elapsed
}

// withLeap returns the time that counts, given what has passed by the monotonic clock and by the wall clock.
func withLeap(monotonic, byWallClock time.Duration) time.Duration {
	leap := byWallClock - monotonic
	if leap <= leastLeap {
		return monotonic
	}
	return monotonic + min(leap, longestLeap)
}

// sleep waits for d, or until it is woken, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return false
	case <-timer.C:
	case <-wake:
	}
	return true
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

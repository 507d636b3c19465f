package budget

import "time"

// Nothing in this file is part of the protocol. journal/budgets.md has the
// measurements behind the values.

// Work is processor time. Its unit is what it takes to read one byte from the disk
// and send it, so a number of bytes served is also an amount of Work.
type Work int64

// About what one core gets through in that time.
const (
	Second      Work = 250 << 20
	Millisecond      = Second / 1000
	Microsecond      = Millisecond / 1000
)

// terms are what an account may use.
type terms struct {
	// It may spend burst at once, and rate each second, without waiting in a line.
	rate, burst Work
	// weight is how many hosts' worth of connections and memory it may hold before
	// it is as greedy as they are.
	weight int64
	// buffers is the most memory that it may hold, beyond that of its bare connections.
	buffers int64
	// It pays for so many handshakes at once, and for so many a second.
	handshakes, handshakesPerSecond float64
}

func (c Class) terms() terms {
	switch c {
	case Host:
		// It has buffers for the largest cluster file, which any identity may publish.
		return terms{
			rate: 2 * tabRate, burst: 2 * tabBurst,
			weight: 1, buffers: 6 << 20,
			handshakes: 8, handshakesPerSecond: 1,
		}
	case Investigator:
		// One rebuild keeps dozens of connections, and must find room on a server
		// that hosts have filled.
		return terms{
			rate: 100 * Millisecond, burst: 2 * Second,
			weight: 64, buffers: 1 << 40,
			handshakes: 512, handshakesPerSecond: 100,
		}
	case Watcher:
		// Its key is the easier one to steal, so it gives way to investigators when room runs short.
		lighter := Investigator.terms()
		lighter.weight /= 4
		return lighter
	case Peer:
		// The burst is for a peer that starts, and asks about every stream at once.
		return terms{
			rate: 100 * Millisecond, burst: 2 * Second,
			weight: 1, buffers: 96 << 20,
			handshakes: 256, handshakesPerSecond: 50,
		}
	case Relay:
		// This is for about four thousand hosts: their checkpoints after a restart, and from then
		// on their words, and the batches that another relay has brought first.
		return terms{
			rate: relayRate, burst: relayBurst,
			weight: 1024, buffers: 64 << 20,
			handshakes: 32, handshakesPerSecond: 4,
		}
	}
	return terms{weight: 1}
}

// A relay's processor time, and how many hosts it should be the first choice of.
const (
	relayRate     = 100 * Millisecond
	relayBurst    = 4 * Second
	hostsOfARelay = 1000
)

// A host's key gets this much more for each life that it carries, which is what a relay has
// for each of its hosts. It must be no more, since a hostile relay can pass its hosts' shares on
// under a stolen host's key. That key then gains only what the relay had anyway.
const (
	ratePerLife    = relayRate / hostsOfARelay
	burstPerLife   = relayBurst / hostsOfARelay
	buffersPerLife = 64 << 10
)

// One stream may use this much of its key's processor time before it waits in the hosts' line.
const (
	tabRate  = Millisecond
	tabBurst = 8 * Millisecond
)

// A life pays for so many live batches. A host cuts twelve a second by itself, and this
// leaves room for one that flushes as often as the servers commit.
const (
	coveredBatchesPerSecond = 250
	coveredBatchesAtOnce    = 2 * coveredBatchesPerSecond
)

// Connections.
const (
	maxConnectionsByHost         = 512
	maxConnectionsByInvestigator = 4096 // one grant may be at work on many machines
	maxConnectionsByRelay        = 16
	maxConnectionsByPeer         = 128
	peerCount                    = 9

	// ownFiles is what the server may need itself: 256 files for the store's readers,
	// 512 for its catalogue, 64 connections to each peer, and a few more.
	ownFiles = 1400
	// strangerFiles is kept for handshakes however many callers are admitted, so
	// that a peer can come in, and the surplus can be told why it cannot.
	strangerFiles = 1000
	// investigatorFiles lets a rebuild begin on a full server without evicting a host.
	investigatorFiles = 128
	// relayFiles keeps that many relays connected to a server that hosts have filled.
	relayFiles = 100

	acceptRetry = 100 * time.Millisecond

	// fewSilent is how many silent connections an address may have, and be no greedier than
	// one that has a single one. A rebuild opens several at once.
	fewSilent = 16
)

// What a connection costs, in bytes. The price is flat, and is the most that it can keep while
// it does nothing: TLS never gives back a buffer, so one busy moment takes it there for good.
const (
	// includedBuffers is the part of the price that is for small frames and a few checkpoints.
	// Only what a connection holds beyond that is charged, and it soon gives that back.
	includedBuffers = 16 << 10
	// A stranger has a goroutine's stack, and what TLS collects of one handshake.
	strangerMemory = 48<<10 + includedBuffers
	// Once it is admitted, TLS may also keep three of its largest records.
	admittedMemory = 80<<10 + includedBuffers

	// One part in so many of the hosts' memory is never given to bare connections, so that a
	// full server still takes large batches.
	keptForBuffers = 4
)

const (
	// MinMemory is the least that a server can work in.
	MinMemory = 512 << 20
	// MinOpenFiles is the least at which a large store is sure of its files.
	MinOpenFiles = 2 * ownFiles
)

// Lines.
const (
	// socketRead is one read of a socket.
	socketRead = 5 * Microsecond
	// handshakeWork is two key exchanges, a signature and the checks of two more.
	handshakeWork = 800 * Microsecond
	// passWork is one key exchange and the checks of two signatures.
	passWork = 250 * Microsecond
	// handshakesAhead is how far the line of unpaid handshakes may be ahead before
	// anyone waits. Honest callers have paid from their own accounts by then.
	handshakesAhead = 250 * time.Millisecond

	// Each line gets one core in so many, and never less than leastLine. So a fleet
	// that connects at once leaves half of the machine to those who are connected.
	coresPerHandshakeCore = 2
	coresPerPassCore      = 4
	coresPerUnpaidCore    = 16
	coresPerOverdraftCore = 16
	leastLine             = Second / 2

	// The most that is paid in one turn, since all others in the line wait it out.
	longestTurn      Work = 512 << 10
	longestOverdraft      = Millisecond
	// shortestWait saves sleeping for every small piece of work.
	shortestWait = 4 * time.Millisecond

	// peerReadRate bounds what one peer can make the server read in a second, even
	// when there is nothing else to do.
	peerReadRate Work = 400 << 20
	// maxReadsByCaller keeps a peer from filling the disk's queue, in which commits
	// would wait. Rates cannot, since the size of a read is known when it is done.
	// It is for each ReadKind.
	maxReadsByCaller = 4
	// keptReadsByCaller are beside those, for hosts that have no other read: see readPlaces.
	keptReadsByCaller = 2
	// The investigators share one more place for so many bytes of the server's memory. A read
	// of a loud host, or of a thief's fragments, takes up to a fifth of that.
	memoryPerSpareRead         = 32 << 20
	memoryPerWatchersSpareRead = 4 * memoryPerSpareRead
	// All grants together have one read under way for so many bytes. On the smallest server, that
	// is more than one grant can use.
	memoryPerGrantRead = 10 << 20
	// A grant that finds no place ends another's read only so often, and only one that has run so long.
	evictReadEvery      = 250 * time.Millisecond
	shortestEvictedRead = time.Second
)

// The pacer.
const (
	// leastRate is never withheld, or a server at full load could not catch up.
	// A large machine keeps one core in coresPerLeastCore, if that is more and the disk allows it.
	leastRate         = float64(Second / 8)
	coresPerLeastCore = 64
	// slowCommit is the wait for a commit above which everything else steps back.
	slowCommit = 25 * time.Millisecond
	// On a slower disk it is slowTimesUsual times the usual wait, up to alwaysSlowCommit. A commit
	// may have to wait for the sync before its own, so that has to be over two.
	slowTimesUsual      = 2.5
	alwaysSlowCommit    = 150 * time.Millisecond
	secondsToForgetBest = 1000

	paceEvery = 50 * time.Millisecond
	speedUp   = 1.2 // in each paceEvery
	slowDown  = 0.7
	// Without a live write for this long, nothing has to wait.
	liveLull   = 300 * time.Millisecond
	liveMemory = time.Second
	// From so many live bytes in that time, peers start slowly. They are about 20,000 entries of usual hosts.
	heavyLive = 4 << 20

	// backfillTimes is the Work of checking and storing a byte that an emitter resends.
	backfillTimes = 2
	// Backfill may be this many times the live bytes: a stall is then made up in a
	// fifth of its length, and the disk is not asked for all of it at once.
	backfillOfLive = 5
	minBackfill    = 16 << 20 // bytes a second
	maxKeptDelay   = time.Second
)

// Room in a commit, in bytes.
const (
	// smallQueue is what a life may bring between two commits without queueing for bulkRoom.
	smallQueue = 32 << 10
	// bulkRoom is shared by all who bring more. It bounds what floods, however many,
	// add to the commit that a quiet host waits for. Large commits widen it: see widenBulkRoom.
	bulkRoom = 4 << 20
)

// The disk.
const (
	// allowanceSlack is how much more than its burst a life may write, in seconds of
	// its rate. Offers that left the host evenly can arrive in a bunch.
	allowanceSlack = 5
	// burstNearlySpent is how few bytes of its burst are left to a life that counts as being at
	// its allowance. It is well above what an emitter keeps in reserve for its quiet inputs.
	burstNearlySpent = 64 << 20

	// What a life has written counts for half as much after this long. Space comes
	// back with expiry, in days. The backlog of logs is worked off in seconds.
	spaceHalfLife   = 24 * time.Hour
	backlogHalfLife = 20 * time.Second
	// Lives are held back once less than one part in so many is left.
	spaceIsShortAt   = 4
	backlogIsShortAt = 2
	refillIsShortAt  = 64

	// One part in so many of the backlog is kept from floods. A trickle is the bytes that
	// four average hosts put on one server's disk.
	keptForTrickles  = 4
	tricklePerSecond = 16 << 10
	trickleAtOnce    = 2 * tricklePerSecond
	// A life is quiet if it has lately written no more than this, which is what two average hosts have.
	quietBacklog = 256 << 10
)

// A Split says how a server's limits are divided.
type Split struct {
	// Connections and bytes.
	callers, guests, peers amounts
	investigators          amounts // the part of the guests' that hosts must leave free
	relays                 amounts // their reserve, beside the callers' part
	connectionsByPeer      int64
	whyNoConnections       error // names the limit that bounds the guests' connections

	// Heap is the limit to give the garbage collector. The rest of the memory is for
	// the program's code, and for the two logs that the store may be rewriting.
	Heap int64
	// Of the heap: what waits for a commit, the epochs in use, the catalogue's cache.
	Queued, Ledger, Cache int64
	// Waiting is for offers that are not agreed yet, and Echoes for what the peers say of those.
	Waiting, Echoes int64
	// Log is the size at which the store must begin a new log.
	Log int64
	// RetainsLogs says that the memory beside the heap has room for a third log.
	RetainsLogs bool
	// LogsAtOnce is how many logs the store may sort into one segment.
	LogsAtOnce int
	// Backlog is the bytes of logs that may wait to be rewritten, with their indexes in
	// memory. FanIn is how many segments are merged at once, each through a buffer.
	Backlog int64
	FanIn   int
	Moves   int // segments on their way to the remote store
	// Repair is the part that repair may have of what it would use on a large machine.
	Repair float64
}

const (
	// FleetMemory is enough for a server of 40,000 hosts, each with its own emitter.
	FleetMemory = 18 << 30
	// AmpleMemory also lets the store sort enough logs at once to need no merge. That saves it
	// a third of its writes and all of its reads: see journal/two-writes.md.
	AmpleMemory = FleetMemory + sortingMemory

	logsSortedAtOnce = 5
	sortingMemory    = 2 * (logsSortedAtOnce - 1) * (largestLog + largestLog/8)
	largestLog       = 512 << 20

	// repairMemory is what repair uses on a large machine.
	repairMemory = 512 << 20

	// fleetBacklog is a minute of the fleet's logs, since a virtual disk can be slow for half of that. Their indexes take at most an eighth as much memory.
	fleetBacklog = 16 << 30
)

// Divide splits the limits. The parts of the heap add up to no more than the heap, even when every one is used up.
func Divide(limits Limits) Split {
	files := int64(limits.OpenFiles)
	bytes, logsAtOnce := limits.Memory, 1
	if bytes >= AmpleMemory {
		bytes, logsAtOnce = bytes-sortingMemory, logsSortedAtOnce
	}
	s := Split{
		LogsAtOnce:        logsAtOnce,
		connectionsByPeer: min(maxConnectionsByPeer, max(8, files/8/peerCount)),
		Queued:            min(256<<20, bytes/64),
		Ledger:            bytes / 16,
		Waiting:           bytes / 16,
		Echoes:            bytes / 32,
		Cache:             min(128<<20, bytes/32),
		Backlog:           min(4<<30, bytes/2),
		FanIn:             int(min(64, bytes/(32<<20))),
		Moves:             int(min(4, 1+bytes/(2<<30))),
		Log:               max(min(256<<20, bytes/16), min(largestLog, bytes/32)),
	}
	if logsAtOnce > 1 {
		s.Backlog = fleetBacklog
	}

	const programMemory = 48 << 20
	logsBeingRewritten := 2 * (s.Log + s.Log/8)
	slack := bytes / 16
	s.RetainsLogs = slack >= 2*s.Log
	s.Heap = bytes - logsBeingRewritten - programMemory - slack

	s.peers = amounts{connections: peerCount * s.connectionsByPeer, memory: min(1<<30, bytes*3/32)}
	s.relays = amounts{connections: min(relayFiles, files/128), memory: bytes / 16}
	filesLeft := files - min(ownFiles, files/2) - s.peers[connections] - s.relays[connections]
	s.callers = amounts{connections: max(2, filesLeft), memory: bytes*3/8 - 64<<20}
	s.guests = amounts{
		connections: s.callers[connections] - min(strangerFiles, (s.callers[connections]+3)/4),
		memory:      s.callers[memory] * 7 / 8,
	}
	s.investigators = amounts{connections: min(investigatorFiles, s.guests[connections]/8), memory: s.guests[memory] / 8}

	// Repair only gets slower with less memory, so it has what the other parts leave.
	leftForRepair := s.Heap - s.Queued - s.Ledger - s.Waiting - s.Echoes - s.Cache - s.peers[memory] - s.relays[memory] - s.callers[memory]
	s.Repair = min(1, float64(leftForRepair)/repairMemory, float64(s.connectionsByPeer)/maxConnectionsByPeer)

	s.whyNoConnections = ErrNoConnections
	hostsMemory := s.guests[memory] - s.investigators[memory]
	hostsThatFit := (hostsMemory - hostsMemory/keptForBuffers) / admittedMemory
	if hostsThatFit < s.Hosts() {
		s.guests[connections] = hostsThatFit + s.investigators[connections]
		s.whyNoConnections = ErrNoMemory
	}
	return s
}

// roomOfHosts returns how far hosts may fill the guests' pool.
func (s *Split) roomOfHosts() amounts {
	room := s.guests
	for r := range resources {
		room[r] -= s.investigators[r]
	}
	return room
}

// Hosts returns how many emitters fit, if each has one connection.
func (s Split) Hosts() int64 { return s.guests[connections] - s.investigators[connections] }

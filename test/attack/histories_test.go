//go:build slow

package attack

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This plays random histories of the write path alone, and knows nothing of how a server keeps its state.
// Copies of a few hosts fork again and again. Two relays offer new and old records in any order to any servers,
// while liars vouch for everything, thieves fill the waiting room, and servers lose their power or their disks.

var (
	firstHistory = flag.Uint64("first-history", 1, "the seed of the first random history")
	histories    = flag.Uint64("histories", 2, "how many random histories to play")
)

func TestNoHistoryOfOffersGetsRivalsStoredOrAFalseReceipt(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			liars := accomplices
			if seed%2 == 0 {
				liars = servers(0, 1) // which leaves room for a lost disk
			}
			onSimulatedTime(t, marked, liars, func(t *testing.T, s *site) {
				h := newHistory(t, s, liars, seed)
				for step := range 250 {
					h.step()
					if step == 200 {
						h.flood()
					}
				}
				h.judge()
			})
		})
	}
}

type history struct {
	*site
	t      *testing.T
	random *rand.Rand
	honest disperse.Set
	// refilling has the server that has lost its disk and is not green yet, if there is one.
	refilling disperse.Set

	lives  [][]*host // each with all its copies; the first two are never copied
	relays [2]*looseRelay

	mu          sync.Mutex
	disks       [disperse.Servers]*faultfs.FS
	checkpoints map[*chain.Checkpoint]*part
	signers     map[*part]disperse.Set // the honest ones
	stored      map[*part]bool         // seen on an honest server at any time
	refusals    map[string]int
}

func newHistory(t *testing.T, s *site, liars disperse.Set, seed uint64) *history {
	h := &history{site: s, t: t, random: rand.New(rand.NewPCG(seed, 0)), honest: everyone &^ liars,
		checkpoints: map[*chain.Checkpoint]*part{}, signers: map[*part]disperse.Set{}, stored: map[*part]bool{}, refusals: map[string]int{}}
	s.limits = budget.Limits{Memory: budget.MinMemory}
	s.startAll(t)
	h.noteDisks()
	for range 8 {
		life := s.host("forked")
		life.says = h.randomText
		h.lives = append(h.lives, []*host{life})
		h.begin(life)
	}
	for i := range h.relays {
		_, key, err := ed25519.GenerateKey(nil)
		check(t, err)
		name := unique("relay")
		s.amend(t, everyone, func(c *trust.Cluster) {
			c.Relays = append(c.Relays, trust.Relay{Name: name, Address: name + ":7000", Site: "site-0", Key: trust.PublicKey(key)})
		})
		h.relays[i] = &looseRelay{history: h, key: key}
	}
	s.tellPeers(liars, "", agreesToAll)
	return h
}

// randomText makes each share unlike all others. One entry in twenty is large.
func (h *history) randomText(uint64) string {
	repeats := 4
	if h.random.IntN(20) == 0 {
		repeats = h.random.IntN(4000)
	}
	return strings.Repeat(fmt.Sprintf("%016x", h.random.Uint64()), 4+repeats)
}

func (h *history) noteDisks() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.disks {
		h.disks[i] = h.machines[i].(*pipes.Machine).FS
	}
}

func (h *history) begin(writer *host) {
	p := writer.begin()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.checkpoints[p.checkpoint] = p
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (h *history) step() {
	switch roll := h.random.IntN(100); {
	case roll < 8:
		h.fork()
	case roll < 50:
		h.offerNew()
	case roll < 68:
		h.offerOld()
	case roll < 74:
		h.offerAll(pick(h.random, pick(h.random, h.lives...)...))
	case roll < 80:
		h.tellPeers(everyone&^h.honest, "", pick(h.random, agreesToAll, agreesOnlyFor(h.someServers()),
			&hostile.Story{Votes: hostile.ToAll(hostile.ClaimAtOnce)}))
	case roll < 84:
		h.crash()
	case roll < 85:
		h.replaceDisk()
	case roll < 88:
		pick(h.random, h.relays[:]...).hangUp(h.someServers())
	case roll < 89:
		time.Sleep(100 * time.Second) // idle epochs leave the servers' memory
	case roll < 92:
		time.Sleep(time.Duration(h.random.IntN(12_000)) * time.Millisecond)
	}
	time.Sleep(time.Duration(h.random.IntN(pick(h.random, 1, 10, 40, 400))) * time.Millisecond)
}

// someServers is often just enough, or just too few, to agree with the liars.
func (h *history) someServers() (some disperse.Set) {
	count := pick(h.random, 1, 3, 3, 4, 4, 5, 7, 8)
	for _, server := range h.random.Perm(disperse.Servers) {
		if h.honest.Has(server) && some.Len() < count {
			some = some.With(server)
		}
	}
	if h.random.IntN(3) > 0 {
		some |= everyone &^ h.honest
	}
	return some
}

// fork has two copies of a life seal rivals, and offers each to some servers.
func (h *history) fork() {
	life := 2 + h.random.IntN(len(h.lives)-2)
	one := pick(h.random, h.lives[life]...)
	other := one.clone(h.t)
	h.lives[life] = append(h.lives[life], other)
	first := h.someServers() & h.honest
	pick(h.random, h.relays[:]...).send(everyone&^h.honest|first, h.seal(one)...)
	pick(h.random, h.relays[:]...).send(everyone&^first, h.seal(other)...)
}

// seal adds a batch, or an epoch after a turn or a crash, or many batches.
func (h *history) seal(writer *host) []*part {
	before := len(writer.parts)
	switch h.random.IntN(12) {
	case 0:
		writer.batch(1, chain.Turn)
		h.begin(writer)
	case 1:
		h.begin(writer)
	case 2:
		for range h.random.IntN(40) {
			writer.batch(1, chain.More)
		}
	}
	writer.batch(1+h.random.IntN(3), chain.More)
	return writer.parts[before:]
}

func (h *history) offerNew() {
	var parts []*part
	for range 1 + h.random.IntN(5) {
		parts = append(parts, h.seal(pick(h.random, pick(h.random, h.lives...)...))...)
	}
	pick(h.random, h.relays[:]...).send(pick(h.random, everyone, everyone, h.someServers()), parts...)
}

func (h *history) offerOld() {
	var parts []*part
	for range 1 + h.random.IntN(12) {
		writer := pick(h.random, pick(h.random, h.lives...)...)
		recent := min(len(writer.parts), pick(h.random, 2, 8, 1000))
		parts = append(parts, writer.parts[len(writer.parts)-1-h.random.IntN(recent)])
	}
	pick(h.random, h.relays[:]...).send(pick(h.random, everyone, h.someServers()), parts...)
}

func (h *history) offerAll(writer *host) {
	pick(h.random, h.relays[:]...).send(everyone, writer.parts...)
}

// flood offers three servers more than their waiting rooms hold, so that the life with the most has to give way.
// The other servers get that life's records only afterwards.
func (h *history) flood() {
	var three disperse.Set
	for three.Len() < 3 {
		three = three.With(3 + h.random.IntN(7))
	}
	large := func(writer *host, count int) (parts []*part) {
		for range count {
			entry := make([]byte, 1_000_000)
			parts = append(parts, &part{checkpoint: writer.Epoch.Checkpoint, batch: writer.Batch(chain.More, entry, entry)})
		}
		return parts
	}
	victim := h.lives[1][0]
	victims := large(victim, 6)
	victim.parts = append(victim.parts, victims...)
	oneByOne := func(r *looseRelay, to disperse.Set, parts []*part) {
		for _, p := range parts {
			r.send(to, p)
		}
	}
	oneByOne(h.relays[0], three, victims)
	for range 45 {
		thief := h.host("stolen")
		thief.begin()
		oneByOne(h.relays[0], three, large(thief, 2))
	}
	oneByOne(h.relays[1], everyone&^three, victims)
}

func (h *history) crash() {
	which := pick(h.random, h.someServers(), h.someServers(), everyone) & h.honest
	h.isCrashing.Store(true)
	defer h.isCrashing.Store(false)
	var left [disperse.Servers]*faultfs.FS
	for i := range which.All() {
		if h.random.IntN(4) == 0 {
			left[i] = h.disks[i].Kill()
		} else {
			left[i] = h.disks[i].Crash(pick(h.random, faultfs.Losses...), h.random.Uint64())
		}
	}
	h.stop(which)
	for i := range which.All() {
		h.machines[i].(*pipes.Machine).FS = left[i]
	}
	h.noteDisks()
	h.start(h.t, which)
	time.Sleep(pick(h.random, 0, 2*time.Second, 15*time.Second))
}

// replaceDisk keeps within the margin.
func (h *history) replaceDisk() {
	if h.honest.Len() == disperse.Quorum {
		return
	}
	if h.areGreen(h.refilling) {
		h.refilling = servers(3 + h.random.IntN(7))
	}
	for server := range h.refilling.All() {
		h.look(server)
		h.wipe(h.t, server)
		h.noteDisks()
	}
}

// look notes what a server has stored, and checks that each share is the very one that was offered.
func (h *history) look(server int) (held map[*part]bool) {
	held = map[*part]bool{}
	for _, copies := range h.lives {
		offered := map[string]*part{}
		for _, writer := range copies {
			for _, p := range writer.parts {
				offered[p.storedAs(server)] = p
			}
		}
		stream := copies[0].Stream()
		var found []string
		for _, c := range h.site.checkpoints(h.t, server, stream) {
			found = append(found, string(c.Append(nil)))
		}
		for _, share := range h.shares(h.t, server, stream) {
			found = append(found, string(append(share.Append(nil), share.Data...)))
		}
		for _, record := range found {
			p := offered[record]
			if p == nil {
				h.t.Fatalf("server %d has a record of %v that nobody has offered", server, stream)
			}
			held[p] = true
			h.stored[p] = true
		}
	}
	return held
}

func (p *part) storedAs(server int) string {
	if p.batch == nil {
		return string(p.checkpoint.Append(nil))
	}
	share := fixture.ShareOf(p.batch, server)
	return string(append(share.Append(nil), share.Data...))
}

func (p *part) vote() agree.Vote {
	if p.batch == nil {
		return agree.ForCheckpoint(p.checkpoint)
	}
	return agree.ForBatch(p.checkpoint.Stream(), p.checkpoint.Epoch, &p.batch.SignedHeader)
}

func (p *part) String() string { return fmt.Sprint(p.checkpoint.Stream(), " at ", p.vote().Position) }

// noteReceipt checks it against the disks (promises 5 and 69). The caller holds the lock.
func (h *history) noteReceipt(server int, p *part) {
	if !h.honest.Has(server) || h.signers[p].Has(server) {
		return
	}
	isSynced := func(at int) bool {
		if p.batch == nil {
			return h.disks[at].HasSynced(p.checkpoint.Signature[:])
		}
		return h.disks[at].HasSynced(p.batch.Codeword.Share(at))
	}
	if !isSynced(server) {
		h.t.Errorf("server %d has signed for %v, and has not synced it", server, p)
	}
	if h.signers[p] == 0 {
		holders := slices.DeleteFunc(slices.Collect(h.honest.All()), func(at int) bool { return !isSynced(at) })
		if len(holders) < disperse.Needed {
			h.t.Errorf("server %d has signed for %v, which only %v have synced", server, p, holders)
		}
	}
	h.signers[p] = h.signers[p].With(server)
}

// judge first has the hosts that were never copied offer all that they have, until it is saved.
func (h *history) judge() {
	h.tellPeers(everyone&^h.honest, "", nil)
	for _, copies := range h.lives[:2] {
		for round := 0; ; round++ {
			h.mu.Lock()
			unsaved := slices.DeleteFunc(slices.Clone(copies[0].parts), func(p *part) bool { return h.signers[p] == h.honest })
			h.mu.Unlock()
			if len(unsaved) == 0 {
				break
			}
			if round == 20 {
				h.t.Fatalf("%d records of an honest host stay unsaved, from %v on; refusals: %v", len(unsaved), unsaved[0], h.refusals)
			}
			h.relays[1].send(everyone, unsaved...)
			time.Sleep(6 * time.Second)
		}
	}
	for _, r := range h.relays {
		r.hangUp(everyone)
	}
	time.Sleep(30 * time.Second)

	h.mu.Lock()
	defer h.mu.Unlock()
	for server := range h.honest.All() {
		held := h.look(server)
		for p, signers := range h.signers {
			isLost := signers.Has(server) && !held[p] && !strings.HasPrefix(p.checkpoint.Stream().Host, "stolen")
			if isLost {
				h.t.Errorf("server %d has signed for %v, and lacks it", server, p)
			}
		}
	}
	byLife := map[chain.Stream][]agree.Vote{}
	for p := range h.stored {
		vote := p.vote()
		for _, other := range byLife[vote.Stream] {
			if agree.Rivals(&vote, &other) {
				h.t.Fatalf("honest servers have stored %v, and its rival at %v", p, other.Position)
			}
		}
		byLife[vote.Stream] = append(byLife[vote.Stream], vote)
	}
	h.t.Logf("%d records are stored, and %d signed for; refusals: %v", len(h.stored), len(h.signers), h.refusals)
}

// A looseRelay is a packer that puts up with lost connections, and never offers anything again by itself.
type looseRelay struct {
	*history
	key   ed25519.PrivateKey
	lines [disperse.Servers]*line // guarded by the history's lock
}

func (r *looseRelay) hangUp(on disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for server := range on.All() {
		if l := r.lines[server]; l != nil {
			l.conn.Close()
			r.lines[server] = nil
		}
	}
}

// lineTo returns nil if the server cannot be reached.
func (r *looseRelay) lineTo(server int) *line {
	r.mu.Lock()
	l := r.lines[server]
	r.mu.Unlock()
	if l != nil {
		return l
	}
	conn, _, err := wire.DialFrom(r.t.Context(), r.office, r.Cluster, server, wire.AsRelay(r.key))
	if err != nil {
		return nil
	}
	l = &line{conn: conn, bound: map[chain.Hash]bool{}, open: map[uint64]*part{}}
	r.mu.Lock()
	r.lines[server] = l
	r.mu.Unlock()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		r.read(server, l)
	}()
	r.t.Cleanup(func() {
		conn.Close()
		<-ended
	})
	return l
}

// send offers batches in parcels, or now and then alone. Some places are bare at some servers.
func (r *looseRelay) send(to disperse.Set, parts ...*part) {
	batches := slices.DeleteFunc(slices.Clone(parts), func(p *part) bool { return p.batch == nil })
	isAlone := r.random.IntN(6) == 0
	leavesOut := r.random.IntN(6) == 0
	for server := range to.All() {
		l := r.lineTo(server)
		if l == nil {
			continue
		}
		for _, p := range parts {
			r.bind(l, p)
		}
		for _, some := range inParcels(batches) {
			var column []offers.Item
			for i, p := range some {
				it := offers.Item{Slot: l.slots.Of(p.batch.Checkpoint), Batch: p.batch}
				it.IsBare = leavesOut && !isAlone && i > 0 && r.random.IntN(3) == 0
				r.number(l, p, it.IsBare)
				column = append(column, it)
				if isAlone {
					l.conn.Queue(offers.Batches(it.Slot, wire.Live, server, p.batch))
				}
			}
			if !isAlone {
				l.conn.Queue(offers.Parcel(server, column...))
			}
		}
		l.conn.Flush() // the reader finds a lost connection
	}
}

// inParcels divides batches so that each column fits into a frame.
func inParcels(batches []*part) (parcels [][]*part) {
	size := 0
	for _, p := range batches {
		share := len(p.batch.Codeword.Share(0))
		last := len(parcels) - 1
		if last < 0 || len(parcels[last]) == parcel.MaxItems || size+share > wire.MaxOffer/2 {
			parcels = append(parcels, nil)
			last++
			size = 0
		}
		parcels[last] = append(parcels[last], p)
		size += share
	}
	return parcels
}

// bind offers a part's checkpoint, unless the part is a batch and the connection has that.
func (r *looseRelay) bind(l *line, p *part) {
	hash := p.checkpoint.Hash()
	r.mu.Lock()
	wasBound := l.bound[hash]
	l.bound[hash] = true
	own := r.history.checkpoints[p.checkpoint]
	r.mu.Unlock()
	if wasBound && p.batch != nil {
		return
	}
	if own == nil {
		own = &part{checkpoint: p.checkpoint}
	}
	r.number(l, own, false)
	l.conn.Queue(offers.Checkpoint(l.slots.Of(hash), wire.Live, p.checkpoint))
}

func (r *looseRelay) number(l *line, p *part, isBare bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !isBare {
		l.open[l.nextID] = p
	}
	l.nextID++
}

func (r *looseRelay) read(server int, l *line) {
	for {
		frame, err := l.conn.Receive()
		r.mu.Lock()
		if err != nil {
			if r.lines[server] == l {
				r.lines[server] = nil
			}
			r.mu.Unlock()
			return
		}
		r.take(server, l, frame)
		r.mu.Unlock()
	}
}

func (r *looseRelay) take(server int, l *line, frame wire.Frame) {
	answered := func(id uint64) *part {
		p := l.open[id]
		if p == nil {
			r.t.Errorf("server %d answers request %d, which is not open", server, id)
		}
		delete(l.open, id)
		return p
	}
	var refusal wire.Refusal
	if frame.Kind == wire.KindRefusal && frame.Decode(&refusal) == nil {
		r.refusals[fmt.Sprintf("%.40s", strings.TrimRight(refusal.Reason.Text, "0123456789"))]++
		if p := answered(refusal.ID); p != nil {
			delete(l.bound, p.checkpoint.Hash())
		}
	}
	receipts := offers.ReceiptsIn(frame)
	if receipts == nil {
		return
	}
	var hashes []chain.Hash
	for _, id := range receipts.IDs {
		p := answered(id)
		if p == nil {
			return
		}
		hashes = append(hashes, p.receiptHash())
		r.noteReceipt(server, p)
	}
	tree, ok := merkle.Extend(int(receipts.Commit.Size), receipts.First, receipts.Leaves(hashes), receipts.Proof)
	if !ok || !receipts.Commit.Verify(r.Cluster, 1, tree.Root()) {
		r.t.Errorf("server %d has not signed for just the requests %v, and zeros", server, receipts.IDs)
	}
}

// Package refill tests what servers get back after a loss, and when they stop being faults (R16, R36).
// It runs ten real servers with the real probation, on a simulated clock.
package refill

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const everyone = disperse.Everyone

func servers(indexes ...int) (set disperse.Set) {
	for _, i := range indexes {
		set = set.With(i)
	}
	return set
}

// A site is ten servers, between which a test can cut links.
type site struct {
	*fixture.World
	t         *testing.T
	network   pipes.Network
	addresses []string
	outside   *pipes.Machine // of hosts and investigators, which reach all servers
	nodes     [disperse.Servers]*node
	probation time.Duration // of the servers that are started from now on

	mu      sync.Mutex
	isCut   map[link]bool
	conns   map[link][]net.Conn
	stories [disperse.Servers]*hostile.Story
}

// A link is from a caller to a server.
type link struct{ from, to int }

// A node is a server's machine.
type node struct {
	*pipes.Machine
	site   *site
	index  int
	server *server.Server
	stop   func() // nil while it is down
	log    logBook
}

// A logBook keeps what a server has logged.
type logBook struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *logBook) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

// hasLine reports whether one line has all of some words.
func (l *logBook) hasLine(words ...string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for line := range strings.Lines(l.text.String()) {
		isMissing := func(word string) bool { return !strings.Contains(line, word) }
		if !slices.ContainsFunc(words, isMissing) {
			return true
		}
	}
	return false
}

// onSite runs a test on ten servers whose first probation is over.
func onSite(t *testing.T, test func(*testing.T, *site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &site{t: t, isCut: map[link]bool{}, conns: map[link][]net.Conn{}}
		s.outside = s.network.NewMachine()
		for i := range s.nodes {
			s.addresses = append(s.addresses, fmt.Sprintf("10.0.0.%d:7400", i+1))
			s.nodes[i] = &node{Machine: s.network.NewMachine(), site: s, index: i}
		}
		s.World = fixture.New(s.addresses...)
		t.Cleanup(func() {
			s.stop(everyone)
			time.Sleep(time.Minute) // for whatever is winding down
		})
		s.probation = time.Nanosecond // nothing has been said that could still count
		s.start(everyone)
		s.awaitWhole(everyone)
		s.probation = 0 // the default
		test(t, s)
	})
}

func (n *node) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	s := n.site
	l := link{from: n.index, to: slices.Index(s.addresses, address)}
	if s.cuts(l) {
		return nil, syscall.EHOSTUNREACH
	}
	conn, err := n.Machine.Dial(ctx, dialer, address)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isCut[l] { // meanwhile
		conn.Close()
	}
	s.conns[l] = append(s.conns[l], conn)
	return conn, nil
}

func (s *site) cuts(l link) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isCut[l]
}

// deafen keeps some servers from calling some others, and so from hearing anything of them.
func (s *site) deafen(callers, to disperse.Set) { s.setLinks(callers, to, true) }

// letHear undoes that.
func (s *site) letHear(callers, to disperse.Set) { s.setLinks(callers, to, false) }

func (s *site) setLinks(callers, called disperse.Set, isCut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for from := range callers.All() {
		for to := range called.All() {
			l := link{from: from, to: to}
			s.isCut[l] = isCut
			if !isCut {
				continue
			}
			for _, conn := range s.conns[l] {
				conn.Close()
			}
			delete(s.conns, l)
		}
	}
}

// tell has some servers tell a story from now on, or the truth if it is nil.
func (s *site) tell(liars disperse.Set, story *hostile.Story) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range liars.All() {
		s.stories[i] = story
	}
}

// silentAbout is the story of a server that tells the truth, but never answers one kind of question.
func silentAbout(kind wire.Kind) *hostile.Story {
	return &hostile.Story{Honest: true, Manner: func(question wire.Kind) hostile.Manner {
		if question == kind {
			return hostile.Silent
		}
		return hostile.Prompt
	}}
}

func (n *node) story(*wire.Caller, string) *hostile.Story {
	n.site.mu.Lock()
	defer n.site.mu.Unlock()
	return n.site.stories[n.index]
}

func (s *site) start(some disperse.Set) { s.startBehind(some, false) }

// takeOver restarts some servers behind fronts, so that they can be given stories to tell.
func (s *site) takeOver(some disperse.Set) {
	s.stop(some)
	s.startBehind(some, true)
}

func (s *site) startBehind(some disperse.Set, hasFront bool) {
	s.t.Helper()
	for i := range some.All() {
		n := s.nodes[i]
		log := slog.New(slog.NewTextHandler(&n.log, nil))
		opened, err := server.Open(server.Config{Cluster: s.Cluster, Identity: s.Servers[i], Data: "/data", Logger: log, Machine: n, Probation: s.probation})
		if err != nil {
			s.t.Fatal(err)
		}
		serve := opened.Serve
		if hasFront {
			serve = hostile.NewFront(opened, s.Servers[i], new(hostile.Ring), n.story).Serve
		}
		ctx, cancel := context.WithCancel(context.Background())
		listener := s.network.Listen(s.addresses[i])
		var serving sync.WaitGroup
		serving.Go(func() { _ = serve(ctx, listener) }) // it ends with an error when it is stopped
		n.server = opened
		n.stop = func() {
			cancel()
			listener.Close()
			serving.Wait()
			opened.Close()
		}
	}
}

func (s *site) stop(some disperse.Set) {
	for i := range some.All() {
		if n := s.nodes[i]; n.stop != nil {
			n.stop()
			n.stop = nil
		}
	}
}

// replaceDisks starts some servers again with empty disks.
func (s *site) replaceDisks(some disperse.Set) {
	s.stop(some)
	for i := range some.All() {
		s.nodes[i].FS = faultfs.New()
	}
	s.start(some)
}

func (s *site) status(i int) wire.Status { return s.nodes[i].server.Status() }

// isWhole is what an operator waits for before touching the next server.
func (s *site) isWhole(i int) bool {
	status := s.status(i)
	return status.State == chain.Ready && status.BehindEntries == 0 && status.Unsettled == 0
}

// within reports whether something comes true within some time.
func within(d time.Duration, isTrue func() bool) bool {
	for end := time.Now().Add(d); !isTrue(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func (s *site) awaitWhole(some disperse.Set) {
	s.t.Helper()
	for i := range some.All() {
		if !within(3*quorum.Probation, func() bool { return s.isWhole(i) }) {
			s.t.Fatalf("server %d never becomes whole: %+v", i, s.status(i))
		}
	}
}

// offer sends a checkpoint and some of its batches to some servers at once. It returns
// those that have given a receipt for each within a few seconds.
func (s *site) offer(h *fixture.Host, to disperse.Set, c *chain.Checkpoint, batches ...*chain.Batch) (signers disperse.Set) {
	var hasSigned [disperse.Servers]bool
	var offering sync.WaitGroup
	for i := range to.All() {
		offering.Go(func() { hasSigned[i] = s.offerTo(h, i, c, batches) })
	}
	offering.Wait()
	for i := range to.All() {
		if hasSigned[i] {
			signers = signers.With(i)
		}
	}
	return signers
}

func (s *site) offerTo(h *fixture.Host, i int, c *chain.Checkpoint, batches []*chain.Batch) (hasSigned bool) {
	conn, _, err := wire.DialFrom(s.t.Context(), s.outside, s.Cluster, i, wire.AsEmitter(h.Key, h.Enrollment))
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	messages := []wire.Message{offers.Checkpoint(0, wire.Urgent, c)}
	for some := range slices.Chunk(batches, 64) {
		messages = append(messages, offers.Batches(0, wire.Urgent, i, some...))
	}
	for _, m := range messages {
		if conn.Send(m) != nil {
			return false
		}
	}
	for signed := 0; signed <= len(batches); {
		frame, err := conn.Receive()
		if err != nil {
			return false
		}
		var ack wire.Ack
		if frame.Decode(&ack) == nil {
			signed += len(ack.IDs)
		}
	}
	return true
}

// save is offer for what must get the receipt of each server.
func (s *site) save(h *fixture.Host, to disperse.Set, c *chain.Checkpoint, batches ...*chain.Batch) {
	s.t.Helper()
	if signers := s.offer(h, to, c, batches...); signers != to {
		s.t.Fatalf("of the servers %010b, only %010b have signed", to, signers)
	}
}

// holders returns the servers that serve a batch.
func (s *site) holders(h *fixture.Host, batch *chain.Batch) (holders disperse.Set) {
	client := wire.NewClientOn(s.outside, s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	question := &wire.Fetch{Stream: h.Stream(), Epochs: chain.Everything, Indexes: chain.Only(batch.Index), Want: wire.Headers | wire.Data}
	for i := range everyone.All() {
		// A server that is down holds nothing.
		_ = client.Ask(s.t.Context(), i, question, func(frame wire.Frame) error {
			var run wire.HeldRun
			if frame.Decode(&run) != nil {
				return nil
			}
			shares, err := chain.ParseRun(nil, run.Run)
			if slices.ContainsFunc(shares, func(share chain.Share) bool { return share.Name() == batch.Name() }) {
				holders = holders.With(i)
			}
			return err
		})
	}
	return holders
}

// voters returns those of some servers that have a batch's vote or its record. It asks as a peer would.
func (s *site) voters(among disperse.Set, vote agree.Vote) (voters disperse.Set) {
	s.t.Helper()
	for i := range among.All() {
		peer := (i + 1) % disperse.Servers
		client := wire.NewClientOn(s.outside, s.Cluster, wire.AsServer(s.Servers[peer].Link()))
		var answer wire.Holdings
		err := client.AskOne(s.t.Context(), i, &wire.AskHoldings{Votes: []agree.Vote{vote}}, &answer)
		client.Close()
		if err != nil || answer.Holdings[0] == agree.Unknown {
			s.t.Fatalf("server %d does not say whether it has a vote: %v", i, err)
		}
		if answer.Holdings[0] != agree.Lacks {
			voters = voters.With(i)
		}
	}
	return voters
}

// begin enrolls a host, and has all ten store its first checkpoint.
func (s *site) begin(name string) (*fixture.Host, *chain.Checkpoint) {
	s.t.Helper()
	h := s.Enroll(name, 1)
	checkpoint := h.Begin()
	s.save(h, everyone, checkpoint)
	return h, checkpoint
}

// leaveVotes has a host die just after its batch has reached some servers, which are too few to agree.
func (s *site) leaveVotes(name string, on disperse.Set) agree.Vote {
	s.t.Helper()
	h, checkpoint := s.begin(name)
	batch := h.Batch(chain.More, []byte("last words"))
	s.offer(h, on, checkpoint, batch)
	time.Sleep(offersAreGivenUp)
	vote := agree.ForBatch(h.Stream(), checkpoint.Epoch, &batch.SignedHeader)
	if voters := s.voters(everyone, vote); voters != on {
		s.t.Fatalf("the test cannot tell: the servers %010b have voted", voters)
	}
	return vote
}

// revoke puts a cluster file in force that revokes a host's key.
func (s *site) revoke(h *fixture.Host) {
	s.t.Helper()
	next := s.Cluster.Successor()
	next.Revoked = append(next.Revoked, h.Enrollment.Link)
	if err := next.Sign(s.Authority); err != nil {
		s.t.Fatal(err)
	}
	client := wire.NewClientOn(s.outside, s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	err := client.Ask(s.t.Context(), 0, &wire.ClusterFile{File: next.Marshal()}, func(wire.Frame) error { return nil })
	if err != nil {
		s.t.Fatal(err)
	}
}

// offersAreGivenUp is longer than an offer waits to be agreed (R8).
const offersAreGivenUp = 12 * time.Second

// clone copies a host as a snapshot of its memory would.
func clone(h *fixture.Host) *fixture.Host {
	c := *h
	c.Tree = new(*h.Tree)
	c.Epoch = new(*h.Epoch)
	c.Epoch.Signer.Key = bytes.Clone(h.Epoch.Signer.Key)
	return &c
}

package ledger

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// A plainRecord is all that the reference knows of one batch. The reference has no outlines, forgets
// nothing, uses no memory again, and compares each offer with every other record of its stream.
type plainRecord struct {
	stream *plainStream
	share  chain.Share
	vote   agree.Vote

	hasVote, isHeld, isSecured bool
	// isOffered and isOwed are the two ways in which the ballot may wait.
	isOffered, isOwed bool
	ballot            Ballot
	isOnDisk          bool // as the ballot has been told
}

type plainStream struct {
	state      *StreamState
	checkpoint *chain.Checkpoint
	epoch      *EpochState
	// records are an honest chain, with a rival beside some batches. The host has got as far as front.
	records []*plainRecord
	front   int
}

func (r *plainRecord) rivals() (rivals []*plainRecord) {
	for _, other := range r.stream.records {
		if agree.Rivals(&r.vote, &other.vote) {
			rivals = append(rivals, other)
		}
	}
	return rivals
}

func (r *plainRecord) hasRival() bool {
	return slices.ContainsFunc(r.rivals(), func(other *plainRecord) bool { return other.hasVote || other.isHeld })
}

func (r *plainRecord) becomeHeld() {
	r.isHeld, r.hasVote = true, false
	r.isOwed, r.isOffered = r.isOffered, false
	for _, rival := range r.rivals() {
		rival.hasVote, rival.isOffered = false, false
	}
}

// A comparison takes the same random steps in a ledger and in the reference.
type comparison struct {
	*bench
	random  *rand.Rand
	streams []*plainStream
	bursts  [3]*Burst

	ballots  []Ballot // all that there have been
	recordOf map[Ballot]*plainRecord
	file     []byte // of votes

	hasForgotten bool
}

func (c *comparison) addStream(name string) {
	host := c.world.Enroll(name, 1)
	s := &plainStream{state: c.Stream(host.Stream()), checkpoint: host.Begin()}
	if _, err := s.state.Refill(Repaired{Checkpoint: s.checkpoint}); err != nil {
		c.t.Fatal(err)
	}
	s.epoch = s.state.loaded[1]
	add := func(share chain.Share) {
		s.records = append(s.records, &plainRecord{stream: s, share: share, vote: agree.ForBatch(host.Stream(), 1, &share.SignedHeader)})
	}
	for range 150 {
		share := fixture.ShareOf(host.Batch(chain.More, make([]byte, c.random.IntN(3000))), 0)
		add(share)
		if c.random.IntN(4) == 0 {
			share.Signature[0]++
			add(share)
		}
	}
	c.streams = append(c.streams, s)
}

// anyRecord mostly returns one near its host's front.
func (c *comparison) anyRecord() *plainRecord {
	s := c.streams[c.random.IntN(len(c.streams))]
	if c.random.IntN(3) == 0 {
		s.front = min(s.front+1, len(s.records)-1)
	}
	back := c.random.IntN(4)
	if c.random.IntN(10) == 0 {
		back = c.random.IntN(s.front + 1)
	}
	return s.records[max(0, s.front-back)]
}

// anyBallot mostly returns a recent one, whatever has become of it.
func (c *comparison) anyBallot() Ballot {
	back := c.random.IntN(min(len(c.ballots), 4<<c.random.IntN(6)))
	return c.ballots[len(c.ballots)-1-back]
}

func (c *comparison) offer() {
	r := c.anyRecord()
	s := r.stream.state
	burst := c.bursts[c.random.IntN(len(c.bursts))]
	burst.Uptime = c.uptime()
	offer := &Offer{Vote: r.vote, Record: store.Record{Share: r.share}, Epoch: r.stream.epoch, IsMarked: true}
	offer.Answer = commit.Answer{To: c.outbox, NeedsSecuring: true}
	if isAlone := c.random.IntN(4) == 0; !isAlone {
		offer.Parcel = new(commit.Parcel)
	}
	passes := func() error { return nil }
	_, err := s.EnterAtOnce(offer, burst, passes)
	if err == ErrWouldWait {
		c.Submit(burst)
		_, err = s.Enter(offer, burst, passes)
	}
	if err != nil && !isRefusedForRival(err) || isRefusedForRival(err) != r.hasRival() {
		c.t.Fatalf("batch %d has a rival: %t; the answer is %v", r.vote.Position.Index, r.hasRival(), err)
	}

	switch {
	case err != nil || r.isSecured || r.isOwed:
	case r.isHeld:
		r.isOwed = true
		r.isOnDisk = s.unsecuredNamed(&r.vote.Name, r.stream.epoch).has(isOnDisk)
		c.noteBallot(r, s.unsecuredNamed(&r.vote.Name, r.stream.epoch))
	default:
		r.hasVote, r.isOffered = true, true
		c.noteBallot(r, s.ballotNamed(&r.vote.Name))
	}
}

func (c *comparison) noteBallot(r *plainRecord, b *ballot) {
	r.ballot = r.stream.state.handleOf(b)
	if other := c.recordOf[r.ballot]; other != nil && other != r {
		c.t.Fatal("one ballot stands for two records")
	}
	c.recordOf[r.ballot] = r
	c.ballots = append(c.ballots, r.ballot)
}

func (c *comparison) decide(reached state) {
	if len(c.ballots) == 0 {
		return
	}
	b := c.anyBallot()
	var patient sync.WaitGroup
	c.backlog.add(1)
	c.carryOutAll(c.t.Context(), []decision{{ballot: b, state: reached}}, &patient)
	patient.Wait()

	r := c.recordOf[b]
	switch {
	case r.ballot != b:
	case r.isOffered && reached == agreed:
		r.becomeHeld()
	case r.isOffered:
		r.isOffered = false
	case r.isOwed && r.isOnDisk && reached != agreed:
		r.isOwed = false
		r.isSecured = reached == secured
	}
}

func (c *comparison) repair() {
	r := c.anyRecord()
	if r.isHeld || slices.ContainsFunc(r.rivals(), func(rival *plainRecord) bool { return rival.isHeld }) {
		return
	}
	if _, err := r.stream.state.Refill(Repaired{Checkpoint: r.stream.checkpoint, Shares: []chain.Share{r.share}}); err != nil {
		c.t.Fatal(err)
	}
	r.becomeHeld()
}

func (c *comparison) syncVotes() {
	taken, newVotes := c.TakeProposals(nil, nil)
	c.file = append(c.file, newVotes...)
	if c.random.IntN(20) == 0 {
		c.file = c.AppendAllFiled(nil)
	}
	c.NoteSynced(taken)
	c.PruneFiled(c.random.IntN(20))

	filed := map[agree.Vote]bool{}
	for r := codec.NewReader(c.file); r.Len() > 0; {
		filed[readFiled(r).vote] = true
	}
	for i := range taken {
		r := c.recordOf[taken[i].Ballot]
		if r != nil && r.hasVote && !taken[i].Ballot.IsVoted() {
			c.t.Fatal("a proposal is synced, and its vote is not")
		}
	}
	for b, r := range c.recordOf {
		if r.hasVote && b.IsVoted() && !filed[r.vote] {
			c.t.Fatal("a vote counts as synced, and is not in the file")
		}
	}
}

func (c *comparison) commit() {
	time.Sleep(20 * time.Millisecond)
	synctest.Wait()
	c.followCommits()
}

// followCommits lets no time pass.
func (c *comparison) followCommits() {
	if group, isAny := c.syncing.earliestGroup(); !isAny || !c.committer.IsDurable(group) {
		return
	}
	stored, err := c.AwaitStored(c.t.Context(), nil)
	if err != nil {
		c.t.Fatal(err)
	}
	for _, b := range stored {
		if r := c.recordOf[b]; r.ballot == b {
			r.isOnDisk = true
		}
	}
}

func (c *comparison) forgetFingerprints() {
	for _, s := range c.streams {
		s.epoch.lastUsed = c.uptime()
	}
	c.Sweep(c.t.Context(), math.MaxInt64)
	time.Sleep(keepFingerprints)
	c.Sweep(c.t.Context(), math.MaxInt64)
	for _, s := range c.streams {
		c.hasForgotten = c.hasForgotten || s.epoch.fingerprints.memory() > 0 && s.epoch.fingerprints.slot(1) == nil
	}
}

func (c *comparison) step() {
	switch dice := c.random.IntN(1000); {
	case dice < 300:
		c.offer()
	case dice < 380:
		c.Submit(c.bursts[c.random.IntN(len(c.bursts))])
	case dice < 580:
		c.decide(agreed)
	case dice < 830:
		c.decide(secured)
	case dice < 840:
		c.decide(expired)
	case dice < 860:
		c.repair()
	case dice < 900:
		c.syncVotes()
	case dice < 920:
		c.followCommits()
	case dice < 997:
		c.commit()
	default:
		c.forgetFingerprints()
	}
}

func (c *comparison) compareMemory() {
	for _, s := range c.streams {
		for _, r := range s.records[:s.front+1] {
			index := r.vote.Position.Index
			isTaken := s.epoch.candidates(index) > 0
			hasVote := s.state.voteEqualTo(&r.vote) != nil
			isWaiting := r.ballot != Ballot{} && r.ballot.IsWaiting()
			if hasVote != r.hasVote || isWaiting != (r.isOffered || r.isOwed) || r.isHeld && (!isTaken || s.epoch.secured.has(index) != r.isSecured) {
				c.t.Fatalf("batch %d has a vote: %t, waits: %t, is secured: %t; the reference has %+v", index, hasVote, isWaiting, s.epoch.secured.has(index), *r)
			}
		}
	}
}

// compareDisk reads all shares back, byte for byte.
func (c *comparison) compareDisk(s *plainStream) {
	stored := map[chain.Hash][]byte{}
	err := c.store.Read(s.state.id, chain.Only(1), chain.Everything, true, func(block store.Block) error {
		if block.Checkpoint {
			return nil
		}
		shares, err := chain.ParseRun(nil, block.Bytes)
		for i := range shares {
			stored[shares[i].Name()] = slices.Clone(shares[i].Data)
		}
		return err
	})
	if err != nil {
		c.t.Fatal(err)
	}
	for _, r := range s.records {
		data, isStored := stored[r.vote.Name]
		if isStored != r.isHeld || isStored && !bytes.Equal(data, r.share.Data) {
			c.t.Fatalf("batch %d is stored: %t, want %t, and with its own bytes", r.vote.Position.Index, isStored, r.isHeld)
		}
		if holding := c.Has(&r.vote, new(budget.Work)); holding.Has() != (r.isHeld || r.hasVote) {
			c.t.Fatalf("a peer is told %v of %+v", holding, *r)
		}
	}
}

// finish ends all that waits, and compares what is left.
func (c *comparison) finish() {
	for _, burst := range c.bursts {
		c.Submit(burst)
	}
	c.syncVotes()
	c.commit()
	var open int64
	listed := slices.Collect(c.OpenVotes())
	for _, s := range c.streams {
		c.compareDisk(s)
		for _, r := range s.records {
			if slices.Contains(listed, r.vote) != r.hasVote {
				c.t.Fatalf("the list of open votes is wrong about %+v", *r)
			}
			if r.hasVote {
				open++
			}
		}
	}
	var all []decision
	for _, b := range c.ballots {
		all = append(all, decision{ballot: b, state: expired})
	}
	c.backlog.add(len(all))
	c.carryOutAll(c.t.Context(), all, nil)
	if c.totals.openBallots.Load() != open || c.totals.waitingBytes.Load() != 0 || c.backlog.amount.Load()+c.unsyncedBytes.amount.Load() != 0 {
		c.t.Errorf("%d votes of %d are counted, and %d bytes and %d offers of none", c.totals.openBallots.Load(), open, c.totals.waitingBytes.Load(), c.backlog.amount.Load()+c.unsyncedBytes.amount.Load())
	}
}

// Decisions come for ballots whose memory has long been another's, desks are handed in in any order, and
// fingerprints are forgotten. None of that may change a vote, a record or a receipt.
func TestTheLedgerJudgesAsAPlainReferenceDoes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := &comparison{bench: openBench(t, store.Options{}), random: rand.New(rand.NewPCG(seed, 0)), recordOf: map[Ballot]*plainRecord{}}
				c.startCommitting()
				for i := range c.bursts {
					c.bursts[i] = c.newBurst()
				}
				for i := range 3 {
					c.addStream(fmt.Sprint("web-", i))
				}
				for range 5000 {
					c.step()
					c.compareMemory()
				}
				c.finish()

				if !slices.ContainsFunc(c.ballots, func(b Ballot) bool { return b.use >= 3 }) {
					t.Error("no ballot's memory was used four times")
				}
				if !c.hasForgotten {
					t.Error("no fingerprint was ever forgotten")
				}
			})
		})
	}
}

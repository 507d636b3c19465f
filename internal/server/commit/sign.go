package commit

import (
	"context"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/beat"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// securedAnswers are receipts that wait only for a signature.
type securedAnswers struct {
	wake chan struct{}

	mu    sync.Mutex
	lists []*answerList
	count int // of the answers in those
}

// SignSoon has a receipt signed and sent for a record that is durable and secured (R41). It never waits, and
// the receipt waits for no disk. The caller goes on to WakeSigner, once it has added all that it has.
func (c *Committer) SignSoon(answer *Answer) {
	to := answer.To
	secured := &c.secured
	secured.mu.Lock()
	defer secured.mu.Unlock()
	if to.secured == nil || len(to.secured.hashes) == chain.MaxCommit || len(to.secured.parts) == wire.MaxSignedParts {
		to.secured = appendList(&secured.lists, to)
	}
	secured.count++
	if answer.Parcel != nil {
		to.secured.addToPart(answer)
	} else {
		to.secured.addReceipt(answer)
	}
}

// WakeSigner ends some calls of SignSoon.
func (c *Committer) WakeSigner() { signal(c.secured.wake) }

func (s *securedAnswers) len() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count
}

// take returns the lists, in exchange for some that have been emptied.
func (s *securedAnswers) take(emptied []*answerList) (taken []*answerList) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken, s.lists = s.lists, emptied[:0]
	s.count = 0
	for _, list := range taken {
		list.to.secured = nil
	}
	return taken
}

// signSecured signs what SignSoon is given, until ctx ends.
func (c *Committer) signSecured(ctx context.Context) {
	signer := c.newSigner()
	var lists []*answerList
	pace := beat.NewPace()
	timer := time.NewTimer(0)
	for c.awaitSecured(ctx, &pace, timer) {
		began := time.Now()
		lists = c.secured.take(lists)
		load := c.loads.toSign(c.config.Server)
		signer.signParts(lists, load)
		signer.signAndAnswer(lists, load, 0)
		for _, list := range lists {
			list.empty()
		}
		time.Sleep(signEvery - time.Since(began))
	}
}

// awaitSecured returns once a signature is due, and reports false if ctx ends first. Only long beats space those further than signEvery.
func (c *Committer) awaitSecured(ctx context.Context, pace *beat.Pace, timer *time.Timer) bool {
	defer timer.Stop()
	next := beat.Gathered{IsLull: true} // it is woken only then
	for {
		select {
		case <-ctx.Done():
			return false
		case <-c.secured.wake:
		case <-timer.C:
		}
		now := c.config.Uptime()
		if next.Records == 0 {
			next.Since = now
		}
		next.Records = c.secured.len()
		if next.Records == 0 {
			continue
		}
		wait := pace.Wait(now, next, beat.Long)
		if wait == 0 || c.Beat() == beat.Short {
			pace.NoteTaken(now, next.Records)
			return true
		}
		timer.Reset(wait)
	}
}

// A signer turns lists of answers into receipts. It belongs to one goroutine.
type signer struct {
	config *Config
	words  *wordSigner
	leaves []chain.Hash
	tree   merkle.Tree

	partNames parcel.Names
	partTree  parcel.Tree
	parts     []wire.SignedPart
}

func (c *Committer) newSigner() signer { return signer{config: &c.config, words: &c.words} }

// signAndAnswer signs one tree for as many lists as it can hold (R10), until all are answered.
func (s *signer) signAndAnswer(lists []*answerList, load uint8, keptDelay time.Duration) {
	for len(lists) > 0 {
		count := s.collectLeaves(lists)
		cluster := s.config.Cluster() // before the clock is read, so that the file was in force by that time
		ack := wire.Ack{Commit: s.signLeaves(cluster, 1, load)}
		toFlush := make([]*Outbox, 0, count)
		for _, list := range lists[:count] {
			if len(list.receiptIDs) > 0 {
				list.to.queueFile(cluster) // a host counts the receipts only if it knows that file's keys (R30)
				s.queueAcks(list, &ack)
			}
			if len(list.receiptIDs)+len(list.parts) > 0 {
				toFlush = append(toFlush, list.to)
			}
			for _, held := range list.words {
				s.words.add(list.to, held)
			}
			if len(list.keptIDs) > 0 {
				list.to.sendKept(dueKept{ids: list.keptIDs, bytes: list.keptBytes, cameAt: time.Now(), delay: keptDelay}, s.config.Link)
			}
		}
		flushAll(toFlush)
		lists = lists[count:]
	}
}

// queueAcks is for a list whose leaves begin at ack.First, and moves that past them.
func (s *signer) queueAcks(list *answerList, ack *wire.Ack) {
	for done := 0; done < len(list.receiptIDs); done += len(ack.IDs) {
		first := int(ack.First)
		ack.IDs = list.receiptIDs[done:list.endOfAck(done)]
		ack.Proof = s.tree.AppendProof(ack.Proof[:0], first, first+len(ack.IDs))
		list.to.Queue(ack)
		ack.First += uint32(len(ack.IDs))
	}
}

// collectLeaves takes the hashes of as many lists as fit into one tree, and says how many.
func (s *signer) collectLeaves(lists []*answerList) (count int) {
	s.leaves = s.leaves[:0]
	for _, list := range lists {
		if len(s.leaves)+len(list.hashes) > chain.MaxCommit {
			break
		}
		s.leaves = append(s.leaves, list.hashes...)
		count++
	}
	return count
}

// signLeaves builds the tree over the leaves, if there are any, and signs its root. Each leaf stands for so many of the commit's.
func (s *signer) signLeaves(cluster *trust.Cluster, widthOfLeaf int, load uint8) chain.Commit {
	signed := chain.Commit{
		ClusterVersion: cluster.Version,
		Server:         uint8(s.config.Server),
		Time:           s.config.Now().UnixMicro(),
		Size:           uint32(widthOfLeaf * len(s.leaves)),
		Load:           load,
		Keys:           cluster.KeysDigest(),
	}
	if len(s.leaves) > 0 {
		s.tree.Rebuild(s.leaves)
		signed.Sign(cluster.ID(), s.tree.Root(), s.config.Key)
	}
	return signed
}

package server

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file answers an operator who asks what may be cut (R33). Package expiry has the
// rule, and why it is safe. Answering changes nothing here, and promises nothing new.

// reaches says how far the server has reached in each life.
func (r *response) reaches(q *wire.AskReach) error {
	inquiry, err := r.beginInquiry(q.Date)
	if err != nil {
		return err
	}
	defer r.to.account.EndRead()
	for _, id := range r.server.store.Streams("") {
		if !r.to.maySee(id.Host) {
			continue
		}
		reach, err := inquiry.reachIn(id)
		if err != nil {
			return err
		}
		if err := r.send(&wire.Reach{Reach: reach}, 0); err != nil {
			return err
		}
	}
	return nil
}

// consent signs for those of the proposed cuts that the server has reached.
func (r *response) consent(q *wire.AskConsent) error {
	inquiry, err := r.beginInquiry(q.Date)
	if err != nil {
		return err
	}
	defer r.to.account.EndRead()
	answer := expiry.Answer{Server: uint8(r.server.index), Date: q.Date, ClusterFile: inquiry.cluster.Digest()}
	for _, proposal := range q.Proposals {
		if err := r.checkMaySee(proposal.Stream.Host); err != nil {
			return err
		}
		consent, err := inquiry.consentTo(proposal)
		if err != nil {
			return err
		}
		if consent != nil {
			answer.Consents = append(answer.Consents, *consent)
		}
	}
	answer.Sign(inquiry.cluster.ID(), r.server.key)
	return r.send(&wire.Consent{Answer: answer}, price.Signature)
}

// beginInquiry checks a question about a date. Unless it fails, EndRead must follow.
func (r *response) beginInquiry(date time.Time) (*inquiry, error) {
	if r.to.isHost() {
		return nil, errNotForHost
	}
	s := r.server
	q := &inquiry{server: s, cluster: s.Cluster(), date: date, now: s.config.Now(), charge: r.charge}
	if err := expiry.CheckDate(q.date, q.cluster, q.now); err != nil {
		return nil, refusef(wire.CodeInvalid, "%v", err)
	}
	return q, r.to.account.BeginRead(r.to.meter.Context())
}

// An inquiry judges lives by one date, and by one cluster file even if a newer one comes
// meanwhile. The answer names that file.
type inquiry struct {
	server    *Server
	cluster   *trust.Cluster
	date, now time.Time
	charge    func(budget.Work) error
}

// whileCaughtUp runs look, and reports whether the server was ready all that time, and has
// lost nothing of the life (R16). If not, what look has found does not count.
//
// The life's stream must be settled, although three liars can keep it unsettled for ever.
// expiry.Walk says why. It may be behind.
func (q *inquiry) whileCaughtUp(id chain.Stream, look func() error) (bool, error) {
	s := q.server
	losses := s.store.Losses()
	if s.repairer.StateForCut(id) != chain.Ready {
		return false, q.charge(price.Answer)
	}
	// Repair may not know what a missing object had, and it may be the young end of a life that looks old.
	awaitsObject, err := s.store.AwaitsObject(id)
	if err != nil {
		return false, err
	}
	if awaitsObject {
		return false, q.charge(price.LookUp)
	}
	if err := look(); err != nil {
		return false, err
	}
	return s.store.Losses() == losses, nil
}

func (q *inquiry) reachIn(id chain.Stream) (expiry.Reach, error) {
	var reach expiry.Reach
	counts, err := q.whileCaughtUp(id, func() error {
		walk, err := q.walk(id, chain.Everything.Last)
		if err != nil {
			return err
		}
		reach, err = q.reachOf(walk)
		if err != nil {
			return err
		}
		whole, err := q.consentToWhole(id, walk)
		reach.IsWhole = whole != nil
		return err
	})
	if !counts {
		return expiry.Reach{Stream: id, Stop: expiry.NotCaughtUp}, err
	}
	return reach, nil
}

// reachOf returns a walk's reach, which passes over a break only in a life that is revoked.
// Any other may yet save something at the missing numbers, and the cut would take that.
func (q *inquiry) reachOf(walk *expiry.Walk) (expiry.Reach, error) {
	reach := walk.Reach()
	if reach.PassingOver == reach.Unbroken {
		return reach, nil
	}
	checkpoint, err := q.checkpointAt(reach.Stream, reach.PassingOver)
	isRevoked := checkpoint != nil && checkpoint.Enrollment.IsRevoked(q.cluster)
	if !isRevoked {
		reach.PassingOver = reach.Unbroken
	}
	return reach, err
}

// consentTo returns nil if the server does not consent.
func (q *inquiry) consentTo(p expiry.Proposal) (*expiry.Consent, error) {
	var consent *expiry.Consent
	counts, err := q.whileCaughtUp(p.Stream, func() error {
		walk, err := q.walk(p.Stream, p.Epoch)
		if err != nil {
			return err
		}
		if p.IsWhole() {
			consent, err = q.consentToWhole(p.Stream, walk)
		} else {
			consent, err = q.consentToEpoch(p, walk)
		}
		return err
	})
	if !counts {
		return nil, err
	}
	return consent, nil
}

// walk goes through a life from its cut, and at most up to an epoch.
func (q *inquiry) walk(id chain.Stream, last uint32) (*expiry.Walk, error) {
	files := q.server.store
	cut := files.Cut(id)
	walk := expiry.NewWalk(q.cluster, id, cut, q.date, q.now)
	if err := q.charge(price.LookUp); err != nil {
		return nil, err
	}
	err := files.Ages(id, chain.Range{First: cut.FirstKept(), Last: last}, walk, func(rows, indexes int) error {
		return q.charge(price.CatalogueRow*budget.Work(rows) + price.LookUp*budget.Work(indexes))
	})
	return walk, err
}

func (q *inquiry) consentToEpoch(p expiry.Proposal, walk *expiry.Walk) (*expiry.Consent, error) {
	reach, err := q.reachOf(walk)
	if err != nil {
		return nil, err
	}
	reached := reach.Unbroken
	if p.PassesOver {
		reached = reach.PassingOver
	}
	if reached != p.Epoch {
		return nil, nil
	}
	checkpoint, err := q.checkpointAt(p.Stream, p.Epoch)
	if checkpoint == nil {
		return nil, err
	}

	// A rival need not be in the same epoch. It may be an earlier batch that has used this
	// epoch's numbers, or a later checkpoint that starts below them, whose entries the cut
	// would turn into insertions. So this is the very search that precedes a receipt (R9).
	hash := checkpoint.Hash()
	var bill budget.Work
	rival, err := q.server.ledger.RivalOf(p.Stream, conflict.OfCheckpoint(p.Epoch, hash, checkpoint.FirstSeq), &bill)
	if err != nil {
		return nil, err
	}
	if err := q.charge(bill); err != nil || rival != nil {
		return nil, err
	}
	return &expiry.Consent{Proposal: p, Enrollment: checkpoint.Enrollment.Digest(), Checkpoint: hash, FirstSeq: checkpoint.FirstSeq}, nil
}

// consentToWhole is for a walk that had no bound.
func (q *inquiry) consentToWhole(id chain.Stream, walk *expiry.Walk) (*expiry.Consent, error) {
	last, nextSeq, isAllOld := walk.Ending()
	if !isAllOld {
		return nil, nil
	}
	checkpoint, err := q.checkpointAt(id, last)
	if checkpoint == nil {
		return nil, err
	}
	if !expiry.IsOverSince(q.date, q.cluster, &checkpoint.Enrollment) {
		return nil, nil
	}
	whole := expiry.Proposal{Stream: id, Epoch: trust.WholeLife}
	return &expiry.Consent{Proposal: whole, Enrollment: checkpoint.Enrollment.Digest(), FirstSeq: nextSeq}, nil
}

// checkpointAt returns one of an epoch's checkpoints, or nil if the files have none.
func (q *inquiry) checkpointAt(id chain.Stream, epoch uint32) (*chain.Checkpoint, error) {
	var found *chain.Checkpoint
	err := q.server.store.Read(id, chain.Only(epoch), chain.Only(0), false, func(block store.Block) (err error) {
		if block.Checkpoint && found == nil {
			found, err = chain.ParseCheckpoint(block.Bytes)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := q.charge(price.LookUp); err != nil {
		return nil, err
	}
	return found, nil
}

package server

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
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
	endRead, err := r.beginRead(budget.LongRead, manyHosts)
	if err != nil {
		return err
	}
	defer endRead()
	listed, _ := r.listedStreams()
	for _, id := range listed {
		if !r.to.maySee(id.Host) {
			continue
		}
		canJudge, err := inquiry.canJudgeCuts(id)
		if err != nil {
			return err
		}
		reach := expiry.Reach{Stream: id, Stop: expiry.NotCaughtUp}
		if canJudge {
			reach, err = inquiry.reachIn(id)
			if err != nil {
				return err
			}
		}
		if err := r.send(&wire.Reach{Reach: reach}, 0); err != nil {
			return err
		}
	}
	return nil
}

var errOtherToken = refusef(wire.CodeLater, "this server has had to compare with its peers again since the asking began: ask again")

// token gives the asker this server's part of a moment.
func (r *response) token() error {
	if r.to.isHost() {
		return errNotForHost
	}
	token, isKnown := r.server.repairer.Token()
	if !isKnown {
		return errOtherToken
	}
	return r.send(&wire.Token{Token: token}, 0)
}

// consent signs for those of the proposed cuts that the server has reached.
func (r *response) consent(q *wire.AskConsent) error {
	inquiry, err := r.beginInquiry(q.Date)
	if err != nil {
		return err
	}
	endRead, err := r.beginRead(budget.LongRead, manyHosts)
	if err != nil {
		return err
	}
	defer endRead()
	answer := expiry.Answer{Server: uint8(r.server.index), Date: q.Date, ClusterFile: inquiry.cluster.Digest(), Moment: q.Moment.ID()}
	if err := r.holdMemory(len(q.Proposals) * price.ProposalMemory); err != nil {
		return err
	}
	var judged []expiry.Proposal
	for _, proposal := range q.Proposals {
		if err := r.checkMaySee(proposal.Stream.Host); err != nil {
			return err
		}
		canJudge, err := inquiry.canJudgeCuts(proposal.Stream)
		if err != nil {
			return err
		}
		if canJudge {
			judged = append(judged, proposal)
		}
	}
	answer.Consents, err = inquiry.consentsTo(judged)
	if err != nil {
		return err
	}

	// This comes last, since the looking itself may have found something damaged, and left it out.
	token, isKnown := r.server.repairer.Token()
	if !isKnown || token != q.Moment[r.server.index] {
		return errOtherToken
	}
	answer.Clock = time.UnixMicro(max(r.server.now(), r.server.repairer.TimeOfMostPeers())).Add(time.Second) // as a record is dated, and rounded up
	answer.Sign(inquiry.cluster.ID(), r.server.key)
	return r.send(&wire.Consent{Answer: answer}, price.Signature)
}

// beginInquiry checks a question about a date.
func (r *response) beginInquiry(date time.Time) (*inquiry, error) {
	if r.to.isHost() {
		return nil, errNotForHost
	}
	s := r.server
	q := &inquiry{server: s, cluster: s.Cluster(), date: date, now: s.config.Now(), charge: r.charge}
	if date.Equal(expiry.SightingDate) {
		return q, nil
	}
	if err := expiry.CheckDate(q.date, q.cluster, q.now); err != nil {
		return nil, refusef(wire.CodeInvalid, "%v", err)
	}
	return q, nil
}

// An inquiry judges lives by one date, and by one cluster file even if a newer one comes
// meanwhile. The answer names that file.
type inquiry struct {
	server    *Server
	cluster   *trust.Cluster
	date, now time.Time
	charge    func(budget.Work) error
	// aroundHolds is how much before and after a hold's period counts as held too.
	aroundHolds time.Duration
}

// canJudge reports whether the server has a say about a life.
//
// It must be ready, so that it has its peers' cuts and cluster files. The life may be behind or
// unsettled, since three liars can keep it so for ever. expiry.Moment says why that is safe.
func (q *inquiry) canJudge(id chain.Stream) (bool, error) {
	if q.server.unlessUnread(q.server.repairer.State()) != chain.Ready {
		return false, q.charge(price.Answer)
	}
	// Repair may not know what a missing object had, and it may be the young end of a life that looks old.
	awaitsObject, err := q.server.awaitsObject(id, 0, false)
	if err != nil {
		return false, err
	}
	if awaitsObject {
		return false, q.charge(price.LookUp)
	}
	return true, nil
}

func (q *inquiry) reachIn(id chain.Stream) (expiry.Reach, error) {
	walk, err := q.walk(id, chain.Everything.Last)
	if err != nil {
		return expiry.Reach{}, err
	}
	reach, err := q.reachOf(walk)
	if err != nil {
		return expiry.Reach{}, err
	}
	whole, err := q.consentToWhole(id, walk)
	reach.IsWhole = whole != nil
	return reach, err
}

// reachOf returns a walk's reach, which passes over a break only in a life that is revoked.
// Any other may yet save something at the missing numbers, and the cut would take that.
func (q *inquiry) reachOf(walk *expiry.Walk) (expiry.Reach, error) {
	reach := walk.Reach()
	if reach.PassingOver == reach.Unbroken {
		return reach, nil
	}
	checkpoint, err := q.checkpointAt(reach.Stream, reach.PassingOver)
	isRevoked := checkpoint != nil && q.server.orders.IsRefused(&checkpoint.Enrollment, q.cluster)
	if !isRevoked {
		reach.PassingOver = reach.Unbroken
	}
	return reach, err
}

// consentsTo leaves out the proposals that the server does not consent to.
func (q *inquiry) consentsTo(proposals []expiry.Proposal) ([]expiry.Consent, error) {
	var epochs []store.EpochName
	for _, p := range proposals {
		epochs = append(epochs, store.EpochName{Stream: p.Stream, Epoch: p.Epoch})
	}
	checkpoints, err := q.checkpointsAt(epochs...)
	if err != nil {
		return nil, err
	}
	var consents []expiry.Consent
	for i, p := range proposals {
		consent, err := q.consentTo(p, checkpoints[i])
		if err != nil {
			return nil, err
		}
		if consent != nil {
			consents = append(consents, *consent)
		}
	}
	return consents, nil
}

// consentTo is given the checkpoint at the proposal's epoch, if there is one. It returns nil
// if the server does not consent.
func (q *inquiry) consentTo(p expiry.Proposal, checkpoint *chain.Checkpoint) (*expiry.Consent, error) {
	walk, err := q.walk(p.Stream, p.Epoch)
	if err != nil {
		return nil, err
	}
	if p.IsWhole() {
		return q.consentToWhole(p.Stream, walk)
	}
	return q.consentToEpoch(p, walk, checkpoint)
}

// walk goes through a life from its cut, and at most up to an epoch.
func (q *inquiry) walk(id chain.Stream, last uint32) (*expiry.Walk, error) {
	files := q.server.store
	cut := files.Cut(id)
	walk := expiry.NewWalk(q.cluster, id, cut, q.date, q.now)
	walk.WidenHolds(q.aroundHolds)
	if err := q.charge(price.LookUp); err != nil {
		return nil, err
	}
	// The walk would never meet a held period that lies below the cut, and a higher cut would erase that.
	mayBeHeldBelow := cut != nil && expiry.MayTakeWhatIsHeld(cut, q.cluster) && files.KeepsBelowCut(id)
	if mayBeHeldBelow && !q.date.Equal(expiry.SightingDate) {
		isFree, err := q.isFreeBelow(cut)
		if err != nil {
			return nil, err
		}
		if !isFree {
			walk.StopAtHold()
			return walk, nil
		}
	}
	return walk, files.Ages(id, files.Shown(id, chain.Range{First: cut.FirstKept(), Last: last}), walk, q.chargeForAges)
}

func (q *inquiry) chargeForAges(rows, indexes int) error {
	return q.charge(price.CatalogueRow*budget.Work(rows) + price.LookUp*budget.Work(indexes))
}

// isFreeBelow reports whether what a suspended cut keeps could be cut again today, as when a hold had ended before the life began.
// A server that lacks some of those epochs cannot tell when that was.
func (q *inquiry) isFreeBelow(cut *trust.Cut) (bool, error) {
	id, files := chain.StreamOf(cut), q.server.store
	if !q.server.repairer.IsSettled(id) {
		return false, nil
	}
	stretches, err := files.Stretches(id)
	if err != nil || len(stretches) == 0 || stretches[0].Epochs.First >= cut.Epoch {
		return false, err
	}
	walk := expiry.NewWalk(q.cluster, id, nil, q.date, q.now)
	if err := files.Ages(id, chain.Range{First: 1, Last: cut.Epoch}, walk, q.chargeForAges); err != nil {
		return false, err
	}
	_, _, isAllOld := walk.Ending()
	return isAllOld, nil
}

func (q *inquiry) consentToEpoch(p expiry.Proposal, walk *expiry.Walk, checkpoint *chain.Checkpoint) (*expiry.Consent, error) {
	reach, err := q.reachOf(walk)
	if err != nil {
		return nil, err
	}
	reached := reach.Unbroken
	if p.PassesOver {
		reached = reach.PassingOver
	}
	if reached != p.Epoch || checkpoint == nil {
		return nil, nil
	}
	if walk.IsTaken(checkpoint.FirstSeq) || walk.MayLoseVersion(q.cluster, checkpoint) {
		return nil, nil
	}

	// A rival need not be in the same epoch. It may be an earlier batch that has used this
	// epoch's numbers, or the next checkpoint, if that starts below them, whose entries the cut
	// would turn into insertions. So this is the very search that precedes a receipt (R9).
	record := agree.ForCheckpoint(checkpoint)
	var bill budget.Work
	hasRival, err := q.server.ledger.HasRival(&record, &bill)
	if err != nil {
		return nil, err
	}
	if err := q.charge(bill); err != nil || hasRival {
		return nil, err
	}
	return &expiry.Consent{Proposal: p, Enrollment: checkpoint.Enrollment.Digest(), Checkpoint: record.Checkpoint, FirstSeq: checkpoint.FirstSeq}, nil
}

// consentToWhole is for a walk that had no bound.
func (q *inquiry) consentToWhole(id chain.Stream, walk *expiry.Walk) (*expiry.Consent, error) {
	last, _, isAllOld := walk.Ending()
	if !isAllOld {
		return nil, nil
	}
	hasLostEnd, err := q.walkLostEnd(id, walk, last)
	_, nextSeq, isAllOld := walk.Ending()
	if !isAllOld || err != nil {
		return nil, err
	}
	checkpoint, err := q.checkpointAt(id, last)
	if checkpoint == nil {
		return nil, err
	}
	order := q.server.orders.Retirements().Of(trust.LifeName(id))
	if !expiry.IsOverSince(q.date, q.cluster, &checkpoint.Enrollment, order) {
		return nil, nil
	}
	ending, err := q.endingOf(id)
	if err != nil {
		return nil, err
	}
	if _, isPurged := q.cluster.PurgeOf(checkpoint.Enrollment.Digest()); isPurged || hasLostEnd {
		ending = trust.EndIsOld // a purge or a loss hides the true end
	}
	whole := expiry.Proposal{Stream: id, Epoch: trust.WholeLife}
	return &expiry.Consent{Proposal: whole, Enrollment: checkpoint.Enrollment.Digest(), Checkpoint: ending.AsCheckpoint(), FirstSeq: nextSeq}, nil
}

// endingOf is for a life that is all old. Its cut will be all that is left to say whether it stopped cleanly (R22).
func (q *inquiry) endingOf(id chain.Stream) (trust.Ending, error) {
	if err := q.charge(2 * price.LookUp); err != nil {
		return trust.EndUnsaid, err
	}
	files := q.server.store
	epoch := files.Last(id)
	var spans []chain.Span
	err := files.Outlines(id, chain.Only(epoch), func(outline chain.Outline) error {
		spans = slices.Clone(outline.Spans)
		return nil
	})
	ending := trust.EndIsOld
	if err != nil || len(spans) != 1 || spans[0].End != chain.Stop {
		return ending, err
	}

	// Only the header tells a run's last stop from the stop for a freeze (R25).
	err = files.ReadHeaders(id, epoch, chain.Only(spans[0].Indexes.Last), func(block store.Block) error {
		shares, err := chain.ParseRun(nil, block.Bytes)
		if slices.ContainsFunc(shares, func(s chain.Share) bool { return s.Fingerprint == spans[0].Tip && s.EndsRun() }) {
			ending = trust.EndIsStop
		}
		return err
	})
	return ending, err
}

// checkpointAt returns one of an epoch's checkpoints, or nil if the files have none.
func (q *inquiry) checkpointAt(id chain.Stream, epoch uint32) (*chain.Checkpoint, error) {
	found, err := q.checkpointsAt(store.EpochName{Stream: id, Epoch: epoch})
	if err != nil {
		return nil, err
	}
	return found[0], nil
}

func (q *inquiry) checkpointsAt(epochs ...store.EpochName) ([]*chain.Checkpoint, error) {
	if err := q.charge(price.LookUp * budget.Work(len(epochs))); err != nil {
		return nil, err
	}
	return q.server.store.Checkpoints(epochs)
}

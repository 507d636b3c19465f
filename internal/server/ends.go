package server

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file answers an operator who asks which lives have ended (R50). Package retiring has the rule.

// ends signs for where some lives end, or for all that await an order.
func (r *response) ends(q *wire.AskEnds) error {
	inquiry, err := r.beginInquiry(expiry.SightingDate)
	if err != nil {
		return err
	}
	endRead, err := r.beginRead(budget.LongRead, manyHosts)
	if err != nil {
		return err
	}
	defer endRead()
	if err := r.holdMemory(retiring.MaxEnds * price.ProposalMemory); err != nil {
		return err
	}

	s := r.server
	asked := q.Lives
	if len(q.Lives) == 0 {
		asked = slices.DeleteFunc(s.store.Streams(""), s.hasEnded)
	}
	asked = slices.DeleteFunc(asked, func(life chain.Stream) bool { return !r.to.maySee(life.Host) })
	for some := range slices.Chunk(asked, retiring.MaxEnds) {
		answer := retiring.Answer{
			Server:      uint8(s.index),
			ClusterFile: inquiry.cluster.Digest(),
			Moment:      q.Moment.ID(),
			Clock:       s.config.Now().Truncate(time.Second),
		}
		answer.Ends, err = inquiry.endsOf(some)
		if err != nil {
			return err
		}
		if len(q.Lives) == 0 {
			answer.Ends = slices.DeleteFunc(answer.Ends, func(e retiring.End) bool { return e.Notice == nil && !e.IsRefused })
		}
		// This comes last, since the looking itself may have found something damaged.
		token, isKnown := s.repairer.Token()
		if !isKnown || token != q.Moment[s.index] {
			return errOtherToken
		}
		answer.Sign(inquiry.cluster.ID(), s.key)
		if err := r.send(&wire.Ends{Answer: answer}, price.Signature); err != nil {
			return err
		}
	}
	return nil
}

// hasEnded reports whether a life needs no further order.
func (s *Server) hasEnded(life chain.Stream) bool {
	order := s.orders.Retirements().Of(trust.LifeName(life))
	return s.orders.IsCutWhole(life) || order != nil && order.Epoch >= s.store.Last(life)
}

// endsOf leaves out the lives about which the server has no say. A purge hides the end of its life, so that is one of them.
func (q *inquiry) endsOf(lives []chain.Stream) ([]retiring.End, error) {
	s := q.server
	var lastEpochs []store.EpochName
	for _, life := range lives {
		canJudge, err := q.canJudge(life)
		if err != nil {
			return nil, err
		}
		purgesIt := func(p trust.Purge) bool { return p.LifeName() == trust.LifeName(life) }
		if canJudge && !s.orders.IsCutWhole(life) && !slices.ContainsFunc(q.cluster.Purges, purgesIt) {
			lastEpochs = append(lastEpochs, store.EpochName{Stream: life, Epoch: s.store.Last(life)})
		}
	}
	checkpoints, err := q.checkpointsAt(lastEpochs...)
	if err != nil {
		return nil, err
	}
	var ends []retiring.End
	for i, last := range lastEpochs {
		end := retiring.End{Stream: last.Stream, Last: retiring.Last{Epoch: last.Epoch}, Notice: s.noticeOf(last.Stream)}
		if c := checkpoints[i]; c != nil {
			end.Enrollment = c.Enrollment.Digest()
			end.Checkpoint = c.Hash()
			end.IsRefused = s.orders.IsRefused(&c.Enrollment, q.cluster)
		}
		ends = append(ends, end)
	}
	return ends, nil
}

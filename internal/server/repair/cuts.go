package repair

import (
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file gets cuts from the peers (R33).
//
// A peer that has cut a stream no longer shows what was saved below the cut. So its
// silence there may count for something only once this server has that cut too. Otherwise
// it would call itself ready, deny those epochs, and give receipts to their rivals (R16).

// ErrContestedCut means that a holder has left out a cut until four peers have shown it. An
// answer about that stream does not count, as with any cut that this server lacks. A list counts
// for all but the epochs below that cut.
var ErrContestedCut = errors.New("its cut may have been signed without knowing of a legal hold, and fewer than four peers have that cut")

// A latestCut is the last cut in the answer to one part. Taking a cut means writing a file,
// which must not hold up the other parts, so that is done when the answer has ended.
type latestCut struct {
	cut   trust.Cut
	count int
}

var errEndlessCuts = errors.New("shows one cut after another")

// setAsideFrom returns a function that notes the cuts, and passes on all other frames.
func (l *latestCut) setAsideFrom(each func(wire.Frame) error) func(wire.Frame) error {
	return func(frame wire.Frame) error {
		if frame.Kind != wire.KindCut {
			return each(frame)
		}
		var m wire.Cut
		if err := frame.Decode(&m); err != nil {
			return err
		}
		l.cut = m.Cut
		l.count++
		if l.count > maxCutsInPart {
			return errEndlessCuts
		}
		return nil
	}
}

// passTo gives the holder the cut, if there was one. The answer counts only if that succeeds.
func (l *latestCut) passTo(holder Holder, peer int) error {
	if l.count == 0 {
		return nil
	}
	return holder.TakeShownCut(peer, l.cut)
}

// takeOrders is called after the peer's list was read, so the peer's cuts cover all that the list has left out.
// What a contested cut hides is added to the peer's claims.
func (f *follower) takeOrders(ctx context.Context, claims map[chain.Stream]*catchup.Claim) error {
	return f.repairer.holder.PullOrders(ctx, f.peer, func(cuts []trust.Cut, err error) error {
		f.listed += len(cuts)
		if errors.Is(err, ErrContestedCut) {
			return f.doubtHiddenEpochs(cuts, claims)
		}
		return err
	})
}

// doubtHiddenEpochs is for some of a peer's cuts, of which this server has left out one or more.
func (f *follower) doubtHiddenEpochs(cuts []trust.Cut, claims map[chain.Stream]*catchup.Claim) error {
	for i := range cuts {
		cut := &cuts[i]
		stream := chain.StreamOf(cut)
		isObeyed := cut.Epoch <= f.repairer.holder.Cut(stream).FirstKept()
		if isObeyed {
			continue
		}
		var listed []chain.Stretch
		if claims[stream] != nil {
			listed = claims[stream].Stretches
		}
		claim, err := f.compare(stream, catchup.WithHiddenEpochs(listed, cut))
		if err != nil {
			return err
		}
		if claim != nil {
			claims[stream] = claim
		}
	}
	return nil
}

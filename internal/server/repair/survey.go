package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A survey is what the peers say that they hold of a page of epochs.
type survey struct {
	// page is as much of what was asked about as every answer covers.
	page            chain.Range
	asked, answered disperse.Set
	outlines        [disperse.Servers][]*chain.Outline
}

// A surveyAnswer is one peer's outlines, which are complete up to the epoch through.
type surveyAnswer struct {
	outlines []*chain.Outline
	through  uint32
}

// survey asks the peers that put some of a page in doubt for their outlines of it.
func (t *turn) survey(ctx context.Context, page chain.Range) *survey {
	ctx, cancel := context.WithTimeout(ctx, t.patience())
	defer cancel()
	s := &survey{page: page, asked: t.exam.Doubters(page)}

	// The last three may be liars that never answer, so at first they are not waited
	// for. But they may also be three of the only four holders, so after a failure they are.
	enough := s.asked.Len()
	if t.failures == 0 {
		enough = max(disperse.Needed, enough-disperse.Liars)
	}
	answers, answered := poll(ctx, s.asked, enough, func(ctx context.Context, peer int) (surveyAnswer, error) {
		return t.askOutlines(ctx, peer, page)
	})

	s.answered = answered
	var ends []uint32
	for peer := range answered.All() {
		s.outlines[peer] = answers[peer].outlines
		ends = append(ends, answers[peer].through)
	}

	// If answers were cut short, the page ends where the shortest does, and the exam
	// comes back for the rest. Liars could make every page one epoch long in that way.
	// So on a first try, up to three that were cut shorter count as not having answered.
	slices.Sort(ends)
	spare := 0
	if t.failures == 0 {
		spare = max(0, len(ends)-enough)
	}
	if len(ends) > 0 {
		s.page.Last = ends[spare]
	}
	for peer := range answered.All() {
		if answers[peer].through < s.page.Last {
			s.answered &^= disperse.Set(0).With(peer)
			s.outlines[peer] = nil
		}
	}
	return s
}

// askOutlines takes one peer's outlines, for as long as they fit into one turn.
func (t *turn) askOutlines(ctx context.Context, peer int, page chain.Range) (surveyAnswer, error) {
	answer := surveyAnswer{through: page.Last}
	next := uint64(page.First)
	spans := 0
	question := &wire.AskOutlines{Stream: t.stream, Epochs: page}
	err := t.repairer.ask(ctx, peer, question, func(frame wire.Frame) error {
		var listed wire.Listed
		if err := frame.Decode(&listed); err != nil {
			return err
		}
		outline := &listed.Outline
		inOrder := uint64(outline.Epoch) >= next && outline.Epoch <= page.Last
		if listed.Stream != t.stream || !inOrder {
			return errors.New("lists what was not asked for")
		}
		next = uint64(outline.Epoch) + 1
		if len(outline.Spans) == 0 {
			return nil
		}

		isFull := len(answer.outlines) == catchup.PageEpochs || spans+len(outline.Spans) > maxSurveyedSpans
		if isFull && len(answer.outlines) > 0 {
			answer.through = outline.Epoch - 1
			return wire.ErrEnough
		}
		if len(outline.Spans) > maxSurveyedSpans {
			// No honest emitter leaves so many fragments. Its batches come before a thief's.
			outline.Spans = slices.Clone(outline.Spans[:maxSurveyedSpans])
		}
		spans += len(outline.Spans)
		answer.outlines = append(answer.outlines, outline)
		return nil
	})
	return answer, err
}

// holders returns the peers that have something in the page.
func (s *survey) holders() disperse.Set {
	var holders disperse.Set
	for peer, outlines := range s.outlines {
		if len(outlines) > 0 {
			holders = holders.With(peer)
		}
	}
	return holders
}

// absent returns the epochs of the page of which a peer that answered holds nothing.
func (s *survey) absent(peer int) catchup.Ranges {
	var held []chain.Range
	for _, outline := range s.outlines[peer] {
		held = append(held, chain.Only(outline.Epoch))
	}
	return catchup.Ranges{s.page}.Without(catchup.RangesOf(held...))
}

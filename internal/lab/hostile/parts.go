package hostile

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/wire"
)

// A PartsLie is a way to misuse a question that has several parts.
type PartsLie int

// The lies about parts.
const (
	InOrder     PartsLie = iota // none
	HandBackAll                 // has every part asked again alone
	MixUp                       // gives each part the answer to the next
	LeaveOneOut                 // never answers the first
	StallAtLast                 // answers all but the last, and then nothing
)

// answerParts tells each part's own story. A manner that never ends a part, such as silence,
// also keeps the later parts from being answered.
func (q *inquiry) answerParts(question *wire.AskParts) error {
	parts := question.Parts
	lie := InOrder
	if len(parts) > 1 {
		lie = q.story(parts[0].About()).partsLie()
	}
	for number, part := range parts {
		isLast := number == len(parts)-1
		var err error
		switch {
		case lie == HandBackAll:
			err = queue(q.out, []wire.Message{&wire.BeginPart{Number: number}, &wire.EndPart{AskAlone: true}})
		case lie == MixUp:
			err = q.answerPart(number, parts[(number+1)%len(parts)])
		case lie == LeaveOneOut && number == 0:
		case lie == StallAtLast && isLast:
			err = errors.Join(q.out.Flush(), q.misbehave(Silent, part))
		default:
			err = q.answerPart(number, part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Story) partsLie() PartsLie {
	if s == nil || s.Parts == nil {
		return InOrder
	}
	return s.Parts()
}

func (q *inquiry) answerPart(number int, part wire.Part) error {
	if err := q.out.Queue(&wire.BeginPart{Number: number}); err != nil {
		return err
	}
	err := q.answerAs(q.story(part.About()), part)
	refusal, isRefusal := errors.AsType[*wire.Error](err)
	if err != nil && !isRefusal {
		return err
	}
	return q.out.Queue(&wire.EndPart{Failure: refusal})
}

package census

import (
	"context"
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Bounds on any one list that a server gives of the fleet.
const (
	MaxListed    = 1 << 19
	MaxNameBytes = 16 << 20
)

var (
	// ErrTooLong means that a list has gone beyond those bounds.
	ErrTooLong = errors.New("it sends more than any server has")
	// ErrStarting means that a server's list may lack something that it has stored, and so does not count among the seven (R16).
	ErrStarting = errors.New("it is still starting")
)

// NoEntries is the window for a statement of which only the lives and their ends are wanted. It takes a server the least work.
var NoEntries = chain.Window{From: chain.MaxSeq, To: chain.MaxSeq, Since: chain.Whole.Since, Until: chain.Whole.Until}

// An Asker puts a question to one server, as a *fetch.Fetcher does.
type Asker interface {
	AskWhole(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error
}

// A Head is where one server says that a life ends. It is only a claim.
type Head struct {
	wire.Listed
	// HasLostEnd means that the server's operator has accepted the loss of what followed (R43).
	HasLostEnd bool
}

// IsEmpty reports whether the server has nothing left of the life.
func (h *Head) IsEmpty() bool { return len(h.Outline.Spans) == 0 }

// End returns the last position that the server claims, which is zero if the head is empty.
func (h *Head) End() chain.Position {
	if h.IsEmpty() {
		return chain.Position{}
	}
	return chain.Position{Epoch: h.Outline.Epoch, Index: h.Outline.Last()}
}

// A ListReader says what to do with the parts of one server's list of heads.
type ListReader struct {
	Wants func(host string) bool // nil wants all
	Head  func(*Head)            // may not keep its argument
	Cut   func(*trust.Cut) error // gets the unverified cuts of lives with nothing left; it may be nil
}

// A ListEnd is what a server says of its whole list.
type ListEnd struct {
	wire.Mark
	// LeftOutUpTo is the date of the newest life that it has left out for having expired long ago (R33), or zero.
	LeftOutUpTo time.Time
}

// Ask has one server list where all its lives end. With ErrStarting the list is whole, but may lack something.
func (r ListReader) Ask(ctx context.Context, asker Asker, server int) (ListEnd, error) {
	end := ListEnd{Mark: wire.Mark{State: chain.Starting}}
	var frames, nameBytes int
	var lastKind wire.Kind
	err := asker.AskWhole(ctx, server, &wire.AskHeads{}, func(f wire.Frame) error {
		frames++
		followsMark := lastKind == wire.KindMark
		lastKind = f.Kind
		switch {
		case frames > MaxListed || nameBytes > MaxNameBytes:
			return ErrTooLong
		case f.Kind == wire.KindMark:
			return f.Decode(&end.Mark)
		case f.Kind == wire.KindCut:
			return r.takeCut(f, followsMark, &end)
		}
		head := Head{HasLostEnd: followsMark}
		if err := f.Decode(&head.Listed); err != nil {
			return err
		}
		if r.Wants == nil || r.Wants(head.Stream.Host) {
			nameBytes += len(head.Stream.Host)
			r.Head(&head)
		}
		return nil
	})
	if err == nil && end.State == chain.Starting {
		err = ErrStarting
	}
	return end, err
}

func (r ListReader) takeCut(f wire.Frame, followsMark bool, end *ListEnd) error {
	var m wire.Cut
	if err := f.Decode(&m); err != nil {
		return err
	}
	switch {
	case followsMark:
		end.LeftOutUpTo = m.Cut.Date
	case r.Cut != nil:
		return r.Cut(&m.Cut)
	}
	return nil
}

package batching

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A Source appends to an input, and seals with each entry where it came from (R38).
type Source struct {
	in     *Input
	origin chain.Origin
}

// From returns a source of in. An empty name stands for that of the input.
func (in *Input) From(name, sender string) Source {
	origin := chain.NewOrigin(name, sender)
	if name == "" {
		origin.Name = in.origin.Name
	}
	return Source{in: in, origin: origin}
}

// Append is Input.Append.
func (s Source) Append(entry []byte) (Mark, error) { return s.in.appendOrRefuse(s.origin, entry) }

// AppendWait is Input.AppendWait.
func (s Source) AppendWait(ctx context.Context, entry []byte) (Mark, error) {
	return s.in.appendWait(ctx, s.origin, entry, attached{})
}

// AppendAt is Input.AppendAt.
func (s Source) AppendAt(ctx context.Context, entry []byte, key string, position []byte) (Mark, error) {
	return s.in.appendWait(ctx, s.origin, entry, attached{move: moveTo(key, position)})
}

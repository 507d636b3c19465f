package emitter

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/batching"
)

// A Source appends to an input, and seals with each entry the route by which it came. A rebuild
// exports that as source and sender. An entry that is given to the input itself has the input's
// name and no sender, and one that is given to the host has neither.
type Source batching.Source

// From returns a source of in. An empty name stands for that of the input. The sender should be
// what the sender cannot choose, such as its address or its user. From takes no lock and keeps
// nothing, so it may be called for each entry.
func (in *Input) From(name, sender string) Source { return Source(in.inner().From(name, sender)) }

// Append is Input.Append, for this source.
func (s Source) Append(entry []byte) (Mark, error) {
	mark, err := batching.Source(s).Append(entry)
	return Mark(mark), err
}

// AppendWait is Input.AppendWait, for this source.
func (s Source) AppendWait(ctx context.Context, entry []byte) (Mark, error) {
	mark, err := batching.Source(s).AppendWait(ctx, entry)
	return Mark(mark), err
}

// AppendAt is Input.AppendAt, for this source. The key names the position.
func (s Source) AppendAt(ctx context.Context, entry []byte, key string, position []byte) (Mark, error) {
	mark, err := batching.Source(s).AppendAt(ctx, entry, key, position)
	return Mark(mark), err
}

// List has in named among the host's inputs, which each epoch seals and each report shows.
func (in *Input) List() { in.inner().List() }

// Expect gives the longest time that in may go without an entry. A longer silence is sealed, from
// its beginning and for as long as it lasts, and in counts as unreadable. Zero expects any silence.
// The first silence begins with this call.
func (in *Input) Expect(longestSilence time.Duration) { in.inner().Expect(longestSilence) }

// NeedSender says that in should always have a sender from now on. Ten seconds or more
// without one are sealed as a silence that is too long is.
func (in *Input) NeedSender() { in.inner().NeedSender() }

// SenderCame counts a sender of in, such as a connection, until the result is called.
func (in *Input) SenderCame() (left func()) { return in.inner().SenderCame() }

// Missing says that the host should have this input, and that it is not configured. That is
// sealed for as long as the emitter runs.
func (in *Input) Missing() { in.inner().Missing() }

// Part returns a new input for a part of in, such as one of the files that match a pattern. It
// has its own name in entries and findings, and its entries also end a silence of in. All parts share the rate of in.
func (in *Input) Part(name string) *Input { return (*Input)(in.inner().Part(name)) }

// Remove seals what in has reported, and has the host forget it. It must not be used again.
func (in *Input) Remove() { in.inner().Remove() }

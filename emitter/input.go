package emitter

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An Input is one of the ways by which a host gets entries, such as a file or a
// socket. When the host has to hold entries back it begins with its loudest input,
// so that a flood through one cannot blind the others (R27). Its methods are safe
// for concurrent use.
type Input batching.Input

func (in *Input) inner() *batching.Input { return (*batching.Input)(in) }

// Input returns a new input of h. Findings about it carry its name, with anything
// but printable ASCII escaped.
func (h *Host) Input(name string) *Input { return (*Input)(h.inner().Input(name)) }

// Append is Host.Append, for this input. A refusal is also sealed under its name.
func (in *Input) Append(entry []byte) (Mark, error) {
	mark, err := in.inner().Append(entry)
	return Mark(mark), err
}

// AppendWait is Host.AppendWait, for this input.
func (in *Input) AppendWait(ctx context.Context, entry []byte) (Mark, error) {
	mark, err := in.inner().AppendWait(ctx, entry)
	return Mark(mark), err
}

// AppendAt is Host.AppendAt, for this input.
func (in *Input) AppendAt(ctx context.Context, entry []byte, source string, position []byte) (Mark, error) {
	mark, err := in.inner().AppendAt(ctx, entry, source, position)
	return Mark(mark), err
}

// UnreadableInputs returns the names of h's inputs that have been reported as
// SourceUnreadable in the last five seconds.
func (h *Host) UnreadableInputs() []string { return h.inner().UnreadableInputs() }

// A Trouble is what went wrong with an input.
type Trouble = chain.SourceTrouble

// The troubles that an input can report. A rebuild shows each as a source finding.
const (
	SourceCut        = chain.SourceCut        // what was being read was truncated or rewritten
	SourceLost       = chain.SourceLost       // what was being read was removed or replaced
	SourceUnreadable = chain.SourceUnreadable // the input cannot be read at present
	SourceDropped    = chain.SourceDropped    // entries were dropped before they could be sealed
	SourceSlowed     = chain.SourceSlowed     // the emitter reports this one itself
)

// Report seals a note that the stream may lack some of what this input had (R25).
// count is the number of entries concerned, or zero if that is not known. For
// SourceUnreadable it is the seconds that the trouble has lasted since the last report.
//
// The note does not wait for a linger: until its batch is cut, a thief could take
// it out of memory. A trouble that lasts should be reported again and again, so
// that a rebuild of any later time shows it too. Such reports are added up, and
// sealed every ten seconds. No position is spooled before the losses that its input
// has reported by then.
func (in *Input) Report(trouble Trouble, count uint64) { in.inner().Report(trouble, count) }

package chain

import (
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// Bounds on source notes.
const (
	MaxSourceNotes = 16  // in one batch
	MaxSourceName  = 200 // bytes
)

// A SourceTrouble is what went wrong with one of a host's inputs.
type SourceTrouble uint8

// The troubles that a host can seal. The zero value is not one.
const (
	SourceCut        SourceTrouble = iota + 1 // what was being read was truncated or rewritten
	SourceLost                                // what was being read was removed or replaced
	SourceUnreadable                          // the input cannot be read at present
	SourceDropped                             // entries, or the end of one, were dropped before the emitter could take them
	SourceSlowed                              // the host was over its allowance, and held this input back (R27)
)

// A SourceNote says that the stream may lack some of what an input had (R25).
// It is sealed like the entries around it, so a thief who comes later can
// neither read it nor change it, and cannot take it out without breaking the chain.
type SourceNote struct {
	Trouble SourceTrouble
	Count   uint64 // the entries concerned (for SourceUnreadable, the seconds), or zero if that is not known
	Source  string // the input's name, which must pass IsSourceName
	Cause   Cause  // sealed among the later notes
}

// A Cause says why an input was unreadable, where the emitter knows more than that it was (R38).
type Cause uint8

// The causes that a host can seal.
const (
	NoCause       Cause = iota
	NoSender            // it should always have a sender, and has none
	Silent              // it has gone without an entry for longer than expected
	NotConfigured       // an earlier run had it
)

// String says what the cause is, for an operator.
func (c Cause) String() string {
	return [...]string{"it cannot be read, or is held back", "it has no sender", "it has been silent for longer than expected", "it is no longer configured"}[c]
}

// IsSourceName reports whether name may stand in a source note. A thief chooses
// the name and a report prints it, so only printable ASCII is allowed.
func IsSourceName(name string) bool {
	return len(name) <= MaxSourceName && !strings.ContainsFunc(name, isUnprintable)
}

// SourceName returns the nearest thing to name that passes IsSourceName. Of a
// long name it keeps both ends, which have the kind of input and the file's own name.
func SourceName(name string) string {
	name = strings.Map(func(r rune) rune {
		if isUnprintable(r) {
			return '?'
		}
		return r
	}, name)
	if len(name) <= MaxSourceName {
		return name
	}
	const ellipsis = "..."
	const keep = (MaxSourceName - len(ellipsis)) / 2
	return name[:keep] + ellipsis + name[len(name)-keep:]
}

func isUnprintable(r rune) bool { return r < ' ' || r > '~' }

func (n SourceNote) append(b []byte) []byte {
	b = append(b, byte(n.Trouble))
	b = codec.U64(b, n.Count)
	return codec.Bytes(b, n.Source)
}

func readSourceNote(r *codec.Reader) SourceNote {
	var n SourceNote
	n.Trouble = SourceTrouble(r.U8(uint8(SourceSlowed)))
	n.Count = r.U64()
	n.Source = r.String(MaxSourceName)
	if n.Trouble == 0 || !IsSourceName(n.Source) {
		r.Fail()
	}
	return n
}

package chain

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"unicode/utf8"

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

// A Cause says what the emitter has seen, where that is more than its trouble says (R38).
type Cause uint8

// The causes of an unreadable input.
const (
	NoCause       Cause = iota
	NoSender            // it should always have a sender, and has none
	Silent              // it has gone without an entry for longer than expected
	NotConfigured       // an earlier run had it
)

// The causes of a file or a journal that is cut or lost. Each is an observation, and none says that a line is missing.
const (
	Changed        Cause = iota + NotConfigured + 1 // a file was shorter, had other text, or had changed without growing
	Copied                                          // a new file was found that may be a copy of a log
	BeganWithNULs                                   // which were passed over
	Unchecked                                       // what was read could not be compared with what a file has
	Gone                                            // a file had gone before it was known to have ended
	Visited                                         // the kernel has reported a file with a log's name that was never opened
	Overflowed                                      // the kernel has dropped such reports
	WrittenUnread                                   // the kernel has reported a write to a removed file that is not open
	Closed                                          // a file was closed although it may get more lines
	PassedOver                                      // a rotated file was found, and not read
	BootLacksAnEnd                                  // a boot's records lack journald's start or its stop
	NoPosition                                      // the last run had another spool or other keys
)

// goesWith reports whether c is a cause that this release knows for a trouble.
func (c Cause) goesWith(trouble SourceTrouble) bool {
	if c <= NotConfigured {
		return trouble == SourceUnreadable
	}
	return c <= NoPosition && (trouble == SourceCut || trouble == SourceLost)
}

// WhyUnreadable says what the cause of an unreadable input is, for an operator.
func (c Cause) WhyUnreadable() string {
	switch c {
	case NoSender:
		return "it has no sender"
	case Silent:
		return "it has been silent for longer than expected"
	case NotConfigured:
		return "it is no longer configured"
	}
	return "it cannot be read, or is held back"
}

// IsSourceName reports whether name may stand in a source note. A thief chooses
// the name and a report prints it, so only printable ASCII is allowed.
func IsSourceName(name string) bool {
	return len(name) <= MaxSourceName && !strings.ContainsFunc(name, isUnprintable)
}

// SourceName returns the nearest thing to name that passes IsSourceName, so that two logs have two names in
// findings. It escapes what is not printable ASCII, as Go does. Of a long name it keeps both ends, which have the
// kind of input and the file's own name, and a checksum of the whole.
func SourceName(name string) string {
	var escaped strings.Builder
	for rest := name; rest != ""; {
		r, size := utf8.DecodeRuneInString(rest)
		character := rest[:size]
		if isUnprintable(r) {
			character = strings.Trim(strconv.QuoteToASCII(character), `"`)
		}
		escaped.WriteString(character)
		rest = rest[size:]
	}
	whole := escaped.String()
	if len(whole) <= MaxSourceName {
		return whole
	}
	middle := fmt.Sprintf("...%08x...", crc32.ChecksumIEEE([]byte(name)))
	keep := (MaxSourceName - len(middle)) / 2
	return whole[:keep] + middle + whole[len(whole)-keep:]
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

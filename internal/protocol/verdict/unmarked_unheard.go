package verdict

import (
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file makes an unmarked entry valid only on the word of seven servers (R37).
//
// Before the switch, an honest server could store a thief's record, and with three liars that opens. What the host
// has saved in its place may be on only four honest servers. If those are away, nothing shows that there is a
// rival, and the answers are just those of an honest host's old store. Any seven servers include one of the four.
//
// A marked record that opens was agreed, and so has no saved rival. Any four servers are enough for that.

const sayUnheard = "signed with the host's keys before the switch to agreement. Only seven servers can show whether the host " +
	"or a thief sealed these entries, and fewer have answered. So they are exported apart: try again when more are up"

// mayHaveUnheardRival is for the branch that holds an epoch. A rival may lie in any earlier epoch, so all that has been read counts.
func (l *lifeFold) mayHaveUnheardRival(br *proof.Branch) bool {
	return !br.Checkpoint.Marked && !quorum.HeardEnough(min(l.heard, l.stated))
}

// withholdUnheard takes the place of passOn.
func (l *lifeFold) withholdUnheard(e *Entry) {
	l.reportRange(Unavailable, e.Seq, e.Seq+1, sayUnheard)
	l.exportApart(*e, sayUnheard)
}

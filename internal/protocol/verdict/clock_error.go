package verdict

import (
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// reportProvenError takes an accepted batch. If its uptime proves the host's clock wrong, that is a finding about its epoch (R38).
func (l *lifeFold) reportProvenError(e *proof.SignedEpoch, br *proof.Branch, b *proof.Batch) {
	if l.options.HeadersOnly || b.Contents.Notes.Later.Uptime == nil {
		return
	}
	note := b.Contents.Notes.Later.Uptime
	checkpoint := recording.Checkpoint{Time: br.Checkpoint.Time}
	checkpoint.Begun, checkpoint.Dated = br.Receipts.UncheckedTime()
	switch lag, lead := note.ProvenLag(), note.ProvenLead(checkpoint); {
	case lag > recording.Skew:
		l.reportSkew(e, br, sayBehind)
	case lag > 0:
		l.reportSkew(e, br, saySomewhatBehind)
	case lead > recording.Skew:
		l.reportSkew(e, br, sayAhead)
	case lead > 0:
		l.reportSkew(e, br, saySomewhatAhead)
	}
}

package chain

import "github.com/shardwitness/shardwitness/internal/protocol/codec"

// MaxWitnessed bounds the checkpoints whose receipts one batch carries.
const MaxWitnessed = 16

const (
	notePadding = iota
	noteRefused
	noteWitnessed
	noteClose
	noteSource
)

// Notes are what a batch carries besides entries. They have no sequence number.
type Notes struct {
	Refused   uint64       // entries turned away since the last such note
	Witnessed []Witnessed  // checkpoints of this or earlier epochs that were saved
	Sources   []SourceNote // trouble with the host's inputs

	Later LaterNotes
}

// Witnessed is the receipts of one checkpoint. They date it and settle forks.
type Witnessed struct {
	Epoch      uint32
	Checkpoint Hash
	Receipts   []Receipt
}

func appendNote(b []byte, kind byte, body []byte) []byte { return codec.Bytes(append(b, kind), body) }

func (n Notes) append(b []byte) []byte {
	if n.Refused > 0 {
		b = appendNote(b, noteRefused, codec.U64(nil, n.Refused))
	}
	for _, w := range n.Witnessed {
		b = appendNote(b, noteWitnessed, AppendReceipts(append(codec.U32(nil, w.Epoch), w.Checkpoint[:]...), w.Receipts))
	}
	for _, source := range n.Sources {
		b = appendNote(b, noteSource, source.append(nil))
	}
	return b
}

// read decodes the notes and the padding of a batch with so many entries, and returns the close's tag, if any.
func (n *Notes) read(r *codec.Reader, entries uint32, recent *recentOrigins) (closeTag []byte) {
	for r.Len() > 0 {
		kind := r.U8(noteSource)
		if kind == notePadding {
			n.Later.read(r.Rest(), entries, n.Refused, n.Sources, recent)
			break
		}
		body := codec.NewReader(r.Bytes(MaxBatch))
		switch kind {
		case noteRefused:
			n.Refused = body.U64()
		case noteWitnessed:
			w := Witnessed{Epoch: body.U32()}
			body.Fill(w.Checkpoint[:])
			w.Receipts = ReadReceipts(body)
			n.Witnessed = append(n.Witnessed, w)
		case noteClose:
			closeTag = body.Take(16)
		case noteSource:
			n.Sources = append(n.Sources, readSourceNote(body))
		}
		if body.Done() != nil || len(n.Witnessed) > MaxWitnessed || len(n.Sources) > MaxSourceNotes {
			r.Fail()
		}
	}
	if r.Err() != nil {
		*n = Notes{}
		return nil
	}
	return closeTag
}

// areTroubled reports whether the notes say something that a reader of headers has to be told of.
func (n *Notes) areTroubled() bool {
	showsPause := n.Later.Uptime != nil && n.Later.Uptime.ShowsPause
	return len(n.Sources)+len(n.Later.Drops) > 0 || n.Refused > 0 || showsPause || n.Later.RunsOn
}

package chain

import "github.com/shardwitness/shardwitness/internal/protocol/codec"

// MaxWitnessed bounds the checkpoints whose receipts one batch carries.
const MaxWitnessed = 16

// MaxSavedBatches bounds the batches whose receipts one batch carries.
const MaxSavedBatches = 16

const (
	notePadding = iota
	noteRefused
	noteWitnessed
	noteClose
	noteSource
	noteSavedBatch
)

// Notes are what a batch carries besides entries. They have no sequence number.
type Notes struct {
	Refused   uint64       // entries turned away since the last such note
	Witnessed []Witnessed  // checkpoints of this or earlier epochs that were saved
	Sources   []SourceNote // trouble with the host's inputs
	Saved     []SavedBatch // earlier batches with entries that have seven receipts
}

// SavedBatch is the receipts of one batch. A host reports that batch's entries only once
// these are saved too, so that a rebuild can tell the batch from its rivals (R11, R21).
type SavedBatch struct {
	Epoch       uint32
	Fingerprint Hash
	Receipts    []Receipt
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
	for _, saved := range n.Saved {
		body := append(codec.U32(nil, saved.Epoch), saved.Fingerprint[:]...)
		b = appendNote(b, noteSavedBatch, AppendReceipts(body, saved.Receipts))
	}
	return b
}

// read decodes the notes and the padding, and returns the close's tag, if any.
func (n *Notes) read(r *codec.Reader) (closeTag []byte) {
	for r.Len() > 0 {
		kind := r.U8(noteSavedBatch)
		if kind == notePadding {
			r.Rest()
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
		case noteSavedBatch:
			saved := SavedBatch{Epoch: body.U32()}
			body.Fill(saved.Fingerprint[:])
			saved.Receipts = ReadReceipts(body)
			n.Saved = append(n.Saved, saved)
		}
		hasTooMany := len(n.Witnessed) > MaxWitnessed || len(n.Sources) > MaxSourceNotes || len(n.Saved) > MaxSavedBatches
		if body.Done() != nil || hasTooMany {
			r.Fail()
		}
	}
	if r.Err() != nil {
		*n = Notes{}
		return nil
	}
	return closeTag
}

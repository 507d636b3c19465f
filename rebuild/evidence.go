package rebuild

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Evidence is a line that names the format, and then records. The investigator
// signs each record together with all before it, so a verifier never acts on a
// record that nobody answers for.
const (
	evidenceLine  = "shardwitness/1 evidence\n"
	evidenceLabel = "shardwitness/1 evidence\x00"
	recordHead    = 5 // the kind and a four-byte length
	maxRecord     = 1 << 30
	maxGrant      = 2 << 20
	maxLastSaved  = 16 << 10
	keptBuffer    = 4 << 20
)

const (
	recordBrief byte = iota + 1
	recordStatement
	recordDossier
	recordBlank
	recordEnd
)

// ErrEvidence means that evidence is not as its investigator signed it, or holds
// something that the host did not sign.
var ErrEvidence = errors.New("the evidence does not pass")

// A link is the hash of a record and of all before it.
type link [sha256.Size]byte

func (k link) next(kind byte, body []byte) link {
	sum := sha256.Sum256(body)
	return sha256.Sum256(append(append(k[:], kind), sum[:]...))
}

func (k link) signed() []byte { return append([]byte(evidenceLabel), k[:]...) }

func (b *brief) append(out []byte) []byte {
	out = codec.Bytes(codec.Bytes(out, b.cluster.Marshal()), b.grant.Append(nil))
	out = codec.U32(b.question.Append(out), b.onlyLife)
	out = codec.Uvarint(codec.I64(out, b.now), len(b.receipts))
	for _, saved := range b.receipts {
		out = codec.Bytes(out, saved.Append(nil))
	}
	return out
}

func parseBrief(trusted *trust.Cluster, body []byte) (b brief, err error) {
	r := codec.NewReader(body)
	file, grant := r.Bytes(trust.MaxClusterSize), codec.NewReader(r.Bytes(maxGrant))
	b.grant = new(trust.Grant)
	b.grant.Read(grant)
	b.question.Read(r)
	b.onlyLife = r.U32()
	b.now = r.I64()
	for range r.Count(maxReceipts, 1) {
		saved, err := chain.ParseLastSaved(r.Bytes(maxLastSaved))
		if err != nil {
			return b, err
		}
		b.receipts = append(b.receipts, saved)
	}
	if err := errors.Join(r.Done(), grant.Done()); err != nil {
		return b, codec.ErrMalformed
	}
	b.cluster, err = trusted.ParseVersion(file)
	return b, err
}

type evidenceWriter struct {
	to     io.Writer
	key    ed25519.PrivateKey
	whole  hash.Hash
	link   link
	buffer []byte // starts with what is not written yet
}

func newEvidenceWriter(to io.Writer, key ed25519.PrivateKey) *evidenceWriter {
	return &evidenceWriter{to: to, key: key, whole: sha256.New(), buffer: []byte(evidenceLine)}
}

func (w *evidenceWriter) write(kind byte, appendBody func([]byte) []byte) error {
	if w == nil {
		return nil
	}
	start := len(w.buffer)
	b := appendBody(append(w.buffer, kind, 0, 0, 0, 0))
	body := b[start+recordHead:]
	binary.BigEndian.PutUint32(b[start+1:], uint32(len(body)))
	w.link = w.link.next(kind, body)
	b = append(b, ed25519.Sign(w.key, w.link.signed())...)
	w.whole.Write(b)
	w.buffer = b[:0]
	if cap(b) > keptBuffer && cap(b) > 4*len(b) {
		w.buffer = nil // one swollen epoch must not hold its memory for the rest of the host
	}
	if _, err := w.to.Write(b); err != nil {
		return fmt.Errorf("writing the evidence: %w", err)
	}
	return nil
}

func (w *evidenceWriter) sum() string { return hex.EncodeToString(w.whole.Sum(nil)) }

// A record is as it was read. Its signature is still to be checked.
type record struct {
	kind      byte
	body      []byte
	link      link
	signature trust.Signature
}

type evidenceReader struct {
	from    io.Reader
	whole   hash.Hash
	link    link
	largest int // of the records so far, in bytes
}

func newEvidenceReader(from io.Reader) (*evidenceReader, error) {
	r := &evidenceReader{whole: sha256.New()}
	r.from = io.TeeReader(from, r.whole)
	line := make([]byte, len(evidenceLine))
	if _, err := io.ReadFull(r.from, line); err != nil || string(line) != evidenceLine {
		return nil, errors.New("it does not start as evidence does: give the file that 'rebuild --evidence' wrote")
	}
	return r, nil
}

// next returns io.EOF only between records.
func (r *evidenceReader) next() (*record, error) {
	var head [recordHead]byte
	if _, err := io.ReadFull(r.from, head[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(head[1:]))
	if size > maxRecord {
		return nil, codec.ErrMalformed
	}
	// Whoever made the file chose this length. It is believed only as far as earlier
	// records have borne out, and the rest has to arrive before it takes memory.
	total := size + ed25519.SignatureSize
	buffer := bytes.NewBuffer(make([]byte, 0, min(total, 2*r.largest)+bytes.MinRead))
	if _, err := io.CopyN(buffer, r.from, int64(total)); err == io.EOF {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	r.largest = max(r.largest, total)
	b := buffer.Bytes()
	r.link = r.link.next(head[0], b[:size])
	return &record{head[0], b[:size], r.link, trust.Signature(b[size:])}, nil
}

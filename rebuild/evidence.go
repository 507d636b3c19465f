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
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// Evidence is a line that names the format, and then records. The investigator
// signs each record together with all before it, so a verifier never acts on a
// record that nobody answers for.
const (
	evidenceLine      = "shardwitness/2 evidence\n"
	firstEvidenceLine = "shardwitness/1 evidence\n" // of a format that is no longer read
	evidenceLabel     = "shardwitness/2 evidence\x00"
	recordPrefix      = 5 // the kind and a four-byte length
	maxRecord         = 1 << 30
	maxGrant          = 2 << 20
	maxLastSaved      = 16 << 10
	maxReceipts       = chain.MaxLives
)

const (
	recordParameters byte = iota + 1
	recordStatement
	recordSignedEpoch
	recordBlank
	recordEnd
	recordCut
	recordClusterFile
	recordSignedEnd
	recordRemainder
	recordSealedHold
	recordLoweredCut
)

// ErrEvidence means that evidence is not as its investigator signed it, or holds
// something that the host did not sign.
var ErrEvidence = errors.New("the evidence does not pass")

// A link is the hash of a record and of all before it.
type link [sha256.Size]byte

func (k link) next(kind byte, body []byte) link {
	sum := sha256.Sum256(body)
	return sha256.Sum256(slices.Concat(k[:], []byte{kind}, sum[:]))
}

// signed returns what the investigator signs.
func (k link) signed() []byte { return append([]byte(evidenceLabel), k[:]...) }

func appendParameters(b []byte, p *verdict.Parameters) []byte {
	b = codec.Bytes(b, p.Cluster.Marshal())
	b = codec.Bytes(b, p.Grant.Append(nil))
	b = p.Question.Append(b)
	b = codec.U32(b, p.OnlyLife)
	b = codec.I64(b, p.Now)
	b = codec.Uvarint(b, len(p.LastSaved))
	for _, saved := range p.LastSaved {
		b = codec.Bytes(b, saved.Append(nil))
	}
	rules := uint8(asInEarlierReleases)
	switch {
	case p.PredatesAbsence:
		return b
	case len(p.LastSaved) > 0 && !p.TrustsReceipts:
		rules = receiptsInDoubt
	case hasPurges(p) && !p.PredatesUncheckable:
		rules = receiptsTrusted
	}
	if !p.Grant.Since.IsZero() && !p.PredatesUngranted {
		rules |= knowsUngranted
	}
	if len(p.ImageSignatures) == 0 {
		return append(b, rules)
	}
	b = codec.Uvarint(append(b, rules|fromImages), len(p.ImageSignatures))
	for _, s := range p.ImageSignatures {
		b = append(append(b, s.Server), s.Signature[:]...)
	}
	return b
}

func hasPurges(p *verdict.Parameters) bool { return len(p.Cluster.PurgesOf(p.Question.Host)) > 0 }

// The parameters end with one of these. The first is written wherever it gives the same verdict, so that earlier releases can verify the bundle.
const (
	asInEarlierReleases = 1 // any receipts are trusted, and a purge withholds nothing before it
	receiptsInDoubt     = 2
	receiptsTrusted     = 3 // or there are none

	knowsUngranted = 4 // is added under a grant with a beginning: a life from before that is not awaited
	fromImages     = 8 // is added if the servers' signatures on the grant follow
)

// parseParameters accepts only a cluster file that the trusted authority has signed.
// Whoever made the evidence could otherwise bring an authority of their own.
func parseParameters(trusted *trust.Cluster, body []byte) (p verdict.Parameters, err error) {
	r := codec.NewReader(body)
	clusterFile := r.Bytes(len(body))
	grant := codec.NewReader(r.Bytes(maxGrant))
	p.Grant = new(trust.Grant)
	p.Grant.Read(grant)
	p.Question.Read(r)
	p.OnlyLife = r.U32()
	p.Now = r.I64()
	for range r.Count(maxReceipts, 1) {
		saved, err := chain.ParseLastSaved(r.Bytes(maxLastSaved))
		if err != nil {
			return p, err
		}
		p.LastSaved = append(p.LastSaved, saved)
	}
	p.PredatesAbsence = r.Len() == 0
	word := uint8(asInEarlierReleases)
	if !p.PredatesAbsence {
		word = r.U8(receiptsTrusted | knowsUngranted | fromImages)
	}
	if word&fromImages != 0 {
		p.ImageSignatures = readImageSignatures(r)
	}
	p.PredatesUngranted = word&knowsUngranted == 0
	word &^= knowsUngranted | fromImages
	if word == 0 {
		r.Fail()
	}
	p.TrustsReceipts = word != receiptsInDoubt
	if r.Done() != nil || grant.Done() != nil {
		return p, codec.ErrMalformed
	}
	p.Cluster, err = trusted.ParseVersion(clusterFile)
	if err != nil {
		return p, err
	}
	p.PredatesUncheckable = word == asInEarlierReleases && hasPurges(&p)
	return p, nil
}

func readImageSignatures(r *codec.Reader) []trust.ImageSignature {
	signatures := make([]trust.ImageSignature, r.Count(disperse.Servers, 1+ed25519.SignatureSize))
	for i := range signatures {
		signatures[i].Server = r.U8(disperse.Servers - 1)
		r.Fill(signatures[i].Signature[:])
	}
	if len(signatures) == 0 {
		r.Fail()
	}
	return signatures
}

// recordedVerdicts are numbered by their places in the last record.
var recordedVerdicts = []Verdict{Intact, Retired, Absent, Open, Incomplete, Damaged}

// appendEnd is given a nil report if the rebuild came to no verdict.
func appendEnd(b []byte, heard int, report *Report) []byte {
	b = append(b, byte(heard))
	if report == nil {
		return b
	}
	return append(b, byte(slices.Index(recordedVerdicts, report.Verdict)))
}

func readEnd(r *codec.Reader) (heard int, signers Verdict) {
	heard = int(r.U8(disperse.Servers))
	if r.Len() == 0 {
		return heard, verdict.Unrecorded
	}
	return heard, recordedVerdicts[r.U8(uint8(len(recordedVerdicts)-1))]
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

// write signs and writes one record. A nil writer does nothing.
func (w *evidenceWriter) write(kind byte, appendBody func([]byte) []byte) error {
	if w == nil {
		return nil
	}
	start := len(w.buffer)
	b := append(w.buffer, kind, 0, 0, 0, 0) // the length is filled in below
	b = appendBody(b)
	body := b[start+recordPrefix:]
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
	r.from = io.TeeReader(markingReader{from}, r.whole)
	line := make([]byte, len(evidenceLine))
	_, err := io.ReadFull(r.from, line)
	if errors.Is(err, errUnreadable) {
		return nil, err
	}
	if string(line) == firstEvidenceLine {
		return nil, errors.New("it is evidence of format 1, and this program reads only format 2: verify it with the release that wrote it")
	}
	if err != nil || string(line) != evidenceLine {
		return nil, errors.New("it does not start as evidence does: give the file that 'rebuild --evidence' or 'exhibit' wrote")
	}
	return r, nil
}

// errUnreadable says nothing about the evidence, but only about where it is kept.
var errUnreadable = errors.New("the evidence cannot be read")

// A markingReader wraps its source's failures in errUnreadable, so that none is taken for tampering.
type markingReader struct{ source io.Reader }

func (r markingReader) Read(into []byte) (int, error) {
	n, err := r.source.Read(into)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return n, err
}

// next returns io.EOF only between records.
func (r *evidenceReader) next() (*record, error) {
	var prefix [recordPrefix]byte
	if _, err := io.ReadFull(r.from, prefix[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(prefix[1:]))
	if size > maxRecord {
		return nil, codec.ErrMalformed
	}
	// Whoever made the file chose this length. It is believed only as far as earlier
	// records have borne out, and the rest has to arrive before it takes memory.
	total := size + ed25519.SignatureSize
	buffer := bytes.NewBuffer(make([]byte, 0, min(total, 2*r.largest)+bytes.MinRead))
	_, err := io.CopyN(buffer, r.from, int64(total))
	if err == io.EOF {
		return nil, io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, err
	}
	r.largest = max(r.largest, total)
	kind := prefix[0]
	body := buffer.Bytes()[:size]
	signature := trust.Signature(buffer.Bytes()[size:])
	r.link = r.link.next(kind, body)
	return &record{kind: kind, body: body, link: r.link, signature: signature}, nil
}

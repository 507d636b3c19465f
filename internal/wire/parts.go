package wire

import (
	"errors"
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// MaxParts bounds one AskParts.
const MaxParts = 1024

// A Part asks about one host or one stream. It is an *AskStatement, an *AskOutlines or a
// *Fetch, and it travels only inside an AskParts.
type Part interface {
	Message
	// About returns the host's name.
	About() string
}

// About returns the host's name.
func (m *AskStatement) About() string { return m.Host }

// About returns the host's name.
func (m *AskOutlines) About() string { return m.Stream.Host }

// About returns the host's name.
func (m *Fetch) About() string { return m.Stream.Host }

// AskParts asks about many hosts at once. The server answers each part once, in any order,
// by a BeginPart, the part's own answers and an EndPart. Done follows the last.
type AskParts struct{ Parts []Part }

func (*AskParts) Kind() Kind { return KindAskParts }

func (m *AskParts) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.Parts))
	for _, part := range m.Parts {
		b = append(b, byte(part.Kind()))
		b = part.Append(b)
	}
	return b
}

func (m *AskParts) Read(r *codec.Reader) {
	const leastPartSize = 1 + 2 + 4 + 8
	m.Parts = make([]Part, r.Count(MaxParts, leastPartSize))
	for i := range m.Parts {
		switch Kind(r.U8(uint8(KindFetch))) {
		case KindAskStatement:
			m.Parts[i] = new(AskStatement)
		case KindAskOutlines:
			m.Parts[i] = new(AskOutlines)
		case KindFetch:
			m.Parts[i] = new(Fetch)
		default:
			m.Parts = nil
			r.Fail()
			return
		}
		m.Parts[i].Read(r)
	}
}

// AnswerInOrder frames the answers to all parts, in the order in which they were asked.
// It calls answer to send a part's own frames. An *Error from that ends only the part.
func (m *AskParts) AnswerInOrder(send func(Message) error, answer func(Part) error) error {
	for number, part := range m.Parts {
		if err := send(&BeginPart{Number: number}); err != nil {
			return err
		}
		err := answer(part)
		refusal, isRefusal := errors.AsType[*Error](err)
		if err != nil && !isRefusal {
			return err
		}
		if err := send(&EndPart{Failure: refusal}); err != nil {
			return err
		}
	}
	return nil
}

// BeginPart says which part the frames up to the next EndPart belong to.
type BeginPart struct {
	Number int // its place in the question
}

func (*BeginPart) Kind() Kind               { return KindBeginPart }
func (m *BeginPart) Append(b []byte) []byte { return codec.Uvarint(b, m.Number) }
func (m *BeginPart) Read(r *codec.Reader)   { m.Number = int(r.Uvarint(MaxParts - 1)) }

// EndPart ends the answer to a part. With neither field set, that answer is complete.
type EndPart struct {
	// AskAlone means that the part is so large or so slow that it would hold up the others.
	// Nothing of it was sent. A server never says this of a question's only part.
	AskAlone bool
	// Failure says why the answer stops short. What was sent before it is good.
	Failure *Error
}

func (*EndPart) Kind() Kind { return KindEndPart }

const (
	partComplete = iota
	partToAskAlone
	partFailed
)

func (m *EndPart) Append(b []byte) []byte {
	switch {
	case m.AskAlone:
		return append(b, partToAskAlone)
	case m.Failure != nil:
		return m.Failure.Append(append(b, partFailed))
	}
	return append(b, partComplete)
}

func (m *EndPart) Read(r *codec.Reader) {
	*m = EndPart{}
	switch r.U8(partFailed) {
	case partToAskAlone:
		m.AskAlone = true
	case partFailed:
		m.Failure = new(Error)
		m.Failure.Read(r)
	}
}

// A PartReader follows the answer to an AskParts, and makes sure that it has the right form:
// each part is answered once, and every frame belongs to a part.
type PartReader struct {
	begun     []bool
	ended     int
	current   int
	isInPart  bool
	hasFrames bool // the current part has some of its own
}

// NewPartReader returns a reader for the answer to a question of so many parts.
func NewPartReader(parts int) *PartReader { return &PartReader{begun: make([]bool, parts)} }

var errMisplacedFrame = fmt.Errorf("the answer does not keep to the question's parts: %w", codec.ErrMalformed)

// Next takes the next frame, and returns the number of its part. If the frame ends the part,
// it is returned as end. A frame that is neither a BeginPart nor an EndPart is the part's own.
func (p *PartReader) Next(f Frame) (number int, end *EndPart, err error) {
	if f.Kind == KindBeginPart {
		return p.begin(f)
	}
	if !p.isInPart {
		return 0, nil, errMisplacedFrame
	}
	if f.Kind != KindEndPart {
		p.hasFrames = true
		return p.current, nil, nil
	}
	end = new(EndPart)
	if err := f.Decode(end); err != nil {
		return 0, nil, err
	}
	mayAskAlone := len(p.begun) > 1 && !p.hasFrames
	if end.AskAlone && !mayAskAlone {
		return 0, nil, errMisplacedFrame
	}
	p.isInPart = false
	p.ended++
	return p.current, end, nil
}

func (p *PartReader) begin(f Frame) (int, *EndPart, error) {
	var m BeginPart
	if err := f.Decode(&m); err != nil {
		return 0, nil, err
	}
	if p.isInPart || m.Number >= len(p.begun) || p.begun[m.Number] {
		return 0, nil, errMisplacedFrame
	}
	p.begun[m.Number] = true
	p.current = m.Number
	p.isInPart = true
	p.hasFrames = false
	return m.Number, nil, nil
}

// Done returns an error unless every part has ended.
func (p *PartReader) Done() error {
	if p.ended < len(p.begun) {
		return errMisplacedFrame
	}
	return nil
}

// AskPart has ask put a question of one part, and gives each only the part's own frames.
func AskPart(part Part, each func(Frame) error, ask func(question Message, each func(Frame) error) error) error {
	reader := NewPartReader(1)
	var failure *Error
	hadEnough := false
	err := ask(&AskParts{Parts: []Part{part}}, func(f Frame) error {
		_, end, err := reader.Next(f)
		switch {
		case err != nil:
			return err
		case end != nil:
			failure = end.Failure
		case f.Kind != KindBeginPart:
			err = each(f)
			hadEnough = errors.Is(err, ErrEnough)
		}
		return err
	})
	switch {
	case err != nil || hadEnough:
		return err
	case failure != nil:
		return failure
	}
	return reader.Done()
}

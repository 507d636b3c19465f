package chain

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Bounds on a statement.
const (
	MaxLives  = trust.MaxLives
	MaxRanges = 64 // a server with more joins the closest
)

// A State is how far a server has caught up.
type State uint8

// The states, in the order in which a server goes through them.
const (
	Starting   State = iota // has not learned what its peers hold: its silence means nothing
	CatchingUp              // takes writes; what it lacks, it may still get
	Ready                   // holds all that repair could get; what it lacks is absent
)

func (s State) String() string { return [...]string{"starting", "catching-up", "ready"}[s] }

// A Window selects entries by sequence number and by claimed time, inclusive.
type Window struct {
	From, To     uint64
	Since, Until int64
}

// Whole is the window that excludes nothing.
var Whole = Window{0, math.MaxUint64, math.MinInt64, math.MaxInt64}

// Reached reports whether s ends at or after the window's start.
func (w Window) Reached(s *Span) bool { return s.NextSeq > w.From && s.MaxTime >= w.Since }

// Touches reports whether s may hold an entry of the window.
func (w Window) Touches(s *Span) bool {
	return w.Reached(s) && s.FirstSeq <= w.To && s.MinTime <= w.Until
}

// Append appends w's encoding.
func (w Window) Append(b []byte) []byte {
	return codec.I64(codec.I64(codec.U64(codec.U64(b, w.From), w.To), w.Since), w.Until)
}

// Read decodes w.
func (w *Window) Read(r *codec.Reader) { *w = Window{r.U64(), r.U64(), r.I64(), r.I64()} }

// A Question asks a server for a Statement.
type Question struct {
	Nonce  [32]byte
	Host   string
	Window Window
}

// Append appends q's encoding.
func (q *Question) Append(b []byte) []byte {
	return q.Window.Append(codec.Bytes(append(b, q.Nonce[:]...), q.Host))
}

// Read decodes q.
func (q *Question) Read(r *codec.Reader) {
	r.Fill(q.Nonce[:])
	q.Host = trust.ReadName(r)
	q.Window.Read(r)
}

// A Statement is a server's signed word on what it holds of one host.
type Statement struct {
	Question
	Server        uint8
	ClusterDigest trust.Digest // of the cluster file that the server has in force (R34)
	Time          int64
	State         State
	Lives         []Life // in order
	// NamesEnrollments is set by a server whose cluster file lists a registrar. Only then do the lives have their last three fields.
	NamesEnrollments bool
	TreeProof
}

// namesEnrollments is added to the state in the encoding of such a statement.
const namesEnrollments = 0x80

// A Life is what a server holds of one stream.
type Life struct {
	Life      uint32
	Cut       *trust.Cut // the highest that the server has, or nil; its signature is not checked by Read
	Epochs    Range      // the lowest and the highest held; zero if none is
	LastIndex uint32     // the highest held in the last of those epochs; it may be too low, but never too high (R35)
	Start     uint32     // the lowest epoch that reaches the window; 0 if none does
	Touched   []Range    // the epochs that touch the window, in order

	Enrollment    trust.Digest      // whose records it holds; zero if it has none, or those of several (R49)
	Order, Notice *trust.Retirement // either may be nil; their signatures are not checked by Read (R50)
}

// StreamOf returns the stream that a cut shortens.
func StreamOf(cut *trust.Cut) Stream { return Stream{Host: cut.Host, Life: cut.Life} }

func (s *Statement) appendBody(b []byte) []byte {
	b = append(s.Question.Append(b), s.Server)
	b = append(b, s.ClusterDigest[:]...)
	b = codec.I64(b, s.Time)
	state := byte(s.State)
	if s.NamesEnrollments {
		state |= namesEnrollments
	}
	b = codec.Uvarint(append(b, state), len(s.Lives))
	for _, l := range s.Lives {
		b = codec.U32(b, l.Life)
		b = trust.AppendOptionalCut(b, l.Cut)
		b = l.Epochs.Append(b)
		b = codec.Uvarint(b, l.LastIndex)
		b = codec.U32(b, l.Start)
		b = codec.Uvarint(b, len(l.Touched))
		for _, g := range l.Touched {
			b = g.Append(b)
		}
		if s.NamesEnrollments {
			b = append(b, l.Enrollment[:]...)
			b = trust.AppendOptionalRetirement(b, l.Order)
			b = trust.AppendOptionalRetirement(b, l.Notice)
		}
	}
	return b
}

// Append appends s's encoding.
func (s *Statement) Append(b []byte) []byte { return s.TreeProof.append(s.appendBody(b)) }

// Read decodes s.
func (s *Statement) Read(r *codec.Reader) {
	s.Question.Read(r)
	s.Server = r.U8(disperse.Servers - 1)
	r.Fill(s.ClusterDigest[:])
	s.Time = r.I64()
	state := r.U8(math.MaxUint8)
	s.NamesEnrollments = state&namesEnrollments != 0
	s.State = State(state &^ namesEnrollments)
	if s.State > Ready {
		s.State = Starting
		r.Fail()
	}
	s.Lives = make([]Life, r.Count(MaxLives, 19))
	for i := range s.Lives {
		l := &s.Lives[i]
		l.Life = r.U32()
		if l.Life == 0 || i > 0 && l.Life <= s.Lives[i-1].Life {
			r.Fail() // lives count from 1 and rise, or one server could speak of a life several times
		}
		l.Cut = trust.ReadOptionalCut(r)
		if l.Cut != nil && StreamOf(l.Cut) != (Stream{Host: s.Host, Life: l.Life}) {
			r.Fail()
		}
		l.Epochs.Read(r)
		l.LastIndex = uint32(r.Uvarint(MaxEpochBatches))
		l.Start = r.U32()
		l.Touched = make([]Range, r.Count(MaxRanges, 8))
		for j := range l.Touched {
			l.Touched[j].Read(r)
		}
		if s.NamesEnrollments {
			r.Fill(l.Enrollment[:])
			l.readRetirements(r, s.Host)
		}
	}
	s.TreeProof.read(r)
}

func (l *Life) readRetirements(r *codec.Reader, host string) {
	name := trust.LifeName{Host: host, Life: l.Life}
	l.Order = trust.ReadOptionalRetirement(r)
	if l.Order != nil && (l.Order.LifeName() != name || !l.Order.IsOrder()) {
		r.Fail()
	}
	l.Notice = trust.ReadOptionalRetirement(r)
	if l.Notice != nil && (l.Notice.LifeName() != name || l.Notice.IsOrder()) {
		r.Fail()
	}
}

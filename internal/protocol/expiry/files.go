package expiry

import (
	"bytes"
	"errors"
	"math"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file has the two files that an operator carries to the authority and back.

const (
	answersMagic = "shardwitness/2 answers\n"
	cutsMagic    = "shardwitness/2 cuts\n"

	leastObstacleSize = leastStreamSize + 1
	leastCutSize      = leastStreamSize + 32 + 8 + 4 + 32 + 8 + 1 + 1 + 32 + 64
)

// Answers is all that the asking has brought.
type Answers struct {
	Date   time.Time
	Moment MomentID
	Signed []Answer
	// Obstacles are the asker's own account. They are shown, and decide nothing.
	Obstacles []Obstacle
	// Sighted is what a second asking has brought, for SightingDate. It may be nil.
	Sighted *Answers
}

// An Obstacle says why a life is not cut up to the date.
type Obstacle struct {
	Stream chain.Stream
	// Stop is the reason that four servers give. It is AtEnd if they give none, and still
	// no seven would sign the same.
	Stop Stop
}

// Marshal returns the file of answers.
func (a *Answers) Marshal() []byte {
	b := a.append([]byte(answersMagic))
	if a.Sighted != nil {
		b = a.Sighted.append(b)
	}
	return b
}

func (a *Answers) append(b []byte) []byte {
	b = AppendDate(b, a.Date)
	b = append(b, a.Moment[:]...)
	b = codec.Uvarint(b, len(a.Signed))
	for i := range a.Signed {
		b = a.Signed[i].Append(b)
	}
	b = codec.Uvarint(b, len(a.Obstacles))
	for _, obstacle := range a.Obstacles {
		b = obstacle.Stream.Append(b)
		b = append(b, byte(obstacle.Stop))
	}
	return b
}

// ParseAnswers decodes a file of answers. It checks no signature.
func ParseAnswers(file []byte) (*Answers, error) {
	body, isAnswers := bytes.CutPrefix(file, []byte(answersMagic))
	if !isAnswers {
		return nil, errors.New("not a file of answers: 'shardwitness expire ask' writes one")
	}
	r := codec.NewReader(body)
	a := readAnswers(r)
	if r.Len() > 0 {
		a.Sighted = readAnswers(r)
	}
	if r.Done() != nil {
		return nil, errDamagedAnswers
	}
	return a, nil
}

var errDamagedAnswers = errors.New("the file of answers is damaged: copy it again")

func readAnswers(r *codec.Reader) *Answers {
	a := &Answers{Date: ReadDate(r)}
	r.Fill(a.Moment[:])
	a.Signed = make([]Answer, r.Count(math.MaxInt32, leastAnswerSize))
	for i := range a.Signed {
		a.Signed[i].Read(r)
	}
	a.Obstacles = make([]Obstacle, r.Count(math.MaxInt32, leastObstacleSize))
	for i := range a.Obstacles {
		a.Obstacles[i].Stream.Read(r)
		a.Obstacles[i].Stop = Stop(r.U8(uint8(NotCaughtUp)))
	}
	return a
}

// MarshalCuts returns the file of cuts. signedUnder is the digest of the authority's cluster
// file. It is not signed: it keeps an honest operator from publishing cuts that are out of date.
func MarshalCuts(signedUnder trust.Digest, cuts []trust.Cut) []byte {
	return appendCuts(append([]byte(cutsMagic), signedUnder[:]...), cuts)
}

func appendCuts(b []byte, cuts []trust.Cut) []byte {
	b = codec.Uvarint(b, len(cuts))
	for i := range cuts {
		b = cuts[i].Append(b)
	}
	return b
}

// ParseCuts decodes a file of cuts. It checks no signature.
func ParseCuts(file []byte) (signedUnder trust.Digest, cuts []trust.Cut, err error) {
	body, isCuts := bytes.CutPrefix(file, []byte(cutsMagic))
	if !isCuts {
		return trust.Digest{}, nil, errors.New("not a file of cuts: 'shardwitness expire sign' writes one")
	}
	r := codec.NewReader(body)
	r.Fill(signedUnder[:])
	cuts = readCuts(r)
	if r.Done() != nil {
		return trust.Digest{}, nil, errors.New("the file of cuts is damaged: copy it again, or ask and sign again if an earlier release wrote it")
	}
	return signedUnder, cuts, nil
}

func readCuts(r *codec.Reader) []trust.Cut {
	cuts := make([]trust.Cut, r.Count(math.MaxInt32, leastCutSize))
	for i := range cuts {
		cuts[i].Read(r)
	}
	return cuts
}

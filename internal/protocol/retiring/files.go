package retiring

import (
	"bytes"
	"errors"
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The operator already carries two files to the authority and back each week (R33). Ends go at
// the front of the first, and orders at the front of the second. A file with none is as it always was.

const (
	endsMagic   = "shardwitness/2 ends\n"
	ordersMagic = "shardwitness/2 retirements\n"
)

// Answers is all that one asking has brought.
type Answers struct {
	Moment expiry.MomentID
	Signed []Answer
}

// Marshal returns what goes before a file of expiry's answers.
func (a *Answers) Marshal() []byte {
	if len(a.Signed) == 0 {
		return nil
	}
	b := append([]byte(endsMagic), a.Moment[:]...)
	b = codec.Uvarint(b, len(a.Signed))
	for i := range a.Signed {
		b = a.Signed[i].Append(b)
	}
	return b
}

// SplitAnswers takes that off the front of a file. It checks no signature.
func SplitAnswers(file []byte) (answers *Answers, rest []byte, err error) {
	answers = new(Answers)
	body, hasEnds := bytes.CutPrefix(file, []byte(endsMagic))
	if !hasEnds {
		return answers, file, nil
	}
	r := codec.NewReader(body)
	r.Fill(answers.Moment[:])
	answers.Signed = make([]Answer, r.Count(math.MaxInt32, leastAnswerSize))
	for i := range answers.Signed {
		answers.Signed[i].Read(r)
	}
	if r.Err() != nil {
		return nil, nil, errors.New("the file of answers is damaged: copy it again")
	}
	return answers, r.Rest(), nil
}

// MarshalOrders returns what goes before a file of cuts.
func MarshalOrders(orders []trust.Retirement) []byte {
	if len(orders) == 0 {
		return nil
	}
	return trust.AppendRetirements([]byte(ordersMagic), orders)
}

// SplitOrders takes that off the front of a file. It checks no signature.
func SplitOrders(file []byte) (orders []trust.Retirement, rest []byte, err error) {
	body, hasOrders := bytes.CutPrefix(file, []byte(ordersMagic))
	if !hasOrders {
		return nil, file, nil
	}
	r := codec.NewReader(body)
	orders = trust.ReadRetirements(r, math.MaxInt32)
	if r.Err() != nil {
		return nil, nil, errors.New("the file of orders is damaged: copy it again")
	}
	return orders, r.Rest(), nil
}

package wire

import (
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// Erasing while a peer is unheard (R33).
const (
	KindAskWait Kind = iota + 178
	KindWait
	KindClearance
)

// AskWait is answered by Wait.
type AskWait struct{}

func (*AskWait) Kind() Kind             { return KindAskWait }
func (*AskWait) Append(b []byte) []byte { return b }
func (*AskWait) Read(*codec.Reader)     {}

// Wait says what the server would erase if it had a clearance.
type Wait struct{ expiry.Wait }

func (*Wait) Kind() Kind { return KindWait }

// Clearance is a question, which is answered by Done. Its signature is yet to be checked.
type Clearance struct{ expiry.Clearance }

func (*Clearance) Kind() Kind { return KindClearance }

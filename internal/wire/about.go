package wire

import "github.com/shardwitness/shardwitness/internal/protocol/codec"

// What a server says of itself, besides its Status.
const (
	KindAskAbout Kind = iota + 76
	KindAbout
)

// AskAbout is answered by About. Any identity of the cluster may ask.
type AskAbout struct{ empty }

func (*AskAbout) Kind() Kind { return KindAskAbout }

// About is a server's own claim.
type About struct {
	SteadyTime int64  // in microseconds (R28), or zero if it has none yet
	Release    string // the version of its program
}

func (*About) Kind() Kind { return KindAbout }

func (m *About) Append(b []byte) []byte { return appendText(codec.I64(b, m.SteadyTime), m.Release) }

func (m *About) Read(r *codec.Reader) {
	m.SteadyTime = r.I64()
	m.Release = readText(r)
}

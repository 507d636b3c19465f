package wire

import (
	"errors"
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
)

// Agreement (R9).
const (
	KindListen Kind = iota + 88
	_               // is not to be used again
	KindAskEchoes
	KindStandings
	KindAskVoting
	KindVoting
	KindDetour
)

// KindEchoes is the only kind that is sent on an echo link. The kinds 140 and 141 are not to be used again.
const KindEchoes Kind = 139

// Listen turns a server's connection to a peer into an echo link, on which that peer sends only Echoes.
// The listener sends it again every second or so, with the same key and a new nonce. The peer
// answers each with Echoes, even if it has none, so that a dead link shows.
type Listen struct {
	Key   agree.Key
	Nonce agree.Nonce
}

func (*Listen) Kind() Kind { return KindListen }

func (m *Listen) Append(b []byte) []byte {
	b = append(b, m.Key[:]...)
	return append(b, m.Nonce[:]...)
}

func (m *Listen) Read(r *codec.Reader) {
	r.Fill(m.Key[:])
	r.Fill(m.Nonce[:])
}

// MaxEchoes bounds the echoes in one frame, of all kinds together. MaxEchoesFrame bounds its body.
const (
	MaxEchoes      = 4096
	MaxEchoesFrame = 1 + 1 + len(agree.Nonce{}) + 3*2 + MaxEchoes*maxEchoSize
	minEchoSize    = 4 + 8 + 1
	maxEchoSize    = 4 + 8 + 10
)

// MaxRecalled is how far back on its link an echo may be recalled.
const MaxRecalled = 1 << 15

// Echoes is all that is said on an echo link (R46). It is an agree.Frame, but shorter.
type Echoes struct {
	Nonce         agree.Nonce // zero stands for the last one on the link
	Voted, Stored []agree.Echo
	// Recalled has further echoes of Stored, each of which repeats one of Voted: of this frame, or of an
	// earlier one on the link. It says how far back that is, where 1 is the latest.
	Recalled []int
	Load     uint8
}

func (*Echoes) Kind() Kind { return KindEchoes }

func (m *Echoes) Append(b []byte) []byte {
	b = append(b, m.Load)
	hasNonce := m.Nonce != agree.Nonce{}
	b = codec.Bool(b, hasNonce)
	if hasNonce {
		b = append(b, m.Nonce[:]...)
	}
	b = appendEchoes(b, m.Voted)
	b = appendEchoes(b, m.Stored)
	b = codec.Uvarint(b, len(m.Recalled))
	before := 0
	for _, back := range m.Recalled {
		b = codec.Varint(b, int64(back-before))
		before = back
	}
	return b
}

// Read uses the memory of m again, and leaves its nonce as it is if the frame has none.
func (m *Echoes) Read(r *codec.Reader) {
	m.Load = r.U8(math.MaxUint8)
	if hasNonce := r.Bool(); hasNonce {
		r.Fill(m.Nonce[:])
		if m.Nonce == (agree.Nonce{}) {
			r.Fail() // a frame has only one encoding
		}
	}
	m.Voted = readEchoes(r, m.Voted[:0], MaxEchoes)
	m.Stored = readEchoes(r, m.Stored[:0], MaxEchoes-len(m.Voted))
	m.Recalled = m.Recalled[:0]
	var back int64
	for range r.Count(MaxEchoes-len(m.Voted)-len(m.Stored), 1) {
		back += r.Varint()
		if back < 1 || back > MaxRecalled {
			r.Fail()
			return
		}
		m.Recalled = append(m.Recalled, int(back))
	}
}

func appendEchoes(b []byte, echoes []agree.Echo) []byte {
	b = codec.Uvarint(b, len(echoes))
	for _, echo := range echoes {
		b = codec.U32(b, echo.Locator)
		b = codec.U64(b, echo.Tag)
		b = codec.Uvarint(b, echo.Places)
	}
	return b
}

func readEchoes(r *codec.Reader, echoes []agree.Echo, most int) []agree.Echo {
	for range r.Count(most, minEchoSize) {
		var echo agree.Echo
		echo.Locator = r.U32()
		echo.Tag = r.U64()
		echo.Places = readItems(r, parcel.First(parcel.MaxItems))
		echoes = append(echoes, echo)
	}
	return echoes
}

// An EchoReader receives the frames of one echo link. The zero value is for a new link.
type EchoReader struct {
	message Echoes
	voted   []agree.Echo // the last MaxRecalled, each at its number modulo that
	count   uint64       // of all so far
}

var errNothingToRecall = errors.New("an echo recalls one that the link has not had")

// Receive returns the next frame, which is valid until the next call.
func (r *EchoReader) Receive(c *Conn) (agree.Frame, error) {
	frame, err := c.Receive()
	if err != nil {
		return agree.Frame{}, err
	}
	m := &r.message
	if err := frame.Decode(m); err != nil {
		return agree.Frame{}, err
	}
	for _, echo := range m.Voted {
		if r.count < MaxRecalled {
			r.voted = append(r.voted, echo)
		} else {
			r.voted[r.count%MaxRecalled] = echo
		}
		r.count++
	}
	for _, back := range m.Recalled {
		if uint64(back) > r.count {
			return agree.Frame{}, errNothingToRecall
		}
		m.Stored = append(m.Stored, r.voted[(r.count-uint64(back))%MaxRecalled])
	}
	return agree.Frame{Nonce: m.Nonce, Voted: m.Voted, Stored: m.Stored, Load: m.Load}, nil
}

// MaxAskedEchoes bounds the votes in one AskEchoes.
const MaxAskedEchoes = 2048

// AskEchoes is a server's question about records whose echoes are late. It is answered by one Standings.
type AskEchoes struct {
	Votes []agree.Vote
	// Marked says which of the first so many votes are of marked epochs. A peer that holds such a record
	// need not search its disk for rivals. An asker that lies about it misleads only itself.
	Marked []bool
}

// IsMarked reports whether the vote at an index is said to be of a marked epoch.
func (m *AskEchoes) IsMarked(i int) bool { return i < len(m.Marked) && m.Marked[i] }

func (*AskEchoes) Kind() Kind { return KindAskEchoes }

func (m *AskEchoes) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.Votes))
	for i := range m.Votes {
		b = m.Votes[i].Append(b)
	}
	b = codec.Uvarint(b, len(m.Marked))
	for _, isMarked := range m.Marked {
		b = codec.Bool(b, isMarked)
	}
	return b
}

func (m *AskEchoes) Read(r *codec.Reader) {
	m.Votes = make([]agree.Vote, r.Count(MaxAskedEchoes, agree.MinVoteSize))
	for i := range m.Votes {
		m.Votes[i].Read(r)
	}
	m.Marked = nil
	for range r.Count(len(m.Votes), 1) {
		m.Marked = append(m.Marked, r.Bool())
	}
}

// Standings has one standing for each vote that was asked about, in order.
type Standings struct{ Standings []agree.Standing }

func (*Standings) Kind() Kind { return KindStandings }

func (m *Standings) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.Standings))
	for _, standing := range m.Standings {
		b = append(b, byte(standing))
	}
	return b
}

func (m *Standings) Read(r *codec.Reader) {
	m.Standings = make([]agree.Standing, r.Count(MaxAskedEchoes, 1))
	for i := range m.Standings {
		m.Standings[i] = agree.Standing(r.U8(uint8(agree.Stored)))
	}
}

// Detour asks a server to call another for the asker. After its Done, the connection carries
// the bytes of that call both ways, without frames.
type Detour struct{ Server uint8 }

func (*Detour) Kind() Kind               { return KindDetour }
func (m *Detour) Append(b []byte) []byte { return append(b, m.Server) }
func (m *Detour) Read(r *codec.Reader)   { m.Server = r.U8(disperse.Servers - 1) }

// AskVoting is answered by Voting.
type AskVoting struct{ empty }

func (*AskVoting) Kind() Kind { return KindAskVoting }

// Voting is a server's view of its own part in agreement.
type Voting struct {
	// Waits says that it knows of the switch, and stores only what is agreed (R37).
	Waits bool
	// Hears is the peers whose echoes reach it. With fewer than six it can agree on nothing by itself.
	Hears     disperse.Set
	OpenVotes uint64
	// LivesOffering have offered it something lately. LivesHeldBack are those among them whose
	// last offer got no vote, to leave the disk to others (R27).
	LivesOffering, LivesHeldBack uint64
	// RemoteFails says that its object store does not take or remove objects, so that its disk will fill.
	RemoteFails bool
	Disks       []Disk
}

func (*Voting) Kind() Kind { return KindVoting }

func (m *Voting) Append(b []byte) []byte {
	b = codec.Bool(b, m.Waits)
	b = codec.Uvarint(b, uint32(m.Hears))
	b = codec.Uvarint(b, m.OpenVotes)
	b = codec.Uvarint(b, m.LivesOffering)
	b = codec.Uvarint(b, m.LivesHeldBack)
	b = appendDisks(b, m.Disks)
	return codec.Bool(b, m.RemoteFails)
}

func (m *Voting) Read(r *codec.Reader) {
	m.Waits = r.Bool()
	m.Hears = disperse.Set(r.Uvarint(uint64(disperse.Everyone)))
	m.OpenVotes = r.Uvarint(math.MaxUint64)
	m.LivesOffering = r.Uvarint(math.MaxUint64)
	m.LivesHeldBack = r.Uvarint(math.MaxUint64)
	m.Disks = readDisks(r)
	m.RemoteFails = r.Bool()
}

package voting

import (
	"cmp"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R46. The utterance takes several frames.
func TestAPeerHearsEveryEchoOfBothKinds(t *testing.T) {
	echoer := agree.NewEchoer(agree.Key{})
	said := utterance{nonce: agree.Nonce{1}}
	var want agree.Frame
	for i := range wire.MaxEchoes + 10 {
		claim := agree.Claim{Root: chain.Hash{byte(i), byte(i >> 8)}, Places: parcel.First(1 + i%parcel.MaxItems)}
		said.voted = append(said.voted, claim)
		want.Voted = append(want.Voted, echoer.Echo(&claim.Root, claim.Places))
		claim.Root[31]++
		said.stored = append(said.stored, claim)
		want.Stored = append(want.Stored, echoer.Echo(&claim.Root, claim.Places))
	}

	heard, _ := speakAndListen(t, said)
	if !slices.Equal(heard.Voted, want.Voted) || !slices.Equal(heard.Stored, want.Stored) {
		t.Errorf("it has heard %d votes and %d words, or the wrong ones", len(heard.Voted), len(heard.Stored))
	}
}

// speakAndListen returns all that a new link makes of some utterances with one nonce, and its bytes.
func speakAndListen(t *testing.T, all ...utterance) (heard agree.Frame, bytes int) {
	near, far := net.Pipe()
	counted := &countedConn{Conn: far}
	listening := wire.NewConn(counted)
	listening.Limit = wire.MaxEchoesFrame
	go func() {
		defer near.Close()
		w := echoWriter{conn: wire.NewConn(near), echoer: agree.NewEchoer(agree.Key{})}
		for _, said := range all {
			w.queue(said, 0)
		}
		w.conn.Flush()
	}()

	var reader wire.EchoReader
	for m, err := reader.Receive(listening); err == nil; m, err = reader.Receive(listening) {
		if m.Nonce != all[0].nonce {
			t.Fatalf("a frame quotes the nonce %x", m.Nonce)
		}
		heard.Voted = append(heard.Voted, m.Voted...)
		heard.Stored = append(heard.Stored, m.Stored...)
	}
	return heard, counted.bytes
}

type countedConn struct {
	net.Conn
	bytes int
}

func (c *countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.bytes += n
	return n, err
}

func numberedClaims(first, count int) (claims []agree.Claim) {
	for n := first; n < first+count; n++ {
		claims = append(claims, agree.Claim{Root: chain.Hash{byte(n), byte(n >> 8), byte(n >> 16)}, Places: agree.Alone, Number: uint64(n)})
	}
	return claims
}

// R41. A link may begin late or lose an utterance, and a record may be stored long after its vote, or be called so before it.
func TestAWordThatRecallsAnEchoIsForThatVeryRecord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	echoer := agree.NewEchoer(agree.Key{})
	var all []utterance
	var want []agree.Echo
	for next := 1; next < 5*wire.MaxRecalled; {
		said := utterance{nonce: agree.Nonce{1}, voted: numberedClaims(next, random.IntN(2*wire.MaxEchoes))}
		next += len(said.voted)
		for _, back := range []int{-1, 0, 1, 2, random.IntN(next), wire.MaxRecalled, wire.MaxRecalled + 1} {
			said.stored = append(said.stored, numberedClaims(max(1, next-back), 1)...)
		}
		if isLost := len(all) == 0 && next < wire.MaxEchoes || random.IntN(12) == 0; isLost {
			continue
		}
		all = append(all, said)
		for _, claim := range said.stored {
			want = append(want, echoer.Echo(&claim.Root, claim.Places))
		}
	}

	heard, _ := speakAndListen(t, all...)
	byTag := func(a, b agree.Echo) int { return cmp.Compare(a.Tag, b.Tag) }
	slices.SortFunc(heard.Stored, byTag)
	slices.SortFunc(want, byTag)
	if !slices.Equal(heard.Stored, want) {
		t.Errorf("it has heard %d words of %d, or the wrong ones", len(heard.Stored), len(want))
	}
}

func TestADirectBatchTakesFourteenBytesOnALink(t *testing.T) {
	claims := numberedClaims(1, 1000)
	_, bytes := speakAndListen(t, utterance{voted: claims}, utterance{stored: claims})
	if bytes/len(claims) > 14 {
		t.Errorf("%d batches take %d bytes", len(claims), bytes)
	}
}

func TestALinkEndsIfItRecallsAnEchoThatItHasNotHad(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	go wire.NewConn(near).Send(&wire.Echoes{Voted: []agree.Echo{{Places: agree.Alone}}, Recalled: []int{2}})
	listening := wire.NewConn(far)
	listening.Limit = wire.MaxEchoesFrame
	if frame, err := new(wire.EchoReader).Receive(listening); err == nil {
		t.Errorf("it is heard as %v", frame)
	}
}

package voting

import (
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

	near, far := net.Pipe()
	speaking, listening := wire.NewConn(near), wire.NewConn(far)
	listening.Limit = wire.MaxEchoesFrame
	go func() {
		defer near.Close()
		said.queueOn(speaking, agree.NewEchoer(agree.Key{}), new(agree.Frame))
		speaking.Flush()
	}()

	var m, heard agree.Frame
	for listening.ReceiveEchoes(&m) == nil {
		if m.Nonce != said.nonce {
			t.Fatalf("a frame quotes the nonce %x", m.Nonce)
		}
		heard.Voted = append(heard.Voted, m.Voted...)
		heard.Stored = append(heard.Stored, m.Stored...)
	}
	if !slices.Equal(heard.Voted, want.Voted) || !slices.Equal(heard.Stored, want.Stored) {
		t.Errorf("it has heard %d votes and %d words, or the wrong ones", len(heard.Voted), len(heard.Stored))
	}
}

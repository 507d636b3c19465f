package voting

import (
	"net"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R46. The utterance takes several frames.
func TestAPeerHearsEveryEchoUnderItsNumberAndBeforeItsWord(t *testing.T) {
	const alone, runs = wire.MaxEchoes + 10, 100
	echoer := agree.NewEchoer(agree.Key{})
	said := utterance{nonce: agree.Nonce{1}, first: 7, alone: alone, stored: []uint32{7 + alone - 1}}
	for i := range alone + runs*agree.MaxRun {
		said.names = append(said.names, chain.Hash{byte(i), byte(i >> 8)})
	}
	for names := range slices.Chunk(said.names[alone:], agree.MaxRun) {
		said.runs = append(said.runs, run{length: len(names), digest: agree.DigestOf(names)})
	}

	var m agree.Frame
	near, far := net.Pipe()
	speaking, listening := wire.NewConn(near), wire.NewConn(far)
	go func() {
		defer near.Close()
		said.queueOn(speaking, agree.NewEchoer(agree.Key{}), new(agree.Frame))
		speaking.Flush()
	}()

	var stored []uint32
	unheard := said.names
	next := func() uint32 { return said.first + uint32(len(said.names)-len(unheard)) }
	for frame, err := listening.Receive(); err == nil; frame, err = listening.Receive() {
		if frame.Decode((*wire.Runs)(&m)) != nil || m.Nonce != said.nonce || m.First != next() {
			t.Fatalf("it gets a frame of kind %d from number %d", frame.Kind, m.First)
		}
		for echo := range slices.Chunk(m.Echoes, agree.EchoSize) {
			if !slices.Equal(echo, echoer.Append(nil, &unheard[0])) {
				t.Fatalf("echo %d is of another name", next())
			}
			unheard = unheard[1:]
		}
		for _, run := range m.Runs {
			if run.Tag != echoer.TagOfRun(agree.DigestOf(unheard[:run.Length])) {
				t.Fatalf("the run from %d is of other names", next())
			}
			unheard = unheard[run.Length:]
		}
		stored = append(stored, m.Stored...)
		if len(stored) > 0 && stored[0] >= next() {
			t.Fatal("a word comes before its echo")
		}
	}
	if len(unheard) > 0 || !slices.Equal(stored, said.stored) {
		t.Errorf("it misses %d echoes, and has the words %v", len(unheard), stored)
	}
}

package batching

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestAStopMakesNoSilenceTooLongButItsNoteReachesAcross(t *testing.T) {
	p := presence{longestSilence: time.Minute}
	p.resumeSilence(silenceMemory{length: 40 * time.Second}, time.Hour, 0)
	if cause, _ := p.look(20 * time.Second); cause != chain.NoCause {
		t.Errorf("after a minute of listening, the input is %v", cause)
	}
	if cause, seconds := p.look(21 * time.Second); cause != chain.Silent || seconds != 3621 {
		t.Errorf("a second later it is %q, for %d seconds", cause, seconds)
	}
}

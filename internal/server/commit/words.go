package commit

import (
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A wordSigner gathers the words on what is held, so that many share one signature. No save
// waits for them. All that they list must be durable before they come here (R31).
type wordSigner struct {
	cluster func() *trust.Cluster
	key     ed25519.PrivateKey

	mu             sync.Mutex
	gathered       []owedWord // fewer than chain.MaxWordsSigned
	isTimerRunning bool
}

type owedWord struct {
	to   *Outbox
	held *wire.Held
}

// add has a word signed and sent, when a tree is full or after wordsGatherFor at the latest.
func (s *wordSigner) add(to *Outbox, held *wire.Held) {
	var full []owedWord
	s.mu.Lock()
	s.gathered = append(s.gathered, owedWord{to: to, held: held})
	if len(s.gathered) == chain.MaxWordsSigned {
		full = s.gathered
		s.gathered = nil
	} else if !s.isTimerRunning {
		s.isTimerRunning = true
		time.AfterFunc(wordsGatherFor, s.sendWhatIsLeft)
	}
	s.mu.Unlock()
	s.signAndSend(full)
}

func (s *wordSigner) sendWhatIsLeft() {
	s.mu.Lock()
	left := s.gathered
	s.gathered = nil
	s.isTimerRunning = false
	s.mu.Unlock()
	s.signAndSend(left)
}

func (s *wordSigner) signAndSend(owed []owedWord) {
	if len(owed) == 0 {
		return
	}
	words := make([]*chain.Word, len(owed))
	for i := range owed {
		words[i] = &owed[i].held.Word
	}
	chain.SignWords(words, s.cluster().ID(), s.key)
	for _, word := range owed {
		word.to.SendSoon(word.held)
	}
}

package hostile

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Overflow names the lie that goes for an investigator's memory. It is not among Hows,
// since it tells nothing that is hard to see through, and takes much of the machine.
const Overflow = "overflow"

// overflow takes turns between the answers that cost a rebuild the most memory for each
// byte, the largest that there are, and some that never end. One server in three also
// gives the largest statement there is. The others give true ones, to be asked for more.
func overflow(server int) *Story {
	var listings, fetches, manners atomic.Uint32
	story := &Story{
		Instead: func(_ int, question wire.Message) []wire.Message {
			switch q := question.(type) {
			case *wire.AskOutlines:
				spans := [...]int{1, 40, 4000, chain.MaxHeldBatches}[listings.Add(1)%4]
				return tangledOutlines(q, spans)
			case *wire.Fetch:
				if q.Want&wire.Headers != 0 {
					return junkRuns(q, junkShapes[int(fetches.Add(1))%len(junkShapes)]())
				}
			}
			return nil
		},
		Manner: func(question wire.Kind) Manner {
			if question != wire.KindFetch && question != wire.KindAskOutlines {
				return Prompt
			}
			return [16]Manner{3: Bloat, 7: Babble, 11: Slow}[(manners.Add(1)+uint32(server))%16]
		},
	}
	if server%3 == 0 {
		story.Statement = largestStatement
	}
	return story
}

func largestStatement(s *chain.Statement) {
	var touched []chain.Range
	for i := range uint32(chain.MaxRanges) {
		touched = append(touched, chain.Only(2*i+1))
	}
	s.Lives = nil
	for life := range uint32(chain.MaxLives) {
		s.Lives = append(s.Lives, chain.Life{Life: life + 1, Epochs: chain.Range{First: 1, Last: maxEpoch}, Start: 1, Touched: touched})
	}
}

var fragments = sync.OnceValue(func() []chain.Span {
	spans := make([]chain.Span, chain.MaxHeldBatches)
	for i := range spans {
		spans[i] = chain.Span{Indexes: chain.Only(uint32(i/chain.MaxCandidates + 1)), Tip: chain.Hash{byte(i)}, FirstSeq: 1, NextSeq: 2}
	}
	return spans
})

// tangledOutlines lists every epoch that was asked about, up to some thousands.
func tangledOutlines(q *wire.AskOutlines, spans int) []wire.Message {
	answers := []wire.Message{}
	for epoch := max(q.Epochs.First, 1); epoch <= q.Epochs.Last && len(answers) < 5000; epoch++ {
		answers = append(answers, &wire.Listed{Stream: q.Stream, Outline: chain.Outline{Epoch: epoch, Spans: fragments()[:spans]}})
	}
	return answers
}

// junkShapes are sets of runs that differ from each other: very many tiny batches, batches
// that just fit into an ordinary frame, and a frame that is nearly as large as any may be.
var junkShapes = []func() [][]byte{
	junkShape(4, chain.MaxEpochBatches, disperse.Unit),
	junkShape(12, 1, chain.MaxBatch),
	junkShape(1, 20, chain.MaxBatch),
}

func junkShape(runs, batches int, size uint32) func() [][]byte {
	return sync.OnceValue(func() (encoded [][]byte) {
		data := make([]byte, size/disperse.Needed)
		for range runs {
			share := chain.Share{Data: data}
			share.Header = chain.Header{Index: uint32(chain.MaxEpochBatches - batches + 1), FirstSeq: 1, Size: size}
			rand.Read(share.Root[:]) // so that no two liars offer the same
			encoded = append(encoded, chain.AppendRun(nil, slices.Repeat([]chain.Share{share}, batches)))
		}
		return encoded
	})
}

// junkRuns offers the runs for each epoch that was asked about.
func junkRuns(q *wire.Fetch, runs [][]byte) []wire.Message {
	answers := []wire.Message{}
	for epoch := q.Epochs.First; epoch <= q.Epochs.Last && len(answers) < 5000; epoch++ {
		for _, run := range runs {
			answers = append(answers, &wire.HeldRun{Epoch: epoch, Run: run})
		}
	}
	return answers
}

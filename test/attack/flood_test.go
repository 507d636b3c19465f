package attack

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Three liars list thousands of epochs that do not exist in every range that they
// are asked about. That may cost time, but not the verdict.
func TestPhantomEpochs(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	h := s.host("haunted").usual(t)
	story := eachLife(func(l *chain.Life) { l.Epochs.Last = seal.MaxEpoch })
	story.Instead = func(server int, question wire.Message) []wire.Message {
		q, ok := question.(*wire.AskOutlines)
		if !ok || q.Epochs.First <= 3 {
			return nil
		}
		answers := []wire.Message{}
		for epoch := q.Epochs.First + uint32(server); epoch <= q.Epochs.Last && len(answers) < 4000; epoch += 3 {
			span := chain.Span{Tip: chain.Hash{1}, FirstSeq: 61, NextSeq: 61}
			answers = append(answers, &wire.Listed{Stream: q.Stream, Outline: chain.Outline{Epoch: epoch, Spans: []chain.Span{span}}})
		}
		return answers
	}
	// Four honest servers and the liars are the first seven to answer.
	v := s.investigator(t).hears(accomplices, story).hears(laggards, &hostile.Story{Honest: true, Delay: 150 * time.Millisecond})
	v.rebuild(t, whole(h)).is(t, "intact; valid 1-60")
	v.rebuild(t, rebuild.Request{Host: h.name(), From: 41, To: 100}).is(t, "intact; valid 41-60")
}

// Junk must not be kept, however many questions are open at once. The test is not
// parallel, since it weighs the heap of the whole process.
func TestJunkTakesBoundedMemory(t *testing.T) {
	const epochs, entries = 40, 5500 // each epoch is fetched by a question of its own
	s := ownSite(t, accomplices)
	h := s.host("junk")
	h.says = func(uint64) string { return "" }
	for range epochs {
		h.begin()
		h.batch(entries, chain.Stop)
	}
	h.save(t)
	// The honest servers give the liars time to fill the memory.
	var from atomic.Pointer[time.Time]
	dawdling := &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
		if q == wire.KindFetch {
			time.Sleep(time.Until(*from.Load()))
		}
		return hostile.Prompt
	}}
	weigh := func(what string, f func()) {
		from.Store(new(time.Now().Add(1500 * time.Millisecond)))
		grown := heapGrowth(f)
		if t.Logf("%s: %d MiB", what, grown>>20); grown > 1<<30 {
			t.Errorf("%s: the heap grew by %d MiB", what, grown>>20)
		}
	}
	for name, story := range map[string]*hostile.Story{
		"endless shares":    onlyFetches(hostile.Babble),
		"unfinished frames": onlyFetches(hostile.Bloat),
	} {
		v := s.newInvestigator(t).hears(everyone, dawdling).hears(accomplices, story)
		weigh("a rebuild, with "+name, func() {
			defer v.Close()
			report, err := v.Rebuild(patient(t), whole(h), func(rebuild.Entry) error { return nil })
			if check(t, err); report.Verdict != rebuild.Intact || report.Entries != epochs*entries {
				t.Errorf("with %s: %s, %d entries", name, report.Verdict, report.Entries)
			}
		})
	}
	s.tellPeers(everyone, anyHost, dawdling)
	for name, manner := range map[string]hostile.Manner{"endless shares": hostile.Babble, "unfinished frames": hostile.Bloat} {
		s.tellPeers(accomplices, anyHost, onlyFetches(manner))
		weigh("repair, with "+name, func() {
			s.wipe(t, 9)
			s.waitReady(t, servers(9))
		})
	}
}

// heapGrowth returns by how much the live heap grew at most while f ran.
func heapGrowth(f func()) (grown uint64) {
	live := func() uint64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return m.HeapAlloc
	}
	runtime.GC() // twice, to empty the pools
	before, done := live(), make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			grown = max(grown, max(live(), before)-before)
			select {
			case <-done:
				return
			case <-time.After(200 * time.Millisecond):
			}
		}
	})
	defer wg.Wait()
	defer close(done)
	f()
	return
}

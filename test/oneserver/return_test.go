package oneserver

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var absence = flag.Duration("absence", 15*time.Second, "what the server misses before it returns")

const (
	// These are as with a real relay: it has so many bytes open at a server, and skips a share
	// that it could not send before seven others had saved the batch.
	window     = 8 << 20
	savedAfter = 50 * time.Millisecond

	slice = 500 * time.Millisecond
	// fleetsLinger is that at which the hosts' batches add up to the fleet's bytes, whatever the flag says.
	fleetsLinger = 200 * time.Millisecond
)

// BenchmarkReturn kills a server under the fleet, and starts it again after an absence. It reports
// how long the server then takes to store nearly all live shares in time, how fast it pulls the relays' backlogs
// beside those, and how many new holes it has by the end. Its peers list what it has missed and serve none of it, so every stream stays unsettled (R16).
func BenchmarkReturn(b *testing.B) {
	f, server := makeServer(b)
	server.start()
	all := make([]*relay, *relays)
	inTurn(all, func(n int) {
		all[n] = newRelay(f, n)
		for _, h := range all[n].hosts {
			h.units *= float64(*linger) / float64(fleetsLinger)
		}
		all[n].connect(b.Context())
		all[n].open()
	})
	began := time.Now()
	inTurn(all, func(n int) { all[n].run(began, began.Add(warmUp)) })
	server.kill()
	kept := make([]*keptAbsence, len(all))
	inTurn(all, func(n int) { kept[n] = all[n].goOnWithoutServer() })
	f.listed.Store(new(listOf(all)))

	began = time.Now()
	pid := server.start()
	taken := &takenShares{began: began, slices: make([]sliceOfTime, *length/slice)}
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, endReplays := context.WithTimeout(b.Context(), *length)
	defer endReplays()
	inTurn(all, func(n int) {
		all[n].connect(b.Context())
		if n == 0 {
			beside.Go(func() {
				server.profile("return", *length/3)
				server.profile("replay", *length/3)
			})
		}
		beside.Go(func() { all[n].replay(ctx, kept[n], taken) })
		(&returningRelay{relay: all[n], taken: taken}).run()
	})
	b.ReportMetric(cpuTime(pid).Seconds(), "cpu-s")
	taken.report(b)
}

// goOnWithoutServer makes the batches of the absence.
func (e *relay) goOnWithoutServer() *keptAbsence {
	kept := &keptAbsence{fleet: e.fleet, slots: map[chain.Hash]uint32{}}
	var share wire.OfferedShare
	now := time.Now()
	for _, h := range e.hosts {
		h.turnAt = now.Add(rand.N(epochLength) - *absence)
	}
	for ago := *absence; ago > 0; ago -= *linger {
		for _, h := range e.hosts {
			e.share(&share, h, now.Add(-ago))
			if *replays {
				kept.add(h, &share)
			}
			if h.last.End == chain.Turn {
				e.begin(h)
			}
		}
	}
	kept.endBlock()
	return kept
}

// listOf returns the stretches of a server that has missed nothing.
func listOf(all []*relay) (list []wire.StreamStretches) {
	for _, e := range all {
		for _, h := range e.hosts {
			stretch := chain.Stretch{
				Epochs:     chain.Range{First: 1, Last: h.epoch},
				Whole:      true,
				Checkpoint: h.last.Checkpoint,
				Index:      h.last.Index,
				Tip:        h.last.Fingerprint,
				FirstSeq:   1,
				NextSeq:    h.last.NextSeq(),
			}
			stream := chain.Stream{Host: h.enrollment.Host, Life: h.enrollment.Life}
			list = append(list, wire.StreamStretches{Stream: stream, Stretches: []chain.Stretch{stretch}})
		}
	}
	slices.SortFunc(list, func(a, b wire.StreamStretches) int { return a.Stream.Compare(b.Stream) })
	return list
}

// takenShares counts what becomes of the live shares, by the time at which they were due.
type takenShares struct {
	began  time.Time
	slices []sliceOfTime
	holes  atomic.Int64
}

type sliceOfTime struct {
	due, stored atomic.Int64 // shares
	replayed    atomic.Int64 // entries
}

func (t *takenShares) report(b *testing.B) {
	var untilLive, untilReplayed time.Duration
	var percents, rates string
	var replayed int64
	for i := range t.slices {
		s, end := &t.slices[i], time.Duration(i+1)*slice
		percent := 100 * s.stored.Load() / max(s.due.Load(), 1)
		percents += fmt.Sprint(" ", percent)
		if percent >= 95 && untilLive == 0 {
			untilLive = end
		}
		rates += fmt.Sprintf(" %.1f", float64(s.replayed.Load())/slice.Seconds()/1e6)
		replayed += s.replayed.Load()
		if s.replayed.Load() > 0 {
			untilReplayed = end
		}
	}
	b.Logf("percent stored within %v, for each %v from the start:%s", recovered, slice, percents)
	b.Logf("million entries replayed a second:%s", rates)
	b.ReportMetric(cmp.Or(untilLive, *length).Seconds(), "s-to-live")
	b.ReportMetric(untilReplayed.Seconds(), "s-to-replayed")
	b.ReportMetric(float64(replayed)/1e6, "M-replayed")
	b.ReportMetric(float64(t.holes.Load())/float64(*hosts), "holes/host")
}

// A returningRelay never waits for the server, which the others can do without.
type returningRelay struct {
	*relay
	taken *takenShares
	open  atomic.Int64 // bytes
}

func (e *returningRelay) run() {
	var reading sync.WaitGroup
	defer reading.Wait()
	defer e.conn.Close()
	reading.Go(e.readAnswers)

	var share wire.OfferedShare
	began := e.taken.began
	gap := *linger / time.Duration(len(e.hosts))
	for made := 0; time.Duration(made)*gap < *length; made++ {
		sinceStart := time.Duration(made) * gap
		due := began.Add(sinceStart)
		if time.Until(due) > 0 {
			e.flush()
			time.Sleep(*tick)
		}
		h := e.hosts[made%len(e.hosts)]
		e.share(&share, h, due)
		e.offerOrSkip(h, &share, due, &e.taken.slices[sinceStart/slice])
		if h.last.End == chain.Turn {
			e.queueShares() // or the next checkpoint could overtake that share
			e.begin(h)
		}
	}
	e.flush()
	time.Sleep(2 * time.Second) // for the last answers
}

func (e *returningRelay) offerOrSkip(h *host, share *wire.OfferedShare, due time.Time, slice *sliceOfTime) {
	slice.due.Add(1)
	for e.open.Load() >= window && time.Since(due) < savedAfter {
		e.flush()
		time.Sleep(*tick)
	}
	if time.Since(due) >= savedAfter {
		h.wasSkipped = true
		return
	}
	if h.wasSkipped {
		h.wasSkipped = false
		e.taken.holes.Add(1)
	}

	if h.boundEpoch != h.epoch {
		h.boundEpoch = h.epoch
		e.open.Add(chain.MaxCheckpoint)
		e.queueCheckpoint(h, request{host: h, size: chain.MaxCheckpoint})
	}
	if h.wasRefused.Swap(false) {
		h.trail = wire.Trail{}
	}
	size := int64(shareOverhead + len(share.Share.Data))
	e.open.Add(size)
	e.offer(h, share, false, request{due: due.Sub(e.taken.began), host: h, size: size, slice: slice})
}

func (e *returningRelay) flush() {
	e.queueShares()
	must(e.conn.Flush())
}

// readAnswers returns once the connection is closed.
func (e *returningRelay) readAnswers() {
	var decoded answers
	for {
		frame, err := e.conn.Receive()
		if err != nil {
			return
		}
		for _, id := range decoded.idsIn(frame) {
			r := e.answered(id)
			if frame.Kind == wire.KindRefusal {
				r.host.wasRefused.Store(true)
				e.taken.holes.Add(1)
			} else if r.slice != nil && time.Since(e.taken.began)-r.due <= recovered {
				r.slice.stored.Add(1)
			}
		}
	}
}

func (e *returningRelay) answered(id uint64) request {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open.Add(-e.requests[id].size)
	return e.requests[id]
}

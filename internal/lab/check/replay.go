package check

import (
	"context"
	"errors"
	"math/bits"
	"runtime"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// chunkSize is how many events have their signatures checked side by side.
const chunkSize = 1 << 13

// A process is one start of a load process, as its record tells it.
type process struct {
	begin   *record.Begin // nil if it was killed before its first arrival
	until   time.Duration // it offered nothing that was due from then on
	end     *record.End   // nil if it was killed
	usage   record.Usage
	saves   map[int][]save
	refused map[int][]uint64
}

// A save is a batch that was reported as saved.
type save struct {
	first, next uint64
	time        int64
	receiptHash [8]byte // enough to tell two apart
}

// A tally is what is known of one hash.
type tally struct {
	signers uint16 // the servers with a good receipt, as bits
	saved   bool
}

// A replay goes through one record in order.
type replay struct {
	process
	result  *Result
	notary  *notary
	tallies map[record.Hash]tally
}

// replayRecord reads a record, and checks each save against the receipts that came before it.
func replayRecord(ctx context.Context, name string, n *notary, result *Result) (*process, error) {
	r := &replay{result: result, notary: n, tallies: map[record.Hash]tally{}}
	r.saves, r.refused = map[int][]save{}, map[int][]uint64{}
	var chunk []any
	err := record.ReadFile(name, func(event any) error {
		if chunk = append(chunk, event); len(chunk) < chunkSize {
			return nil
		}
		err := r.play(chunk)
		chunk = chunk[:0]
		return errors.Join(err, ctx.Err())
	})
	err = errors.Join(err, r.play(chunk))
	p := r.process // a copy, which lets the tallies go
	return &p, err
}

func (r *replay) play(events []any) error {
	good := make([]bool, len(events))
	var wg sync.WaitGroup
	for step, from := len(events)/runtime.GOMAXPROCS(0)+1, 0; from < len(events); from += step {
		wg.Go(func() {
			for i := from; i < min(from+step, len(events)); i++ {
				if a, ok := events[i].(*record.Ack); ok {
					good[i] = r.notary.good(a)
				}
			}
		})
	}
	wg.Wait()
	for i, event := range events {
		switch e := event.(type) {
		case *record.Begin:
			if r.begin != nil {
				return errors.New("the record begins twice")
			}
			r.begin = e
		case *record.Offering:
			r.until = e.Until
		case *record.Refused:
			r.refused[e.Host] = append(r.refused[e.Host], e.N)
		case *record.Ack:
			r.acknowledged(e, good[i])
		case *record.Saved:
			r.saved(e)
		case *record.Usage:
			r.usage = *e
		case *record.End:
			r.end = e
		}
	}
	return nil
}

func (r *replay) acknowledged(a *record.Ack, good bool) {
	if !good {
		r.result.Violate(PromiseSaved, "an emitter accepted an acknowledgment that server %d did not sign", a.Server)
		return
	}
	for _, leaf := range a.Leaves {
		t := r.tallies[leaf]
		t.signers |= 1 << a.Server
		r.keep(leaf, t)
	}
}

// keep stores a tally, unless nothing more can happen to it.
func (r *replay) keep(hash record.Hash, t tally) {
	if t.saved && bits.OnesCount16(t.signers) == servers {
		delete(r.tallies, hash)
	} else {
		r.tallies[hash] = t
	}
}

func (r *replay) saved(s *record.Saved) {
	host, t, saves := s.Host, r.tallies[s.ReceiptHash], r.saves[s.Host]
	if n := bits.OnesCount16(t.signers); n < quorum {
		r.result.Violate(PromiseSaved, "%s: the batch from entry %d was reported as saved with %d receipts", workload.HostName(host), s.First, n)
	} else if t.saved {
		r.result.Violate(PromiseSaved, "%s: the batch from entry %d was reported as saved with another's receipts", workload.HostName(host), s.First)
	}
	t.saved = true
	r.keep(s.ReceiptHash, t)
	if len(saves) > 0 && s.First != saves[len(saves)-1].next {
		r.result.Violate(PromiseOrder, "%s: a save from entry %d came when %d was next", workload.HostName(host), s.First, saves[len(saves)-1].next)
	}
	r.saves[host] = append(saves, save{s.First, s.First + s.Count, s.Time, [8]byte(s.ReceiptHash[:])})
}

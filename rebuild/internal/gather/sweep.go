package gather

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/rebuild/internal/judge"
)

// How the work is cut up, in bytes that four servers are expected to send.
const (
	chunkSize  = 2 << 20
	inFlight   = 96 << 20
	epochCost  = 32 << 10 // of its checkpoints, with their signatures counted as bytes
	batchCost  = 4 * 104  // of its headers
	firstGuess = 400      // bytes of ciphertext for an entry, until some have been seen
)

// scouts is how many chunks go ahead before one has shown which servers are good.
// Each of them asks seven, and opens as many connections.
const scouts = 4

// An item is a dossier on its way out. One without branches stands for epochs
// where nothing signed was found.
type item struct {
	*judge.Dossier
	// arena holds the entries of this item and of some before it. It is nil if it
	// also holds those of later ones.
	arena *judge.Arena
	dense int // of the page, in the item that ends one
}

func (it item) free() {
	if it.arena != nil {
		it.arena.Free()
	}
}

// A job is a chunk's place in the order. One without epochs ends its page.
type job struct {
	page    *page
	numbers []uint32
	weight  int64
	done    chan struct{}

	items []item
	size  int64 // charged to the budget
	err   error
}

// sweep passes on the dossiers of a range in order, and works ahead on all cores.
func (l *life) sweep(ctx context.Context, epochs chain.Range, horizon uint32, each func(item) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	allowed := int64(inFlight / l.Among)
	room := semaphore.NewWeighted(allowed)
	jobs := make(chan *job, max(min(8+2*runtime.GOMAXPROCS(0), 64)/l.Among, 2))
	var planned error
	go func() {
		defer close(jobs)
		var scout *job
		sent := 0
		planned = l.pages(ctx, epochs, func(p *page) error {
			for numbers := p.listed; ; {
				j := l.cut(p, numbers)
				j.weight = min(j.weight, allowed)
				if err := room.Acquire(ctx, j.weight); err != nil {
					return err
				}
				if sent++; sent == scouts+1 {
					select {
					case <-scout.done:
					case <-ctx.Done():
					}
				} else if sent == 1 {
					scout = j
				}
				jobs <- j
				go l.work(ctx, j, horizon, false)
				if numbers = numbers[len(j.numbers):]; len(j.numbers) == 0 {
					return nil
				}
			}
		})
	}()
	defer cancel()
	for j := range jobs {
		if <-j.done; err == nil {
			if err = l.pass(ctx, j, horizon, each); err != nil {
				cancel()
			}
		}
		l.used.Add(-j.size)
		room.Release(j.weight)
	}
	if err != nil {
		return err
	}
	return planned
}

// cut makes a job of the first few epochs.
func (l *life) cut(p *page, numbers []uint32) *job {
	j := &job{page: p, done: make(chan struct{})}
	for len(j.numbers) < len(numbers) {
		x := p.extent(numbers[len(j.numbers)])
		if l.Sealed {
			x.entries = 0
		}
		weight := min(int64(x.entries)*l.entrySize.Load(), chain.MaxEpochBytes) + int64(min(x.parts, chain.MaxEpochBatches))*batchCost + epochCost
		if j.weight > 0 && j.weight+weight > chunkSize {
			break
		}
		j.weight, j.numbers = j.weight+weight, numbers[:len(j.numbers)+1]
	}
	return j
}

func (l *life) work(ctx context.Context, j *job, horizon uint32, urgent bool) {
	defer close(j.done)
	if len(j.numbers) == 0 {
		return
	}
	c := &chunk{life: l, page: j.page, horizon: horizon, urgent: urgent, alone: urgent && len(j.numbers) == 1}
	var dossiers []*judge.Dossier
	if dossiers, j.err = c.run(ctx, j.numbers); len(dossiers) == 0 {
		return
	}
	var entries, bytes int
	for _, d := range dossiers {
		if _, n, size := d.Opened(); !l.Sealed {
			entries, bytes = entries+n, bytes+size
		}
		d.Turnout = d.Min(j.page.turnout)
		j.items = append(j.items, item{Dossier: d})
	}
	j.items[len(j.items)-1].arena = &c.court.Arena
	if j.size = int64(bytes + 48*entries); entries > 0 {
		l.entrySize.Store(int64(bytes / entries))
	}
	l.used.Add(j.size)
}

// pass hands on a job's dossiers, and does now what did not fit into memory before.
func (l *life) pass(ctx context.Context, j *job, horizon uint32, each func(item) error) error {
	if len(j.numbers) == 0 {
		j.page.close()
		return each(item{Dossier: &judge.Dossier{Turnout: j.page.turnout}, dense: j.page.dense})
	}
	rest, part := j.numbers, j
	for {
		if part.err != nil {
			return part.err
		}
		for _, it := range part.items {
			if err := each(it); err != nil {
				return err
			}
		}
		if rest = rest[len(part.items):]; len(rest) == 0 {
			return nil
		}
		next := l.cut(j.page, rest)
		if part != j && len(part.items) == 0 {
			next.numbers = rest[:1]
		}
		part = next
		l.work(ctx, part, horizon, true)
		l.used.Add(-part.size)
	}
}

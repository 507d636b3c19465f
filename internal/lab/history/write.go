package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/machine"
)

const (
	host = "historic"
	// The others take turns to write a batch, every few minutes, so that the
	// host's data lies between theirs in every log and segment.
	others      = 64
	othersEvery = 4

	rate      = 50 // entries a second in the first and the last hour
	perMinute = 60 * rate

	// doubtfulFrom is the minute of the first hour from which a rebuild must be open.
	doubtfulFrom = 30
)

func hosts() []string {
	names := []string{host}
	for i := range others {
		names = append(names, fmt.Sprintf("%c-neighbour-%d", 'a'+i%26, i))
	}
	return names
}

// A writer plays the days, on a clock that it sets itself.
type writer struct {
	*Config
	start  time.Time
	clock  atomic.Int64
	random *rand.Rand
	entry  []byte
	// What a rebuild must return.
	first, doubtful, last, whole digest

	newest emitter.Mark // of the last entry
}

func (w *writer) minutes() int { return w.Days * 24 * 60 }

func (w *writer) at(minute int) time.Time { return w.start.Add(time.Duration(minute) * time.Minute) }

// window returns the flags of a rebuild from the start of one minute to just before another.
func (w *writer) window(from, to int) []string {
	since, until := w.at(from), w.at(to).Add(-time.Microsecond)
	return []string{"--since", since.Format(time.RFC3339Nano), "--until", until.Format(time.RFC3339Nano)}
}

// entriesIn spreads what the two hours leave over the minutes between them.
func (w *writer) entriesIn(minute int) int {
	between, rest := w.minutes()-120, w.Entries-120*perMinute
	if minute -= 60; minute < 0 || minute >= between {
		return perMinute
	}
	return rest*(minute+1)/between - rest*minute/between
}

func (w *writer) write(ctx context.Context, c *cluster.Cluster) error {
	w.clock.Store(w.start.UnixNano())
	config := emitter.Config{ClusterFile: c.File(), Linger: time.Minute, Now: func() time.Time { return time.Unix(0, w.clock.Load()) }}
	config.Machine = machine.WithoutUptime{}
	for _, name := range hosts() {
		config.Identities = append(config.Identities, c.Host(name))
	}
	e, err := emitter.Open(ctx, config)
	if err != nil {
		return err
	}
	all := e.Hosts()
	for minute := 0; minute < w.minutes() && err == nil; minute++ {
		if err = w.beginMinute(ctx, c, all[0], minute); err != nil {
			break
		}
		if minute%othersEvery == 0 {
			err = w.batch(ctx, all[1+minute/othersEvery%others], w.batchSize(), 0)
		}
		digests := []*digest{&w.whole}
		if doubtfulFrom <= minute && minute < 60 {
			digests = append(digests, &w.doubtful)
		}
		if minute < 60 {
			digests = append(digests, &w.first)
		} else if minute >= w.minutes()-60 {
			digests = append(digests, &w.last)
		}
		n := w.entriesIn(minute)
		for left := n; left > 0 && err == nil; {
			size := min(left, w.batchSize())
			err, left = w.batch(ctx, all[0], size, time.Minute/time.Duration(n), digests...), left-size
		}
		if day := 24 * 60; minute%(10*day) == 10*day-1 {
			w.Logger.Info("written", "days", (minute+1)/day, "entries", w.whole.entries)
		}
	}
	if err == nil {
		err = w.moveClocks(ctx, c, all[0], w.minutes())
	}
	return errors.Join(err, e.Close(ctx))
}

// beginMinute moves the clocks on, and gives the host a new epoch.
func (w *writer) beginMinute(ctx context.Context, c *cluster.Cluster, h *emitter.Host, minute int) error {
	if minute == 0 {
		return nil
	}
	if err := w.moveClocks(ctx, c, h, minute); err != nil {
		return err
	}
	h.Turn()
	return nil
}

// batchSize draws what the default linger collects from Poisson arrivals.
func (w *writer) batchSize() (n int) {
	for t := 0.0; t < emitter.DefaultLinger.Seconds(); t += w.random.ExpFloat64() / rate {
		n++
	}
	return n
}

func (w *writer) batch(ctx context.Context, h *emitter.Host, n int, gap time.Duration, digests ...*digest) error {
	for range n {
		// Incompressible, and 300 bytes on average.
		size := 100 + w.random.IntN(401)
		for w.entry = w.entry[:0]; len(w.entry) < size; {
			w.entry = binary.LittleEndian.AppendUint64(w.entry, w.random.Uint64())
		}
		mark, err := h.AppendWait(ctx, w.entry[:size])
		if err != nil {
			return err
		}
		if h.Name() == host {
			w.newest = mark
		}
		w.entry = append(w.entry[:size], '\n')
		for _, d := range digests {
			d.Write(w.entry)
			d.entries++
		}
		w.clock.Add(int64(gap))
	}
	h.Flush()
	return nil
}

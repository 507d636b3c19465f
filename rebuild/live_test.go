package rebuild_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	must(0, err)(t)
}

// A writer is a real emitter on a clock that the test moves.
type writer struct {
	*emitter.Emitter
	host  *emitter.Host
	clock atomic.Int64
	seq   uint64
}

func newWriter(t *testing.T, c *cluster.Cluster, name string) *writer {
	w := new(writer)
	w.clock.Store(time.Now().UnixMicro())
	w.Emitter = must(emitter.Open(t.Context(), emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host(name)}, Linger: time.Millisecond, Now: w.now}))(t)
	w.host = w.Hosts()[0]
	return w
}

func (w *writer) now() time.Time { return time.UnixMicro(w.clock.Load()) }

func entry(seq uint64, size int) []byte {
	return append(fmt.Appendf(nil, "%d ", seq), bytes.Repeat([]byte{byte(seq)}, size)...)
}

func (w *writer) write(ctx context.Context, size int, after time.Duration) (emitter.Mark, error) {
	w.clock.Add(after.Microseconds())
	w.seq++
	return w.host.AppendWait(ctx, entry(w.seq, size))
}

// rebuilt checks that the entries are the writer's, from first on and without a hole.
func rebuilt(t *testing.T, v *rebuild.Investigator, req rebuild.Request, first uint64) *rebuild.Report {
	t.Helper()
	return must(v.Rebuild(t.Context(), req, func(e rebuild.Entry) error {
		if size := len(e.Data) - len(entry(first, 0)); e.Seq != first || size < 0 || !bytes.Equal(e.Data, entry(first, size)) {
			return fmt.Errorf("got entry %d, %.20q, where %d is due", e.Seq, e.Data, first)
		}
		first++
		return nil
	}))(t)
}

func expect(t *testing.T, r *rebuild.Report, verdict rebuild.Verdict, entries uint64) {
	t.Helper()
	if r.Verdict != verdict || r.Entries != entries {
		t.Errorf("%s with %d entries, want %s with %d: %+v", r.Verdict, r.Entries, verdict, entries, r.Findings)
	}
}

// expectEarlyEnd is for a window that the writer's fast clock ends before the true
// time does (R25). That one open end must be all that keeps it from being intact.
func expectEarlyEnd(t *testing.T, r *rebuild.Report, entries, place uint64) {
	t.Helper()
	expect(t, r, rebuild.Open, entries)
	for _, f := range r.Findings {
		if f.Kind != rebuild.Clock && (f.Kind != rebuild.OpenEnd || f.First != place) {
			t.Errorf("the only open end should be at %d: %+v", place, f)
		}
	}
}

func connect(t *testing.T, c *cluster.Cluster) *rebuild.Investigator {
	v := must(rebuild.Connect(c.File(), c.Investigator()))(t)
	t.Cleanup(func() { v.Close() })
	return v
}

func TestRangesOverManyEpochs(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	w, v := newWriter(t, c, "web-1"), connect(t, c)
	const n = 450 // three an epoch
	start := w.now()
	for range n {
		must(w.write(t.Context(), 20, 21*time.Second))(t)
	}
	check(t, w.Close(t.Context()))
	timeOf := func(seq int) time.Time { return start.Add(time.Duration(seq) * 21 * time.Second) }

	var evidence bytes.Buffer
	var progress rebuild.Progress
	whole := rebuilt(t, v, rebuild.Request{Host: "web-1", Evidence: &evidence, Progress: func(p rebuild.Progress) { progress = p }}, 1)
	if expect(t, whole, rebuild.Intact, n); progress.Entries != n || progress.EpochsDone != progress.Epochs || progress.Epochs < n/4 {
		t.Errorf("the last progress is %+v", progress)
	}
	if plain := rebuilt(t, v, rebuild.Request{Host: "web-1", SkipWitnessed: true}, 1); !reflect.DeepEqual(plain.Lives, whole.Lives) || !reflect.DeepEqual(plain.Findings, whole.Findings) {
		t.Errorf("without witnessed times on its entries, the report changes from\n%+v to\n%+v", whole, plain)
	}
	for _, r := range [][2]int{{1, 1}, {2, 7}, {200, 200}, {201, 330}, {n - 1, n}} {
		expect(t, rebuilt(t, v, rebuild.Request{Host: "web-1", From: uint64(r[0]), To: uint64(r[1])}, uint64(r[0])), rebuild.Intact, uint64(r[1]-r[0]+1))
		byTime := rebuilt(t, v, rebuild.Request{Host: "web-1", Since: timeOf(r[0]), Until: timeOf(r[1])}, uint64(r[0]))
		if r[1] == n {
			// Nothing follows the last entry. Every other window truly holds entries that claim to be later.
			expect(t, byTime, rebuild.Intact, uint64(r[1]-r[0]+1))
		} else {
			expectEarlyEnd(t, byTime, uint64(r[1]-r[0]+1), uint64(r[1]+1))
		}
	}
	expect(t, rebuilt(t, v, rebuild.Request{Host: "web-1", Until: start.Add(-time.Hour)}, 1), rebuild.Open, 0)
	expect(t, rebuilt(t, v, rebuild.Request{Host: "web-1", Since: timeOf(n + 99)}, 1), rebuild.Intact, 0)
	expectEarlyEnd(t, rebuilt(t, v, rebuild.Request{Host: "web-1", Since: timeOf(9).Add(1), Until: timeOf(10).Add(-1)}, 1), 0, 10)
	expectEarlyEnd(t, rebuilt(t, v, rebuild.Request{Host: "web-1", From: 100, Until: timeOf(120)}, 100), 21, 121)

	if _, err := v.Rebuild(t.Context(), rebuild.Request{Host: "web-2"}, nil); !errors.Is(err, rebuild.ErrUnknownHost) {
		t.Errorf("an unknown host gave %v", err)
	}
	full := errors.New("disk full")
	if _, err := v.Rebuild(t.Context(), rebuild.Request{Host: "web-1"}, func(rebuild.Entry) error { return full }); !errors.Is(err, full) {
		t.Errorf("a failing callback gave %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	if r, err := v.Rebuild(ctx, rebuild.Request{Host: "web-1"}, func(rebuild.Entry) error { cancel(); return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled rebuild gave %+v, %v", r, err)
	}

	check(t, c.Pause(0, 4, 7))
	v.Patience = time.Hour // nobody may wait for them
	expect(t, rebuilt(t, v, rebuild.Request{Host: "web-1"}, 1), rebuild.Intact, n)
	check(t, c.Stop(0, 4, 7, 1, 2, 3))
	expect(t, rebuilt(t, v, rebuild.Request{Host: "web-1"}, 1), rebuild.Incomplete, n)
	check(t, c.Down())
	expect(t, rebuilt(t, v, rebuild.Request{Host: "web-2"}, 1), rebuild.Incomplete, 0)
	offline := must(rebuild.Verify(t.Context(), c.File(), &evidence, func(rebuild.Entry) error { return nil }))(t)
	if expect(t, offline, rebuild.Intact, n); offline.EvidenceSHA256 != whole.EvidenceSHA256 {
		t.Error("the two reports name different evidence")
	}
}

// Outlines do not say how large entries are, so the first chunks here are far
// larger than planned, and have to be cut up.
func TestEntriesFarLargerThanExpected(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	w := newWriter(t, c, "web-1")
	const n = 40
	for range n {
		must(w.write(t.Context(), 1<<20-10, 0))(t)
	}
	check(t, w.Close(t.Context()))
	expect(t, rebuilt(t, connect(t, c), rebuild.Request{Host: "web-1"}, 1), rebuild.Intact, n)
}

// Batches and whole epochs are on their way while the servers are asked. That is
// an open end, and never damage or a reason to try again.
func TestARunningHostIsOpen(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	w, v := newWriter(t, c, "web-1"), connect(t, c)
	var saved atomic.Uint64
	saved.Store(must(w.host.Wait(t.Context(), must(w.write(t.Context(), 20, 0))(t)))(t))
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for ctx.Err() == nil {
			w.write(ctx, 20, 4*time.Second)
			saved.Store(w.host.Stats().SavedThrough)
			time.Sleep(2 * time.Millisecond)
		}
	})
	defer w.Close(t.Context())
	defer writing.Wait()
	defer stop()
	for i := range 30 {
		if i == 15 {
			check(t, c.Stop(2, 5, 9))
		}
		before := max(saved.Load(), 1)
		first := max(before, 50) - 49
		if r := rebuilt(t, v, rebuild.Request{Host: "web-1", From: first}, first); r.Verdict != rebuild.Open || first+r.Entries <= before {
			t.Fatalf("%s with %d entries from %d on, when %d were saved: %+v", r.Verdict, r.Entries, first, before, r.Findings)
		}
	}
}

package server_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// watch tunes server 0, and returns a way to read its metrics.
func (b *bench) watch(tune func(*server.Config)) (metric func(name string) float64) {
	registry := prometheus.NewRegistry()
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Metrics = registry
			tune(c)
		}
	}
	return func(name string) float64 {
		families, err := registry.Gather()
		for _, family := range families {
			if m := family.Metric[0]; family.GetName() == "shardwitness_server_"+name {
				return m.GetGauge().GetValue() + m.GetCounter().GetValue()
			}
		}
		b.t.Fatalf("there is no metric %s: %v", name, err)
		return 0
	}
}

func smallBatches(h *fixture.Host, n int) (batches []any) {
	for range n {
		batches = append(batches, h.Batch(chain.More, []byte("entry")))
	}
	return batches
}

func TestABatchThatContradictsItsNeighbourIsRefused(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	c := h.Begin()
	own, others := smallBatches(clone(h), 6), smallBatches(h, 6)
	l := b.dial(h, 0)
	l.takes(c, own[0], others[4])
	l.refuses(wire.CodeInvalid, others[1]) // it does not follow the one before
	l.refuses(wire.CodeInvalid, own[3])    // the one after does not follow it
	// What the thief has put in front does not keep the true chain from reaching it.
	l.takes(own[1], own[2], own[3])
}

func TestHolesInAnEpochAreBoundedAndEveryOrderEndsWhole(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	c := h.Begin()
	batches := smallBatches(h, 400)
	l := b.dial(h, 0)
	l.takes(c)
	for i := 1; i < 2*63; i += 2 {
		l.takes(batches[i])
	}
	l.refuses(wire.CodeLater, batches[200])

	// An emitter offers again whatever was put off, in no particular order.
	left := append([]any{}, batches...)
	rand.New(rand.NewPCG(5, 6)).Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	for offers := 0; len(left) > 0; offers++ {
		refusal := l.offer(left[0])
		if refusal != nil && (refusal.Reason.Code != wire.CodeLater || offers > 10*len(batches)) {
			t.Fatalf("after %d offers: %s", offers, refusal.Reason.Text)
		} else if refusal != nil {
			left = append(left, left[0])
		}
		left = left[1:]
	}
	if n := b.missing(0, h.Stream(), batches); n != 0 {
		t.Errorf("%d batches are missing", n)
	}
}

// The allowance has room for 250 checkpoints, or two large batches.
func TestNobodyCanUseUpAnothersAllowance(t *testing.T) {
	b := newBench(t)
	b.allow(trust.Allowance{Hosts: "*", BytesPerSecond: trust.MinAllowanceRate, Burst: trust.MinAllowanceBurst})
	metric := b.watch(func(*server.Config) {})
	b.start(all[:7]...)
	victim, thief := b.Enroll("victim", 1), b.Enroll("thief", 1)
	c, first := victim.Begin(), victim.Batch(chain.More, make([]byte, chain.MaxEntry))
	forged := *first
	forged.Index++
	l := b.dial(thief, 0)
	for range 150 {
		l.takes(c)
	}
	for range 3 {
		l.takes(first)
		l.refuses(wire.CodeInvalid, &forged)
	}
	own := b.dial(victim, 0)
	// The last of these overdraws the allowance by what comes back in eight minutes.
	own.takes(c, victim.Batch(chain.More, make([]byte, chain.MaxEntry/2)), victim.Batch(chain.More, make([]byte, chain.MaxEntry)))
	if metric("hosts_over_allowance") != 0 {
		t.Error("a host counts as over its allowance")
	}

	// Its own flood does use it up. What was stored can still be offered again.
	own.refuses(wire.CodeOverAllowance, victim.Batch(chain.More, make([]byte, chain.MaxEntry)))
	own.takes(first)
	l.takes(thief.Begin(), thief.Batch(chain.More, []byte("its allowance is its own")))
	b.eventually("the metric shows it", func() bool { return metric("hosts_over_allowance") == 1 })
}

func TestAHostOverItsAllowanceIsSlowedAndNotSilenced(t *testing.T) {
	b := newBench(t)
	b.allow(trust.Allowance{Hosts: "*", BytesPerSecond: 512 << 10, Burst: trust.MinAllowanceBurst})
	b.start(all[:7]...)
	h := b.Enroll("loud", 1)
	l := b.dial(h, 0)
	var batch *chain.Batch
	for refused := false; !refused; refused = l.offer(batch) != nil {
		if batch == nil || h.Epoch.Sealer.LastBatch() {
			l.offer(h.Begin())
		}
		batch = h.Batch(chain.More, make([]byte, chain.MaxEntry))
	}
	b.eventually("it is taken", func() bool { return l.offer(h.Epoch.Checkpoint) == nil && l.offer(batch) == nil })
}

func TestOneFloodCannotTakeTheLastRoomOfASmallDisk(t *testing.T) {
	b := newBench(t)
	disk := faultfs.New()
	disk.SetCapacity(24 << 20)
	metric := b.watch(func(c *server.Config) { c.Store.FS, c.Store.LogSize = disk, 1<<20 })
	b.start(all[:7]...)
	loud, quiet := b.Enroll("loud", 1), b.Enroll("quiet", 1)
	l := b.dial(loud, 0)
	var refusal *wire.Refusal
	for refusal == nil {
		refusal = l.offer(loud.Begin())
		for refusal == nil && !loud.Epoch.Sealer.LastBatch() {
			refusal = l.offer(loud.Batch(chain.More, make([]byte, chain.MaxEntry)))
		}
	}
	if refusal.Reason.Code != wire.CodeLater || !strings.Contains(refusal.Reason.Text, "more than most") {
		t.Fatalf("the flood met %q", refusal.Reason.Text)
	}
	b.write(quiet, []int{0}, epoch(quiet, 20, chain.Stop)...)
	b.eventually("the metric shows it", func() bool { return metric("hosts_held_back") == 1 })
}

// One batch at a high index is counted as a whole epoch's fingerprints.
func TestAThiefCannotKeepAnyNumberOfEpochsInMemory(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		limits := budget.Limits{Memory: budget.MinMemory}
		metric := b.watch(func(c *server.Config) { c.Limits = limits })
		b.start(all[:7]...)
		thief, honest := b.Enroll("thief", 1), b.Enroll("honest", 1)
		own := b.dial(honest, 0)
		own.takes(honest.Begin(), honest.Batch(chain.More, []byte("one")))
		l := b.dial(thief, 0)
		var first *chain.Batch
		for range 200 {
			c := thief.Begin()
			batch := thief.Batch(chain.More)
			batch.Index = chain.MaxEpochBatches
			batch.Fingerprint = batch.Sum()
			batch.Tickets[0] = batch.Ticket(&thief.Epoch.Signer.Tickets[0])
			l.takes(c, batch)
			if first == nil {
				first = batch
			}
		}
		// Offering the first again would keep it in memory, if nothing bounded that.
		b.eventually("the thief's first epoch is let go", func() bool {
			refusal := l.offer(first)
			return refusal != nil && refusal.Reason.Code == wire.CodeNeedCheckpoint
		})
		b.eventually("the epochs fit", func() bool { return metric("epoch_memory_bytes") <= float64(budget.Divide(limits).Ledger) })
		own.takes(honest.Batch(chain.More, []byte("two")))
	})
}

package batching

import (
	"log/slog"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// P5. One of four inputs has brought 256 KiB of datagrams a second before an outage and all through it, and goes on so.
// The servers are back and save three times that, so the backlog shrinks whatever becomes of the datagrams.
func TestASteadyInputIsNotRefusedWhileABacklogIsSaved(t *testing.T) {
	const rate = 256 << 10
	h := newDatagramHost(rate)
	if refused := h.run(time.Minute, rate, 3*rate) + h.run(time.Minute, rate, 0) + h.run(time.Minute, rate, 3*rate); refused > 0 {
		t.Errorf("%d datagrams are refused, with most of the buffer free", refused)
	}
}

// A datagramHost has four inputs, of which one gets datagrams of 4 KiB on a made-up clock.
type datagramHost struct {
	*Host
	udp *Input
	now time.Time
}

// newDatagramHost takes the declared rate of that input, or zero.
func newDatagramHost(declared int64) *datagramHost {
	e := &Emitter{log: slog.New(slog.DiscardHandler)}
	h := &datagramHost{Host: &Host{e: e, identity: &identity.Identity{Enrollment: new(trust.Enrollment)}}, now: time.Unix(1e9, 0)}
	h.e.room.limit = DefaultBuffer
	for _, name := range []string{"auth", "audit", "kernel"} {
		h.Input(name)
	}
	h.udp = h.Input("udp")
	h.udp.DeclareRate(declared)
	return h
}

// run takes both rates in bytes a second, and returns how many datagrams were refused.
func (h *datagramHost) run(d time.Duration, offered, saving int64) (refused int) {
	const stepsASecond, datagram = 8, 4 << 10
	for range d * stepsASecond / time.Second {
		h.now = h.now.Add(time.Second / stepsASecond)
		saved := min(saving/stepsASecond, h.unsavedBytes.Load())
		h.settledBytes.Add(saved)
		h.unsavedBytes.Add(-saved)
		for range offered / stepsASecond / datagram {
			if h.udp.delaysOthers(h.now, false) {
				refused++
				continue
			}
			h.unsavedBytes.Add(datagram)
			h.udp.accepted(datagram)
		}
	}
	return refused
}

// refusalsAroundAnOutage is for a steady input, and lasts until the backlog is saved.
func refusalsAroundAnOutage(outage time.Duration, rate, saving int64) (refused int) {
	h := newDatagramHost(rate)
	refused = h.run(time.Minute, rate, saving) + h.run(outage, rate, 0)
	for h.unsavedBytes.Load() > rate {
		refused += h.run(time.Second, rate, saving)
	}
	return refused
}

// P5.
func TestASteadyInputLosesNothingAfterOutagesOfAnyLength(t *testing.T) {
	const rate = 256 << 10
	for _, outage := range []time.Duration{20 * time.Second, time.Minute, 10 * time.Minute} {
		for _, saving := range []int64{rate * 3 / 2, 3 * rate, 100 * rate} {
			if refused := refusalsAroundAnOutage(outage, rate, saving); refused > 0 {
				t.Errorf("after %v, and with %d bytes saved in a second, %d datagrams are refused", outage, saving, refused)
			}
		}
	}
}

// P5.
func TestASteadyInputThatAllButFillsItsLinkLosesNothingAfterAnOutage(t *testing.T) {
	const rate = 256 << 10
	refused := refusalsAroundAnOutage(time.Minute, rate, rate*9/8)
	if refused > 0 {
		t.Errorf("%d datagrams are refused, with most of the buffer free", refused)
	}
}

// R27. The flood begins when the servers are back, and pauses now and then for longer than an outage needs.
func TestAFloodCannotKeepTheBacklogOfAnOutage(t *testing.T) {
	const rate, saving, flood = 256 << 10, 1 << 20, 20 << 20
	for _, pause := range []time.Duration{0, 2 * time.Second} {
		h := newDatagramHost(rate)
		h.run(time.Minute, rate, saving)
		h.run(time.Minute, rate, 0)
		left := h.unsavedBytes.Load()
		for began := h.now; h.now.Sub(began) < 3*time.Minute; h.run(pause, 0, saving) {
			h.run(time.Second, flood, saving)
			saved := int64(h.now.Sub(began).Seconds() * saving)
			most := max(left-saved/4, 0) + 4<<20 + saving
			if unsaved := h.unsavedBytes.Load(); unsaved > most {
				t.Fatalf("with pauses of %v, %d bytes are unsaved after %v", pause, unsaved, h.now.Sub(began))
			}
		}
	}
}

// backlogOfAFlood returns the most bytes that are unsaved in ten minutes of a flood on a narrow link. There
// is no outage, but each of the flood's batches takes so many seconds. Until then the input had the given rate.
func backlogOfAFlood(before, secondsForABatch int64) (most int64) {
	const saving, flood = 200 << 10, 4 << 20
	h := newDatagramHost(0)
	h.run(time.Minute, before, saving)
	for began := h.now; h.now.Sub(began) < 10*time.Minute; {
		h.run(time.Duration(secondsForABatch)*time.Second, flood, 0)
		saved := min(secondsForABatch*saving, h.unsavedBytes.Load())
		h.settledBytes.Add(saved)
		h.unsavedBytes.Add(-saved)
		most = max(most, h.unsavedBytes.Load())
	}
	return most
}

// mostOfAFlood is a small part of the buffer.
const mostOfAFlood = 40 << 20

// R27.
func TestAFloodCannotPassTheTimeBetweenItsBatchesOffAsOutages(t *testing.T) {
	const quiet, busy = 32 << 10, 160 << 10
	for _, c := range []struct{ before, secondsForABatch int64 }{{quiet, 2}, {quiet, 5}, {quiet, 12}, {busy, 2}, {busy, 5}, {busy, 9}} {
		if unsaved := backlogOfAFlood(c.before, c.secondsForABatch); unsaved > mostOfAFlood {
			t.Errorf("%+v: %d MiB are unsaved", c, unsaved>>20)
		}
	}
}

// R27.
func TestAFloodIsHeldBackAlthoughEachOfItsBatchesTakesHalfAMinute(t *testing.T) {
	unsaved := backlogOfAFlood(160<<10, 30)
	if unsaved > mostOfAFlood {
		t.Errorf("%d MiB are unsaved", unsaved>>20)
	}
}

// P5. The servers are away again, for a moment or for long, before the first outage's backlog is saved.
func TestASteadyInputLosesNothingInASecondOutage(t *testing.T) {
	const rate, saving = 256 << 10, 768 << 10
	for _, second := range []time.Duration{2 * time.Second, 9 * time.Second, 5 * time.Minute} {
		h := newDatagramHost(rate)
		refused := h.run(time.Minute, rate, saving) + h.run(time.Minute, rate, 0)
		refused += h.run(time.Second, rate, saving) + h.run(second, rate, 0) + h.run(5*time.Minute, rate, saving)
		if refused > 0 {
			t.Errorf("after a second outage of %v, %d datagrams are refused", second, refused)
		}
	}
}

// P5.
func TestAFastSteadyInputLosesNothingInASecondOutage(t *testing.T) {
	const rate, saving = 2 << 20, 6 << 20
	h := newDatagramHost(rate)
	refused := h.run(time.Minute, rate, saving) + h.run(time.Minute, rate, 0) + h.run(time.Second, rate, saving)
	if refused > 0 {
		t.Fatalf("%d datagrams are refused before the second outage", refused)
	}
	refused = h.run(9*time.Second, rate, 0)
	if refused > 0 {
		t.Errorf("%d datagrams are refused, with half of the buffer free", refused)
	}
}

// P5. The first outage's backlog has just been saved when the second begins.
func TestASteadyInputLosesNothingInTwoLongOutages(t *testing.T) {
	const rate = 512 << 10
	for _, saving := range []int64{3 * rate, 20 * rate} {
		h := newDatagramHost(rate)
		refused := h.run(time.Minute, rate, saving) + h.run(5*time.Minute, rate, 0)
		for h.unsavedBytes.Load() > rate {
			refused += h.run(time.Second, rate, saving)
		}
		refused += h.run(2*time.Second, rate, saving) + h.run(5*time.Minute, rate, 0)
		if refused > 0 {
			t.Errorf("with %d bytes saved in a second, %d datagrams are refused", saving, refused)
		}
	}
}

// R27.
func TestAFloodGetsOnlyItsRateInOneLongOutageAndInTheNext(t *testing.T) {
	const rate, saving, flood = 256 << 10, 20 << 20, 4 << 20
	h := newDatagramHost(rate)
	h.run(time.Minute, rate, saving)
	for range 2 {
		h.run(5*time.Minute, flood, 0)
		if unsaved := h.unsavedBytes.Load(); unsaved > 300*rate+5<<20+rate {
			t.Errorf("%d MiB are unsaved", unsaved>>20)
		}
		for h.unsavedBytes.Load() > rate {
			h.run(time.Second, rate, saving)
		}
	}
}

// P5. The input is new, and the second outage comes soon after the first one's backlog is saved, or halfway through that.
func TestASteadyInputOfARunThatBeganInAnOutageLosesNothingInTheNext(t *testing.T) {
	for _, c := range []struct{ rate, secondsLeft int64 }{{704 << 10, 1}, {384 << 10, 200}} {
		for _, saving := range []int64{2 * c.rate, 10 * c.rate, 100 * c.rate} {
			h := newDatagramHost(c.rate)
			refused := h.run(400*time.Second, c.rate, 0)
			h.run(time.Second, c.rate, saving)
			for h.unsavedBytes.Load() > c.secondsLeft*c.rate {
				refused += h.run(time.Second, c.rate, saving)
			}
			refused += h.run(2*time.Second, c.rate, saving) + h.run(5*time.Minute, c.rate, 0)
			if refused > 0 {
				t.Errorf("%+v: with %d bytes saved in a second, %d datagrams are refused", c, saving, refused)
			}
		}
	}
}

// R27. The host cannot save as fast as the flood came, so the backlog has to go, however long a batch takes.
func TestTheBacklogOfAFloodThatBeganInAnOutageShrinks(t *testing.T) {
	const saving, flood = 200 << 10, 4 << 20
	for _, secondsForABatch := range []int64{1, 2, 5, 12} {
		h := newDatagramHost(0)
		h.run(time.Minute, flood, 0)
		left := h.unsavedBytes.Load()
		for began := h.now; h.now.Sub(began) < 10*time.Minute; {
			h.settledBytes.Add(secondsForABatch * saving)
			h.unsavedBytes.Add(-secondsForABatch * saving)
			h.run(time.Duration(secondsForABatch)*time.Second, flood, 0)
		}
		if unsaved := h.unsavedBytes.Load(); unsaved >= left {
			t.Errorf("with %d s for a batch, %d MiB have become %d", secondsForABatch, left>>20, unsaved>>20)
		}
	}
}

// P5. Nobody has declared a rate. The input is ten average hosts, and has a burst of 10,000 lines in the outage.
func TestAnOrdinaryInputNeedsNoDeclaredRate(t *testing.T) {
	const rate = 160 << 10
	h := newDatagramHost(0)
	refused := h.run(10*time.Minute, rate, 0) + h.run(time.Second, 10_000*330, 0) + h.run(10*time.Minute, rate, 0)
	if refused += h.run(10*time.Minute, rate, 2*rate); refused > 0 {
		t.Errorf("%d datagrams are refused", refused)
	}
}

// P5. The second of these starts in the outage, behind the backlog of an earlier run.
func TestAnOutageCostsAnInputThatKeepsToItsRateNothing(t *testing.T) {
	for _, rate := range []int64{32 << 10, 1 << 20, 20 << 20} {
		h := newDatagramHost(rate)
		refused := h.run(20*time.Second, rate, 2*rate) + h.run(40*time.Second, rate, 0)
		h = newDatagramHost(rate)
		h.unsavedBytes.Add(40 << 20)
		if refused += h.run(time.Minute, rate, 0); refused > 0 {
			t.Errorf("at %d bytes a second, %d datagrams are refused", rate, refused)
		}
	}
}

// R27. A large file is being read, and keeps the backlog as long as it may. The datagrams are far over their rate, but are being saved.
func TestOneInputsBacklogIsNotChargedToAnother(t *testing.T) {
	const rate, saving, line = 1 << 20, 16 << 20, 4 << 10
	h := newDatagramHost(0)
	file := h.inputs[0]
	for range 60 {
		for !file.delaysOthers(h.now, true) {
			h.unsavedBytes.Add(line)
			file.accepted(line)
		}
		h.unsavedBytes.Add(saving) // as of further such files
		if refused := h.run(time.Second, rate, saving+rate+4<<20); refused > 0 {
			t.Fatalf("%d datagrams are refused", refused)
		}
	}
}

// R27. This link cannot carry the default rate, so a lower one has to be declared.
func TestAFloodIsHeldBackOnALinkBelowTheDefaultRate(t *testing.T) {
	const declared, saving, flood = 16 << 10, 32 << 10, 4 << 20
	h := newDatagramHost(declared)
	h.run(time.Hour, flood, saving)
	if unsaved := h.unsavedBytes.Load(); unsaved > 5<<20 {
		t.Errorf("%d MiB are unsaved", unsaved>>20)
	}
}

// Promise 14. The same flood and link, with a declared rate that the link cannot carry.
func TestAFloodIsHeldBackOnALinkBelowItsDeclaredRate(t *testing.T) {
	const declared, saving, flood = 128 << 10, 32 << 10, 4 << 20
	h := newDatagramHost(declared)
	h.run(time.Hour, flood, saving)
	knownbug.Expect(t, "an input may bring its declared rate, whatever is saved", func(t testing.TB) {
		if unsaved := h.unsavedBytes.Load(); unsaved > mostOfAFlood {
			t.Errorf("%d MiB are unsaved", unsaved>>20)
		}
	})
}

// P5. Nobody has declared a rate, and the input is far above the default. The servers have kept up with it.
func TestABusyInputThatTheServersKeptUpWithLosesNothingInAnOutage(t *testing.T) {
	for _, rate := range []int64{256 << 10, 1 << 20, 4 << 20} {
		h := newDatagramHost(0)
		outage := time.Duration(DefaultBuffer*3/4/rate) * time.Second
		refused := h.run(10*time.Second, rate, 2*rate)
		for range 2 {
			refused += h.run(outage, rate, 0) + h.run(outage, rate, 2*rate)
		}
		if refused > 0 {
			t.Errorf("at %d bytes a second, %d datagrams are refused", rate, refused)
		}
	}
}

// R27.
func TestARateThatWasProvenLongAgoLetsNoFloodThrough(t *testing.T) {
	const quiet, flood = 32 << 10, 4 << 20
	h := newDatagramHost(0)
	h.run(time.Minute, flood, 2*flood)
	h.run(10*time.Minute, quiet, flood)
	h.run(time.Minute, flood, 0)
	if unsaved := h.unsavedBytes.Load(); unsaved > 61*DefaultInputRate+5<<20 {
		t.Errorf("%d MiB are unsaved", unsaved>>20)
	}
}

// R27.
func TestAFloodDoesNotKeepARateThatTheLinkHasLost(t *testing.T) {
	const flood = 4 << 20
	h := newDatagramHost(0)
	h.run(10*time.Second, flood, 2*flood)
	h.run(30*time.Minute, flood, 1<<20)
	if unsaved := h.unsavedBytes.Load(); unsaved > 20<<20 {
		t.Errorf("%d MiB are unsaved after half an hour", unsaved>>20)
	}
}

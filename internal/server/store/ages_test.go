package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// walkModel gives a walk every record of a stream, one epoch at a time and with no summary.
func walkModel(records []Record, walk *expiry.Walk) {
	for epoch := range groups(records, func(r *Record) uint32 { return r.Epoch }) {
		var all segment.Summary
		var spans []chain.Span
		for _, r := range epoch {
			span := spanOf(r)
			if r.Checkpoint != nil {
				span = r.Checkpoint.LinkedSpan()
			}
			all.Add(r.Epoch, &span, r.Received, 0)
			spans = append(spans, span)
		}
		if !walk.Step(expiry.Held{Times: all.Times(), Epochs: chain.Only(epoch[0].Epoch), NextSeq: all.NextSeq, Spans: spans}) {
			return
		}
	}
}

// Summaries only save reading: whatever the files, the walk must end where it would without them.
func TestAgesAgreesWithALookAtEveryRecord(t *testing.T) {
	t.Parallel()
	t.Run("in fresh segments", func(t *testing.T) { checkAgesAgainstEveryRecord(t, false) })
	t.Run("in merged segments", func(t *testing.T) { checkAgesAgainstEveryRecord(t, true) })
}

func checkAgesAgainstEveryRecord(t *testing.T, isMerging bool) {
	t.Parallel()
	const epochs = 700
	random := rand.New(rand.NewPCG(1, 2))
	s, m := open(t, t.TempDir(), Options{manual: true, FanIn: 2}), model{}
	var hosts []*host
	for i := range 24 {
		hosts = append(hosts, newHost(i))
	}
	begin := hosts[0].now

	var late []Record
	for round := range epochs {
		var records []Record
		for _, h := range hosts {
			h.now = begin + int64(round)*1e6
			epoch := h.epochs(1, 2)
			// Troubles are rare, so that long stretches are whole, and likelier at the chapters' edges.
			chance := 4000
			if place := h.epoch % 256; place == 255 || place == 0 {
				chance = 40
			}
			switch random.IntN(chance) {
			case 0:
				epoch = nil
			case 1:
				epoch = epoch[1:] // no checkpoint
			case 2:
				epoch = epoch[:2] // no end
			case 3:
				epoch[2].Received = begin + (epochs-50)*1e6
				late = append(late, epoch[2])
				epoch = epoch[:2]
			}
			records = append(records, epoch...)
		}
		if round == epochs-50 {
			records, late = append(records, late...), nil
		}
		must(t, s.Append(records))
		m.add(records...)
		if random.IntN(40) == 0 {
			settle(t, s)
		}
		if isMerging {
			must(t, s.mergeSegments())
		}
	}

	stops := map[expiry.Stop]int{}
	moment := func() time.Time { return time.UnixMicro(begin + random.Int64N((epochs+20)*1e6)) }
	for _, h := range hosts {
		records := m.of(h.stream, chain.Everything)
		for range 30 {
			cluster, date, now := &trust.Cluster{}, moment(), time.UnixMicro(begin+2*epochs*1e6)
			if random.IntN(3) == 0 {
				cluster.Holds = []trust.Hold{{Hosts: "*", Since: moment()}}
			}
			want := expiry.NewWalk(cluster, h.stream, nil, date, now)
			walkModel(records, want)
			got := expiry.NewWalk(cluster, h.stream, nil, date, now)
			must(t, s.Ages(h.stream, chain.Everything, got, func(int, int) error { return nil }))
			if got.Reach() != want.Reach() {
				t.Fatalf("at %v with %v: %+v, want %+v", date, cluster.Holds, got.Reach(), want.Reach())
			}
			_, gotEnd, isAllOld := got.Ending()
			if _, wantEnd, _ := want.Ending(); isAllOld && gotEnd != wantEnd {
				t.Fatalf("at %v the life ends before entry %d, want %d", date, gotEnd, wantEnd)
			}
			stops[got.Reach().Stop]++
		}
	}
	for _, stop := range []expiry.Stop{expiry.AtEnd, expiry.AtYoung, expiry.AtHold, expiry.AtMissing} {
		if stops[stop] == 0 {
			t.Errorf("no walk came to stop %d", stop)
		}
	}
}

// Each case is about the third of five epochs, which are otherwise 100 to 96 days old. Its
// times are known only from the store's files: from a log's index, and from a segment's summary.
func TestAnEpochIsKeptForAnyOneOfItsTimes(t *testing.T) {
	t.Parallel()
	const thirdAge = 98 * day
	ordinary := func(h *host) []Record { return aged(thirdAge, h.epochs(1, 2)) }
	for name, c := range map[string]struct {
		third   func(*host) []Record
		holds   []trust.Hold
		reached uint32
	}{
		"all of them are old": {third: ordinary, reached: 5},
		"its last batch came today": {reached: 2, third: func(h *host) []Record {
			return append(aged(thirdAge, h.epochs(1, 1)), aged(0, []Record{h.share(1)})...)
		}},
		"it is young, and the server's clock was behind": {reached: 2, third: func(h *host) []Record {
			return ordinary(h.sealsAgo(day))
		}},
		"only its last batch was sealed lately": {reached: 2, third: func(h *host) []Record {
			early := h.epochs(1, 1)
			return aged(thirdAge, append(early, h.sealsAgo(day).share(1)))
		}},
		"it is young, and its last batch claims the future": {reached: 2, third: func(h *host) []Record {
			early := h.sealsAgo(day).epochs(1, 1)
			return aged(thirdAge, append(early, h.sealsAgo(-3650*day).share(1)))
		}},
		"all of it claims the future": {reached: 5, third: func(h *host) []Record {
			return ordinary(h.sealsAgo(-3650 * day))
		}},
		"a hold begins between its batches": {third: ordinary, reached: 2,
			holds: []trust.Hold{{Hosts: "*", Since: today.Add(-thirdAge + 2200*time.Microsecond)}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, h := open(t, t.TempDir(), clockAt(at(today))), newHost(0)
			for age := 100 * day; age >= 96*day; age -= day {
				h.sealsAgo(age)
				if age == thirdAge {
					must(t, s.Append(c.third(h)))
				} else {
					must(t, s.Append(aged(age, h.epochs(1, 2))))
				}
			}
			wantReach := func(where string) {
				walk := expiry.NewWalk(&trust.Cluster{Holds: c.holds}, h.stream, nil, today.Add(-90*day), today)
				must(t, s.Ages(h.stream, chain.Everything, walk, func(int, int) error { return nil }))
				if reach := walk.Reach(); reach.Unbroken != c.reached || reach.PassingOver != c.reached {
					t.Errorf("in a %s it has reached %+v, want epoch %d", where, reach, c.reached)
				}
			}
			wantReach("log")
			settle(t, s)
			wantReach("segment")
		})
	}
}

// segmentForEachEpoch is how a full-size server holds a stream: each segment has a little of all of them.
func segmentForEachEpoch(t testing.TB, hosts []*host, epochs int) *Store {
	s := open(t, t.TempDir(), Options{manual: true})
	for range epochs {
		var records []Record
		for _, h := range hosts {
			records = append(records, h.begin(0), h.share(1))
		}
		must(t, s.Append(records))
		settle(t, s)
	}
	return s
}

func TestAgesReadsIndexesOnlyAroundTheDate(t *testing.T) {
	t.Parallel()
	h := newHost(0)
	s := segmentForEachEpoch(t, []*host{h}, 40)
	date := time.UnixMicro(h.now - 10*2000)
	walk := expiry.NewWalk(&trust.Cluster{}, h.stream, nil, date, time.UnixMicro(h.now))
	read := 0
	must(t, s.Ages(h.stream, chain.Everything, walk, func(_, indexes int) error {
		read += indexes
		return nil
	}))
	if reach := walk.Reach(); reach.Unbroken != 30 || read != 1 {
		t.Errorf("it has reached %+v, and has read %d indexes", reach, read)
	}
}

// BenchmarkAges gives the time for each row of the catalogue, which is what the asking costs
// on a server that has thousands of segments.
func BenchmarkAges(b *testing.B) {
	const epochs = 1000
	var hosts []*host
	for i := range 200 {
		hosts = append(hosts, newHost(i))
	}
	s := segmentForEachEpoch(b, hosts, epochs)
	now := time.UnixMicro(hosts[0].now)
	date := now.Add(-20 * time.Millisecond)
	total := 0
	for b.Loop() {
		for _, h := range hosts {
			walk := expiry.NewWalk(&trust.Cluster{}, h.stream, nil, date, now)
			must(b, s.Ages(h.stream, chain.Everything, walk, func(rows, _ int) error {
				total += rows
				return nil
			}))
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(total), "ns/row")
}

// One segment ends in the middle of an epoch, and the next has the rest of it and a young one.
// The first one's summary then has numbers of that epoch, which no earlier epoch has taken (R33).
func TestASummaryTakesNoNumbersFromTheEpochAfterIt(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), Options{manual: true})
	h := newHost(0).sealsAgo(100 * day)
	earlier := h.epochs(3, 2)
	divided := h.epochs(1, 2)
	checkpoint := divided[0].Checkpoint
	must(t, s.Append(aged(100*day, append(earlier, divided[:2]...))))
	settle(t, s)
	must(t, s.Append(append(aged(100*day, divided[2:]), aged(0, h.epochs(1, 2))...)))
	settle(t, s)

	walk := expiry.NewWalk(&trust.Cluster{}, h.stream, nil, today.Add(-90*day), today)
	must(t, s.Ages(h.stream, chain.Range{First: 1, Last: checkpoint.Epoch}, walk, func(int, int) error { return nil }))
	if reached := walk.Reach().Unbroken; reached != checkpoint.Epoch {
		t.Fatalf("the walk has reached epoch %d, want %d", reached, checkpoint.Epoch)
	}
	if walk.IsTaken(checkpoint.FirstSeq) {
		t.Errorf("an honest host's checkpoint starts at entry %d, and that counts as taken", checkpoint.FirstSeq)
	}
}

// A thief's epochs go back in their numbers. Summaries must neither hide that, nor find it where it is not.
func TestSummariesDoNotChangeWhichNumbersAreTaken(t *testing.T) {
	t.Parallel()
	const epochs = 600
	random := rand.New(rand.NewPCG(3, 4))
	s := open(t, t.TempDir(), Options{manual: true})
	h := newHost(0)
	begin := h.now

	var checkpoints []*chain.Checkpoint
	isTaken := map[uint32]bool{}
	var highest uint64
	for round := range epochs {
		h.now = begin + int64(round)*1e6
		if round == 255 || round == 400 {
			h.last.FirstSeq -= 200
		}
		records := h.epochs(1, 2)
		checkpoint := records[0].Checkpoint
		checkpoints = append(checkpoints, checkpoint)
		isTaken[checkpoint.Epoch] = checkpoint.FirstSeq < highest
		highest = max(highest, h.last.NextSeq())

		must(t, s.Append(records[:2]))
		if random.IntN(20) == 0 {
			settle(t, s)
		}
		must(t, s.Append(records[2:]))
	}

	for _, checkpoint := range checkpoints[1:] {
		justAfter := time.UnixMicro(checkpoint.Time + 0.5e6)
		now := time.UnixMicro(begin + 2*epochs*1e6)
		for _, date := range []time.Time{justAfter, now} {
			walk := expiry.NewWalk(&trust.Cluster{}, h.stream, nil, date, now)
			must(t, s.Ages(h.stream, chain.Range{First: 1, Last: checkpoint.Epoch}, walk, func(int, int) error { return nil }))
			if got, want := walk.IsTaken(checkpoint.FirstSeq), isTaken[checkpoint.Epoch]; got != want {
				t.Errorf("the first number of epoch %d is taken: %v, want %v", checkpoint.Epoch, got, want)
			}
		}
	}
}

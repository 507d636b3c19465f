package expiry_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const day = 24 * time.Hour

var (
	now  = time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC)
	date = now.Add(-90 * day)
	web  = chain.Stream{Host: "web-1", Life: 1}
)

func ago(days float64) time.Time { return now.Add(-time.Duration(days * float64(day))) }

// epochAt returns an epoch of a true chain that was sealed and received in the minute from a time.
func epochAt(number byte, begin time.Time) expiry.Held {
	first, last := begin.UnixMicro(), begin.Add(time.Minute).UnixMicro()
	checkpoint := chain.Hash{number}
	return expiry.Held{
		Times:   expiry.Times{FirstReceived: first, LastReceived: last, FirstSealed: first, LastSealed: last},
		Epochs:  chain.Only(uint32(number)),
		NextSeq: 1 + 10*uint64(number),
		Spans: []chain.Span{
			{Checkpoint: checkpoint, Prev: chain.Hash{number - 1, 1}, Tip: checkpoint},
			{Checkpoint: checkpoint, Indexes: chain.Only(1), Prev: checkpoint, Tip: chain.Hash{number, 1}},
		},
	}
}

// A life has the epochs 1 to 5, which are 100, 98, 96, 94 and 92 days old, and a young epoch 6.
// Its first element is not used, so that each epoch's index is its number.
type life []expiry.Held

func newLife() life {
	epochs := life{{}}
	for number := range byte(5) {
		epochs = append(epochs, epochAt(number+1, ago(100-2*float64(number))))
	}
	return append(epochs, epochAt(6, ago(1)))
}

func (l life) walk(cut *trust.Cut, holds ...trust.Hold) *expiry.Walk {
	walk := expiry.NewWalk(&trust.Cluster{Holds: holds}, web, cut, date, now)
	for _, held := range l {
		isThere := held.Epochs.First >= max(1, cut.FirstKept())
		if isThere && !walk.Step(held) {
			break
		}
	}
	return walk
}

func wantReach(t *testing.T, walk *expiry.Walk, unbroken, passingOver uint32, stop expiry.Stop) {
	t.Helper()
	want := expiry.Reach{Stream: web, Unbroken: unbroken, PassingOver: passingOver, Stop: stop}
	if got := walk.Reach(); got != want {
		t.Errorf("the reach is %+v, want %+v", got, want)
	}
}

func TestHowFarAServerReaches(t *testing.T) {
	for name, c := range map[string]struct {
		change                func(life)
		unbroken, passingOver uint32
		stop                  expiry.Stop
	}{
		"an ordinary life":          {func(life) {}, 5, 5, expiry.AtYoung},
		"a silent host":             {func(l life) { l[6] = expiry.Held{} }, 5, 5, expiry.AtEnd},
		"received at the very date": {func(l life) { l[3].LastReceived = date.UnixMicro() }, 5, 5, expiry.AtYoung},
		"a batch a moment later":    {func(l life) { l[3].LastReceived = date.UnixMicro() + 1 }, 2, 2, expiry.AtLate},
		"a backdated claim":         {func(l life) { l[6].FirstSealed, l[6].LastSealed = 1, 1 }, 5, 5, expiry.AtYoung},
		"a server's slow clock":     {func(l life) { l[3].LastSealed = ago(5).UnixMicro() }, 2, 2, expiry.AtClaim},
		"a claim from the future":   {func(l life) { l[3].LastSealed = ago(-5).UnixMicro() }, 5, 5, expiry.AtYoung},
		"a young claim beside one from the future": {
			func(l life) { l[3].FirstSealed, l[3].LastSealed = ago(5).UnixMicro(), ago(-5).UnixMicro() }, 2, 2, expiry.AtClaim},
		"only the first is old":      {func(l life) { l[2] = epochAt(2, ago(2)) }, 0, 0, expiry.AtYoung},
		"a missing number":           {func(l life) { l[3] = expiry.Held{} }, 2, 5, expiry.AtMissing},
		"a missing first number":     {func(l life) { l[1] = expiry.Held{} }, 0, 5, expiry.AtMissing},
		"a missing checkpoint":       {func(l life) { l[3].Spans = l[3].Spans[1:] }, 2, 5, expiry.AtMissing},
		"a missing end":              {func(l life) { l[3].Spans = l[3].Spans[:1] }, 3, 5, expiry.AtMissing},
		"a missing batch":            {func(l life) { l[3].Spans[1].Indexes = chain.Only(2) }, 3, 5, expiry.AtMissing},
		"a hole before a young one":  {func(l life) { l[5] = expiry.Held{} }, 4, 4, expiry.AtYoung},
		"a young batch in a hole":    {func(l life) { l[3] = epochAt(3, ago(2)); l[3].Spans = l[3].Spans[1:] }, 2, 2, expiry.AtYoung},
		"a checkpoint off the chain": {func(l life) { l[3].Spans[0].Prev = chain.Hash{99} }, 2, 5, expiry.AtMissing},
		"a chain through a rival that follows nothing": {func(l life) {
			rival := chain.Span{Checkpoint: chain.Hash{99}, Tip: chain.Hash{99}}
			l[3].Spans = append([]chain.Span{rival}, l[3].Spans...)
			l[4].Spans[0].Prev = rival.Tip
		}, 3, 5, expiry.AtMissing},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLife()
			c.change(l)
			wantReach(t, l.walk(nil), c.unbroken, c.passingOver, c.stop)
		})
	}
}

func TestAWalkBeginsAtTheCut(t *testing.T) {
	wantReach(t, newLife().walk(&trust.Cut{Epoch: 3}), 5, 5, expiry.AtYoung)
	wantReach(t, newLife().walk(&trust.Cut{Epoch: 5}), 0, 0, expiry.AtYoung)
	wantReach(t, newLife().walk(&trust.Cut{Epoch: trust.WholeLife}), 0, 0, expiry.AtEnd)
}

func TestAHoldKeepsItsFirstEpochAndAllLaterOnes(t *testing.T) {
	fourth := ago(94)
	for name, c := range map[string]struct {
		hold    trust.Hold
		reached uint32
		stop    expiry.Stop
	}{
		"without dates":                 {trust.Hold{}, 0, expiry.AtHold},
		"from inside an epoch":          {trust.Hold{Since: fourth.Add(time.Second)}, 3, expiry.AtHold},
		"from an epoch's last moment":   {trust.Hold{Since: fourth.Add(time.Minute)}, 3, expiry.AtHold},
		"from just after an epoch":      {trust.Hold{Since: fourth.Add(time.Minute + time.Second)}, 4, expiry.AtHold},
		"within one epoch":              {trust.Hold{Since: fourth.Add(time.Second), Until: fourth.Add(2 * time.Second)}, 3, expiry.AtHold},
		"between two epochs":            {trust.Hold{Since: ago(95.5), Until: ago(95)}, 3, expiry.AtHold},
		"until the life's first moment": {trust.Hold{Until: ago(100)}, 0, expiry.AtHold},
		"over before the life began":    {trust.Hold{Until: ago(101)}, 5, expiry.AtYoung},
		"from after the date":           {trust.Hold{Since: ago(10)}, 5, expiry.AtYoung},
	} {
		t.Run(name, func(t *testing.T) {
			c.hold.Hosts = "web-*"
			wantReach(t, newLife().walk(nil, c.hold), c.reached, c.reached, c.stop)
			if c.stop == expiry.AtHold {
				// Next week's walk begins at this week's cut, and must get no further.
				wantReach(t, newLife().walk(&trust.Cut{Epoch: c.reached}, c.hold), 0, 0, expiry.AtHold)
			}
			c.hold.Hosts = "db-*"
			wantReach(t, newLife().walk(nil, c.hold), 5, 5, expiry.AtYoung)
		})
	}
}

// A backlog is received long after it was sealed, and a thief can seal any time at all.
func TestAHoldGoesByEitherTime(t *testing.T) {
	hold := trust.Hold{Hosts: "*", Since: ago(97)}
	backdated := newLife()
	backdated[3].FirstSealed, backdated[3].LastSealed = 1, 1
	wantReach(t, backdated.walk(nil, hold), 2, 2, expiry.AtHold)

	backlog := newLife()
	backlog[1].FirstSealed = ago(120).UnixMicro()
	wantReach(t, backlog.walk(nil, trust.Hold{Hosts: "*", Until: ago(110)}), 0, 0, expiry.AtHold)
}

func TestWhenALifeIsWhollyOld(t *testing.T) {
	l := newLife()
	if _, _, isAllOld := l.walk(nil).Ending(); isAllOld {
		t.Error("a life with a young epoch is all old")
	}
	l[3], l[6] = expiry.Held{}, expiry.Held{}
	if last, nextSeq, isAllOld := l.walk(nil).Ending(); !isAllOld || last != 5 || nextSeq != 51 {
		t.Errorf("an old life with a hole ends at epoch %d, before entry %d; all old: %v", last, nextSeq, isAllOld)
	}
	if _, _, isAllOld := l.walk(nil, trust.Hold{Hosts: "*", Since: ago(93)}).Ending(); isAllOld {
		t.Error("a life on hold is all old")
	}

	w := fixture.New()
	enrollment := w.Enroll("web-1", 1).Enrollment
	if expiry.IsOverSince(date, w.Cluster, enrollment, nil) {
		t.Error("a life that may still write is over")
	}
	w.Cluster.Revoked = []trust.Key{enrollment.Link}
	for ordered, want := range map[time.Time]bool{ago(91): true, ago(89): false} {
		w.Cluster.Purges = []trust.Purge{{Host: "web-1", Life: 1, Enrollment: enrollment.Digest(), FromEpoch: 6, Ordered: ordered}}
		if expiry.IsOverSince(date, w.Cluster, enrollment, nil) != want {
			t.Errorf("a life that was purged on %v is over: %v", ordered, !want)
		}
	}
}

// The servers' clocks were months behind when the life ended, and still are.
func TestALifeThatClaimsToEndAfterTheDateKeepsItsLastEpoch(t *testing.T) {
	l := newLife()
	l[6] = expiry.Held{}
	l[5].FirstSealed, l[5].LastSealed = ago(-60).UnixMicro(), ago(-60).UnixMicro()
	if _, _, isAllOld := l.walk(nil).Ending(); isAllOld {
		t.Error("nothing would be left to refute the cut's date")
	}
	wantReach(t, l.walk(nil), 5, 5, expiry.AtEnd)
}

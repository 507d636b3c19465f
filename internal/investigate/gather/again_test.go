package gather

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A judge is a sink that gives a verdict.
type judge struct {
	*verdict.Fold
	grant *trust.Grant
}

func (*judge) LastSaved() []*chain.LastSaved { return nil }

func (j *judge) Begin(cluster *trust.Cluster, question chain.Question) (err error) {
	params := verdict.Parameters{Cluster: cluster, Question: question, Grant: j.grant}
	j.Fold, err = verdict.NewFold(params, verdict.Options{Valid: func(verdict.Entry) error { return nil }})
	return err
}

func (j *judge) ClusterFile(file *trust.Cluster) error {
	j.Fold.ClusterFile(file)
	return nil
}

// judged rebuilds the stream from ten servers that behave alike, and sums up the report.
func (s *stream) judged(t *testing.T, servers conduct) (summary string) {
	return s.judgedBy(t, group{10, servers})
}

func (s *stream) judgedBy(t *testing.T, servers ...group) (summary string) {
	j := new(judge)
	_, j.grant = s.World.Investigator("*")
	synctest.Test(t, func(t *testing.T) {
		g := New(s.newTrial(servers...), patience)
		defer g.Close()
		heard, err := g.Run(t.Context(), Job{Host: "web-1", Window: chain.Whole, Expect: func(uint64) {}}, j)
		if err != nil {
			t.Fatal(err)
		}
		report, err := j.Finish(heard)
		if err != nil {
			t.Fatal(err)
		}
		parts := []string{fmt.Sprintf("%s with %d entries", report.Verdict, report.Entries)}
		for _, f := range report.Findings {
			parts = append(parts, fmt.Sprint(f.Kind, " ", f.First))
		}
		summary = strings.Join(parts, "; ")
	})
	return summary
}

// newBacklog returns a stream that was sealed before any of it was saved, but for the
// last epoch, which has the given end. That epoch's only header lies beyond the horizon,
// since the statements of these tests name no index.
func newBacklog(epochs int, end chain.End) *stream {
	s := newStream(0)
	for i := range epochs {
		e := sealed{Checkpoint: s.Begin()}
		s.Epoch.Sealer.UnsavedFrom(0)
		if i < epochs-1 {
			e.batch = s.Batch(chain.Turn, []byte("entry"))
		} else {
			e.batch = s.Batch(end, []byte("entry"))
		}
		s.keep(e)
	}
	return s
}

// lackingBatch answers without the batch of epoch 2, for as long as isLacking says so.
func lackingBatch(isLacking func() bool) conduct {
	return func(c *call) error {
		answers := c.truth()
		if isLacking() {
			answers = slices.DeleteFunc(answers, func(m wire.Message) bool {
				run, isRun := m.(*wire.HeldRun)
				return isRun && run.Epoch == 2
			})
		}
		return c.send(answers...)
	}
}

func always() bool { return true }

func TestALossIsAGapHoweverLowTheHorizon(t *testing.T) {
	for _, epochs := range []int{3, 4, 30} {
		got := newBacklog(epochs, chain.Stop).judged(t, lackingBatch(always))
		want := fmt.Sprintf("damaged with %d entries; gap 2", epochs-1)
		if got != want {
			t.Errorf("with the stop in epoch %d: %s", epochs, got)
		}
	}
}

func TestAskingAgainMakesNoGapOfWhatWasNeverSaved(t *testing.T) {
	got := newBacklog(30, chain.More).judged(t, lackingBatch(always))
	if got != "open with 29 entries; open-end 2; open-end 31" {
		t.Error(got)
	}
}

// The servers are slow to show the stop, and the batch arrives just before they do.
func TestABatchThatIsSavedDuringARebuildIsFound(t *testing.T) {
	const epochs = 30
	var began sync.Once
	var arrives time.Time
	hasNotArrived := func() bool {
		began.Do(func() { arrives = time.Now().Add(time.Second) })
		return time.Now().Before(arrives)
	}
	got := newBacklog(epochs, chain.Stop).judged(t, func(c *call) error {
		if !hasNotArrived() {
			return honest(c)
		}
		fetch, isFetch := c.question.(*wire.Fetch)
		if isFetch && fetch.Epochs.Has(epochs) {
			return after(time.Until(arrives), lackingBatch(always))(c)
		}
		return lackingBatch(always)(c)
	})
	if got != "intact with 30 entries" {
		t.Error(got)
	}
}

// The batch arrives just after it has been asked for again, and the stop follows it. A slow answer
// to the first reading then brings that stop. The host is honest, and nothing is lost.
// The stop is newer than the second question, and so is left for the next rebuild.
func TestAHeaderThatIsReadAfterTheSecondQuestionMakesNoGap(t *testing.T) {
	const epochs = chunkSize/epochCost + 1 // so that the stop is not fetched together with the hole
	var began sync.Once
	var beganAt time.Time
	got := newBacklog(epochs, chain.Stop).judged(t, func(c *call) error {
		began.Do(func() { beganAt = time.Now() })
		arrives := beganAt.Add(retryAfter + time.Second)
		if !time.Now().Before(arrives) {
			return honest(c)
		}
		fetch, isFetch := c.question.(*wire.Fetch)
		if !isFetch || !fetch.Epochs.Has(epochs) {
			return lackingBatch(always)(c)
		}
		isFirstReading := time.Since(beganAt) < retryAfter
		if isFirstReading {
			return after(time.Until(arrives), honest)(c)
		}
		withoutTheStop := slices.DeleteFunc(c.truth(), func(m wire.Message) bool {
			run, isRun := m.(*wire.HeldRun)
			return isRun && run.Epoch == epochs
		})
		return c.send(withoutTheStop...)
	})
	if got != "open with 63 entries; open-end 2; open-end 65" {
		t.Error(got)
	}
}

// Three servers have died while they echoed. The others store the batch only once they have asked their peers.
func TestABatchThatServersAgreeOnLateMakesNoHostIncomplete(t *testing.T) {
	var began sync.Once
	var stored time.Time
	isNotStored := func() bool {
		began.Do(func() { stored = time.Now().Add(700 * time.Millisecond) })
		return time.Now().Before(stored)
	}
	dead := func(*call) error { return io.EOF }
	got := newBacklog(3, chain.More).judgedBy(t, group{1, honest}, group{6, lackingBatch(isNotStored)}, group{3, dead})
	if got != "open with 3 entries; open-end 4" {
		t.Error(got)
	}
}

// Writes have just resumed. Three servers answer, but cannot yet deny the batch that is on its way.
func TestABatchOnItsWayMakesNoHostIncompleteWhileServersAreNotReady(t *testing.T) {
	for _, state := range []chain.State{chain.Starting, chain.CatchingUp} {
		stored := sync.OnceValue(func() time.Time { return time.Now().Add(700 * time.Millisecond) })
		isNotStored := func() bool { return time.Now().Before(stored()) }
		notReady := on(wire.KindAskStatement, func(c *call) error {
			m := c.statement().(*wire.Statement)
			m.State = state
			m.Sign(c.World.Cluster.ID(), c.World.Servers[c.server].Link())
			return c.send(m)
		}, empty)
		got := newBacklog(3, chain.More).judgedBy(t, group{1, honest}, group{6, lackingBatch(isNotStored)}, group{3, notReady})
		if got != "open with 3 entries; open-end 4" {
			t.Errorf("with three that are %s: %s", state, got)
		}
	}
}

// The kill has met every running host, and they are all rebuilt at once.
func TestEveryHostOfARunIsGivenTheTimeToBeAgreed(t *testing.T) {
	stored := sync.OnceValue(func() time.Time { return time.Now().Add(700 * time.Millisecond) })
	isNotStored := func() bool { return time.Now().Before(stored()) }
	s := newBacklog(3, chain.More)
	hosts := &crowd{names: slices.Repeat([]string{"web-1"}, 4), streams: map[string]*stream{"web-1": s}}
	o := hosts.rebuild(t, len(hosts.names), group{1, honest}, group{6, lackingBatch(isNotStored)}, group{3, down})
	if want := len(hosts.names) * len(s.epochs); o.entries != want {
		t.Errorf("%d of %d entries", o.entries, want)
	}
}

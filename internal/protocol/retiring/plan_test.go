package retiring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const day = 24 * time.Hour

var noticed = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// A change is what some servers say instead of "I hold the notice and no later epoch", two days after it.
type change func(*retiring.Answer, *retiring.End)

func without(_ *retiring.Answer, e *retiring.End)    { e.Notice = nil }
func later(_ *retiring.Answer, e *retiring.End)      { e.Epoch++ }
func refusing(_ *retiring.Answer, e *retiring.End)   { e.Notice, e.IsRefused = nil, true }
func silent(a *retiring.Answer, _ *retiring.End)     { a.Ends = nil }
func tooSoon(a *retiring.Answer, _ *retiring.End)    { a.Clock = noticed.Add(day - time.Second) }
func backdating(_ *retiring.Answer, e *retiring.End) { e.Notice.Date = noticed.Add(-100 * day) }
func earlier(a *retiring.Answer, _ *retiring.End)    { a.Moment[0]++ }
func otherFile(a *retiring.Answer, _ *retiring.End)  { a.ClusterFile[0]++ }
func posing(a *retiring.Answer, _ *retiring.End)     { a.Server = (a.Server + 1) % 4 }
func repeating(a *retiring.Answer, _ *retiring.End)  { a.Ends = slices.Repeat(a.Ends, 7) }

func TestAnOrderTakesSevenServersAndADayOfSilenceOrARevocation(t *testing.T) {
	w := fixture.New()
	registrar := w.AddRegistrar("provisioning", "*")
	h := registrar.Enroll("web", 1)
	notice := registrar.Notice(h.Begin(), noticed)
	asked := noticed.Add(2 * day)
	var none time.Time

	type first struct {
		servers int
		say     change
	}
	for name, test := range map[string]struct {
		changes   []first
		now, want time.Time
	}{
		"all agree":                     {nil, asked, noticed},
		"three claim a later epoch":     {[]first{{3, later}}, asked, noticed},
		"one of seven has a later one":  {[]first{{4, later}, {3, silent}}, asked, none},
		"four hold the notice":          {[]first{{6, without}}, asked, noticed},
		"three hold the notice":         {[]first{{7, without}}, asked, none},
		"three backdate it":             {[]first{{3, backdating}}, asked, noticed},
		"four were asked too soon":      {[]first{{4, tooSoon}}, asked, none},
		"the authority's day is not up": {nil, noticed.Add(day - time.Second), none},
		"the answers were kept":         {nil, asked.Add(4 * day), none},
		"four are of another moment":    {[]first{{4, earlier}}, asked, none},
		"four have another file":        {[]first{{4, otherFile}}, asked, none},
		"four are forged":               {[]first{{4, posing}}, asked, none},
		"six repeat themselves":         {[]first{{10, repeating}, {4, silent}}, asked, none},
		"seven refuse the life":         {[]first{{10, without}, {7, refusing}}, asked, asked},
		"six refuse it":                 {[]first{{10, without}, {6, refusing}}, asked, none},
		"three invent a later end":      {[]first{{10, refusing}, {3, later}}, asked, asked},
		"three date their refusal back": {[]first{{7, refusing}, {3, tooSoon}}, asked, asked},
	} {
		answers := &retiring.Answers{Moment: expiry.MomentID{1}}
		for server := range w.Servers {
			last := retiring.Last{Enrollment: notice.Enrollment, Epoch: notice.Epoch, Checkpoint: notice.Checkpoint}
			answer := retiring.Answer{Server: uint8(server), ClusterFile: w.Cluster.Digest(), Moment: answers.Moment, Clock: asked}
			answer.Ends = []retiring.End{{Stream: h.Stream(), Last: last, Notice: new(*notice)}}
			for _, c := range test.changes {
				if server < c.servers {
					c.say(&answer, &answer.Ends[0])
				}
			}
			answer.Sign(w.Cluster.ID(), w.Servers[server].Link())
			answers.Signed = append(answers.Signed, answer)
		}
		var want []trust.Retirement
		if !test.want.IsZero() {
			want = []trust.Retirement{*w.Order(h.Epoch.Checkpoint, test.want)}
			want[0].Signature = trust.Signature{}
		}
		if got := retiring.NewPlan(w.Cluster, answers, test.now).Orders; !slices.Equal(got, want) {
			t.Errorf("%s: the orders are %+v", name, got)
		}
	}
}

func TestAFileThatIsCutShortGivesNoOrders(t *testing.T) {
	w := fixture.New()
	want := []trust.Retirement{*w.Stop("web", 1, noticed), *w.Stop("web", 2, noticed)}
	file := retiring.MarshalOrders(want)
	got, rest, err := retiring.SplitOrders(append(file, "cuts"...))
	if err != nil || !slices.Equal(got, want) || string(rest) != "cuts" {
		t.Fatalf("got %+v and %q (%v)", got, rest, err)
	}
	for length := range len(file) {
		if got, _, _ := retiring.SplitOrders(file[:length]); len(got) > 0 {
			t.Fatalf("%d bytes give %+v", length, got)
		}
	}
}

// Servers are alike, so it is enough to try each way of dividing the seven honest ones among what a server can say.
func TestNoLiarsAndNoAskerGetAnOrderThatIsFalse(t *testing.T) {
	w := fixture.New()
	registrar := w.AddRegistrar("provisioning", "*")
	h := registrar.Enroll("web", 1)
	notice := registrar.Notice(h.Begin(), noticed)
	asked := noticed.Add(2 * day)

	type saying struct {
		changes    []change
		holdsLater bool // within a day of the notice
	}
	honest := []saying{
		{}, {changes: []change{without}}, {changes: []change{silent}},
		{[]change{later, without}, true}, {[]change{tooSoon}, true}, {[]change{earlier}, true}, {[]change{silent}, true},
	}
	lying := append(slices.Clone(honest[:4]), saying{changes: []change{backdating}}, saying{changes: []change{refusing, repeating}})
	answerOf := func(server int, s saying) retiring.Answer {
		last := retiring.Last{Enrollment: notice.Enrollment, Epoch: notice.Epoch, Checkpoint: notice.Checkpoint}
		answer := retiring.Answer{Server: uint8(server), ClusterFile: w.Cluster.Digest(), Clock: asked}
		answer.Ends = []retiring.End{{Stream: h.Stream(), Last: last, Notice: new(*notice)}}
		for _, say := range s.changes {
			say(&answer, &answer.Ends[0])
		}
		answer.Sign(w.Cluster.ID(), w.Servers[server].Link())
		return answer
	}
	const honestServers = 7
	var answers [10][]retiring.Answer
	for server := range answers {
		choices := honest
		if server >= honestServers {
			choices = lying
		}
		for _, s := range choices {
			answers[server] = append(answers[server], answerOf(server, s))
		}
	}

	orders := 0
	var explore func(signed []retiring.Answer, lowest, holdingLater int)
	explore = func(signed []retiring.Answer, lowest, holdingLater int) {
		if server := len(signed); server < honestServers {
			for choice := lowest; choice < len(honest); choice++ {
				holding := holdingLater
				if honest[choice].holdsLater {
					holding++
				}
				explore(append(signed, answers[server][choice]), choice, holding)
			}
			return
		}
		// Each threshold counts servers that say one thing, so liars gain nothing by differing.
		for lie := range lying {
			all := append(signed, answers[7][lie], answers[8][lie], answers[9][lie])
			for _, order := range retiring.NewPlan(w.Cluster, &retiring.Answers{Signed: all}, asked).Orders {
				orders++
				if mayBeSaved := holdingLater >= 4; mayBeSaved || !order.Date.Equal(noticed) || order.Epoch != notice.Epoch {
					t.Fatalf("%d honest servers hold a later epoch, and the order is %+v", holdingLater, order)
				}
			}
		}
	}
	explore(nil, 0, 0)
	if orders == 0 {
		t.Error("no case gives an order")
	}
}

package rebuild

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// ErrUnknownHost means that seven servers or more hold nothing of the host.
var ErrUnknownHost = errors.New("no server holds anything of it: check the name, and that it has emitted")

var errOrder = errors.New("lives or epochs are out of order, or were not asked for")

// A brief is all that a verdict depends on besides the statements and dossiers.
type brief struct {
	cluster  *trust.Cluster
	grant    *trust.Grant
	question chain.Question
	onlyLife uint32 // zero if all lives were asked for
	now      int64  // the investigator's clock, which says what is old enough to expire
	receipts []*chain.LastSaved
}

// asksFor reports whether a life is part of the question.
func (b *brief) asksFor(life uint32) bool { return b.onlyLife == 0 || b.onlyLife == life }

// A fold turns statements and dossiers into entries and a report (R20 to R23).
// It does no I/O and reads no clock.
type fold struct {
	brief
	each  func(Entry) error
	apart func(Entry, string)
	// unwitnessed leaves Entry.Witnessed out. It changes nothing in the report.
	unwitnessed bool
	sealed      bool // batches come without their entries, as in an audit

	statements [disperse.Servers]*chain.Statement
	findings   findings
	report     Report
	life       *life
	reported   map[uint32]bool
	latest     uint32 // the last life of which something signed was seen
	expired    bool
	records    []lifeRecord // of the lives that are in the report
}

func newFold(b brief, each func(Entry) error, apart func(Entry, string)) (*fold, error) {
	for _, saved := range b.receipts {
		if saved.Checkpoint.Enrollment.Host != b.question.Host || !saved.Valid(b.cluster) {
			return nil, fmt.Errorf("the receipts for life %d are not signed by %s and seven servers of this cluster", saved.Checkpoint.Enrollment.Life, b.question.Host)
		}
	}
	return &fold{brief: b, each: each, apart: apart, findings: newFindings(), reported: map[uint32]bool{}, report: Report{Lives: []Life{}}}, nil
}

// Statement takes a server's statement, if it is a signed answer to the question.
func (f *fold) Statement(s *chain.Statement) {
	if s.Question == f.question && s.Verify(f.cluster, f.cluster.Version) {
		f.statements[s.Server] = s
		if f.life != nil {
			f.life.testimony = f.testify(f.life.number)
		}
	}
}

// Dossier takes the next epoch.
func (f *fold) Dossier(d *judge.Dossier) error {
	if err := f.enter(d.Life); err != nil {
		return err
	}
	if d.Epoch <= f.life.epoch {
		return errOrder
	}
	f.latest = d.Life
	return f.life.take(d)
}

// Blank takes a stretch of epochs in which nothing signed was found.
func (f *fold) Blank(b *judge.Blank) error {
	if err := f.enter(b.Life); err != nil {
		return err
	}
	l := f.life
	l.count(b.Turnout)
	l.hole.forged = l.hole.forged || b.Forged
	if b.Rejected > 0 {
		l.reject(judge.Rejection{Count: b.Rejected})
	}
	return nil
}

// Passed reports whether the window's right edge is proven in a life.
func (f *fold) Passed(life uint32) bool {
	return f.life != nil && f.life.number == life && f.life.isPastWindow()
}

func (f *fold) enter(number uint32) error {
	if !f.asksFor(number) {
		return errOrder
	}
	if f.life != nil && number <= f.life.number {
		if number < f.life.number {
			return errOrder
		}
		return nil
	}
	if f.life != nil {
		f.life.finish()
	}
	f.life = f.newLife(number)
	return nil
}

// A testimony is what four servers or more, and so an honest one, say of a life.
type testimony struct {
	listed      bool
	floor, head uint32
}

func (f *fold) testify(number uint32) testimony {
	var floors, heads [disperse.Servers]uint32
	holders := 0
	for server, s := range f.statements {
		if s == nil {
			continue
		}
		if i, ok := slices.BinarySearchFunc(s.Lives, number, func(l chain.Life, n uint32) int { return cmp.Compare(l.Life, n) }); ok {
			holders, floors[server], heads[server] = holders+1, s.Lives[i].Floor, s.Lives[i].Epochs.Last
		}
	}
	slices.Sort(floors[:])
	slices.Sort(heads[:])
	const fourth = disperse.Servers - disperse.Needed
	return testimony{holders >= disperse.Needed, floors[fourth], heads[fourth]}
}

// finish ends the fold. Heard is how many statements the gathering rested on.
func (f *fold) finish(heard int) (*Report, error) {
	usable, known := 0, map[uint32]bool{}
	for _, s := range f.statements {
		if s != nil {
			for _, l := range s.Lives {
				known[l.Life] = true
			}
			if s.State != chain.Starting {
				usable++
			}
		}
	}
	for _, saved := range f.receipts {
		known[saved.Checkpoint.Enrollment.Life] = true
	}
	f.report.Purges = f.purgeOrders()
	for _, order := range f.report.Purges {
		known[order.Life] = true
	}
	for number := range min(f.latest, chain.MaxLives) {
		known[number+1] = true
	}
	heard = min(heard, usable)
	if f.life != nil {
		f.life.heard = min(f.life.heard, heard)
		f.life.finish()
	} else if heard < disperse.Quorum {
		f.findings.add(Finding{Kind: Unavailable, Detail: sayFewServers})
	}
	// Lives that must exist are accounted for even if no dossier came.
	for _, number := range slices.Sorted(maps.Keys(known)) {
		if !f.reported[number] && f.asksFor(number) {
			l := f.newLife(number)
			if heard < disperse.Quorum {
				l.hole.turnout = judge.Turnout{}
			}
			l.finish()
		}
	}
	f.reportRecording()
	if len(f.report.Lives) == 0 && f.findings.verdict == Intact {
		return nil, fmt.Errorf("host %s: %w", subject(f.question.Host, f.onlyLife), ErrUnknownHost)
	}
	// A pointer into the fold would keep all of it alive, with megabytes of liars' statements,
	// for as long as a fleet's summary keeps the report.
	report := *f.complete()
	return &report, nil
}

func (f *fold) complete() *Report {
	r, w := &f.report, f.question.Window
	slices.SortFunc(r.Lives, func(a, b Life) int { return cmp.Compare(a.Life, b.Life) })
	for _, l := range r.Lives {
		if l.Life > 1 && l.Life <= f.latest {
			f.findings.add(Finding{Kind: NewLife, Life: l.Life, First: 1, Detail: sayNewLife})
		}
	}
	r.Host, r.Verdict, r.Findings, r.Omitted = f.question.Host, f.findings.verdict, f.findings.sorted(), f.findings.omitted
	r.Cluster, r.Authority, r.Investigator, r.Rebuilt = f.cluster.Name, f.cluster.Authority.String(), f.grant.Holder, timeOf(f.now)
	r.Life = f.onlyLife
	if r.From = w.From; w.To != math.MaxUint64 {
		r.To = w.To
	}
	if w.Since != math.MinInt64 {
		r.Since = timeOf(w.Since)
	}
	if w.Until != math.MaxInt64 {
		r.Until = timeOf(w.Until)
	}
	for i, s := range f.statements {
		r.Servers = append(r.Servers, Server{Index: i, Site: f.cluster.Servers[i].Site, State: "silent"})
		if s != nil {
			r.Servers[i].State = s.State.String()
		}
	}
	r.Caveats = f.caveats()
	return r
}

func (f *fold) caveats() []string {
	caveats := []string{"Every entry that was returned is proven by the host's own keys, whatever the servers did. " +
		"That no life of the host is hidden rests on the statements of seven servers, and so on at most three of them lying."}
	if f.onlyLife != 0 {
		caveats = append(caveats, fmt.Sprintf("Only life %d was asked for. The verdict says nothing of the host's other lives, nor of whether it has any.", f.onlyLife))
	}
	if slices.ContainsFunc(f.report.Lives, func(l Life) bool { return l.Stopped }) {
		caveats = append(caveats, "That nothing follows a clean stop rests on the same statements. The host's last receipts would show a cut there.")
	}
	if f.expired && slices.ContainsFunc(f.cluster.Holds, func(h trust.Hold) bool { return h.Covers(f.question.Host) }) {
		caveats = append(caveats, "Entries have expired although a legal hold names this host: compare its period, and when it was placed.")
	}
	for _, order := range f.report.Purges {
		caveats = append(caveats, fmt.Sprintf("In life %d, "+sayPurged+". It is in version %d of the cluster file. "+
			"Nothing shows what those epochs held, or what times they claimed.", order.Life, order.FromEpoch, order.Ordered.Format(time.RFC3339), order.ClusterVersion))
	}
	return append(caveats, "Times are the host's own claims. What it sealed after it was taken over is its intruder's word.")
}

// Package gather asks the ten servers for a host's epochs, and passes them on as
// dossiers, in order.
//
// It works at three scales. Statements say which lives and epochs to look at.
// Pages of outlines say what each server holds of them. Chunks fetch and judge a
// few epochs each, side by side. Statements and outlines are only claims, and
// one rule covers both: go on once seven servers claim nothing that has not been
// looked at, because any seven include an honest holder of all that was saved (R18).
package gather

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild/internal/judge"
)

// ErrDenied means that four servers or more refused the investigator's grant.
var ErrDenied = errors.New("the servers refuse this identity")

// A Sink takes what was gathered, from the goroutine that called Run. Lives come
// in order, and so do the epochs of each.
type Sink interface {
	// Begin comes first, with the newest cluster file that the servers showed.
	Begin(*trust.Cluster, chain.Question) error
	// Statement replaces any earlier one of the same server.
	Statement(*chain.Statement) error
	// Dossier may not keep its argument.
	Dossier(*judge.Dossier) error
	Blank(*judge.Blank) error
	// Passed reports whether the window's right edge has been proven in a life.
	Passed(life uint32) bool
}

// A Client puts questions to the servers, as wire.Client does.
type Client interface {
	Cluster() *trust.Cluster
	Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error
}

// A Job says what to gather.
type Job struct {
	Client     Client
	Stragglers *Stragglers // of the same client
	Host       string
	Life       uint32 // the only one to gather; zero means all
	Window     chain.Window
	Evidence   bool          // dossiers will be encoded
	Witnessed  bool          // every epoch's witnessed time will be asked for
	Sealed     bool          // for an audit: ask for neither key shares nor data
	Among      int           // so many jobs, at least one, divide the bounds on memory and connections
	Patience   time.Duration // with a server whose answer is needed
	// Expect is told of each life about how many epochs it will have.
	Expect func(epochs uint64)
}

type gathering struct {
	Job
	sink    Sink
	roster  *roster
	panel   *panel
	cluster *trust.Cluster
	used    atomic.Int64 // of the memory budget
	heard   int
	passed  [disperse.Servers]*chain.Statement
}

// Run gathers into sink. It returns the fewest usable statements that any of its
// choices of where to look rested on.
func Run(ctx context.Context, job Job, sink Sink) (heard int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g := &gathering{Job: job, sink: sink, roster: newRoster(job.Client, job.Patience, job.Stragglers), heard: disperse.Servers}
	g.panel = convene(ctx, g.roster, job.Host, job.Window)
	v, err := g.panel.quorum(ctx)
	if err != nil {
		return 0, err
	}
	if reason := denial(g.panel.failures()); reason != nil && v.spoke.Len() < disperse.Needed {
		return 0, fmt.Errorf("%w: %w", ErrDenied, reason)
	}
	g.cluster = job.Client.Cluster()
	if err := sink.Begin(g.cluster, g.panel.question); err != nil {
		return 0, err
	}
	for life := v.nextLife(0); ; life = v.nextLife(life) {
		if g.heard = min(g.heard, v.usable.Len()); life == 0 {
			return g.heard, g.flushStatements()
		}
		if job.Life != 0 && life != job.Life {
			continue
		}
		if err := g.gatherLife(ctx, life); err != nil {
			return 0, err
		}
		if v, err = g.panel.quorum(ctx); err != nil {
			return 0, err
		}
	}
}

// flushStatements passes on the statements that are new, and say something new.
func (g *gathering) flushStatements() error {
	for server, old := range g.passed {
		a := g.panel.answers[server].Load()
		if a == nil || a.statement == nil || old != nil && alike(old, a.statement) {
			continue
		}
		g.passed[server] = a.statement
		if err := g.sink.Statement(a.statement); err != nil {
			return err
		}
	}
	return nil
}

func alike(a, b *chain.Statement) bool {
	return a == b || a.State == b.State && (a.State != chain.Ready ||
		slices.EqualFunc(a.Lives, b.Lives, func(x, y chain.Life) bool { return x.Floor == y.Floor }))
}

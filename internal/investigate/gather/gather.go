// Package gather asks the ten servers for a host's epochs, and passes them on as
// dossiers, in order.
//
// It works at three scales. Statements say which lives and epochs to look at.
// Pages of outlines say what each server holds of them. Chunks fetch and judge a
// few epochs each, side by side. Statements and outlines are only claims, and
// one rule covers both: go on once seven servers claim nothing that has not been
// looked at, because any seven include an honest holder of all that was saved (R18).
//
// No epoch and no life may cost another one its entries, whatever a thief has planted on
// honest servers. So nothing that a server does keeps it from being asked for a share that
// is missing: see whomToDoubt for what is held against it, asker for how long it is waited
// for, and Memory for what becomes of an answer that finds no room.
package gather

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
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
	Memory     *Memory     // of the jobs that run side by side; nil if there are no others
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

// A gathering is one run of a job.
type gathering struct {
	Job
	sink    Sink
	asker   *asker
	roster  *roster
	account *account
	panel   *panel
	cluster *trust.Cluster

	heard  int // the fewest usable statements that a choice of where to look has rested on
	passed [disperse.Servers]*chain.Statement
}

// Run gathers into sink. It returns the fewest usable statements that any of its
// choices of where to look rested on.
func Run(ctx context.Context, job Job, sink Sink) (heard int, err error) {
	return newGathering(job, sink).run(ctx)
}

func newGathering(job Job, sink Sink) *gathering {
	if job.Memory == nil {
		job.Memory = NewMemory()
	}
	return &gathering{
		Job:     job,
		sink:    sink,
		roster:  &roster{allowance: job.Patience},
		account: newAccount(job.Memory, job.Among),
		heard:   disperse.Servers,
	}
}

func (g *gathering) run(ctx context.Context) (heard int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer g.account.repay()
	g.asker = &asker{lifetime: ctx, client: g.Client, patience: g.Patience, stragglers: g.Stragglers, host: g.Host}

	g.panel = convene(ctx, g.asker, g.Host, g.Window)
	v, err := g.panel.quorum(ctx, 0)
	if err != nil {
		return 0, err
	}
	if reason := denial(g.panel.failures()); reason != nil && v.spoke.Len() < disperse.Needed {
		return 0, fmt.Errorf("%w: %w", ErrDenied, reason)
	}
	g.cluster = g.Client.Cluster()
	if err := g.sink.Begin(g.cluster, g.panel.question); err != nil {
		return 0, err
	}
	if err := g.gatherLives(ctx); err != nil {
		return 0, err
	}
	return g.heard, g.flushStatements()
}

// gatherLives goes through the lives that are asked for and that may have been saved.
// Statements keep coming in meanwhile, and may show that a life need not be looked at.
func (g *gathering) gatherLives(ctx context.Context) error {
	for number := uint32(0); ; {
		v, err := g.panel.quorum(ctx, 0)
		if err != nil {
			return err
		}
		g.relyOn(&v)
		number = v.nextLife(number)
		if number == 0 {
			return nil
		}
		if g.Life != 0 && number != g.Life {
			continue
		}
		if err := g.gatherLife(ctx, number); err != nil {
			return err
		}
	}
}

// relyOn notes that a choice of where to look rests on the statements of a view.
func (g *gathering) relyOn(v *view) { g.heard = min(g.heard, v.usable.Len()) }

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

package gather

import (
	"context"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file decides, before anything is read, which of a registrar's enrollments count (R51).
//
// The registrar's thief can sign a rival of any epoch, however old, and liars can show it. What is
// sealed under any other enrollment is therefore taken for unsigned, which liars could always send.

// An admission is that decision. A nil one is that for a host which no registrar covers.
type admission struct {
	names  quorum.Names
	usable disperse.Set // the servers whose statements it rests on
	// leftOutUndenied means that something signed was passed over, and that fewer than seven servers have denied it.
	leftOutUndenied atomic.Bool
	doubtDenial     func(chain.Stream, disperse.Set) // as in Gatherer
}

// admits is for proof.Prover.
func (a *admission) admits(e *trust.Enrollment) bool {
	if a == nil {
		return false
	}
	if a.names.Admits(e) {
		return true
	}
	deniers := a.usable &^ a.names.Namers(e)
	if !quorum.HeardEnough(deniers.Len()) {
		a.leftOutUndenied.Store(true)
	} else if a.doubtDenial != nil {
		a.leftOutUndenied.Store(true)
		a.doubtDenial(chain.Stream{Host: e.Host, Life: e.Life}, a.names.Namers(e))
	}
	return false
}

// admit makes the decision, and passes on the very statements that it rests on.
func (g *gathering) admit(ctx context.Context) error {
	if !g.cluster.IsDelegated(g.job.Host) {
		return nil
	}
	v, err := g.statements.awaitNames(ctx)
	if err != nil {
		return err
	}
	g.admission = admissionBy(&v)
	g.admission.doubtDenial = g.gatherer.DoubtDenial
	if err := g.basis.flushFiles(); err != nil {
		return err
	}
	for server := range v.spoke.All() {
		if err := g.basis.passOn(server, v.answers[server].statement); err != nil {
			return err
		}
	}
	return nil
}

// awaitNames waits until each enrollment is named by four servers or denied by seven, for as long as statements may still come.
func (w *statementWatcher) awaitNames(ctx context.Context) (view, error) {
	stragglers := w.asker.watchStragglers(w.began)
	defer stragglers.end()
	wait := w.asker.gatherer.waiting.begin()
	defer wait.end()
	for {
		changed := w.changed.next()
		v := w.view(0)
		v.pending |= v.retried // each holder may be needed to make four
		// Where a denial proves nothing, the reader is told who holds the life.
		isDecided := w.asker.gatherer.DoubtDenial == nil && admissionBy(&v).names.AreDecided(v.usable)
		if v.pending == 0 || isDecided {
			return v, context.Cause(ctx)
		}
		lookAgain, areAwaited := w.awaitPending(&v, w.health.doubted(), stragglers)
		if !areAwaited {
			return v, context.Cause(ctx)
		}
		select {
		case <-changed:
		case <-lookAgain:
		case <-ctx.Done():
			return v, context.Cause(ctx)
		}
	}
}

func admissionBy(v *view) *admission {
	a := &admission{usable: v.usable}
	for server := range v.spoke.All() {
		a.names.Add(v.answers[server].statement)
	}
	return a
}

// heard returns the most servers that a rebuild may claim to rest on, once all is read.
func (a *admission) heard() int {
	if a != nil && a.leftOutUndenied.Load() {
		return disperse.Quorum - 1
	}
	return disperse.Servers
}

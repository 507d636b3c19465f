package rebuild

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/judge"
)

// auditCaveat says what an audit leaves unchecked.
const auditCaveat = "An audit checks checkpoints and signed headers, and takes four servers' word that they hold the shares. " +
	"Only a rebuild finds shares or key shares that were spoiled, entries whose tags fail, " +
	"and the receipts that decide a fork or show that a clock is wrong."

// Audit checks a host's chain of checkpoints and headers for a period, whose
// sides are open where they are zero. It gathers and judges as Rebuild does, but
// asks for no key shares and no data. The report's entries are those of the
// batches that touch the period, and it lists no stretches: no entry is proven.
func (v *Investigator) Audit(ctx context.Context, host string, since, until time.Time) (*Report, error) {
	report, err := v.examine(ctx, &run{req: Request{Host: host, Since: since, Until: until, SkipWitnessed: true}, sealed: true})
	if err == nil {
		report.Caveats = []string{auditCaveat}
	}
	return report, err
}

// skim is release for a batch of which only the header is known.
func (l *life) skim(b *judge.Batch) {
	l.see(b.MinTime, b.Count > 0)
	if span := b.Span(); b.Count > 0 && l.window.Touches(&span) {
		if l.passed {
			l.reopen(max(b.FirstSeq, l.window.From))
			l.note(Clock, b.FirstSeq, b.NextSeq(), sayStray)
		} else {
			l.entries += uint64(b.Count)
			l.report.Entries += uint64(b.Count)
		}
	}
	l.next = b.NextSeq()
	l.see(b.MaxTime, b.Count > 0)
	if b.Troubled && l.inside(b.MaxTime) {
		l.findings.addSource(Finding{Kind: Source, Life: l.number, First: l.next, Detail: sayTroubled, Time: l.lastTime()})
	}
}

// IsTail reports whether f is the open end that a life has for as long as its host runs.
func (f Finding) IsTail() bool { return f.Kind == OpenEnd && f.Detail == sayOpen }

// LastStop describes the clean stop that ends l as a finding that goes on until now.
func (l Life) LastStop(now time.Time) Finding {
	return Finding{
		Kind:    Stopped,
		Life:    l.Life,
		First:   l.Next,
		Detail:  sayStillStopped,
		Time:    l.StoppedAt,
		Since:   l.StoppedAt,
		Until:   now,
		Ongoing: true,
	}
}

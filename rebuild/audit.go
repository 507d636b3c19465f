package rebuild

import (
	"context"
	"time"
)

// auditCaveat says what an audit leaves unchecked.
const auditCaveat = "An audit checks checkpoints and signed headers, and takes four servers' word that they hold the shares. " +
	"Of an uneventful epoch that seven servers outline alike, and whose end the next checkpoint names, it reads only the checkpoint. " +
	"Only a rebuild finds shares or key shares that were spoiled, entries whose tags fail, " +
	"and the receipts that decide a fork or show that a clock is wrong."

// Audit checks a host's chain of checkpoints and headers for a period, whose
// sides are open where they are zero. It gathers and proves as Rebuild does, but
// asks for no key shares and no data. The report's entries are those of the
// batches that touch the period, and it lists no stretches: no entry is proven.
func (v *Investigator) Audit(ctx context.Context, host string, since, until time.Time) (*Report, error) {
	req := Request{Host: host, Since: since, Until: until, SkipWitnessed: true}
	report, err := v.perform(ctx, &run{req: req, isAudit: true})
	if err != nil {
		return nil, err
	}
	report.Caveats = []string{auditCaveat}
	return report, nil
}

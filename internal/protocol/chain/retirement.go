package chain

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// RetirementAt returns the unsigned order which says that a life had ended by a date, in the epoch of last (R50).
func RetirementAt(last *Checkpoint, date time.Time) trust.Retirement {
	return trust.Retirement{
		Host:       last.Enrollment.Host,
		Life:       last.Enrollment.Life,
		Enrollment: last.Enrollment.Digest(),
		Epoch:      last.Epoch,
		Checkpoint: last.Hash(),
		Date:       date.UTC().Truncate(time.Second),
	}
}

// RetiredStream returns the stream that a retirement is about.
func RetiredStream(r *trust.Retirement) Stream { return Stream{Host: r.Host, Life: r.Life} }

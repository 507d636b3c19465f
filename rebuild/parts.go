package rebuild

import (
	"context"
	"errors"
	"time"
)

// This file is for a search that puts a window together from parts, and leaves some unread (R56).

// RebuildPart is Rebuild. It also reports whether the receipts show a clock that is wrong by more than a step, or
// leave a break undated. A longer window that shares an edge with this one may then be open, whatever this one is.
func (v *Investigator) RebuildPart(ctx context.Context, req Request, each func(Entry) error) (report *Report, doubtsClock bool, err error) {
	r := &run{req: req, each: each}
	if report, err = v.perform(ctx, r); err != nil {
		return nil, false, err
	}
	return report, r.fold.DoubtsClock(), nil
}

var errNotEmpty = errors.New("the range has an entry")

// IsEmpty reports whether it is proven that no entry, valid or not, has both a number and a time that req asks for.
//
// It begins to read at the first number, however early the first time is. A rebuild cannot, since an earlier
// time could have passed the window's end. But that only decides whether an entry is valid or a stray.
func (v *Investigator) IsEmpty(ctx context.Context, req Request) (bool, error) {
	req.SkipWitnessed = true
	report, err := v.perform(ctx, &run{req: req, each: func(Entry) error { return errNotEmpty }, beginsAtNumber: true})
	if errors.Is(err, errNotEmpty) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	lacksNothing := report.Verdict.Worse(Open) == Open && !report.AwaitsItsHost()
	return lacksNothing && report.Apart == 0 && report.Count(Clock) == 0, nil
}

// GrantSince returns the time before which the grant opens no epoch, or zero.
func (v *Investigator) GrantSince() time.Time { return v.grant.Since }

// Retention returns how old an entry must be before it may expire.
func (v *Investigator) Retention() time.Duration { return v.client.Cluster().Retention() }

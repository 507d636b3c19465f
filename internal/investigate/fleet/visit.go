package fleet

import (
	"context"

	"github.com/shardwitness/shardwitness/rebuild"
)

// Visit has each of the round's hosts reported on, side by side. A host for which too few
// servers have answered may be visited again. It returns the servers that were given up on, if that mattered.
func (r Round) Visit(ctx context.Context, reportOn func(ctx context.Context, host string) (*rebuild.Report, error)) (givenUpOn []int, _ error) {
	summary, err := r.run(ctx, nil, nil, work{first: reportOn, again: reportOn, settle: func() error { return nil }})
	if err != nil {
		return nil, err
	}
	return summary.GivenUpOn, nil
}

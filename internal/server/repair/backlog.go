package repair

import "context"

// hasBacklog reports whether the offers of a heavy load queue in front of the server. It may be the seventh
// that every save waits for, so it then begins no other work (R17). That lasts for a third of the time at most.
func (r *Repairer) hasBacklog() bool { return r.link.State().HasBacklog }

// outlastBacklog waits while there is one, and reports whether ctx is still alive.
func (r *Repairer) outlastBacklog(ctx context.Context) bool {
	for r.hasBacklog() && sleep(ctx, backlogRest) {
	}
	return ctx.Err() == nil
}

// giveWay has a visit wait while there is a backlog. It does not count as being at work meanwhile.
func (v *visit) giveWay(ctx context.Context) error {
	r := v.repairer
	r.workload.stop()
	defer r.workload.start()
	r.outlastBacklog(ctx)
	return ctx.Err()
}

package verdict

import (
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file says when a life without a sealed end lies before a window (R22).
//
// Its own last time cannot show that: the host may have run on, and a thief may have
// destroyed what it wrote. Nor can the date of its revocation, which stops nothing until
// the servers have it. But each receipt names the version of the cluster file that its
// server obeys. If seven receipts from before the window name a version that revokes the
// life, then four honest servers refused it from then on, and the other six save nothing.
//
// Those receipts come from another life of the host, which the rebuild reads anyway. An
// audit reads none, and is told what a rebuild of the window's first moment has found.

// Revocations is what a fold has found of the revoked lives that have no sealed end.
type Revocations struct {
	// Obeyed is the highest version of the cluster file that seven servers are shown to have had before the window.
	Obeyed uint32
	// LeaveWindowOpen means that some such life is not shown to have been revoked by then.
	LeaveWindowOpen bool
}

// Revocations may be called once the fold has finished.
func (f *Fold) Revocations() Revocations { return f.outcome.revocations }

// reportOpenTail adds the finding that a life has no sealed end, or holds it back if
// another life may yet show that this one was revoked before the window.
func (l *lifeFold) reportOpenTail(open Finding) {
	since, isRevoked := l.params.Cluster.RevokedSince(l.params.Question.Host, l.number, l.enrollment)
	endsBeforeWindow := l.params.timeWindow().HasSince && !l.edges.entered
	if !isRevoked || !endsBeforeWindow || len(l.purges) > 0 {
		l.outcome.findings.add(open)
		return
	}
	open.Detail = sayRevoked
	l.record.revokedSince = since
	l.record.heldBack = append(l.record.heldBack, open)
}

// noteObeyedVersion takes a checkpoint that is accepted.
func (l *lifeFold) noteObeyedVersion(br *proof.Branch) {
	// The first test only saves the checking of receipts.
	if len(l.params.Cluster.Revocations) > 0 && br.Checkpoint.Time < l.window.Since {
		l.record.obeyed = max(l.record.obeyed, br.Receipts.VersionObeyedBefore(l.window.Since))
	}
}

// settleRevoked reports what was held back of each life that is not shown to have been
// revoked before the window. It returns all lives but those that are.
//
// A life that is in question shows nothing of the others. So one is always left to
// answer for whether the host was recording.
func (o *outcome) settleRevoked(records []lifeRecord) (left []lifeRecord) {
	obeyed := o.revocations.Obeyed
	for _, record := range records {
		if record.revokedSince == 0 {
			obeyed = max(obeyed, record.obeyed)
		}
	}
	o.revocations.Obeyed = obeyed
	for _, record := range records {
		if record.revokedSince != 0 && record.revokedSince <= obeyed {
			o.revokedBefore = append(o.revokedBefore, record.number)
			continue
		}
		for _, finding := range record.heldBack {
			o.findings.add(finding)
			o.revocations.LeaveWindowOpen = true
		}
		left = append(left, record)
	}
	return left
}

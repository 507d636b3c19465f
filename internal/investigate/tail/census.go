package tail

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file has the servers list their lives, so that one which has come and gone unseen is named too.

// unlistedHosts stands for the host in a finding about lives that nobody names any more.
const unlistedHosts = "*"

// awaitCensus insists on seven servers only for a new cursor.
func (t *Tail) awaitCensus(ctx context.Context) error {
	for {
		if _, err := t.takeCensus(ctx); err != nil || t.cursor.hasCensus() {
			return err
		}
		t.config.Log.Warn("waiting for seven servers to list their hosts: see 'shardwitness status'")
		if err := sleep(ctx, censusPause); err != nil {
			return err
		}
	}
}

// takeCensus gives the cursor the lives that exist, and reports whether seven servers have listed theirs.
func (t *Tail) takeCensus(ctx context.Context) (isComplete bool, err error) {
	began := time.Now()
	list, err := t.config.Investigator.Lives(ctx, t.hosts.Matches)
	if err != nil {
		return false, err
	}
	named := slices.Clone(list.Lives) // in any slice
	wanted := slices.DeleteFunc(list.Lives, func(life chain.Stream) bool { return !t.wants(life.Host) })
	t.cursor.takeCensus(wanted, list.IsComplete)
	if !list.IsComplete {
		return false, nil
	}
	if text, isUnmatched := t.hosts.Unmatched(gather.HostsOf(named)); isUnmatched {
		t.config.Log.Warn("no host of that name has written yet", "hosts", text)
		t.hasUnknownHost = true
	} else if len(named) == 0 {
		t.config.Log.Warn("no host that the grant covers has written yet")
		t.hasUnknownHost = true
	}
	return true, t.output.send(ctx, &chunk{lines: t.nameLeftOut(list.LeftOutUpTo), listedAt: began})
}

// nameLeftOut returns a finding if a life may have written, expired and left the lists, all since the last census (R33).
func (t *Tail) nameLeftOut(upTo time.Time) (lines []byte) {
	since := t.cursor.listedAt()
	if since.After(upTo) {
		return nil
	}
	finding := rebuild.Finding{Kind: rebuild.Expired, Detail: fleet.SayLeftOut(upTo), Since: since, Until: upTo}
	t.counts.addFinding(finding.Kind)
	return t.config.NewEncoder().AppendFinding(nil, unlistedHosts, finding)
}

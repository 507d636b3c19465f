package watch

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file finds the hosts that under four of the lists have (R39).
//
// A saved host may be on only one honest server of the seven that answer. Its checkpoint is signed, so that one is
// enough. But liars can keep the checkpoint of a life that has expired, so all servers are asked for its cut too.

// A showing is what one server sends when it is asked for a checkpoint. Nothing of it is verified.
type showing struct {
	checkpoint []byte
	cut        *trust.Cut
}

// addOutvoted adds such hosts for one look, with only what they have signed. It returns what each has displaced, or nil.
func (w *Watcher) addOutvoted(ctx context.Context, lists []list) (displaced map[string]*host) {
	claimed := w.outvotedClaims(lists)
	if len(claimed) == 0 {
		return nil
	}
	answers, _ := askServers(ctx, func(ctx context.Context, server int) ([]showing, error) {
		return w.askCheckpoints(ctx, server, claimed)
	})
	cluster := w.client.Cluster()
	displaced = map[string]*host{}
	for place, h := range claimed {
		hasExpired := func(shown []showing) bool { return h.isCutBy(shown[place].cut, cluster) }
		if !w.mayBeOutvoted(h.name, h.end.life) || slices.ContainsFunc(answers, hasExpired) {
			continue
		}
		for _, shown := range answers {
			if checkpoint := h.ownCheckpoint(shown[place].checkpoint, cluster); checkpoint != nil && checkpoint.Epoch == h.end.Epoch {
				h.received = checkpoint.Time
				h.enrollment = &checkpoint.Enrollment
				displaced[h.name] = w.hosts[h.name]
				w.hosts[h.name] = h
				break
			}
		}
	}
	return displaced
}

// outvotedClaims takes only so many of each list, so that a liar's inventions crowd out no honest claim.
func (w *Watcher) outvotedClaims(lists []list) (claimed []*host) {
	for _, l := range lists {
		taken := 0
		for name, claim := range l.heads {
			if taken < outvotedOfAList && w.mayBeOutvoted(name, claim.end.life) {
				end := place{claim.end.life, chain.Position{Epoch: claim.end.Epoch}}
				claimed = append(claimed, &host{name: name, head: head{end: end}, isOutvoted: true})
				taken++
			}
		}
	}
	return claimed
}

// mayBeOutvoted lets no such life take the place of one that goes on. A registrar's thief and one liar could hide a host so.
func (w *Watcher) mayBeOutvoted(name string, life uint32) bool {
	known := w.hosts[name]
	return known == nil || known.isRetired() && life > known.end.life
}

func (h *host) isCutBy(cut *trust.Cut, cluster *trust.Cluster) bool {
	return cut != nil && chain.StreamOf(cut) == h.stream(h.name) && cut.Verify(cluster) == nil
}

// dropOutvotedThatRun keeps only those that are dark. A signature does not show that anything is saved, so it makes no host running.
func (w *Watcher) dropOutvotedThatRun(displaced map[string]*host, now time.Time) {
	for name, earlier := range displaced {
		switch {
		case w.isDark(w.hosts[name], now):
		case earlier != nil:
			w.hosts[name] = earlier
		default:
			delete(w.hosts, name)
		}
	}
}

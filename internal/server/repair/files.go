package repair

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// ErrOutOfTouch means that the peers may have a cluster file which this server has missed.
var ErrOutOfTouch = errors.New("this server takes no cut until it has the cluster files of six peers, since those may have a legal hold: try again")

// peerFiles has, for each peer, the last time at which it had a cluster file that is known here.
type peerFiles struct {
	mu      sync.Mutex
	knownAt [disperse.Servers]time.Time
}

func (p *peerFiles) note(peer int, askedAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.knownAt[peer] = askedAt
}

// areFresh asks the wall clock too, since the monotonic one stands still while a machine is suspended.
func (p *peerFiles) areFresh(freshFor time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	fresh := 0
	for _, then := range p.knownAt {
		if max(now.Sub(then), now.Round(0).Sub(then.Round(0))) <= freshFor {
			fresh++
		}
	}
	return fresh >= catchup.Witnesses
}

// PeersFiles returns the cluster files that the peers have shown, once those include what six of
// them have had lately. Any six include one of any four, so no hold that four honest peers had
// filesFreshFor ago is missing, even if this server has been down, cut off, or given a new disk.
func (r *Repairer) PeersFiles(ctx context.Context) ([]*trust.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	for !r.files.areFresh(filesFreshFor) {
		if !sleep(ctx, longestRedial) {
			return nil, ErrOutOfTouch
		}
	}
	return r.client.Known().All(), nil
}

// RecentFiles is PeersFiles for a caller that does not wait, and that says how lately six peers
// must have been heard. It reports whether they have.
func (r *Repairer) RecentFiles(within time.Duration) (files []*trust.Cluster, isInTouch bool) {
	isInTouch = r.files.areFresh(within) // first, so that the files are no older than that
	return r.client.Known().All(), isInTouch
}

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

	// calls counts the calls of AwaitPeersFiles and OutdatePeersFiles, and knownAfter is that count when each peer was last asked.
	// A clock could not order two things that happen at the same instant.
	calls      uint64
	knownAfter [disperse.Servers]uint64
	// wanted has each peer's follower ask at once. So however many wait, a peer is asked one question at a time.
	wanted [disperse.Servers]chan struct{}
}

func newPeerFiles() *peerFiles {
	p := new(peerFiles)
	for peer := range p.wanted {
		p.wanted[peer] = make(chan struct{}, 1)
	}
	return p
}

// beginAsking is called before a peer is asked for its status, and what it returns if that names a known file.
func (p *peerFiles) beginAsking(peer int) (noteKnown func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	askedAt, calls := time.Now(), p.calls
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.knownAt[peer], p.knownAfter[peer] = askedAt, calls
	}
}

// callPeers has all peers asked again, and returns the number of this call.
func (p *peerFiles) callPeers() (call uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calls++
	for _, wanted := range p.wanted {
		select {
		case wanted <- struct{}{}:
		default:
		}
	}
	return p.calls
}

// haveAnswered reports whether six peers have been asked since a call, and have named files that are known here.
func (p *peerFiles) haveAnswered(call uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	answered := 0
	for _, after := range p.knownAfter {
		if after >= call {
			answered++
		}
	}
	return answered >= catchup.Witnesses
}

// lookAtAll reports whether each of some peers has answered the latest call, and whether each has answered lately.
func (p *peerFiles) lookAtAll(peers disperse.Set) (haveAnswered, areInTouch bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	haveAnswered, areInTouch = true, true
	for peer := range peers.All() {
		haveAnswered = haveAnswered && !p.knownAt[peer].IsZero() && p.knownAfter[peer] == p.calls
		areInTouch = areInTouch && time.Since(p.knownAt[peer]) <= 2*pingEvery
	}
	return haveAnswered, areInTouch
}

// restBeforeAsking waits until a peer's next ping is due or wanted, and reports whether ctx is still alive.
func (p *peerFiles) restBeforeAsking(ctx context.Context, peer int) bool {
	timer := time.NewTimer(pingEvery)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return false
	case <-timer.C:
	case <-p.wanted[peer]:
	}
	return true
}

// fresh returns the peers whose files were known within some time.
// It asks the wall clock too, since the monotonic one stands still while a machine is suspended.
func (p *peerFiles) fresh(freshFor time.Duration) (peers disperse.Set) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for peer, then := range p.knownAt {
		if max(now.Sub(then), now.Round(0).Sub(then.Round(0))) <= freshFor {
			peers = peers.With(peer)
		}
	}
	return peers
}

// AwaitPeersFiles returns once the holder has the cluster files and sealed holds that six peers have had
// since the call. Any six include one of any four, so no hold that four honest peers had
// before it is missing, even if this server has been down, cut off, or given a new disk.
//
// It then gives the other peers a moment, unless one is out of touch, and returns HasAllPeersFiles.
func (r *Repairer) AwaitPeersFiles(ctx context.Context) (hasAll bool, err error) {
	forSix, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	call := r.files.callPeers()
	for !r.files.haveAnswered(call) {
		if !sleep(forSix, lookForFilesEvery) {
			return false, ErrOutOfTouch
		}
	}

	forAll, cancel := context.WithTimeout(ctx, pingEvery)
	defer cancel()
	for {
		haveAnswered, areInTouch := r.files.lookAtAll(r.peers)
		if haveAnswered || !areInTouch || !sleep(forAll, lookForFilesEvery) {
			return r.HasAllPeersFiles(), nil
		}
	}
}

// OutdatePeersFiles has HasAllPeersFiles wait for each peer's next ping.
func (r *Repairer) OutdatePeersFiles() {
	r.files.mu.Lock()
	defer r.files.mu.Unlock()
	r.files.calls++
}

// HasAllPeersFiles reports whether the holder has the cluster files and sealed holds that all nine
// peers have had since the start, and since the last call of AwaitPeersFiles or OutdatePeersFiles.
func (r *Repairer) HasAllPeersFiles() bool {
	haveAnswered, _ := r.files.lookAtAll(r.peers)
	r.adoptFiles() // afterwards, so that none of theirs is missing
	return haveAnswered
}

// RecentFiles returns the cluster files that the peers have shown, and whether six were heard within some time.
func (r *Repairer) RecentFiles(within time.Duration) (files []*trust.Cluster, isInTouch bool) {
	isInTouch = r.files.fresh(within).Len() >= catchup.Witnesses // first, so that the files are no older than that
	return r.client.Known().All(), isInTouch
}

// AwaitFivePeers returns the newest cluster file, once that includes what five peers have had within some time (R47).
// It also says whether there are six of them whose orders have been taken since they were last out of touch.
func (r *Repairer) AwaitFivePeers(ctx context.Context, within time.Duration) (cluster *trust.Cluster, followsSix bool, err error) {
	for {
		heard := r.files.fresh(within)
		if heard.Len() >= catchup.Witnesses-1 {
			followed := heard & r.followed.peers()
			return r.client.Cluster(), followed.Len() >= catchup.Witnesses, nil
		}
		if !sleep(ctx, heartbeat) {
			return nil, false, ctx.Err()
		}
	}
}

// adoptFiles gives the holder the cluster files that the peers have shown.
func (r *Repairer) adoptFiles() {
	for _, cluster := range r.client.Known().All() {
		r.holder.Adopt(cluster)
	}
}

// keepAdoptingFiles is for those that are shown between two lists.
func (r *Repairer) keepAdoptingFiles(ctx context.Context) {
	for sleep(ctx, heartbeat) {
		r.adoptFiles()
	}
}

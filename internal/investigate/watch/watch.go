// Package watch says which hosts have gone dark, by what the servers hold of them, and which have sealed trouble or a new start (R39).
//
// It takes no host's word, and reads no entry. It proves nothing either: that is a rebuild's task.
package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A State is what a host is doing.
type State = census.State

// The states are fewer than those of a life, since a watcher tells only what needs an alert of its own.
const (
	Running         = census.Running
	Quiet           = census.Quiet
	Silent          = census.Silent
	Stopped         = census.Stopped
	Retired         = census.Retired // all its lives are over
	NeverSeen State = "never-seen"   // it is in the inventory, and the servers hold nothing of it
)

// States lists them all.
var States = []State{Running, Quiet, Silent, Stopped, NeverSeen, Retired}

// A Status is the state of one host.
type Status struct {
	Host  string `json:"host"`
	State State  `json:"state"`
	// Since is, by the servers' clocks, when a quiet host's last entry came at the latest, or else when anything last came.
	Since   time.Time `json:"since,omitzero"`
	Life    uint32    `json:"life,omitzero"`
	LastSeq uint64    `json:"last_seq"`
	// NeedsLook is true unless the host is running, or is retired and not in the inventory.
	NeedsLook bool `json:"needs_look"`
}

// Limits say when a host needs a look.
type Limits struct {
	SilentAfter time.Duration
	QuietAfter  time.Duration // zero means never
}

// A Watcher is not safe for concurrent use.
type Watcher struct {
	Limits
	client   *wire.Client
	fetcher  *fetch.Fetcher
	gatherer *gather.Gatherer
	hosts    map[string]*host
	revoked  map[chain.Stream]bool // the lives that were found to be so
	lists    []list                // of the last look

	trails      map[chain.Stream]*trail
	since       time.Time // what servers had received by then is no news
	lookedAt    time.Time // when the last look began
	listedAt    time.Time // every life that four servers listed by then has a trail
	hasLooked   bool      // in this run, or in one whose cursor it has
	isFirstLook bool
}

// A host is what a watcher remembers. One that the servers no longer list stays, and so falls silent, unless it was retired.
type host struct {
	name string
	head
	signed     signedEnd
	isListed   bool              // in the last look
	isRefused  bool              // the authority has revoked or stopped its last life
	isOutvoted bool              // see addOutvoted
	lastEntry  time.Time         // zero until the watcher has looked for it
	enrollment *trust.Enrollment // of the last life; nil until it is needed
}

// New returns a watcher, which must be closed.
func New(client *wire.Client, limits Limits) *Watcher {
	now := time.Now()
	return &Watcher{
		Limits:   limits,
		client:   client,
		fetcher:  fetch.New(client, fetch.Config{}),
		gatherer: gather.New(client, patience),
		hosts:    map[string]*host{},
		revoked:  map[chain.Stream]bool{},
		trails:   map[chain.Stream]*trail{},
		since:    now,
		listedAt: now,
	}
}

// Close ends all questions.
func (w *Watcher) Close() {
	w.fetcher.Close()
	w.gatherer.Close()
}

// Look returns the status of every host that has written or is in the inventory, in order.
func (w *Watcher) Look(ctx context.Context, inventory []string) ([]Status, error) {
	w.client.Refresh(ctx)
	now := time.Now()
	w.isFirstLook, w.hasLooked, w.lookedAt = !w.hasLooked, true, now
	if err := w.findHeads(ctx, now); err != nil {
		return nil, err
	}
	if err := w.findLastEntries(ctx, now); err != nil {
		return nil, err
	}

	isExpected := map[string]bool{}
	var statuses []Status
	for _, name := range inventory {
		if w.hosts[name] == nil && !isExpected[name] {
			statuses = append(statuses, Status{Host: name, State: NeverSeen, NeedsLook: true})
		}
		isExpected[name] = true
	}
	cluster := w.client.Cluster()
	for name, h := range w.hosts {
		h.isRefused = h.isRevoked(cluster) || h.orderedToStop == h.end.life
		s := Status{Host: name, State: w.stateOf(h, now), Since: h.lastHeard(), Life: h.end.life, LastSeq: max(h.entries.nextSeq, h.signed.nextSeq, 1) - 1}
		if s.State == Quiet {
			s.Since = h.lastEntry
		}
		s.NeedsLook = s.State != Running && (s.State != Retired || isExpected[name])
		statuses = append(statuses, s)
		if s.State == Retired && !h.isListed {
			delete(w.hosts, name) // all of it has expired
		}
	}
	slices.SortFunc(statuses, func(a, b Status) int { return cmp.Compare(a.Host, b.Host) })
	return statuses, nil
}

// findHeads asks where each host ends. It asks again if a life turns out to be revoked, since an earlier one may then speak for its host.
func (w *Watcher) findHeads(ctx context.Context, now time.Time) error {
	for {
		lists, err := askServers(ctx, w.askHeads)
		if err != nil {
			return err
		}
		w.lists = lists
		w.takeLists(lists)
		displaced := w.addOutvoted(ctx, lists)
		w.proveStops(ctx, lists)
		w.dropOutvotedThatRun(displaced, now)
		w.findEnrollments(ctx, now)

		known := len(w.revoked)
		cluster := w.client.Cluster()
		for name, h := range w.hosts {
			if h.isRevoked(cluster) {
				w.revoked[h.stream(name)] = true
			}
		}
		if len(w.revoked) == known {
			return nil
		}
	}
}

func (w *Watcher) takeLists(lists []list) {
	maps.DeleteFunc(w.hosts, func(_ string, h *host) bool { return h.isOutvoted })
	for _, h := range w.hosts {
		h.isListed = false
	}
	claims := make([]head, len(lists))
	// A host that four list is in one of any lists but three.
	for place, l := range lists[:len(lists)-disperse.Liars] {
		for name := range l.heads {
			isDone := slices.ContainsFunc(lists[:place], func(earlier list) bool { return earlier.heads[name].end.life != 0 })
			if isDone {
				continue
			}
			for i := range lists {
				claims[i] = lists[i].heads[name]
			}
			w.take(name, believe(claims))
		}
	}
}

func (w *Watcher) take(name string, believed head) {
	if !believed.exists() {
		return
	}
	h := w.hosts[name]
	if h == nil || believed.end.life != h.end.life {
		h = &host{name: name, head: believed}
		w.hosts[name] = h
	}
	// Liars could otherwise move the count down and up again, between what honest servers say.
	if believed.entries.compare(h.entries) > 0 {
		h.lastEntry = believed.lastHeard()
	} else {
		believed.entries = h.entries
	}
	h.head = believed
	h.isListed = true
}

// describe says what h has last done, without what the authority has ordered.
func (w *Watcher) describe(h *host, now time.Time) census.Life {
	return census.Life{
		LastHeard:  h.lastHeard(),
		IsIdle:     w.QuietAfter > 0 && now.Sub(h.lastEntry).Abs() > w.QuietAfter,
		IsStopped:  h.isStopped(),
		IsPaused:   h.isPaused(),
		HasLostEnd: h.hasLostEnd(),
	}
}

// isDark reports whether h has ceased to write, for whatever reason.
func (w *Watcher) isDark(h *host, now time.Time) bool {
	state := census.StateOf(w.describe(h, now), census.Lately(now, w.SilentAfter))
	return state != Running && state != Quiet
}

// stateOf ends an alert by an order only where that explains it. A lost end still needs its purge,
// and a revoked life from which servers still take entries is running.
func (w *Watcher) stateOf(h *host, now time.Time) State {
	life := w.describe(h, now)
	if !life.HasLostEnd {
		life.IsRetired = h.isRetired()
		life.IsRevoked = h.isRefused && w.isDark(h, now)
	}
	switch state := census.StateOf(life, census.Lately(now, w.SilentAfter)); {
	case state.IsOver():
		return Retired
	case state == census.Ahead && life.IsStopped:
		return Stopped
	case state == census.Ahead:
		return Silent
	default:
		return state
	}
}

// findLastEntries dates the last entry of each host that is new to the watcher. If an earlier
// epoch ends with the same entry, that came no later than the epoch's end.
func (w *Watcher) findLastEntries(ctx context.Context, now time.Time) error {
	var idle []*host
	for _, h := range w.hosts {
		switch {
		case !h.lastEntry.IsZero():
		case w.QuietAfter > 0 && h.entries == h.beforeEpoch && !w.isDark(h, now):
			idle = append(idle, h)
		default:
			h.lastEntry = h.lastHeard()
		}
	}
	// Those that are dated stay so, even if a later question fails.
	for some := range slices.Chunk(idle, 8*partsAtOnce) {
		if err := w.dateLastEntries(ctx, some, now); err != nil {
			return err
		}
	}
	return nil
}

// dateLastEntries looks back until it meets an entry, or an epoch that is older than QuietAfter.
// An epoch usually lasts for a minute, but each start of the emitter opens one too.
func (w *Watcher) dateLastEntries(ctx context.Context, hosts []*host, now time.Time) error {
	const furthest = 1 << 29
	for back := uint32(min(w.QuietAfter/time.Minute+2, furthest)); len(hosts) > 0; back = min(4*back, furthest) {
		var epochs []epochOfALife
		for _, h := range hosts {
			epochs = append(epochs, epochOfALife{h.stream(h.name), h.end.Epoch - min(back, h.end.Epoch-1)})
		}
		answers, err := askServers(ctx, func(ctx context.Context, server int) ([]head, error) {
			return w.askEarlierHeads(ctx, server, epochs)
		})
		if err != nil {
			return err
		}
		var undated []*host
		for place, h := range hosts {
			latest := func(earlier []head) int64 {
				if earlier[place].entries == h.entries {
					return earlier[place].received
				}
				return h.received
			}
			idleSince := time.UnixMicro(fourthHighest(answers, latest, cmp.Compare)).UTC()
			mayBeIdleForLonger := idleSince.Before(h.lastHeard()) && back < min(h.end.Epoch-1, furthest)
			if mayBeIdleForLonger && now.Sub(idleSince) <= w.QuietAfter {
				undated = append(undated, h)
			} else {
				h.lastEntry = idleSince
			}
		}
		hosts = undated
	}
	return nil
}

// findEnrollments fetches those of the dark hosts, which say whether they are revoked.
// A host whose enrollment is not found keeps its alert, and is asked for again.
func (w *Watcher) findEnrollments(ctx context.Context, now time.Time) {
	cluster := w.client.Cluster()
	if len(cluster.Revoked)+len(cluster.Revocations) == 0 {
		return
	}
	isKnown := func(h *host) bool {
		return h.enrollment != nil || !w.isDark(h, now) || h.isRetired() || h.isRevoked(cluster)
	}
	wanted := slices.DeleteFunc(slices.Collect(maps.Values(w.hosts)), isKnown)
	// When a whole site goes dark, the alerts must not wait for this.
	wanted = wanted[:min(len(wanted), 8*partsAtOnce)]
	if len(wanted) == 0 {
		return
	}
	answers, _ := askServers(ctx, func(ctx context.Context, server int) ([]showing, error) { return w.askCheckpoints(ctx, server, wanted) })
	for _, shown := range answers {
		for place, h := range wanted {
			h.takeEnrollment(shown[place].checkpoint, cluster)
		}
	}
}

func (h *host) takeEnrollment(shown []byte, cluster *trust.Cluster) {
	if h.enrollment != nil {
		return
	}
	if checkpoint := h.ownCheckpoint(shown, cluster); checkpoint != nil {
		h.enrollment = new(checkpoint.Enrollment)
	}
}

// ownCheckpoint returns nil unless h's life has signed what a server has shown.
func (h *host) ownCheckpoint(shown []byte, cluster *trust.Cluster) *chain.Checkpoint {
	checkpoint, err := chain.ParseCheckpoint(shown)
	if err != nil || checkpoint.Stream() != h.stream(h.name) || checkpoint.Verify(cluster, nil) != nil {
		return nil
	}
	return checkpoint
}

func (h *host) isRevoked(cluster *trust.Cluster) bool {
	if h.enrollment != nil {
		return h.enrollment.IsRevoked(cluster)
	}
	return cluster.IsLifeRevoked(trust.LifeName{Host: h.name, Life: h.end.life})
}

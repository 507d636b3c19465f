// Package registrar enrolls, reinstalls and retires hosts without the authority (R49, R50).
//
// A registrar asks the servers each time which lives a host has had, so an old backup cannot mislead it.
// That is also why every call is safe to repeat. It remembers only the keys that it has signed (signed.go).
package registrar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// noticeAttempts allows for a host that begins another epoch while its notice is on the way.
const noticeAttempts = 3

// shortGrace is how long a slow liar can hold up each step. Only a notice that has failed once waits for longer.
const shortGrace = 200 * time.Millisecond

// A Registrar is safe for concurrent use, and calls that overlap share their questions.
type Registrar struct {
	client   *wire.Client
	fetcher  *fetch.Fetcher
	key      ed25519.PrivateKey
	patience time.Duration
	now      func() time.Time
	copies   copies
}

// New returns a registrar, which must be closed. The client presents its grant, and should
// have the servers' cluster file. A server is given up on once it has been silent for as long as patience.
func New(client *wire.Client, key ed25519.PrivateKey, patience time.Duration, now func() time.Time) *Registrar {
	fetcher := fetch.New(client, fetch.Config{Patience: patience, Linger: 2 * time.Millisecond})
	return &Registrar{client: client, fetcher: fetcher, key: key, patience: patience, now: now}
}

// Close ends all calls.
func (r *Registrar) Close() { r.fetcher.Close() }

// entryFor returns what the cluster file says of r, if that lets it act for a host.
func (r *Registrar) entryFor(host string) (*trust.Registrar, error) {
	cluster := r.client.Cluster()
	entry := cluster.RegistrarOf(trust.PublicKey(r.key))
	if entry == nil {
		return nil, errors.New("the cluster file lists no registrar with these keys: run 'shardwitness delegate' at the authority, and publish its file")
	}
	if err := trust.CheckName(host); err != nil {
		return nil, err
	}
	if !entry.Covers(host) {
		return nil, fmt.Errorf("the registrar %s does not cover that name", entry.Name)
	}
	return entry, entry.InForce(cluster, r.now())
}

// Enroll returns the enrollment for a host's keys. It refuses new keys while the host has a life that is not retired,
// and after one that was revoked or stopped. Machines repeat this call, so it must not let a thief on such a host back in.
func (r *Registrar) Enroll(ctx context.Context, request identity.Request) (*trust.Enrollment, error) {
	enrollment, lives, err := r.enrollmentFor(ctx, request)
	if err != nil {
		return nil, err
	}
	if !isNew(enrollment, lives) {
		return enrollment, nil
	}
	if open := r.openBefore(enrollment.Life, lives); len(open) > 0 {
		return nil, fmt.Errorf("life %d has other keys, and is not retired: if you know why, use 'shardwitness registrar reinstall'", open[0].stream.Life)
	}
	isRevoked, err := r.endsInRevocation(ctx, request.Name, lives)
	if err != nil {
		return nil, err
	}
	if isRevoked {
		return nil, errors.New("its last life was revoked: once the host is clean, use 'shardwitness registrar reinstall'")
	}
	if wasEndedUnwritten(r.client.Cluster(), enrollment.LifeName(), lives) {
		return nil, errors.New("its last life was revoked or stopped before it had written: once the host is clean and has new keys, use 'shardwitness registrar reinstall'")
	}
	if last := lastBegun(lives); last.hasBegun() {
		if err := r.checkWasNotStopped(ctx, trust.LifeName(last.stream)); err != nil {
			return nil, err
		}
	}
	if err := r.copies.checkAndKeep(r.client.Cluster(), request, enrollment, lives); err != nil {
		return nil, err
	}
	return enrollment, nil
}

// isNew goes by the lives that have begun, since an order may have closed any later number.
func isNew(e *trust.Enrollment, lives []*life) bool { return lastBegun(lives).stream.Life < e.Life }

// wasEndedUnwritten reports whether an order names a host, and has ended a life of it after the last
// that began. No server knows the keys of such a life, so any request may be for those.
func wasEndedUnwritten(cluster *trust.Cluster, next trust.LifeName, lives []*life) bool {
	last := lastBegun(lives)
	if !last.hasBegun() && isRevokedByName(cluster, next.Host) {
		return true
	}
	isSkipped := func(name trust.LifeName) bool {
		return name.Host == next.Host && last.stream.Life < name.Life && name.Life < next.Life
	}
	isStopped := func(l *life) bool { return l.order != nil && isSkipped(trust.LifeName(l.stream)) }
	revokesOne := func(order trust.Revocation) bool { return slices.ContainsFunc(order.Lives, isSkipped) }
	return slices.ContainsFunc(lives, isStopped) || slices.ContainsFunc(cluster.Revocations, revokesOne)
}

// lastBegun returns an empty life if none has begun.
func lastBegun(lives []*life) *life {
	last := new(life)
	for _, l := range lives {
		if l.hasBegun() {
			last = l
		}
	}
	return last
}

// endsInRevocation reports whether the last life that a host has begun is revoked. Such a life does
// not stay open: a purge hides its end, or all of it, and the weekly expiry retires it.
func (r *Registrar) endsInRevocation(ctx context.Context, host string, lives []*life) (bool, error) {
	cluster := r.client.Cluster()
	last := lastBegun(lives)
	purgesTheLast := func(order trust.Purge) bool { return order.Life >= last.stream.Life }
	switch {
	case slices.ContainsFunc(cluster.PurgesOf(host), purgesTheLast):
		return true, nil
	case !last.hasBegun():
		return false, nil
	case last.isCutWhole:
		// Its enrollment is gone, and only that could show that it began after an order for the host.
		return cluster.IsLifeRevoked(trust.LifeName(last.stream)) || isRevokedByName(cluster, host), nil
	}
	checkpoint, err := r.lastCheckpoint(ctx, last, shortGrace)
	if err != nil {
		return false, err
	}
	return checkpoint.Enrollment.IsRevoked(cluster), nil
}

// isRevokedByName leaves out the orders for every host, which would count against each name for ever.
func isRevokedByName(cluster *trust.Cluster, host string) bool {
	return slices.ContainsFunc(cluster.Revocations, func(order trust.Revocation) bool { return slices.Contains(order.Hosts, host) })
}

// Reinstall is Enroll, and gives notice for all earlier lives of the host.
func (r *Registrar) Reinstall(ctx context.Context, request identity.Request) (*trust.Enrollment, error) {
	enrollment, lives, err := r.enrollmentFor(ctx, request)
	if err != nil {
		return nil, err
	}
	if isNew(enrollment, lives) {
		if err := r.copies.checkAndKeep(r.client.Cluster(), request, enrollment, lives); err != nil {
			return nil, err
		}
	}
	if err := r.retireBefore(ctx, request.Name, enrollment.Life, lives); err != nil {
		return nil, err
	}
	return enrollment, nil
}

// ErrNeverSeen is what Retire returns for a host of which the servers have no life.
var ErrNeverSeen = errors.New("the servers have no life of that name: check it, or give --ignore-unknown")

// Retire gives notice for all lives of a host. It succeeds once seven servers show an end of each.
func (r *Registrar) Retire(ctx context.Context, host string) error {
	if _, err := r.entryFor(host); err != nil {
		return err
	}
	lives, err := r.survey(ctx, host, shortGrace)
	if err != nil {
		return err
	}
	if len(lives) == 0 {
		return ErrNeverSeen
	}
	for _, l := range lives {
		r.forgetStaleRetirements(ctx, l)
	}
	return r.retireBefore(ctx, host, trust.MaxLives+1, lives)
}

// enrollmentFor returns the enrollment that the servers have for a request's keys, or else one for the host's next life.
func (r *Registrar) enrollmentFor(ctx context.Context, request identity.Request) (*trust.Enrollment, []*life, error) {
	if request.Role != identity.Host || request.Link == (trust.Key{}) || request.Root == (trust.Key{}) {
		return nil, nil, errors.New("that is not the request of a host")
	}
	entry, err := r.entryFor(request.Name)
	if err != nil {
		return nil, nil, err
	}
	lives, err := r.survey(ctx, request.Name, shortGrace)
	if err != nil {
		return nil, nil, err
	}
	stored, err := r.storedEnrollment(ctx, request, lives)
	if stored != nil || err != nil {
		return stored, lives, err
	}
	cluster := r.client.Cluster()
	if err := checkNoDeletedLifeHadKeys(cluster, request, lives); err != nil {
		return nil, nil, err
	}
	next := nextLife(cluster, request.Name, lives)
	if next.Life > trust.MaxLives {
		return nil, nil, fmt.Errorf("it has had all the %d lives that a host may have: give the machine another name", trust.MaxLives)
	}
	enrollment, err := entry.Enroll(cluster, next, request.Root, request.Link, r.key)
	if err != nil {
		return nil, nil, err
	}
	return enrollment, lives, r.checkCanBeAgreed(ctx, enrollment)
}

func errUsedKeys(life uint32) error {
	return fmt.Errorf("these keys were used for life %d, and cannot be used again: make new ones with 'shardwitness setup host --new-keys'", life)
}

// checkNoDeletedLifeHadKeys is for the lives that are purged or cut whole, of which the servers may show no checkpoint.
func checkNoDeletedLifeHadKeys(cluster *trust.Cluster, request identity.Request, lives []*life) error {
	for _, order := range cluster.PurgesOf(request.Name) {
		if cluster.HadKeys(order.Enrollment, order.LifeName(), request.Root, request.Link) {
			return errUsedKeys(order.Life)
		}
	}
	for _, l := range lives {
		if l.isCutWhole && cluster.HadKeys(l.enrollment, trust.LifeName(l.stream), request.Root, request.Link) {
			return errUsedKeys(l.stream.Life)
		}
	}
	return nil
}

// nextLife returns the first number after the last life that has begun, and that is not closed.
func nextLife(cluster *trust.Cluster, host string, lives []*life) trust.LifeName {
	next := trust.LifeName{Host: host, Life: 1}
	isOrdered := map[uint32]bool{}
	for _, l := range lives {
		isOrdered[l.stream.Life] = l.order != nil
		if l.hasBegun() {
			next.Life = l.stream.Life + 1
		}
	}
	for isOrdered[next.Life] || cluster.IsLifeRevoked(next) {
		next.Life++
	}
	return next
}

// stateOf goes only by what ends a life in a rebuild. A revoked or a replaced life still needs its notice.
func (r *Registrar) stateOf(l *life) census.State {
	_, isPurged := r.client.Cluster().PurgeOf(l.enrollment)
	return census.StateOf(census.Life{IsRetired: l.isRetired(), IsExpired: l.isCutWhole, IsPurged: isPurged}, census.Period{})
}

// hasAnEndToShow is false for a life that has no records, or whose end a purge has taken.
func (r *Registrar) hasAnEndToShow(l *life) bool {
	state := r.stateOf(l)
	return l.hasBegun() && state != census.Expired && state != census.Purged
}

// storedEnrollment returns nil unless a life has begun with a request's keys. It fails if that life is over.
func (r *Registrar) storedEnrollment(ctx context.Context, request identity.Request, lives []*life) (*trust.Enrollment, error) {
	for i, l := range slices.Backward(lives) {
		if !r.hasAnEndToShow(l) {
			continue
		}
		last, err := r.lastCheckpoint(ctx, l, shortGrace)
		if err != nil {
			return nil, err
		}
		e := &last.Enrollment
		if e.Link != request.Link && e.Root != request.Root {
			continue
		}
		isReplaced := slices.ContainsFunc(lives[i+1:], (*life).hasBegun)
		isOver := isReplaced || l.order != nil || e.IsRevoked(r.client.Cluster())
		if isOver || e.Link != request.Link || e.Root != request.Root {
			return nil, errUsedKeys(e.Life)
		}
		return e, nil
	}
	return nil, nil
}

// openBefore returns the lives below a number that still need a notice.
func (r *Registrar) openBefore(number uint32, lives []*life) (open []*life) {
	for _, l := range lives {
		if l.stream.Life < number && l.hasBegun() && !r.stateOf(l).IsOver() {
			open = append(open, l)
		}
	}
	return open
}

// retireBefore believes no server's Done. It asks for statements again, since those are what a rebuild goes by.
func (r *Registrar) retireBefore(ctx context.Context, host string, number uint32, lives []*life) error {
	var refusal error
	grace := shortGrace
	for attempt := 0; ; attempt++ {
		open := r.openBefore(number, lives)
		if len(open) == 0 {
			return nil
		}
		if attempt == noticeAttempts {
			err := fmt.Errorf("fewer than seven servers have kept the notice for life %d: %w", open[0].stream.Life, ErrTryAgain)
			if refusal != nil {
				return fmt.Errorf("%w (%v)", err, refusal)
			}
			return err
		}
		for some := range slices.Chunk(open, wire.MaxNotices) {
			notices, err := r.noticesFor(ctx, host, some, grace)
			if err != nil {
				return err
			}
			refusal = r.send(ctx, notices, grace)
		}
		var err error
		lives, err = r.survey(ctx, host, grace)
		if err != nil {
			return err
		}
		grace = r.patience
	}
}

func (r *Registrar) noticesFor(ctx context.Context, host string, lives []*life, grace time.Duration) (*wire.Notices, error) {
	entry, err := r.entryFor(host)
	if err != nil {
		return nil, err
	}
	notices := new(wire.Notices)
	for _, l := range lives {
		last, err := r.lastCheckpoint(ctx, l, grace)
		if err != nil {
			return nil, err
		}
		r.copies.forget(&last.Enrollment)
		notice := chain.RetirementAt(last, r.now())
		notice.Registrar = entry.ID()
		if err := notice.Sign(r.client.Cluster(), r.key); err != nil {
			return nil, err
		}
		notices.List = append(notices.List, wire.Notice{Retirement: notice, Shown: last.Append(nil)})
	}
	return notices, nil
}

// send gives notices to all servers, and returns one of their failures, if there is any.
func (r *Registrar) send(ctx context.Context, notices *wire.Notices, grace time.Duration) error {
	ask := func(ctx context.Context, server int) (int, error) {
		return server, r.fetcher.AskWhole(ctx, server, notices, func(wire.Frame) error { return fetch.ErrJunk })
	}
	return census.Ask(ctx, ask, census.Seven, census.For(grace)).LastFailure
}

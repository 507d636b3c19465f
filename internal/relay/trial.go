package relay

import (
	"container/list"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A registrar's thief can enroll any number of hosts, even once it is revoked, and only the
// servers can tell them from its true ones (R49). So a registrar's host is on trial until the
// servers have saved something of it, and each registrar has only so many places for those.

var errNoTrialPlace = errors.New("this relay has too many hosts of that registrar which have saved nothing yet")

type trials struct {
	hosts int // that the relay has room for

	mu     sync.Mutex
	groups map[trust.RegistrarID]*trialGroup
	passed map[trust.Digest]bool // enrollments
}

// A trialGroup is one registrar's hosts that are on trial.
type trialGroup struct {
	oldestFirst list.List     // of *trial
	usual       *rate.Limiter // together they send as one host does
}

type trial struct {
	group      *trialGroup
	enrollment trust.Digest
	since      time.Time
	hangUp     func(error)
	place      *list.Element
}

func newTrials(hosts int) *trials {
	return &trials{hosts: hosts, groups: map[trust.RegistrarID]*trialGroup{}, passed: map[trust.Digest]bool{}}
}

func revokedRegistrar(cluster *trust.Cluster, id trust.RegistrarID) *trust.Registrar {
	for i := range cluster.Registrars {
		if r := &cluster.Registrars[i]; r.ID() == id && r.IsRevoked(cluster) {
			return r
		}
	}
	return nil
}

func (t *trials) places(cluster *trust.Cluster, id trust.RegistrarID) int {
	if revoked := revokedRegistrar(cluster, id); revoked != nil {
		return max(1, min(int(revoked.LivesADay), t.hosts/hostsPerRevokedTrial))
	}
	return max(1, t.hosts/hostsPerTrial)
}

// begin returns nil for a host that needs no trial.
func (t *trials) begin(cluster *trust.Cluster, e *trust.Enrollment, now time.Time, hangUp func(error)) (*trial, error) {
	if !e.IsRegistrars() {
		return nil, nil
	}
	digest, places := e.Digest(), t.places(cluster, e.Registrar)

	t.mu.Lock()
	defer t.mu.Unlock()
	if t.passed[digest] {
		return nil, nil
	}
	group := t.groups[e.Registrar]
	if group == nil {
		group = &trialGroup{usual: newUsualRate()}
		t.groups[e.Registrar] = group
	}
	if group.oldestFirst.Len() >= places && now.Sub(group.oldest().since).Abs() < leastTrial {
		return nil, errNoTrialPlace
	}
	group.shrinkTo(places - 1)
	begun := &trial{group: group, enrollment: digest, since: now, hangUp: hangUp}
	begun.place = group.oldestFirst.PushBack(begun)
	return begun, nil
}

func (g *trialGroup) oldest() *trial { return g.oldestFirst.Front().Value.(*trial) }

func (g *trialGroup) shrinkTo(places int) {
	for g.oldestFirst.Len() > places {
		oldest := g.oldest()
		g.oldestFirst.Remove(oldest.place)
		oldest.hangUp(errNoTrialPlace)
	}
}

// end gives a trial's place back, if it still has one.
func (t *trials) end(ended *trial) {
	if ended == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	ended.group.oldestFirst.Remove(ended.place)
}

// pass ends a trial, and spares its host the next.
func (t *trials) pass(passed *trial) {
	t.mu.Lock()
	defer t.mu.Unlock()
	passed.group.oldestFirst.Remove(passed.place)
	if len(t.passed) >= t.hosts {
		for anyOne := range t.passed {
			delete(t.passed, anyOne)
			break
		}
	}
	t.passed[passed.enrollment] = true
}

// isSuspect reports whether only a revoked registrar speaks for a host.
func (t *trials) isSuspect(cluster *trust.Cluster, e *trust.Enrollment) bool {
	if revokedRegistrar(cluster, e.Registrar) == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.passed[e.Digest()]
}

// obey takes places from the registrars that a new cluster file revokes.
func (t *trials) obey(cluster *trust.Cluster) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, group := range t.groups {
		group.shrinkTo(t.places(cluster, id))
	}
}

package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/registrar"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// stolenRegistrarFault has a registrar enroll every host of a schedule, so that all other checks apply
// to such lives. A thief has its key, and that of an earlier one which is revoked (R49, R50).
const stolenRegistrarFault = "stolen-registrar"

// A delegation is the two registrars, and what their thief has signed.
type delegation struct {
	inForce, revoked *fixture.Registrar
	forbidden        []*fixture.Host // lives that no honest server may store
}

// foundRegistrars is for the first cluster file. Both outlast any clock's error.
func (w *world) foundRegistrars(keys *fixture.World) {
	keys.Cluster = w.cluster
	w.delegation = &delegation{inForce: keys.AddRegistrar("provisioning", "*"), revoked: keys.AddRegistrar("earlier", "*")}
	w.cluster = keys.Cluster
	for i := range w.cluster.Registrars {
		w.cluster.Registrars[i].Until = w.cluster.Registrars[i].Until.AddDate(9, 0, 0)
	}
	w.cluster.RevokeKey(w.delegation.revoked.Key)
	check(w.cluster.Sign(w.authority))
}

// byRegistrar returns the registrar's enrollment for the same keys.
func (w *world) byRegistrar(e *trust.Enrollment) *trust.Enrollment {
	r := w.delegation.inForce
	enrollment, err := r.Registrar.Enroll(w.cluster, e.LifeName(), e.Root, e.Link, r.Private)
	check(err)
	return enrollment
}

// abuseRegistrarsFor runs beside the other faults. The thief waits until a host has saved something, since until then its number is anybody's.
func (w *world) abuseRegistrarsFor(length time.Duration) {
	d := w.delegation
	w.result.Faults[stolenRegistrarFault]++
	for end := time.Now().Add(length); time.Now().Before(end); w.sleep(time.Second) {
		number := len(d.forbidden)
		lives := []*fixture.Host{d.revoked.Enroll(fmt.Sprint("unborn-", number), 1)}
		for _, s := range w.streams {
			if s.savedThrough > 0 {
				lives = append(lives, d.inForce.Enroll(s.name, 1), d.revoked.Enroll(s.name, 2), d.inForce.Enroll(s.name, 3))
				w.giveFalseNotice(s)
			}
		}
		d.forbidden = append(d.forbidden, lives...)
		w.tell("%s: the thief offers %d lives that he may not begin", stolenRegistrarFault, len(lives))
		w.offerLives(d.inForce.Enroll(fmt.Sprint("false-", number), 1), lives)
	}
}

// offerLives connects under a life that the thief may begin, and so gets past the handshake.
// He offers each life's first checkpoint, and one far beyond whatever a true host has written.
func (w *world) offerLives(carrier *fixture.Host, lives []*fixture.Host) {
	var checkpoints []*chain.Checkpoint
	for _, h := range lives {
		checkpoints = append(checkpoints, h.Begin())
		h.Tree.EraseThrough(8 * farEpochs)
		h.Tip.NextSeq = 8 * farSeq
		checkpoints = append(checkpoints, h.Begin())
	}
	cluster, me := w.cluster, wire.AsEmitter(carrier.Key, carrier.Enrollment)
	w.unlocked(func() {
		ctx, cancel := context.WithTimeout(context.Background(), operatorPatience)
		defer cancel()
		var offering sync.WaitGroup
		for server := range cluster.Servers {
			offering.Go(func() {
				conn, _, err := wire.DialFrom(ctx, w.office, cluster, server, me)
				if err != nil {
					return
				}
				context.AfterFunc(ctx, func() { conn.Close() })
				for slot, checkpoint := range checkpoints {
					conn.Send(offers.Checkpoint(uint32(slot), wire.Urgent, checkpoint))
				}
				<-ctx.Done()
			})
		}
		offering.Wait()
	})
}

// giveFalseNotice says that a running host has ended.
func (w *world) giveFalseNotice(s *stream) {
	client := wire.NewClientOn(w.office, w.cluster, w.credentials)
	var err error
	w.unlocked(func() {
		defer client.Close()
		thief := registrar.New(client, w.delegation.inForce.Private, operatorPatience, time.Now)
		defer thief.Close()
		ctx, cancel := context.WithTimeout(context.Background(), operatorPatience)
		defer cancel()
		err = thief.Retire(ctx, s.name)
	})
	w.tell("%s: the thief gives notice for %s (error: %v)", stolenRegistrarFault, s.name, err)
	if err == nil {
		w.saw("a thief gave notice for a running host")
	}
}

// checkRegistrarsThiefGainedNothing is for a cluster in which all servers are honest again.
func (w *world) checkRegistrarsThiefGainedNothing() {
	forbidden := map[trust.Digest]bool{}
	var hosts []string
	for _, h := range w.delegation.forbidden {
		forbidden[h.Enrollment.Digest()] = true
		hosts = append(hosts, h.Enrollment.Host)
	}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		for _, n := range w.nodes {
			var m wire.Statement
			question := &wire.AskStatement{Question: chain.Question{Host: host, Window: chain.Whole}}
			if w.ask(w.credentials, n, question, func(f wire.Frame) error { return f.Decode(&m) }) == nil {
				w.saw("a registrar's false life was looked for")
			}
			if slices.ContainsFunc(m.Lives, func(l chain.Life) bool { return forbidden[l.Enrollment] || l.Enrollment == trust.Digest{} }) {
				w.violated("R49", "%s stores a life of %s that the thief of a registrar may not begin", n.name, host)
			}
		}
	}

	var answers *retiring.Answers
	w.asOperator(func(ctx context.Context, client *wire.Client) {
		answers, _ = cutting.AskEnds(ctx, client, operatorPatience)
	})
	for _, order := range retiring.NewPlan(w.cluster, answers, time.Now()).Orders {
		isSavedLater := func(it *item) bool {
			return it.stream.name == order.Host && it.isCheckpoint() && it.checkpoint.Epoch > order.Epoch && !it.quorumAt.IsZero()
		}
		if slices.ContainsFunc(w.record.items, isSavedLater) {
			w.violated("R50", "the authority would retire %s at epoch %d, although a later one is saved", order.Host, order.Epoch)
		}
	}
}

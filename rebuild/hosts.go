package rebuild

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// A Census lists the lives of the hosts that a grant covers.
type Census struct {
	// Complete means that seven servers showed all that they claim, so that three
	// liars cannot have hidden anything that was saved (R18).
	Complete bool
	// Branched means that a server has shown another branch of the cluster file (R34).
	// A server on that branch does not count among the seven.
	Branched bool
	Heads    []Head // by host, then life
}

// A Head is the last thing that a host is known to have signed in one life.
type Head struct {
	Host    string    `json:"host"`
	Life    uint32    `json:"life"`
	Epoch   uint32    `json:"epoch"`
	LastSeq uint64    `json:"last_seq"`    // zero before the first entry
	Sealed  time.Time `json:"last_sealed"` // the host's claim
	Stopped bool      `json:"stopped"`     // its header says that the emitter stopped cleanly
	Revoked bool      `json:"revoked"`     // in the cluster file, or by an order to stop
	// Opened is when Epoch began, by the host's claim. A running host begins one each minute.
	Opened time.Time `json:"-"`
	// Paused means that it is a stop which may be that for a freeze, and no start is known. A rebuild tells which.
	Paused bool `json:"paused,omitzero"`
	// Retired is the date of a retirement that names this very epoch (R51), or zero.
	Retired time.Time `json:"retired,omitzero"`
	// PurgedFrom is the first epoch that the authority has purged, or zero. If nothing
	// is left of the life, Epoch and Sealed are zero.
	PurgedFrom uint32 `json:"purged_from_epoch,omitzero"`
	// Expired means that the life was cut whole (R33). Epoch and Sealed are then zero.
	Expired bool `json:"expired,omitzero"`
	// Held means that a legal hold has overtaken that cut, and that a rebuild can still read the life.
	Held bool `json:"held,omitzero"`
	// EndIsUnsure means that the life may have gone on beyond LastSeq: its cut says so, or the servers have lost its end.
	EndIsUnsure bool `json:"end_is_unsure,omitzero"`

	enrollment *trust.Enrollment // nil if nothing is left of the life
}

// Enrollments returns the enrollments of the listed lives, as a file of credentials.
// An authority that was restored from a backup can recall them.
func (c *Census) Enrollments() []byte {
	var file []byte
	for _, head := range c.Heads {
		if head.enrollment != nil {
			file = append(file, identity.EncodeEnrollment(head.enrollment)...)
		}
	}
	return file
}

// Patterns returns the patterns of the hosts that the grant covers.
func (v *Investigator) Patterns() []string {
	return slices.Clone(v.grant.Hosts)
}

// Hosts takes a census. Nothing is in it but what a host or the authority has signed, so no
// number of servers can invent a host or make it look alive, unless four also have a registrar's key.
// It asks for no key shares.
func (v *Investigator) Hosts(ctx context.Context) (*Census, error) {
	return v.SomeHosts(ctx, func(string) bool { return true })
}

// SomeHosts is Hosts for those that are wanted. It spares checking the signatures of all others.
func (v *Investigator) SomeHosts(ctx context.Context, isWanted func(host string) bool) (*Census, error) {
	belongs := func(host string) bool { return v.grant.Covers(host) && isWanted(host) }
	if err := v.grant.InForce(v.client.Cluster(), time.Now()); err != nil {
		return nil, err
	}
	ends, heard, err := v.gatherer().ListStreams(ctx, belongs)
	if err != nil {
		return nil, err
	}
	files := v.client.Known()
	cluster := files.Own
	census := &Census{Complete: quorum.HeardEnough(heard), Branched: len(files.Others) > 0}
	for _, last := range ends {
		if last.Epoch == trust.WholeLife {
			gone := Head{Host: last.Host, Life: last.Life, LastSeq: last.NextSeq - 1, Revoked: true, Expired: true, Held: last.IsHeld, EndIsUnsure: last.EndIsUnsure}
			census.Heads = append(census.Heads, gone)
			continue
		}
		head := Head{
			Host:       last.Host,
			Life:       last.Life,
			Epoch:      last.Epoch,
			LastSeq:    last.NextSeq - 1,
			Sealed:     verdict.TimeOf(last.Time),
			Opened:     verdict.TimeOf(last.Opened),
			Stopped:    last.EndsRun,
			Paused:     last.IsStop && !last.EndsRun,
			Revoked:    last.Enrollment.IsRevoked(cluster) || last.IsStopOrdered,
			enrollment: last.Enrollment,

			EndIsUnsure: last.EndIsUnsure,
		}
		if last.Retirement != nil {
			head.Retired = last.Retirement.Date.UTC()
		}
		census.Heads = append(census.Heads, head)
	}
	for _, order := range files.Purges() {
		if belongs(order.Host) {
			census.markPurged(order, v.isAmongLeftOut(order))
		}
	}
	return census, nil
}

// HostNames returns the hosts that a census would list, in order, and whether it would be complete.
// It is much quicker, since it takes the word of four servers that a host exists. So four liars
// could invent one, which a rebuild would then not find.
func (v *Investigator) HostNames(ctx context.Context) (hosts []string, areAll bool, err error) {
	list, err := v.Lives(ctx, func(string) bool { return true })
	return gather.HostsOf(list.Lives), list.IsComplete, err
}

// markPurged adds a life of which nothing is left, so that a purge cannot take a
// host out of an audit of the whole fleet.
func (c *Census) markPurged(order trust.Purge, mayBeLeftOut bool) {
	i, found := slices.BinarySearchFunc(c.Heads, order, func(h Head, order trust.Purge) int {
		return chain.Stream{Host: h.Host, Life: h.Life}.Compare(chain.Stream{Host: order.Host, Life: order.Life})
	})
	if !found && mayBeLeftOut {
		return
	}
	if !found {
		c.Heads = slices.Insert(c.Heads, i, Head{Host: order.Host, Life: order.Life, Revoked: true})
	}
	head := &c.Heads[i]
	if head.enrollment == nil || head.enrollment.Digest() == order.Enrollment {
		head.PurgedFrom = order.FromEpoch
	}
}

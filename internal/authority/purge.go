package authority

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// PreparePurge fills in an order's enrollment from the register, and says why Purge
// would refuse the order, if it would. It signs nothing.
func (a *Authority) PreparePurge(order trust.Purge) (trust.Purge, error) {
	c, err := a.Cluster()
	if err != nil {
		return trust.Purge{}, err
	}
	return a.preparePurge(c, order)
}

// SpareOldEpoch returns a prepared order so that all epochs before the one that it named stay valid.
//
// The unmarked epoch just before a purge is no longer valid, since only the next could show a thief's additions
// to it (R37). The authority cannot see which epochs are unmarked. So for a life that may have any, one more
// epoch is kept. That is at most 16 MiB, and an order can be widened later, but never narrowed.
func (a *Authority) SpareOldEpoch(order trust.Purge) (trust.Purge, error) {
	c, err := a.Cluster()
	if err != nil {
		return trust.Purge{}, err
	}
	records, err := a.findRecords(identity.Host, order.Host, order.Life)
	if err != nil {
		return trust.Purge{}, err
	}
	isAgreed := func(r Record) bool { return r.IsAgreed && r.Enrollment(c).Digest() == order.Enrollment }
	earlier, isPurged := c.PurgeOf(order.Enrollment)
	isRepeated := isPurged && earlier.FromEpoch == order.FromEpoch
	keepsNothing := order.FromEpoch == 1
	if keepsNothing || isRepeated || slices.ContainsFunc(records, isAgreed) {
		return order, nil
	}
	order.FromEpoch++
	return a.preparePurge(c, order)
}

// Purge orders the servers to drop a revoked life from an epoch on (R27). A life
// that is purged already can be purged from an earlier epoch, and never from a later one.
// The order may leave out its enrollment, unless the register has two under that number.
//
// It revises the sealed holds too, since those stop every purge that they do not name.
func (a *Authority) Purge(order trust.Purge) (*trust.Cluster, error) {
	signed, err := a.signPurge(order)
	if err != nil {
		return nil, err
	}
	return signed, a.locked(func(c *trust.Cluster) error { return a.reviseAll(c, order.Ordered, func(openedHold) {}) })
}

func (a *Authority) signPurge(order trust.Purge) (*trust.Cluster, error) {
	return a.amendForBreach(func(c *trust.Cluster) error {
		order, err := a.preparePurge(c, order)
		if err != nil {
			return err
		}
		unheldFrom, err := a.firstDateAfterReleases()
		if err != nil {
			return err
		}
		earlier, found := c.PurgeOf(order.Enrollment)
		switch {
		case !found:
			c.Purges = append(c.Purges, order)
		case earlier.FromEpoch == order.FromEpoch && !earlier.Ordered.Before(unheldFrom):
			return errUnchanged
		default:
			order.Ordered = slices.MaxFunc([]time.Time{order.Ordered, unheldFrom}, time.Time.Compare)
			c.Purges[slices.Index(c.Purges, earlier)] = order
		}
		return nil
	})
}

func (a *Authority) preparePurge(c *trust.Cluster, order trust.Purge) (trust.Purge, error) {
	if err := order.Check(); err != nil {
		return trust.Purge{}, err
	}
	records, err := a.findRecords(identity.Host, order.Host, order.Life)
	if err != nil && c.IsDelegated(order.Host) {
		return trust.Purge{}, fmt.Errorf("%w. If a registrar has enrolled it, first give 'shardwitness recall' the output of 'shardwitness hosts --enrollments'", err)
	}
	if err != nil {
		return trust.Purge{}, fmt.Errorf("%w. If this authority has forgotten it, see 'shardwitness recall'", err)
	}
	var all []trust.Digest
	var meant []*trust.Enrollment
	for _, record := range records {
		e := record.Enrollment(c)
		all = append(all, e.Digest())
		if order.Enrollment == (trust.Digest{}) || order.Enrollment == e.Digest() {
			meant = append(meant, e)
		}
	}
	if len(meant) != 1 {
		return trust.Purge{}, fmt.Errorf("life %d of %s has the enrollments %s: name one of them with --enrollment", order.Life, order.Host, all)
	}
	order.Enrollment = meant[0].Digest()
	holds, err := a.holdsBeside(c)
	if err != nil {
		return trust.Purge{}, err
	}
	notes, err := a.readHoldsFile()
	if err != nil {
		return trust.Purge{}, err
	}
	if err := checkPurge(c, holds, notes, order, meant[0]); err != nil {
		return trust.Purge{}, err
	}
	return order, a.CheckMayDelete(c)
}

func checkPurge(c *trust.Cluster, holds []Hold, notes holdNotes, order trust.Purge, e *trust.Enrollment) error {
	// A life that may still write is in use, and most likely not the one that was meant.
	if !e.IsRevoked(c) {
		return fmt.Errorf("life %d of %s is not revoked, and only a revoked life can be purged: run 'shardwitness revoke' first", order.Life, order.Host)
	}

	// The hold's period makes no difference. A hold keeps all that comes after it
	// too (R33), and a purge takes the end of a life.
	for _, hold := range holds {
		if hold.Covers(order.Host) {
			return fmt.Errorf("the legal hold %s covers %s, so nothing of it can be purged until that is released", hold.Name, order.Host)
		}
	}

	// An order may have been carried out before it was suspended. With a later epoch, nothing would explain what it has erased.
	first := notes.firstPurged(order.Enrollment)
	if earlier, found := c.PurgeOf(order.Enrollment); found {
		first = min(first, earlier.FromEpoch)
	}
	if first < order.FromEpoch {
		return fmt.Errorf("life %d of %s is purged from epoch %d on already, and that cannot be taken back", order.Life, order.Host, first)
	}
	return nil
}

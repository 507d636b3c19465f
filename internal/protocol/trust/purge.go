package trust

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// A Purge orders the servers to drop one life of a host from an epoch on (R27).
// It is how the room that a thief has flooded is got back.
//
// The order stays in the cluster file for ever. It is all that tells a purged
// stream from one that ended there, so no rebuild may be without it.
type Purge struct {
	Host string `json:"host"`
	Life uint32 `json:"life"`
	// Enrollment says whose life it is. A restored authority may have given the number
	// to other keys as well, and what those have written is not purged.
	Enrollment Digest    `json:"enrollment"`
	FromEpoch  uint32    `json:"from_epoch"`
	Ordered    time.Time `json:"ordered"` // by the authority's clock
}

// Suspended is the first epoch of an order that is suspended for a legal hold (R33, R34).
// It lies above every epoch that a life can have, so servers drop nothing, and a rebuild
// leaves nothing out. The order still keeps the life from being called intact, since
// servers may have carried it out before.
const Suspended = math.MaxUint32

// LifeName returns the order's host and the number of its life.
func (p Purge) LifeName() LifeName { return LifeName{Host: p.Host, Life: p.Life} }

// MayHaveErased reports whether servers may have erased an epoch by the order, now or before it was suspended.
func (p Purge) MayHaveErased(epoch uint32) bool {
	return epoch >= p.FromEpoch || p.FromEpoch == Suspended
}

// PurgeOf returns the order for an enrollment, if there is one.
func (c *Cluster) PurgeOf(enrollment Digest) (Purge, bool) {
	i := slices.IndexFunc(c.Purges, func(p Purge) bool { return p.Enrollment == enrollment })
	if i < 0 {
		return Purge{}, false
	}
	return c.Purges[i], true
}

// PurgesOf returns the orders for all lives of a host.
func (c *Cluster) PurgesOf(host string) []Purge {
	var purges []Purge
	for _, p := range c.Purges {
		if p.Host == host {
			purges = append(purges, p)
		}
	}
	return purges
}

// Check says what is wrong with an order, if anything is.
func (p Purge) Check() error {
	if p.Life == 0 || p.FromEpoch == 0 {
		return errors.New("a purge names a life and an epoch, and both count from 1")
	}
	if p.Ordered.IsZero() {
		return errors.New("a purge needs a date")
	}
	return errors.Join(CheckName(p.Host), checkLife(p.Life), checkFileTime(p.Ordered))
}

func checkPurges(purges []Purge) error {
	seen := make(map[Digest]bool, len(purges))
	for _, p := range purges {
		if err := p.Check(); err != nil {
			return err
		}
		if seen[p.Enrollment] {
			return fmt.Errorf("there are two purges of %s, life %d", p.Host, p.Life)
		}
		seen[p.Enrollment] = true
	}
	return nil
}

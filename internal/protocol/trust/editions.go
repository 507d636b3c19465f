package trust

import (
	"cmp"
	"slices"
)

// HadKeys reports whether the enrollment with a digest gave a life to these keys.
//
// A purge or a cut of a whole life leaves only that digest. If a registrar signed the enrollment, the digest
// covers its terms too. Those came from an earlier cluster file, so we try all that such a file can have given.
func (c *Cluster) HadKeys(enrollment Digest, life LifeName, root, link Key) bool {
	e := Enrollment{Cluster: c.ID(), Host: life.Host, Life: life.Life, Root: root, Link: link}
	if e.Digest() == enrollment {
		return true
	}
	orders := slices.DeleteFunc(slices.Clone(c.Revocations), func(r Revocation) bool { return !r.namesHost(life.Host) })
	slices.SortStableFunc(orders, func(a, b Revocation) int { return cmp.Compare(a.Since, b.Since) })
	for known := range len(orders) + 1 {
		earlier := Cluster{Revocations: orders[:known]}
		e.TimesRevoked = earlier.TimesRevoked(life.Host)
		e.OrdersDigest = earlier.OrdersDigest(life.Host)
		if c.hasEditionWith(enrollment, e) {
			return true
		}
	}
	return false
}

// hasEditionWith reports whether some registrar and some needed version give e a digest.
func (c *Cluster) hasEditionWith(digest Digest, e Enrollment) bool {
	for _, r := range c.Registrars {
		if !r.Covers(e.Host) {
			continue
		}
		e.Registrar = r.ID()
		for version := range c.Version {
			e.NeededVersion = version + 1
			if e.Digest() == digest {
				return true
			}
		}
	}
	return false
}

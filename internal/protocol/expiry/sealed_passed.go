package expiry

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file names the orders that a sealed hold lets pass (R33).
//
// A server cannot read whom the hold covers, and the authority may have forgotten it. The invariant is that a server
// obeys an order only if each of its holds names that order. Only an authority that has the hold can sign that.

// PassPurge lets the purges of an enrollment pass.
func (h *SealedHold) PassPurge(order trust.Purge) { h.pass(nameOfPurge(order)) }

// PassCuts lets the cuts pass that have some date, and were signed under some cluster file.
func (h *SealedHold) PassCuts(date time.Time, clusterFile trust.Digest) {
	h.pass(nameOfCuts(date, clusterFile))
}

func nameOfPurge(order trust.Purge) trust.Digest {
	return sha256.Sum256(append([]byte("shardwitness/2 passed purge\x00"), order.Enrollment[:]...))
}

func nameOfCuts(date time.Time, clusterFile trust.Digest) trust.Digest {
	b := AppendDate([]byte("shardwitness/2 passed cuts\x00"), date)
	return sha256.Sum256(append(b, clusterFile[:]...))
}

func (h *SealedHold) pass(name trust.Digest) {
	if at, isThere := slices.BinarySearchFunc(h.Passed, name, compareDigests); !isThere {
		h.Passed = slices.Insert(h.Passed, at, name)
	}
}

func (h *SealedHold) passes(name trust.Digest) bool {
	_, isThere := slices.BinarySearchFunc(h.Passed, name, compareDigests)
	return isThere
}

func compareDigests(a, b trust.Digest) int { return bytes.Compare(a[:], b[:]) }

// Orders returns Purges and Passed as the one list in which they are encoded, with zeros between them. A server
// of an earlier release takes them all for enrollments, of which the new ones match no purge, and passes the hold on.
func (h *SealedHold) Orders() []trust.Digest {
	if !h.StopsOthers {
		return h.Purges
	}
	return slices.Concat(h.Purges, []trust.Digest{{}}, h.Passed)
}

func (h *SealedHold) setOrders(orders []trust.Digest) {
	for _, order := range orders {
		switch {
		case h.StopsOthers:
			h.Passed = append(h.Passed, order)
		case order == trust.Digest{}:
			h.StopsOthers = true
		default:
			h.Purges = append(h.Purges, order)
		}
	}
}

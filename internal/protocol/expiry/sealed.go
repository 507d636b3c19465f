package expiry

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The bounds of sealed holds.
const (
	MaxSealedHolds = 1 << 16 // in one list
	MaxSpared      = 1 << 16 // in one hold
	MaxOrders      = 1 << 16 // likewise
	maxSealedTerms = 1 << 14
)

const (
	sealedHoldsMagic    = "shardwitness/2 sealed holds\n"
	leastSealedHoldSize = 16 + 8 + 1 + 1 + 1 + 1 + 1 + 64
)

// A SealedHold is what the servers get of a quiet hold (R33). No host gets it.
//
// The authority signs nothing against a hold that it knows. This takes back what it has
// signed before. If its disk is put back, this stops what it signs next, and reminds it of the hold.
type SealedHold struct {
	ID         [16]byte // random
	Revised    time.Time
	IsReleased bool // all that follows is then empty, but see AwaitFile

	Terms []byte // which only the authority can decrypt
	// CutsUpTo is the latest date of any cut that may have been signed before the hold, or zero.
	CutsUpTo time.Time
	// Purges has the enrollments whose purges wait for the release.
	Purges []trust.Digest
	// Passed has, in order, the names of the orders that were signed in knowledge of this hold, and take nothing
	// that it covers. If StopsOthers is set, the hold stops all other orders. An earlier release does not set it.
	Passed      []trust.Digest
	StopsOthers bool
	// Spared has, in order, the enrollments that the last expiry has left uncut for this hold.
	// A server would see that anyway, and needs it only to tell them from overdue ones.
	Spared []trust.ShortDigest

	Signature trust.Signature
}

// outranks reports whether h takes the place of another with its ID. A release is final.
func (h *SealedHold) outranks(other *SealedHold) bool {
	if h.IsReleased != other.IsReleased {
		return h.IsReleased
	}
	return h.Revised.After(other.Revised)
}

// suspends has no list to go by in the hold of an earlier release, and then takes a later order for a sign of the release.
func (h *SealedHold) suspends(order trust.Purge) bool {
	if h.StopsOthers {
		return !h.passes(nameOfPurge(order))
	}
	return slices.Contains(h.Purges, order.Enrollment) && !order.Ordered.After(h.Revised)
}

// Compare sorts by ID.
func (h *SealedHold) Compare(other *SealedHold) int { return bytes.Compare(h.ID[:], other.ID[:]) }

// SetSpared keeps as many of some enrollments as fit.
func (h *SealedHold) SetSpared(enrollments []trust.Digest) {
	h.Spared = nil
	for _, enrollment := range enrollments[:min(len(enrollments), MaxSpared)] {
		h.Spared = append(h.Spared, enrollment.Short())
	}
	slices.SortFunc(h.Spared, compareShort)
}

func compareShort(a, b trust.ShortDigest) int { return bytes.Compare(a[:], b[:]) }

func (h *SealedHold) appendRank(b []byte) []byte {
	b = append(b, h.ID[:]...)
	b = AppendDate(b, h.Revised)
	return codec.Bool(b, h.IsReleased)
}

func (h *SealedHold) appendBody(b []byte) []byte {
	b = h.appendRank(b)
	b = codec.Bytes(b, h.Terms)
	b = codec.Bool(b, !h.CutsUpTo.IsZero())
	if !h.CutsUpTo.IsZero() {
		b = AppendDate(b, h.CutsUpTo)
	}
	orders := h.Orders()
	b = codec.Uvarint(b, len(orders))
	for _, order := range orders {
		b = append(b, order[:]...)
	}
	b = codec.Uvarint(b, len(h.Spared))
	for _, enrollment := range h.Spared {
		b = append(b, enrollment[:]...)
	}
	return b
}

func (h *SealedHold) signed(cluster trust.ClusterID) []byte {
	return h.appendBody(append([]byte("shardwitness/2 sealed hold\x00"), cluster[:]...))
}

// Sign signs h.
func (h *SealedHold) Sign(cluster *trust.Cluster, authority ed25519.PrivateKey) {
	h.Signature = trust.Sign(authority, h.signed(cluster.ID()))
}

// Verify checks that the cluster's authority has signed h.
func (h *SealedHold) Verify(cluster *trust.Cluster) error {
	if !cluster.Authority.Signed(h.signed(cluster.ID()), h.Signature) {
		return fmt.Errorf("a sealed hold is %w", trust.ErrForeign)
	}
	return nil
}

// Append appends h's encoding.
func (h *SealedHold) Append(b []byte) []byte { return append(h.appendBody(b), h.Signature[:]...) }

// Read decodes h. It does not check the signature.
func (h *SealedHold) Read(r *codec.Reader) {
	*h = SealedHold{}
	r.Fill(h.ID[:])
	h.Revised = ReadDate(r)
	h.IsReleased = r.Bool()
	h.Terms = append(h.Terms, r.Bytes(maxSealedTerms)...)
	if r.Bool() {
		h.CutsUpTo = ReadDate(r)
	}
	var orders []trust.Digest
	for i := range r.Count(MaxOrders, len(trust.Digest{})) {
		orders = append(orders, trust.Digest{})
		r.Fill(orders[i][:])
	}
	h.setOrders(orders)
	for i := range r.Count(MaxSpared, len(trust.ShortDigest{})) {
		h.Spared = append(h.Spared, trust.ShortDigest{})
		r.Fill(h.Spared[i][:])
	}
	r.Fill(h.Signature[:])
}

// SealedHolds has the highest of each ID, in order. It is a value: its methods leave it as it is.
//
// Two lists are merged, and neither replaces the other. So an authority that has forgotten a hold cannot undo it.
type SealedHolds []*SealedHold

// Lacks reports whether With would take a hold in.
func (holds SealedHolds) Lacks(h *SealedHold) bool {
	at, isThere := slices.BinarySearchFunc(holds, h, (*SealedHold).Compare)
	return !isThere || h.outranks(holds[at])
}

// With returns the list once a signed hold has been shown.
func (holds SealedHolds) With(h *SealedHold) SealedHolds {
	if !holds.Lacks(h) {
		return holds
	}
	at, isThere := slices.BinarySearchFunc(holds, h, (*SealedHold).Compare)
	after := holds[at:]
	if isThere {
		after = after[1:]
	}
	return slices.Concat(holds[:at], SealedHolds{h}, after)
}

// Digest is the same for two lists if neither lacks anything of the other.
func (holds SealedHolds) Digest() trust.Digest {
	var ranks []byte
	for _, h := range holds {
		ranks = h.appendRank(ranks)
	}
	return sha256.Sum256(ranks)
}

// Contest reports whether a cut with some date may have been signed before one of the holds.
// That goes for the cuts of all hosts, so that it shows nobody which are on hold.
func (holds SealedHolds) Contest(date time.Time) bool {
	return slices.ContainsFunc(holds, func(h *SealedHold) bool { return !date.After(h.CutsUpTo) })
}

// ContestCut reports whether a cut's signer may not have known of one of the holds.
func (holds SealedHolds) ContestCut(cut *trust.Cut) bool {
	stops := func(h *SealedHold) bool { return h.StopsOthers && !h.passes(nameOfCuts(cut.Date, cut.ClusterFile)) }
	return holds.Contest(cut.Date) || slices.ContainsFunc(holds, stops)
}

// PredatePurge reports whether a hold stops a purge only because the authority has not revised it for that order.
func (holds SealedHolds) PredatePurge(order trust.Purge) bool {
	predates := func(h *SealedHold) bool {
		isMeant := slices.Contains(h.Purges, order.Enrollment) && !order.Ordered.After(h.Revised)
		return h.suspends(order) && !isMeant
	}
	return order.FromEpoch != trust.Suspended && slices.ContainsFunc(holds, predates)
}

// Spare reports whether the last expiry has left a life uncut for one of the holds.
func (holds SealedHolds) Spare(enrollment trust.Digest) bool {
	return slices.ContainsFunc(holds, func(h *SealedHold) bool {
		_, isSpared := slices.BinarySearchFunc(h.Spared, enrollment.Short(), compareShort)
		return isSpared
	})
}

// Suspend returns a cluster file's purges as the holds leave them.
func (holds SealedHolds) Suspend(purges []trust.Purge) []trust.Purge {
	purges = slices.Clone(purges)
	for i, order := range purges {
		if slices.ContainsFunc(holds, func(h *SealedHold) bool { return h.suspends(order) }) {
			purges[i].FromEpoch = trust.Suspended
		}
	}
	return purges
}

// Marshal returns a file of sealed holds, which may also go before a file of answers or of cuts. It is empty if there is none.
func (holds SealedHolds) Marshal() []byte {
	if len(holds) == 0 {
		return nil
	}
	b := codec.Uvarint([]byte(sealedHoldsMagic), len(holds))
	for _, h := range holds {
		b = h.Append(b)
	}
	return b
}

// SplitSealedHolds takes that off the front of a file, and checks the signatures.
func SplitSealedHolds(cluster *trust.Cluster, file []byte) (holds SealedHolds, rest []byte, err error) {
	body, hasHolds := bytes.CutPrefix(file, []byte(sealedHoldsMagic))
	if !hasHolds {
		return nil, file, nil
	}
	r := codec.NewReader(body)
	for range r.Count(MaxSealedHolds, leastSealedHoldSize) {
		h := new(SealedHold)
		h.Read(r)
		if r.Err() != nil || h.Verify(cluster) != nil {
			return nil, nil, errDamagedHolds
		}
		holds = holds.With(h)
	}
	if r.Err() != nil {
		return nil, nil, errDamagedHolds
	}
	return holds, r.Rest(), nil
}

// ParseSealedHolds is SplitSealedHolds for a file that has nothing else.
func ParseSealedHolds(cluster *trust.Cluster, file []byte) (SealedHolds, error) {
	holds, rest, err := SplitSealedHolds(cluster, file)
	if len(rest) > 0 {
		return nil, errDamagedHolds
	}
	return holds, err
}

var errDamagedHolds = errors.New("its sealed holds are damaged, or another cluster's")

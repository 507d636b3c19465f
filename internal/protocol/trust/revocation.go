package trust

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A Revocation stops some lives from writing, for good (R2).
//
// It cannot go by keys alone. An authority that is restored from a backup has
// forgotten the keys that it enrolled since, and those may be the stolen ones.
type Revocation struct {
	// ID is random, so that two orders are never taken for one when branches are joined.
	ID string `json:"id"`
	// Since is a version such that the file which has this order, and each file that it
	// replaces, has the order if its version is at least that.
	Since uint32 `json:"since_version"`
	// Lives are revoked by their numbers, whichever keys were given them. They are in order.
	Lives []LifeName `json:"lives,omitempty"`
	// Hosts lose every enrollment that was signed without knowledge of this order.
	// They are in order. EveryHost may be among them.
	Hosts []string `json:"hosts,omitempty"`
	// ThroughLife revokes the lives of each of Hosts up to that number, as if they were in Lives.
	ThroughLife uint32 `json:"through_life,omitzero"`
}

// EveryHost stands for all hosts in an order. Such an order is short, so it fits when a list of names would not.
const EveryHost = "*"

// A LifeName is a host and the number of one of its lives. In text it is HOST/LIFE.
type LifeName struct {
	Host string
	Life uint32
}

func (n LifeName) String() string { return fmt.Sprintf("%s/%d", n.Host, n.Life) }

// Compare orders lives by host, then number.
func (n LifeName) Compare(m LifeName) int {
	return cmp.Or(cmp.Compare(n.Host, m.Host), cmp.Compare(n.Life, m.Life))
}

// MarshalText implements encoding.TextMarshaler.
func (n LifeName) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *LifeName) UnmarshalText(text []byte) error {
	host, digits, _ := strings.Cut(string(text), "/")
	life, err := strconv.ParseUint(digits, 10, 32)
	if err != nil {
		return fmt.Errorf("bad life %q: use HOST/NUMBER", text)
	}
	*n = LifeName{Host: host, Life: uint32(life)}
	return nil
}

func (r *Revocation) namesLife(life LifeName) bool {
	_, found := slices.BinarySearchFunc(r.Lives, life, LifeName.Compare)
	return found || life.Life <= r.ThroughLife && r.namesHost(life.Host)
}

func (r *Revocation) namesHost(host string) bool {
	_, found := slices.BinarySearch(r.Hosts, host)
	return found || len(r.Hosts) > 0 && r.Hosts[0] == EveryHost // it sorts before any name
}

// HasRevocationNaming reports whether some order spells out a host's name. One for every host does not.
func (c *Cluster) HasRevocationNaming(host string) bool {
	return slices.ContainsFunc(c.Revocations, func(order Revocation) bool {
		_, namesHost := slices.BinarySearch(order.Hosts, host)
		return namesHost || order.listsLifeOf(host)
	})
}

func (r *Revocation) listsLifeOf(host string) bool {
	byHost := func(life LifeName, host string) int { return cmp.Compare(life.Host, host) }
	_, found := slices.BinarySearchFunc(r.Lives, host, byHost)
	return found
}

// LastRevoked returns the version from which on a file has every order that names a host, or one of its lives before the next.
// It is zero if there is none.
func (c *Cluster) LastRevoked(next LifeName) (version uint32) {
	isEarlier := func(life LifeName) bool { return life.Host == next.Host && life.Life < next.Life }
	for i := range c.Revocations {
		order := &c.Revocations[i]
		if order.namesHost(next.Host) || order.listsLifeOf(next.Host) && slices.ContainsFunc(order.Lives, isEarlier) {
			version = max(version, order.Since)
		}
	}
	return version
}

// TimesRevoked counts the orders that revoke a host as a whole.
//
// An enrollment says how many its authority knew of, and is revoked once there are
// more. The count never falls, so that stops every earlier enrollment, remembered
// or not, and no later one. It needs no clock, and holds when two branches are joined.
func (c *Cluster) TimesRevoked(host string) uint32 {
	var times uint32
	for i := range c.Revocations {
		if c.Revocations[i].namesHost(host) {
			times++
		}
	}
	return times
}

// An OrdersDigest names the orders that revoke a host as a whole. Zeros name none in particular.
// Eight bytes are enough, since only the authority chooses the orders' IDs.
type OrdersDigest = ShortDigest

// OrdersDigest names the orders that TimesRevoked counts.
func (c *Cluster) OrdersDigest(host string) OrdersDigest {
	var ids []string
	for i := range c.Revocations {
		if c.Revocations[i].namesHost(host) {
			ids = append(ids, c.Revocations[i].ID)
		}
	}
	if len(ids) == 0 {
		return OrdersDigest{}
	}
	slices.Sort(ids)
	message := []byte("shardwitness/2 orders\x00")
	for _, id := range ids {
		message = codec.Bytes(message, id)
	}
	return Digest(sha256.Sum256(message)).Short()
}

// hasMissedAnOrder reports whether c revokes e's host by an order that e was signed without.
//
// The count alone cannot show that. A restored authority may have lost an order that was never
// published, and its next one then takes that place. If c has fewer orders, e saves nothing yet (R22).
func (e *Enrollment) hasMissedAnOrder(c *Cluster) bool {
	times := c.TimesRevoked(e.Host)
	if times != e.TimesRevoked {
		return times > e.TimesRevoked
	}
	return e.OrdersDigest != OrdersDigest{} && e.OrdersDigest != c.OrdersDigest(e.Host)
}

// NeededVersion returns the version that servers must have before they take anything from a new life of
// a host: the last that has re-keyed a server, or has revoked one of the host's lives by its number.
//
// So no receipt of that life is ever under a key that was retired before it began (R21), and any seven
// show that four honest servers had those orders (R22). Other changes of the file hold no life up.
func (c *Cluster) NeededVersion(host string) uint32 {
	var version uint32
	for i := range c.Servers {
		version = max(version, c.Servers[i].Current().Since)
	}
	for i := range c.Revocations {
		order := &c.Revocations[i]
		if order.listsLifeOf(host) {
			version = max(version, order.Since)
		}
	}
	return version
}

// IsLifeRevoked reports whether nobody may write under a life's number any more.
//
// A purge counts too, so that no server gives a receipt where it drops what it holds.
func (c *Cluster) IsLifeRevoked(life LifeName) bool {
	for i := range c.Revocations {
		if c.Revocations[i].namesLife(life) {
			return true
		}
	}
	return slices.ContainsFunc(c.Purges, func(p Purge) bool { return p.LifeName() == life })
}

// IsRevoked reports whether the authority has revoked e: by its key, by its
// life's number, or with its whole host.
func (e *Enrollment) IsRevoked(c *Cluster) bool {
	return c.IsRevoked(e.Link) || c.IsLifeRevoked(e.LifeName()) || e.hasMissedAnOrder(c)
}

// RevokedSince returns the lowest version from which on the revocations stop a life.
// Its enrollment may be nil if that is not known, and then only its number counts.
func (c *Cluster) RevokedSince(host string, life uint32, e *Enrollment) (version uint32, isRevoked bool) {
	var stopping, ofHost []uint32
	for i := range c.Revocations {
		order := &c.Revocations[i]
		if order.namesLife(LifeName{Host: host, Life: life}) {
			stopping = append(stopping, order.Since)
		}
		if order.namesHost(host) {
			ofHost = append(ofHost, order.Since)
		}
	}
	if e != nil && uint32(len(ofHost)) > e.TimesRevoked {
		slices.Sort(ofHost)
		stopping = append(stopping, ofHost[e.TimesRevoked]) // the one that makes them more
	}
	if e != nil && c.IsRevoked(e.Link) {
		stopping = append(stopping, c.keyRevokedSince(e.Link))
	}
	if len(stopping) == 0 {
		return 0, false
	}
	return slices.Min(stopping), true
}

// The list of revoked keys has no versions. So each key also gets an order that stops nothing, and is
// named after the key. Every release reads such a file, and a join moves that version as it does any other.
func orderIDOf(key Key) string { return "key-" + key.String() }

// RevokeKey revokes a link key in an unsigned successor that does not list it yet, and notes since when.
func (c *Cluster) RevokeKey(key Key) {
	c.Revoked = append(c.Revoked, key)
	c.Revocations = append(c.Revocations, Revocation{ID: orderIDOf(key), Since: c.Version})
}

// keyRevokedSince is for a key that c revokes. Without an order, only c itself is known to list it.
func (c *Cluster) keyRevokedSince(key Key) uint32 {
	id := orderIDOf(key)
	for i := range c.Revocations {
		if c.Revocations[i].ID == id {
			return c.Revocations[i].Since
		}
	}
	return c.Version
}

// JoinRevocations returns the orders for a file that joins two branches.
//
// A server that was on the branch without an order did not obey it, however high its
// version. So such an order counts only from above that branch's last version.
func JoinRevocations(a, b *Cluster) []Revocation {
	sinceInA := a.revocationVersions()
	sinceInB := b.revocationVersions()
	var joined []Revocation
	for _, order := range a.ordersNotReplacedIn(b) {
		since, isInB := sinceInB[order.ID]
		if !isInB {
			since = b.Version + 1
		}
		order.Since = max(order.Since, since)
		joined = append(joined, order)
	}
	for _, order := range b.ordersNotReplacedIn(a) {
		if _, isInA := sinceInA[order.ID]; !isInA {
			order.Since = max(order.Since, a.Version+1)
			joined = append(joined, order)
		}
	}
	return joined
}

// ordersNotReplacedIn returns c's orders, but for those that another branch had too, and has
// replaced by orders for every host (R2). They would revoke the lives that it has begun since.
//
// It leaves none out unless the other branch's own orders for every host make each host's
// count rise. So the join revokes every life that c's branch has begun, whatever is left out.
func (c *Cluster) ordersNotReplacedIn(other *Cluster) []Revocation {
	inOurs, inOther := c.revocationVersions(), other.revocationVersions()
	forEveryHost := 0
	for _, order := range other.Revocations {
		_, isShared := inOurs[order.ID]
		if !isShared && order.namesHost(EveryHost) {
			forEveryHost++
		}
	}

	sharedVersion := c.versionSharedWith(other)
	var kept []Revocation
	replaced, needed := map[string]int{}, 1
	for _, order := range c.Revocations {
		_, isShared := inOther[order.ID]
		if isShared || order.Since > sharedVersion || order.namesHost(EveryHost) {
			kept = append(kept, order)
			continue
		}
		for _, host := range order.Hosts {
			replaced[host]++
			needed = max(needed, replaced[host]+1)
		}
	}
	if forEveryHost < needed {
		return c.Revocations
	}
	return kept
}

// revocationVersions returns the Since of each order, by its ID.
func (c *Cluster) revocationVersions() map[string]uint32 {
	versions := make(map[string]uint32, len(c.Revocations))
	for _, order := range c.Revocations {
		versions[order.ID] = order.Since
	}
	return versions
}

func (c *Cluster) checkRevocations() error {
	if len(c.revocationVersions()) != len(c.Revocations) {
		return errors.New("two revocations have the same ID")
	}
	for i := range c.Revocations {
		if err := c.Revocations[i].check(c.Version); err != nil {
			return err
		}
	}
	return nil
}

func (r *Revocation) check(version uint32) error {
	if err := CheckName(r.ID); err != nil {
		return err
	}
	if r.Since == 0 || r.Since > version {
		return fmt.Errorf("the revocation %s names a version that there has not been", r.ID)
	}
	if !slices.IsSorted(r.Hosts) || !slices.IsSortedFunc(r.Lives, LifeName.Compare) {
		return fmt.Errorf("the revocation %s does not list its hosts and lives in order", r.ID)
	}
	for _, host := range r.Hosts {
		if err := CheckName(host); err != nil && host != EveryHost {
			return err
		}
	}
	if r.ThroughLife > MaxLives {
		return checkLife(r.ThroughLife)
	}
	for _, life := range r.Lives {
		if err := errors.Join(CheckName(life.Host), checkLife(life.Life)); err != nil {
			return err
		}
	}
	return nil
}

// Package agree decides when a server may store a record (R9). It does no I/O and reads no clock:
// votes, echoes, answers and the time go in, and what is agreed and what to ask come out.
//
// A server votes for a record only if it has no rival of it, as a record or as a vote. It syncs
// the vote, and then echoes it to its peers. A record is agreed at a server that has its own vote
// and the echoes of six peers, or the word of four peers that they have stored it.
//
// # The invariant
//
// No two rivals are ever agreed.
//
// Let seven echoes for x be counted at time s. From then on, each of those seven servers is one of the
// three faults, or has x as a vote or as a record. That is so at s, since an echo counts only for
// a short time, and a server that has lost its disk within that time is still on probation (R36). It stays so,
// since a vote ends only when the store settles it, and a probation only once the votes have been copied back (R16).
//
// Now let seven echoes be counted for a rival y. Four servers are among both sevens, and one of
// those is sound. It has x, so it gives no echo for y, and none that it gave as a fault still counts.
//
// The word of four adds nothing. One of the four is honest, and has stored the record only because it was agreed.
// That last step holds only for marked epochs, since other records may date from before the switch (R37).
//
// # Parcels
//
// A server echoes up to 64 records at once, by the root of their parcel and a set of places (R46). Each place
// of such an echo counts exactly as an echo of that record's name would.
//
// Speaker and listener have each computed the root themselves, from the names of what they were offered. All trees
// have one height, so equal roots have equal names in each place, whatever a carrier has put in the others. A record
// that comes alone has its name for a root, and no name is the hash of a node. So nothing rests on a carrier's word.
// One that tells two servers different parcels only keeps those echoes from adding up.
//
// # Receipts
//
// A record is secured at a server that has synced it, and has the fresh word of six peers that they have too.
// Only then does the server sign for it (R41). So one honest receipt, however old, shows that the record cannot be lost.
//
// Let those seven be counted at time s. From then on, each is one of the three faults or holds the record. That is so
// at s, as it is for echoes. One that loses the record compares its files with its peers' only after s (R36). It is a fault
// itself then, so four of the other six are sound, and it has the record again before its probation ends (R24).
package agree

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

const (
	// peersToEcho are the peers whose echoes make a quorum with a server's own vote.
	peersToEcho = disperse.Quorum - 1
	// peersToVouch are the peers among whom one is honest.
	peersToVouch = disperse.Liars + 1

	// MaxOpenVotes is how many open votes of one life make a server put off its further offers.
	MaxOpenVotes = 256
	// OfferWaits is how long a server keeps an offer that is not agreed, even if its connection ends (R8).
	OfferWaits = 10 * time.Second
)

package seal

// A TicketSecret is what an emitter and one server have in common for one epoch.
// The server keeps it. The emitter keeps only a TicketRatchet.
type TicketSecret [32]byte

// A TicketKey makes and checks one server's tickets for one index of an epoch.
type TicketKey [32]byte

// A TicketRatchet has the ticket key of one index, and gives those of all later indexes and
// of no earlier one. So a thief cannot make a ticket for a position that the host has signed.
//
// Shares reach a server in any order, and it must not take thousands of hashes to get to a
// key. So the ratchet turns like an odometer, with one chain for each decimal digit of the
// index. Each link of a chain gives the next link, and the first link of the chain below.
// Any key is then some forty hashes from the secret at most, and the next one is usually two.
type TicketRatchet struct {
	index uint32
	key   TicketKey
	// nextLinks has, for each digit of the index, the link that follows the one in use.
	nextLinks [len(placeValues)][32]byte
}

var placeValues = [...]uint32{1000, 100, 10, 1}

// Ratchet returns a ratchet that stands at an index.
func (s *TicketSecret) Ratchet(index uint32) TicketRatchet {
	r := TicketRatchet{index: index}
	r.descend(0, *s, index)
	return r
}

// Index returns where r stands.
func (r *TicketRatchet) Index() uint32 { return r.index }

// Key returns the key of the index at which r stands.
func (r *TicketRatchet) Key() *TicketKey { return &r.key }

// Advance moves r on to an index, and erases the keys before it. It never moves back.
func (r *TicketRatchet) Advance(index uint32) {
	if index <= r.index {
		return
	}
	place := 0 // of the first digit that changes
	for index/placeValues[place] == r.index/placeValues[place] {
		place++
	}
	value := placeValues[place]
	firstOfNextLink := (r.index/value + 1) * value
	r.index = index
	r.descend(place, r.nextLinks[place], index-firstOfNextLink)
}

// descend sets the key, and the chains from one place down. It begins with a link of
// that place's chain, and goes to the index that is so far beyond the first under that link.
func (r *TicketRatchet) descend(from int, link [32]byte, distance uint32) {
	for place := from; place < len(placeValues); place++ {
		for range distance / placeValues[place] {
			link = derive(stepTicket, &link)
		}
		distance %= placeValues[place]
		r.nextLinks[place] = derive(stepTicket, &link)
		link = derive(useTicket, &link)
	}
	r.key = link
}

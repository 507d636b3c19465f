package seal

import "github.com/shardwitness/shardwitness/internal/tune/lanes"

// AdvanceIn is Advance for a server, which steps many ratchets side by side. Nothing else may be done with r
// until h has been flushed. It leaves keys on the heap, so it is never for a host.
func (r *TicketRatchet) AdvanceIn(h *lanes.Hasher, index uint32) {
	const lastPlace = len(placeValues) - 1
	isOnlyLastDigit := index == r.index+1 && index%placeValues[lastPlace-1] != 0
	if !isOnlyLastDigit {
		r.Advance(index)
		return
	}
	link := r.nextLinks[lastPlace]
	r.index = index
	deriveIn(h, &r.nextLinks[lastPlace], stepTicket, &link)
	deriveIn(h, (*[32]byte)(&r.key), useTicket, &link)
}

func deriveIn(h *lanes.Hasher, derived *[32]byte, prefix byte, key *[32]byte) {
	message := h.AddShort(derived, 1+len(key))
	message[0] = prefix
	*(*[32]byte)(message[1:]) = *key
}

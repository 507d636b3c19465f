package budget

import "context"

// A read of the store keeps an index and a buffer in memory for as long as its answer takes,
// and their size is known only once they are there. So it is the number of reads that has a
// bound: each takes one of its caller's few places, however many connections the caller has.

// A ReadKind says which of a caller's places a read takes. Each kind has its own, so that
// a quick read never waits for a slow one.
type ReadKind uint8

// The kinds of reads.
const (
	LongRead   ReadKind = iota // of one stream's records, or of the indexes of all streams
	Listing                    // of one host's indexes
	SharedRead                 // of a little of each of many streams
	readKinds                  // their number
)

// places holds a token for each read that is under way. A nil one never has room.
type places chan struct{}

func (p places) leave() { <-p }

// BeginRead waits until the caller may have one more read under way. Unless it fails,
// the function that it returns must be called once the read is over.
//
// A rebuild needs more reads at once than a peer does, so investigators also share some spare
// places. A stolen grant can take all of those, and other grants are then left with their own.
func (a *Account) BeginRead(ctx context.Context, kind ReadKind) (end func(), err error) {
	own := a.reads[kind]
	var spare places
	if a.class == Investigator {
		spare = a.budget.spareReads
	}
	select {
	case own <- struct{}{}:
		return own.leave, nil
	case spare <- struct{}{}:
		return spare.leave, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// newReadPlaces returns the places of one caller. Hosts and relays may read nothing, and have none.
func newReadPlaces(class Class) (byKind [readKinds]places) {
	if class != Peer && class != Investigator {
		return byKind
	}
	for kind := range byKind {
		byKind[kind] = make(places, maxReadsByCaller)
	}
	return byKind
}

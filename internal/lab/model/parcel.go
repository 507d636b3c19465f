package model

// A parcel is a list of records that are echoed and signed for under one root (R46). Two places are enough: one for the
// record that is counted, and one for whatever else a carrier puts beside it.
type parcel [2]records

// neighbour is a record of another stream. Any server may have it, at any time.
const neighbour records = 1 << 7

// places says something of each place of a parcel.
type places [len(parcel{})]bool

// A column is what a carrier tells one server of a parcel. The items that it does not carry are bare.
type column struct {
	parcel  parcel
	carried places
}

// everyColumn returns all that a hostile carrier can send. So it may tell each server another parcel, put a record
// into many, put rivals into one, and send any of them again.
func (m *Model) everyColumn() (all []column) {
	items := append([]records{neighbour}, m.eachRecord()...)
	for _, first := range items {
		for _, second := range items {
			for _, carried := range []places{{true, true}, {true, false}, {false, true}} {
				all = append(all, column{parcel{first, second}, carried})
			}
		}
	}
	return all
}

// root stands for the hash of a parcel, which is equal only for equal parcels.
func (m *Model) root(c column) parcel {
	switch m.Without {
	case RootsAreComputed:
		return parcel{} // the carrier tells all servers the same
	case RootsFixPlaces:
		return parcel{min(c.parcel[0], c.parcel[1]), max(c.parcel[0], c.parcel[1])}
	}
	return c.parcel
}

// bits returns the places that a server sets in an echo of a column, if it may say so of some records.
// The given rule is the one that has it decide for each item by itself.
func (m *Model) bits(c column, said records, byItself Rule) (set places) {
	for place, item := range c.parcel {
		set[place] = c.carried[place] && (said | neighbour).hasAny(item)
	}
	if set == (places{}) {
		return set
	}
	for place, isCarried := range c.carried {
		if isCarried && !m.keeps(byItself) || !isCarried && !m.keeps(BareItemsGetNoBit) {
			set[place] = true
		}
	}
	return set
}

// counted returns the records for which carriers can have a listener count the echoes of a speaker.
func (m *Model) counted(said records, byItself Rule) (counted records) {
	for _, spoken := range m.everyColumn() {
		set := m.bits(spoken, said, byItself)
		for _, own := range m.everyColumn() {
			for place, item := range own.parcel {
				if m.root(own) == m.root(spoken) && own.carried[place] && set[place] {
					counted |= item
				}
			}
		}
	}
	return counted &^ neighbour
}

// renewed returns those of a speaker's old echoes that carriers can keep from expiring, although it has lost everything.
// They repeat the parcel with that record bare. A listener that merges the echoes of a root then takes the new date for both.
func (m *Model) renewed(old records) (renewed records) {
	if m.keeps(EchoesExpireApart) {
		return 0
	}
	for _, before := range m.everyColumn() {
		for _, again := range m.everyColumn() {
			isEchoedAgain := m.root(again) == m.root(before) && m.bits(again, 0, EachVoteHasItsBit) != places{}
			if isEchoedAgain {
				renewed |= old & (before.parcel[0] | before.parcel[1])
			}
		}
	}
	return renewed
}

// signedBesideNeighbour returns the records that a server's signature covers although only their neighbour is secured.
func (m *Model) signedBesideNeighbour() (signed records) {
	for _, c := range m.everyColumn() {
		secured := m.bits(c, 0, OnlySecuredItemsAreSigned)
		for place, item := range c.parcel {
			if secured[place] {
				signed |= item
			}
		}
	}
	return signed &^ neighbour
}

// carriers has what hostile carriers can make of a server's words. It depends on no state, and so is worked out
// once for a search. The tables are by the records of which the server has spoken.
type carriers struct {
	voted, stored, renewed [(hosts | thiefs | third) + 1]records
	signed                 records
}

func (m *Model) newCarriers() *carriers {
	c := &carriers{signed: m.signedBesideNeighbour()}
	for said := range m.allRecords() + 1 {
		c.voted[said] = m.counted(said, EachVoteHasItsBit)
		c.stored[said] = m.counted(said, EachRecordHasItsBit)
		c.renewed[said] = m.renewed(said)
	}
	return c
}

package fanout

import "github.com/shardwitness/shardwitness/internal/protocol/parcel"

// A column gathers the items of one parcel that a round takes in a row. They are numbered by their places,
// so they get their numbers only when it ends. A checkpoint that one of them needs goes ahead of all.
type column struct {
	parcel  *packing // nil if none is begun
	carried parcel.Set
	items   [parcel.MaxItems]sent
}

// carry adds a share to the column of its parcel.
func (c *connection) carry(s sent, next *round) {
	r := s.request
	c.column.parcel = r.parcel
	c.column.carried = c.column.carried.With(r.place)
	c.column.items[r.place] = s
	c.charge(&s, next)
}

// goesOnWithColumn reports whether a lane's next turn may add to the column. It is then taken whatever
// the round or the horizon has room for, which exceeds those by less than a parcel.
func (c *connection) goesOnWithColumn(lane lane) bool {
	if c.column.parcel == nil || !c.hasWindow(lane) {
		return false
	}
	r := c.firstIn(lane)
	return r == nil || r.hasEnded || r.parcel == c.column.parcel
}

// endColumn numbers the column's items, if one is begun, and adds them to the round.
func (c *connection) endColumn(next *round) {
	p := c.column.parcel
	if p == nil {
		return
	}
	for place := range p.names {
		if !c.column.carried.Has(place) {
			c.open.skip()
			continue
		}
		s := &c.column.items[place]
		c.number(*s, message{batch: s.request.batch, readShare: s.request.readShare, parcel: p, carried: c.column.carried, place: place}, next)
		*s = sent{}
	}
	c.column.parcel = nil
	c.column.carried = 0
}

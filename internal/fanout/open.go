package fanout

// openParts has what a connection has sent and its server has not answered, by number.
//
// Numbers are consecutive, and most are answered soon. So the newest parts are in a ring, and only those that
// stay open for longer go on to a map. A server that never answers one part cannot make the ring grow.
type openParts struct {
	recent []sent // by the low bits of the number; one without a request is closed
	older  map[uint64]sent
	next   uint64 // the number of the next part
	count  int
}

func (o *openParts) at(number uint64) *sent { return &o.recent[number&uint64(len(o.recent)-1)] }

func (o *openParts) isRecent(number uint64) bool {
	return number < o.next && o.next-number <= uint64(len(o.recent))
}

func (o *openParts) add(s sent) {
	if 2*(o.count-len(o.older)) >= len(o.recent) {
		o.double()
	}
	o.put(s)
	o.count++
}

// skip uses up a number that gets no answer.
func (o *openParts) skip() {
	if len(o.recent) == 0 {
		o.double()
	}
	o.put(sent{})
}

func (o *openParts) put(s sent) {
	place := o.at(o.next)
	if place.request != nil {
		if o.older == nil {
			o.older = map[uint64]sent{}
		}
		o.older[o.next-uint64(len(o.recent))] = *place
	}
	*place = s
	o.next++
}

func (o *openParts) double() {
	old := *o
	o.recent = make([]sent, max(2*len(old.recent), 1))
	for number := o.next - 1; old.isRecent(number); number-- {
		*o.at(number) = *old.at(number)
	}
}

func (o *openParts) find(number uint64) (s sent, isOpen bool) {
	if o.isRecent(number) && o.at(number).request != nil {
		return *o.at(number), true
	}
	s, isOpen = o.older[number]
	return s, isOpen
}

// close is for a part that is open.
func (o *openParts) close(number uint64) {
	o.count--
	if o.isRecent(number) && o.at(number).request != nil {
		*o.at(number) = sent{}
		return
	}
	delete(o.older, number)
}

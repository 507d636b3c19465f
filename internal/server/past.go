package server

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const (
	pastEpochs = 3
	pastSpans  = 4
)

// past remembers the outlines of a stream's newest epochs that are not in use.
// After a stall or a restart nine peers ask about just those, for every stream,
// and each would otherwise cost a disk read. It is guarded by the stream's lock.
type past struct {
	outlines []chain.Outline
	version  uint64 // changes when what is being read from the disk may be out of date
}

func (p *past) find(number uint32) (chain.Outline, bool) {
	for _, o := range p.outlines {
		if o.Epoch == number {
			return o, true
		}
	}
	return chain.Outline{}, false
}

func (p *past) add(o chain.Outline) {
	at, found := slices.BinarySearchFunc(p.outlines, o.Epoch, func(o chain.Outline, number uint32) int { return int(o.Epoch) - int(number) })
	if found || len(o.Spans) > pastSpans {
		return
	}
	if p.outlines = slices.Insert(p.outlines, at, cloneOutline(o)); len(p.outlines) > pastEpochs {
		p.outlines = slices.Delete(p.outlines, 0, 1)
	}
}

// remove is for epochs that are about to change, or that the disk has damaged.
func (p *past) remove(epochs chain.Range) {
	p.outlines = slices.DeleteFunc(p.outlines, func(o chain.Outline) bool { return epochs.Has(o.Epoch) })
	p.version++
}

// peek returns what is held of an epoch, without putting it to use.
func (s *stream) peek(number uint32) (*epoch, error) {
	if e := s.recall(number); e != nil {
		return e, nil
	}
	s.spent(s.lookUpWork())
	return s.stored(number)
}

// glance is peek for a peer's question, which must not hold up the stream's
// writes: it gives up the lock while it reads the disk.
func (s *stream) glance(number uint32) (*epoch, error) {
	if e := s.recall(number); e != nil {
		return e, nil
	}
	version := s.past.version
	s.mu.Unlock()
	e, err := s.stored(number)
	s.mu.Lock()
	if s.past.version != version {
		return s.peek(number)
	} else if err == nil {
		s.past.add(e.outline)
	}
	return e, err
}

// load is peek for an epoch that will be used again.
func (s *stream) load(number uint32) (*epoch, error) {
	e, err := s.peek(number)
	if err == nil {
		s.past.remove(chain.Only(number))
		e.used, s.epochs[number] = s.uptime(), e
	}
	return e, err
}

// recall returns nil if only the disk knows.
func (s *stream) recall(number uint32) *epoch {
	if e := s.epochs[number]; e != nil {
		return e
	} else if number > s.last {
		return newEpoch(number)
	} else if o, ok := s.past.find(number); ok && number >= s.store.Floor(s.id) {
		return storedEpoch(o)
	}
	return nil
}

// stored returns what the disk has of an epoch. It needs no lock.
func (s *stream) stored(number uint32) (*epoch, error) {
	e := newEpoch(number)
	err := s.store.Outlines(s.id, chain.Only(number), func(o chain.Outline) error {
		e = storedEpoch(o)
		return nil
	})
	return e, err
}

func storedEpoch(o chain.Outline) *epoch {
	e := newEpoch(o.Epoch)
	e.outline.Received, e.outline.Spans, e.weighed = o.Received, append(e.span[:0], o.Spans...), notYet
	return e
}

// outline returns a copy of what is held of an epoch.
func (s *stream) outline(number uint32) (chain.Outline, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, err := s.glance(number)
	return cloneOutline(e.outline), err
}

package server

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// listStretches passes on what the files hold of every stream, some streams at a
// time (R24). The parts are small, so that a peer needs little memory to read them.
func (l *ledger) listStretches(each func(part *wire.Stretches, stretches int) error) error {
	var part wire.Stretches
	count := 0
	for _, id := range l.store.Streams("") {
		stretches, err := l.store.Stretches(id)
		if err != nil {
			return err
		}
		if len(stretches) == 0 {
			continue
		}
		part.Streams = append(part.Streams, wire.StreamStretches{Stream: id, Closed: l.store.Closed(id), Stretches: stretches})
		count += len(stretches)
		if count >= wire.MaxStreamsListed {
			if err := each(&part, count); err != nil {
				return err
			}
			part.Streams, count = part.Streams[:0], 0
		}
	}
	if count == 0 {
		return nil
	}
	return each(&part, count)
}

func (l *ledger) listOutlines(id chain.Stream, epochs chain.Range, each func(*wire.Listed) error) error {
	return l.store.Outlines(id, epochs, func(o chain.Outline) error { return each(&wire.Listed{Stream: id, Outline: o}) })
}

// listForPeer is listOutlines, but from memory where it can. It may include what
// is still on its way to the disk.
func (l *ledger) listForPeer(id chain.Stream, epochs chain.Range, each func(*wire.Listed) error) error {
	s := l.find(id)
	if s == nil || epochs.Last-epochs.First >= pastEpochs {
		return l.listOutlines(id, epochs, each)
	}
	for i := range epochs.Last - epochs.First + 1 {
		o, err := s.outline(epochs.First + i)
		if err == nil && len(o.Spans) > 0 {
			err = each(&wire.Listed{Stream: id, Outline: o})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// head returns the outline of a stream's highest epoch.
func (l *ledger) head(id chain.Stream) (chain.Outline, error) {
	s := l.find(id)
	if s == nil {
		return chain.Outline{}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == 0 || s.last < l.store.Floor(id) {
		return chain.Outline{}, nil
	}
	e, err := s.glance(s.last)
	return cloneOutline(e.outline), err
}

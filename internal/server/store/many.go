package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A Want is what Read would be asked of one stream.
type Want struct {
	Stream          chain.Stream
	Epochs, Indexes chain.Range
	Data            bool
	Tag             int // for the caller
}

// A ManyReader reads a little of each of many streams. Segments keep their streams in order,
// so it goes in that order too, and one long read serves many neighbours.
//
// It takes on only what the indexes show to be quick. So no stream can hold up the others,
// whatever a thief has made of it.
type ManyReader struct {
	Store *Store
	// Limit is the most bytes that are read for one want.
	Limit int64
	// Visit is called once for each want that is read. Calling read gives the want's blocks
	// just as Read would. An error ends the reading.
	Visit func(want Want, read func(each func(Block) error) error) error

	// Remote gets the wants that Local has passed over, because they need the remote store.
	Remote []Want
	// Left gets those that are too large, or have met with a failure. They are for Read.
	Left []Want
}

// A plan is the pieces that a want needs.
type plan struct {
	Want
	pieces []piece // sorted, and not yet tidied
	size   int64
}

// Local reads the wants that are on this machine's disk. It sorts them in place.
func (m *ManyReader) Local(wants []Want) error {
	slices.SortStableFunc(wants, func(a, b Want) int { return a.Stream.Compare(b.Stream) })
	return m.read(wants, false)
}

// FromRemote reads the wants in Remote. Once the reads for one group have taken longer
// than quickRemoteRead, or have failed, it leaves all the rest.
func (m *ManyReader) FromRemote() error {
	wants := m.Remote
	m.Remote = nil
	return m.read(wants, true)
}

func (m *ManyReader) read(wants []Want, mayBeRemote bool) error {
	fetched := hauls.take()
	defer fetched.release()
	for len(wants) > 0 {
		var group []plan
		group, wants = m.planGroup(wants, mayBeRemote)
		err := m.fetchGroup(fetched, group)
		if errors.Is(err, errRetired) {
			// Logs are rewritten all the time. The same is unlikely twice in a row.
			group = m.planAgain(group, mayBeRemote)
			err = m.fetchGroup(fetched, group)
		}
		if err != nil {
			m.leave(group)
			m.Left = append(m.Left, wants...)
			return nil
		}
		if err := m.giveGroup(fetched, group); err != nil {
			return err
		}
	}
	return nil
}

// planGroup plans the first wants, up to about readAhead bytes, and returns the others.
// On a slow disk it takes fewer, so that whoever waits for the blocks sees some soon.
func (m *ManyReader) planGroup(wants []Want, mayBeRemote bool) (group []plan, rest []Want) {
	var size int64
	began := time.Now()
	for len(wants) > 0 && size < readAhead && time.Since(began) < longestPlanning {
		p, isPlanned := m.plan(wants[0], mayBeRemote)
		wants = wants[1:]
		if isPlanned {
			group = append(group, p)
			size += p.size
		}
	}
	return group, wants
}

func (m *ManyReader) planAgain(stale []plan, mayBeRemote bool) (group []plan) {
	for _, old := range stale {
		p, isPlanned := m.plan(old.Want, mayBeRemote)
		if isPlanned {
			group = append(group, p)
		}
	}
	return group
}

// plan finds a want's pieces, or else adds the want to Remote or to Left.
func (m *ManyReader) plan(want Want, mayBeRemote bool) (p plan, isPlanned bool) {
	pieces, isFew, err := m.Store.fewPieces(want.Stream, want.Epochs, m.Limit)
	if errors.Is(err, errRetired) {
		pieces, isFew, err = m.Store.fewPieces(want.Stream, want.Epochs, m.Limit)
	}
	p = plan{Want: want, pieces: slices.DeleteFunc(pieces, want.passesOver)}
	isRemote := false
	for i := range p.pieces {
		p.size += p.pieces[i].Size
		isRemote = isRemote || p.pieces[i].file.remote
	}
	switch {
	case err != nil || !isFew || p.size > m.Limit:
		m.Left = append(m.Left, want)
	case isRemote && overlap(p.pieces):
		m.Left = append(m.Left, want) // tidying would ask the remote store for each piece by itself
	case isRemote && !mayBeRemote:
		m.Remote = append(m.Remote, want)
	default:
		return p, true
	}
	return plan{}, false
}

func (w Want) passesOver(p piece) bool {
	return !p.IsCheckpoint() && !p.Span.Indexes.Overlaps(w.Indexes)
}

// fewPieces returns a stream's pieces, untidied, unless that takes more than one look-up or
// more than limit bytes of indexes.
func (s *Store) fewPieces(name chain.Stream, epochs chain.Range, limit int64) (pieces []piece, isFew bool, err error) {
	epochs = intersect(epochs, s.unexpired(name))
	parts, isAll, err := s.parts(name, epochs, chaptersStep)
	if err != nil || !isAll {
		return nil, false, err
	}
	var indexBytes int64
	for i := range parts {
		if len(parts[i].Held(epochs)) > 0 {
			indexBytes += parts[i].index.Length
		}
	}
	if indexBytes > limit {
		return nil, false, nil
	}
	pieces, err = s.untidyPieces(name, parts, epochs)
	return pieces, true, err
}

// fetchGroup tidies the plans' pieces, and reads them all.
func (m *ManyReader) fetchGroup(into *haul, group []plan) error {
	var all []piece
	for i := range group {
		p := &group[i]
		tidied, err := m.Store.tidy(p.Stream, p.pieces)
		if err != nil {
			return err
		}
		p.pieces = slices.DeleteFunc(tidied, p.passesOver) // tidying splits runs
		all = append(all, p.pieces...)
	}
	ctx, cancel := context.WithTimeout(m.Store.ctx, quickRemoteRead)
	defer cancel()
	return m.Store.fetch(ctx, into, all)
}

func (m *ManyReader) giveGroup(fetched *haul, group []plan) error {
	d := decoder{store: m.Store, source: fetched.get}
	for _, p := range group {
		d.stream = p.Stream
		read := func(each func(Block) error) error { return d.give(p.pieces, p.Data, cap(fetched.buf), each) }
		if err := m.Visit(p.Want, read); err != nil {
			return err
		}
	}
	return nil
}

func (m *ManyReader) leave(group []plan) {
	for _, p := range group {
		m.Left = append(m.Left, p.Want)
	}
}

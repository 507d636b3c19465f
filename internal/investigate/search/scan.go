package search

import (
	"bytes"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A scanner takes one host's entries in order, and writes the hits with their context.
type scanner struct {
	*Search
	result *hostResult
	hits   *hitsFile
	room   *room

	life     uint32
	nextSeq  uint64
	before   []rebuild.Entry // not written, and copied in case a hit follows
	stillDue int             // how many entries after the last hit are yet to be written

	source       string
	wantedSource bool
}

// A room counts the bytes that all scanners keep.
type room struct{ taken atomic.Int64 }

func (r *room) take(data []byte) bool {
	if r.taken.Add(int64(len(data))) > contextRoom {
		r.giveBack(data)
		return false
	}
	return true
}

func (r *room) giveBack(data []byte) { r.taken.Add(-int64(len(data))) }

// beginAgain forgets all that has been taken, for a reading that brings it again.
func (s *scanner) beginAgain() {
	s.forgetContext()
	s.hits.discard()
	r := s.result
	r.Entries, r.Searched, r.Hits, r.MatchesApart, r.ContextLeftOut = 0, 0, 0, 0, 0
	r.Unread, r.UnreadHours, r.tangled = 0, 0, nil
	r.Seen, r.sending = span{}, span{}
}

func (s *scanner) take(e rebuild.Entry) error {
	if e.Life != s.life || e.Seq != s.nextSeq {
		s.forgetContext() // what lies beyond a hole is no neighbour
	}
	s.life, s.nextSeq = e.Life, e.Seq+1
	s.result.count(&e)
	if !s.isOfAWantedSource(&e) {
		return nil
	}
	s.result.Searched++
	s.result.noteSender(&e)

	answer := s.matcher.Look(e.Data)
	if answer == match.Unsure {
		s.result.addTangled(&e)
	}
	switch {
	case answer == match.Yes:
		return s.writeHit(&e)
	case s.stillDue > 0:
		s.stillDue--
		return s.write(&Hit{Entry: e, IsContext: true})
	case s.question.Context > 0:
		s.remember(e)
	}
	return nil
}

func (s *scanner) writeHit(e *rebuild.Entry) error {
	for _, neighbour := range s.before {
		if neighbour.Seq == 0 {
			s.result.ContextLeftOut++
			continue
		}
		if err := s.write(&Hit{Entry: neighbour, IsContext: true}); err != nil {
			return err
		}
	}
	s.result.Hits++
	s.forgetContext()
	s.stillDue = s.question.Context
	return s.write(&Hit{Entry: *e})
}

// write checks the receipts of a hit's epoch. Most epochs have no hit, and are spared that.
func (s *scanner) write(hit *Hit) error {
	hit.FindWitnessed()
	return s.hits.write(hit)
}

// remember keeps an entry in the place of the oldest. One that finds no room keeps its place, without its number.
func (s *scanner) remember(e rebuild.Entry) {
	if len(s.before) == s.question.Context {
		s.room.giveBack(s.before[0].Data)
		s.before[0] = rebuild.Entry{}
		s.before = s.before[1:]
	}
	if s.room.take(e.Data) {
		e.Data = bytes.Clone(e.Data)
	} else {
		e = rebuild.Entry{}
	}
	s.before = append(s.before, e)
}

func (s *scanner) forgetContext() {
	for i := range s.before {
		s.room.giveBack(s.before[i].Data)
	}
	s.before, s.stillDue = nil, 0
}

// takeApart counts the entries that the host's keys have signed, that are not valid, and that match.
func (s *scanner) takeApart(e rebuild.Entry, _ string) {
	if s.isOfAWantedSource(&e) && s.matcher.Matches(e.Data) {
		s.result.MatchesApart++
	}
}

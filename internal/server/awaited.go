package server

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// awaitsObject reports whether a missing object had something of a stream, from an epoch on, that
// repair has not brought back. The server's word about that stream must then not count (R18).
//
// Repair never brings back a batch that was not saved, so the peers are asked about the stream
// in the background. If many wait for that already, the next question about it will do. A peer's
// question sets nothing off, or two servers that await the same batch would ask each other for ever.
func (s *Server) awaitsObject(id chain.Stream, from uint32, isAskedByPeer bool) (bool, error) {
	awaited, err := s.firstAwaitedIn(id, chain.Range{First: from, Last: chain.Everything.Last}, isAskedByPeer)
	if awaited == nil || isAskedByPeer {
		return awaited != nil, err
	}
	select {
	case s.awaitedStreams <- id:
	default:
	}
	return true, nil
}

// firstAwaitedIn denies no accepted loss to a peer, which would take that for never saved and forget it.
func (s *Server) firstAwaitedIn(id chain.Stream, epochs chain.Range, isAskedByPeer bool) (*store.Awaited, error) {
	if isAskedByPeer {
		return s.store.FirstAwaitedIn(id, epochs)
	}
	return s.store.FirstUnexplainedIn(id, s.store.Shown(id, epochs))
}

// askAboutAwaited runs until the server stops.
func (s *Server) askAboutAwaited() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case id := <-s.awaitedStreams:
			s.stopAwaitingUnsaved(id)
		}
	}
}

// stopAwaitingUnsaved goes on until it meets something that may have been saved. It reports whether
// nothing of the stream is awaited any longer.
func (s *Server) stopAwaitingUnsaved(id chain.Stream) bool {
	for s.repairer.StateFor(id.Host) == chain.Ready {
		losses := s.store.Losses()
		awaited, err := s.store.FirstUnaccepted(id, 0)
		if awaited == nil || err != nil {
			return err == nil
		}
		wasNeverSaved := s.repairer.WasNeverSaved(s.ctx, id, awaited.Epoch, awaited.Indexes)
		if !wasNeverSaved || s.store.Losses() != losses {
			return false
		}
		s.log.Info("no longer awaiting what a missing object had, since it was never saved", "stream", id, "epoch", awaited.Epoch)
		s.store.StopAwaiting(awaited)
	}
	return false
}

// mayAwaitObject reports whether some stream may await an object. The server must then not count towards
// the margin (R24). Repair cannot show that, if the objects of seven servers are missing at once.
func (s *Server) mayAwaitObject() bool {
	if !s.store.LacksObjects() {
		return false
	}
	losses := s.nothingAwaitedAt.Load()
	return losses == nil || *losses != s.store.Losses()
}

// An awaitedList is what the missing objects had, for the peers' margins (R24). It covers all that is
// awaited for as long as the store's count of losses stays the same. It never changes.
type awaitedList struct {
	losses    uint64
	streams   []chain.Stream
	stretches map[chain.Stream][]chain.Stretch
}

func (l *awaitedList) stretchesOf(id chain.Stream) ([]chain.Stretch, error) {
	return l.stretches[id], nil
}

// renewAwaitedList makes the list unless it is up to date. After a failure, the next call begins again.
func (s *Server) renewAwaitedList() {
	list := &awaitedList{losses: s.store.Losses(), stretches: map[chain.Stream][]chain.Stretch{}}
	if old := s.awaitedList.Load(); old != nil && old.losses == list.losses {
		return
	}
	for _, id := range s.store.Streams("") {
		stretches, err := s.store.AwaitedStretches(id)
		if err != nil || s.ctx.Err() != nil || s.store.Losses() != list.losses {
			return
		}
		if len(stretches) > 0 {
			list.streams = append(list.streams, id)
			list.stretches[id] = stretches
		}
	}
	s.awaitedList.Store(list)
}

// An awaitedSearch goes through all streams, and stays at the first epoch that is awaited. What it has
// passed cannot come to be awaited without a new loss.
type awaitedSearch struct {
	losses  uint64         // the store's count when it began
	streams []chain.Stream // that are left
	epoch   uint32         // of the first of those

	nextAsking time.Time
	logged     chain.Stream // the last at which it has had to stay
}

// watchAwaited finds out when nothing is awaited any longer. It runs until the server stops, and
// does not search while the server is out of the margin anyway.
func (s *Server) watchAwaited() {
	tick := time.NewTicker(housekeepingEvery)
	defer tick.Stop()
	// The rest also comes before the first asking. After a start it is over before the probation is.
	search := awaitedSearch{nextAsking: time.Now().Add(s.config.AskAboutAwaitedEvery)}
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-tick.C:
		}
		if !s.mayAwaitObject() {
			continue
		}
		s.renewAwaitedList()
		if !s.repairer.IsLevel() {
			continue
		}
		losses := s.store.Losses()
		if search.losses != losses || len(search.streams) == 0 {
			search.losses, search.streams, search.epoch = losses, s.store.Streams(""), 0
		}
		if s.advance(&search) {
			s.nothingAwaitedAt.Store(&losses)
		}
	}
}

// advance takes a search as far as it can go, and reports whether that is to its end.
func (s *Server) advance(search *awaitedSearch) (hasEnded bool) {
	for len(search.streams) > 0 {
		id := search.streams[0]
		awaited, err := s.store.FirstUnaccepted(id, search.epoch)
		if err != nil || s.ctx.Err() != nil {
			return false
		}
		if awaited == nil {
			search.streams, search.epoch = search.streams[1:], 0
			continue
		}
		search.epoch = awaited.Epoch
		if time.Now().Before(search.nextAsking) {
			return false
		}
		if !s.stopAwaitingUnsaved(id) {
			if search.logged != id {
				search.logged = id
				s.log.Warn("a missing object had entries that may have been saved, and too few peers can supply them: check the disks and the remote store", "stream", id)
			}
			search.nextAsking = time.Now().Add(s.config.AskAboutAwaitedEvery)
			return false
		}
	}
	return true
}

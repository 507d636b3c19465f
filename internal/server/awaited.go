package server

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// awaitsObject reports whether a missing object had something of a stream, from an epoch on, that
// repair has not brought back. The server's word about that stream must then not count (R18).
//
// Repair never brings back a batch that was not saved, so the peers are asked about the stream
// in the background. If many wait for that already, the next question about it will do. A peer's
// question sets nothing off, or two servers that await the same batch would ask each other for ever.
func (s *Server) awaitsObject(id chain.Stream, from uint32, isAskedByPeer bool) (bool, error) {
	awaited, err := s.store.FirstAwaited(id, from)
	if awaited == nil || isAskedByPeer {
		return awaited != nil, err
	}
	select {
	case s.awaitedStreams <- id:
	default:
	}
	return true, nil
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

// stopAwaitingUnsaved goes on until it meets something that may have been saved.
func (s *Server) stopAwaitingUnsaved(id chain.Stream) {
	for s.repairer.StateFor(id.Host) == chain.Ready {
		losses := s.store.Losses()
		awaited, err := s.store.FirstAwaited(id, 0)
		if awaited == nil || err != nil {
			return
		}
		wasNeverSaved := s.repairer.WasNeverSaved(s.ctx, id, awaited.Epoch, awaited.Indexes)
		if !wasNeverSaved || s.store.Losses() != losses {
			return
		}
		s.log.Info("no longer awaiting what a missing object had, since it was never saved", "stream", id, "epoch", awaited.Epoch)
		s.store.StopAwaiting(awaited)
	}
}

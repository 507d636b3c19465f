package server

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// openAhead uses the time in which a server is starting, and may take no offer (R16), to get
// ready for the hosts that it had. Each costs a read of the disk and a key exchange, and a
// whole fleet's live shares are otherwise skipped until that is done.
//
// It changes nothing but memory, and ends once offers are taken, since they know better who is there.
func (s *Server) openAhead() {
	var workers errgroup.Group
	defer workers.Wait()
	workers.SetLimit(max(1, s.config.Limits.Cores/coresPerOpener))
	streams := s.store.Streams("")
	for i, stream := range streams {
		if s.ctx.Err() != nil || s.repairer.State() != chain.Starting {
			return
		}
		hasLaterLife := i+1 < len(streams) && streams[i+1].Host == stream.Host
		if hasLaterLife {
			continue
		}
		workers.Go(func() error {
			s.openNewest(stream)
			return nil
		})
	}
}

// openNewest loads a stream's newest epoch, and opens its checkpoint if the host may still be
// writing under it. If that fails, the host's own offer finds out why.
func (s *Server) openNewest(stream chain.Stream) {
	checkpoint := s.ledger.Verified(stream)
	if checkpoint == nil {
		return
	}
	age := s.config.Now().Sub(time.UnixMicro(checkpoint.Time))
	if age < usualEpochLength {
		s.ledger.Open(checkpoint, func() (seal.TicketSecret, error) { return s.verifyAndUnwrap(checkpoint) })
	}
}

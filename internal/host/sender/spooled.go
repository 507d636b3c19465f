package sender

import (
	"bytes"

	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A shareReader reads back the shares of offers that stay in the spool, as each server's turn comes.
// It has one batch in memory, however far the servers are apart. It is safe for concurrent use.
type shareReader struct {
	mu    gate.Lock
	item  *outbound.Item // the last that was read
	batch *chain.Batch
}

func (r *shareReader) read(s *Sender, it *outbound.Item, server int) (*wire.OfferedShare, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.item != it {
		r.batch.Return()
		r.item, r.batch = nil, nil
		batch, err := s.readBack(it)
		if err != nil {
			return nil, err
		}
		r.item, r.batch = it, batch
	}
	offered := new(wire.OfferedShare)
	offered.Set(r.batch, server)
	offered.Share.Data = bytes.Clone(offered.Share.Data)
	return offered, nil
}

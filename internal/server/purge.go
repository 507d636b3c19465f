package server

import (
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// setPolicy hands a new cluster file to the store, and carries out its purges (R27).
// Offers need no check of their own, since only a revoked life can be purged.
func (s *Server) setPolicy(previous, cluster *trust.Cluster) {
	if slices.Equal(previous.Purges, cluster.Purges) {
		s.store.SetPolicy(cluster)
		return
	}

	// A purged stream can look like one that stopped cleanly, and only the order tells
	// them apart. So no investigator may hear of the one without the other. They all
	// lose their connections before anything is hidden, and a new one begins with the
	// new cluster file.
	for _, v := range s.callers.all() {
		if v.grant != nil && v.told.Load() < cluster.Version {
			v.conn.Close()
		}
	}
	s.store.SetPolicy(cluster)

	for _, order := range cluster.Purges {
		if slices.Contains(previous.Purges, order) {
			continue
		}
		s.log.Warn("purging by order of the authority", "host", order.Host, "life", order.Life, "from_epoch", order.FromEpoch)
		if stream := s.ledger.find(chain.Stream{Host: order.Host, Life: order.Life}); stream != nil {
			stream.forgetPurged(order.FromEpoch)
		}
	}
}

// forgetPurged drops what memory says of the purged epochs.
func (s *stream) forgetPurged(from uint32) {
	if err := s.forget(chain.Range{First: from, Last: chain.Everything.Last}); err != nil {
		return // the server is stopping
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = s.store.Last(s.id)
	for number, e := range s.epochs {
		if number < from && len(e.outline.Spans) > 0 {
			s.last = max(s.last, number) // it may be on its way to the disk
		}
	}
}

// usage lists the streams that take the most room, for an operator who has to
// choose what to purge.
func (r *reply) usage() error {
	if r.visit.enrollment != nil {
		return refuse(wire.CodeDenied, "a host may not list hosts")
	}
	if err := r.hold(usageMemory * r.store.StreamCount()); err != nil {
		return err
	}
	if err := r.visit.account.BeginRead(r.visit.tab.ctx); err != nil {
		return err
	}
	defer r.visit.account.EndRead()
	sizes, err := r.store.Usage(func(bytes int) error { return r.charge(lookUp + bytes) })
	if err != nil {
		return err
	}
	r.unpaid += stretchCost * len(sizes)

	var usages []wire.Usage
	for stream, bytes := range sizes {
		if r.visit.maySee(stream.Host) {
			usages = append(usages, wire.Usage{Stream: stream, Bytes: uint64(bytes)})
		}
	}
	slices.SortFunc(usages, func(a, b wire.Usage) int { return cmp.Compare(b.Bytes, a.Bytes) })
	for _, usage := range usages[:min(len(usages), wire.MaxUsages)] {
		if err := r.send(&usage, 0); err != nil {
			return err
		}
	}
	return nil
}

func (r *reply) epochSizes(q *wire.AskEpochSizes) error {
	if err := r.allow(q.Stream.Host); err != nil {
		return err
	}
	return r.store.EpochSizes(q.Stream, chain.Everything, func(e store.EpochSize) error {
		return r.send(&wire.EpochSize{Epoch: e.Epoch, Received: e.Received, FirstSeq: e.FirstSeq, Bytes: uint64(e.Bytes)}, 0)
	})
}

package sender

import (
	"context"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A resendReader reads one route's resendings back from the spool, beside the goroutine that
// writes to the route. That may mean waiting for the disk, and live offers must not (R17).
type resendReader struct {
	link    *link
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	reading chan struct{} // has one element for each resending whose shares are in memory
	ready   chan readResending
}

type readResending struct {
	request outbound.Request
	shares  []wire.OfferedShare
}

func newResendReader(ctx context.Context, l *link) *resendReader {
	r := &resendReader{link: l, reading: make(chan struct{}, resendingsReadAtOnce), ready: make(chan readResending)}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r
}

// begin has a resending read and passed to r.ready. It never waits.
func (r *resendReader) begin(request outbound.Request) {
	r.running.Go(func() {
		r.reading <- struct{}{}
		defer func() { <-r.reading }()
		if r.ctx.Err() != nil {
			return
		}
		shares := r.readShares(&request)
		if len(shares) == 0 {
			r.link.takeResent(request.ID, true)
			return
		}
		select {
		case r.ready <- readResending{request: request, shares: shares}:
		case <-r.ctx.Done():
		}
	})
}

// readShares makes one server's shares of some saved batches again, as far as they can be read.
func (r *resendReader) readShares(request *outbound.Request) []wire.OfferedShare {
	s := r.link.sender
	shares := make([]wire.OfferedShare, 0, len(request.Items))
	for _, it := range request.Items {
		batch, err := s.readBack(it)
		if err != nil {
			s.Do(func(o *outbound.Outbox) { o.Unreadable(it) })
			continue
		}
		var share wire.OfferedShare
		share.Set(batch, request.Server)
		share.Share.Data = slices.Clone(share.Share.Data)
		batch.Return()
		shares = append(shares, share)
	}
	return shares
}

// close returns once nothing more is being read.
func (r *resendReader) close() {
	r.cancel()
	r.running.Wait()
}

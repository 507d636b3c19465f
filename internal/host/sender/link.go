package sender

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var errGivenUp = errors.New("it is no longer used")

// A link carries out one Route. It has what the two kinds of route have in common.
type link struct {
	sender *Sender
	route  *outbound.Route
	hangUp context.CancelCauseFunc
	wake   chan struct{}
	fanout *fanout.Fanout // nil unless the route is direct
	words  chain.WordVerifier

	// Each of these is only for the goroutine that takes that server's refusals.
	refusers [disperse.Servers]refuser
}

// A refuser is what is remembered of one server's refusals.
type refuser struct {
	ignoredUntil time.Time
	loggedAt     time.Time
}

// A carrier takes a route's requests. Only one goroutine calls it. An error ends the route.
type carrier interface {
	offer(request *outbound.Request, batch *chain.Batch) error // batch is nil for a checkpoint, and the carrier returns it
	ask(request *outbound.Request) error
	resend(request *outbound.Request, shares []wire.OfferedShare) error
	stopHost(host int)
	flush() error
}

// openLink starts the goroutines of a new route. The caller holds s.mu.
func (s *Sender) openLink(route *outbound.Route) {
	ctx, hangUp := context.WithCancelCause(s.running)
	l := &link{sender: s, route: route, hangUp: hangUp, wake: make(chan struct{}, 1)}
	s.links[route] = l
	if route.IsDirect() {
		direct := newDirectLink(l)
		s.tasks.Go(func() { direct.run(ctx) })
	} else {
		relay := &relayLink{link: l}
		s.tasks.Go(func() { relay.run(ctx) })
	}
}

func (l *link) wakeUp() {
	select {
	case l.wake <- struct{}{}:
	default: // it has been woken already
	}
}

// pump gives the carrier what the Outbox has for the route, until ctx ends.
func (l *link) pump(ctx context.Context, to carrier) error {
	reader := newResendReader(ctx, l)
	defer reader.close()
	var round outbound.Round
	for ctx.Err() == nil {
		l.sender.Do(func(o *outbound.Outbox) { round = o.NextRequests(l.route, round.Requests, time.Now()) })
		for _, host := range round.StoppedHosts {
			to.stopHost(host)
		}
		var err error
		if len(round.Requests) > 0 {
			err = l.handAll(round.Requests, to, reader)
		} else {
			select {
			case <-l.wake:
				continue
			case <-ctx.Done():
				continue
			case ready := <-reader.ready:
				err = to.resend(&ready.request, ready.shares)
			}
		}
		if err != nil {
			return err
		}
		// A relay that reads nothing makes the flush wait. It must keep no shares in memory by that.
		clear(round.Requests)
		err = to.flush()
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *link) handAll(requests []outbound.Request, to carrier, reader *resendReader) error {
	for i := range requests {
		request := &requests[i]
		var err error
		switch request.Kind {
		case outbound.Question:
			err = to.ask(request)
		case outbound.Resend:
			reader.begin(*request)
		default:
			err = l.offer(request, to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *link) offer(request *outbound.Request, to carrier) error {
	if request.StaysInSpool {
		request.Shares.Return()
		return to.offer(request, &chain.Batch{SignedHeader: request.Item.Header})
	}
	if request.Item.IsCheckpoint() || request.Shares != nil {
		return to.offer(request, request.Shares)
	}
	batch, err := l.sender.readBack(request.Item)
	if err != nil {
		l.withdraw(request, err)
		return nil
	}
	return to.offer(request, batch)
}

// withdraw gives up on an offer whose batch cannot be read back.
func (l *link) withdraw(request *outbound.Request, cause error) {
	var isAwaited bool
	l.sender.Do(func(o *outbound.Outbox) { isAwaited = o.Withdrawn(l.route, request.ID, time.Now()) })
	if isAwaited {
		l.sender.config.Hosts.Unreadable(request.Item, cause)
	}
}

// frames has the memory in which records are read.
var frames = sync.Pool{New: func() any { return new([]byte) }}

// readBack makes a spooled batch's shares again. The caller holds the result.
func (s *Sender) readBack(it *outbound.Item) (*chain.Batch, error) {
	frame := frames.Get().(*[]byte)
	defer frames.Put(frame)
	*frame = slices.Grow(*frame, int(it.Place.Size))
	record, err := s.config.Hosts.ReadSpool(*frame, it.Place)
	if err != nil {
		return nil, err
	}
	if record.Header.Fingerprint != it.Header.Fingerprint {
		return nil, spool.ErrDamaged
	}
	return chain.RestoreBatch(record.Header, &record.Tickets, record.Ciphertext, &record.Leaves), nil
}

// requested returns the open request that an answer names. That changes nothing, so it needs none of Do's review.
func (l *link) requested(id uint64) (request outbound.Request, isOpen bool) {
	l.sender.mu.Lock()
	defer l.sender.mu.Unlock()
	return l.sender.outbox.Requested(l.route, id)
}

func (l *link) takeFailed(id uint64) (wasOpen bool) {
	l.sender.Do(func(o *outbound.Outbox) { wasOpen = o.Failed(l.route, id, time.Now()) })
	return wasOpen
}

func (l *link) takeResent(id uint64, tookAll bool) (wasOpen bool) {
	l.sender.Do(func(o *outbound.Outbox) { wasOpen = o.Resent(l.route, id, tookAll, time.Now()) })
	return wasOpen
}

func (l *link) takeReturn(server int) {
	l.sender.Do(func(o *outbound.Outbox) { o.ServerReturned(server, time.Now()) })
}

// takeWords passes on the words that verify. Another is a lying server's, or a lying relay's,
// and either way it is as if that server had said nothing.
func (l *link) takeWords(id uint64, words []chain.Word) (wasOpen bool) {
	request, isOpen := l.requested(id)
	if !isOpen || request.Kind != outbound.Question {
		return false
	}
	cluster := l.sender.cluster()
	words = slices.DeleteFunc(words, func(word chain.Word) bool { return !l.words.Verify(&word, cluster) })
	l.sender.Do(func(o *outbound.Outbox) { o.Held(l.route, id, words, time.Now()) })
	return true
}

// takeRefusal acts on what a refusal proves by itself: a rival, a cut or a word (R29).
//
// A liar can show a false proof with every refusal. So after each that was examined, the server's
// next ones are passed over for many times as long (R26). An honest server will show its proof again.
func (l *link) takeRefusal(server int, refusal *wire.Refusal, request *outbound.Request) {
	s := l.sender
	from := &l.refusers[server]
	began := time.Now()
	if began.Before(from.ignoredUntil) {
		return
	}
	switch {
	case refusal.Reason.Code == wire.CodeRival && request.Kind == outbound.Offer:
		s.config.Hosts.ShownRival(request.Item, &refusal.Rival)
	case refusal.Reason.Code == wire.CodeExpired && refusal.Cut != nil:
		giveUp := s.config.Hosts.ShownCut(request.Host, refusal.Cut)
		if giveUp {
			s.Do(func(o *outbound.Outbox) { o.Cut(request.Host, refusal.Cut, time.Now()) })
		}
	case refusal.Word != nil:
		word := refusal.Word
		isAboutIt := word.Kind == chain.WordOverAllowance && word.Checkpoint == request.Checkpoint.Hash
		if isAboutIt && word.Verify(s.cluster()) {
			s.Do(func(o *outbound.Outbox) { o.OverAllowance(request.Host, word, time.Now()) })
		}
	default:
		return
	}
	now := time.Now()
	from.ignoredUntil = now.Add(min(proofRest*now.Sub(began), longestProofRest))
}

// logRefusal tells the operator now and then: a server's full disk may be why nothing is saved.
func (l *link) logRefusal(server int, refusal *wire.Refusal, request *outbound.Request) {
	from := &l.refusers[server]
	if request.Kind != outbound.Offer || time.Since(from.loggedAt) < complainEvery {
		return
	}
	from.loggedAt = time.Now()
	log := l.sender.config.Log
	if !l.route.IsDirect() {
		log = log.With("says_relay", l.route.Relay.Name)
	}
	log.Warn("a server refuses an offer", "server", server, "host", l.sender.config.Hosts.Enrollment(request.Host).Host,
		"epoch", request.Checkpoint.Epoch, "batch", request.Item.Header.Index, "reason", refusal.Reason.Text)
}

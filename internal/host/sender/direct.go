package sender

import (
	"context"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A directLink is the route without a relay. It is the Carrier of a Fanout, and the Owner of
// a stream in it for each host.
type directLink struct {
	link   *link
	shares shareReader

	hosts []directHost // only for the goroutine that pumps

	// The host whose credentials are presented to each server. Each is only for the goroutine
	// that dials that server.
	speakers, nextSpeakers [disperse.Servers]int
}

type directHost struct {
	stream     *fanout.Stream
	checkpoint *fanout.Checkpoint // the last that was used
}

func newDirectLink(l *link) *directLink {
	config := &l.sender.config
	d := &directLink{link: l, hosts: make([]directHost, config.HostCount)}
	own := fanout.Config{Carrier: d, Machine: config.Machine, Log: config.Log, DialSpread: l.route.DialSpread}
	own.OnReturned = l.takeReturn
	own.OnQuorum = func() { l.sender.Do(func(o *outbound.Outbox) { o.Connected(l.route) }) }
	if config.OnChecked != nil {
		own.OnChecked = func(server int, frame []byte, hashes []chain.Hash) { config.OnChecked("", server, frame, hashes) }
	}
	l.fanout = fanout.New(own)
	return d
}

func (d *directLink) run(ctx context.Context) {
	for host := range d.hosts {
		d.hosts[host].stream = d.link.fanout.Open(d)
	}
	var connections sync.WaitGroup
	connections.Go(func() { d.link.fanout.Run(ctx) })
	d.link.pump(ctx, d) // a Fanout takes every request, so there is no error
	connections.Wait()
}

// streamFor returns the stream that a request goes on, and its checkpoint in the Fanout's form.
func (d *directLink) streamFor(request *outbound.Request) (*fanout.Stream, *fanout.Checkpoint) {
	host := &d.hosts[request.Host]
	if host.checkpoint == nil || host.checkpoint.Hash != request.Checkpoint.Hash {
		host.checkpoint = &fanout.Checkpoint{Hash: request.Checkpoint.Hash, Marked: request.Checkpoint.Marked, Encoded: request.Checkpoint.Encoded}
		hosts, index := d.link.sender.config.Hosts, request.Host
		host.checkpoint.Enrollment = func() *trust.Enrollment { return hosts.Enrollment(index) }
	}
	return host.stream, host.checkpoint
}

func (d *directLink) offer(request *outbound.Request, batch *chain.Batch) error {
	stream, checkpoint := d.streamFor(request)
	offer := fanout.Offer{Checkpoint: checkpoint, Batch: batch, Urgent: request.Item.Urgent}
	if batch != nil {
		offer.Loan = batch
	}
	if request.StaysInSpool {
		spooled := &outbound.Request{ID: request.ID, Item: request.Item}
		offer.ReadShare = func(server int) (*wire.OfferedShare, error) {
			share, err := d.shares.read(d.link.sender, spooled.Item, server)
			if err != nil {
				d.link.withdraw(spooled, err)
			}
			return share, err
		}
	}
	stream.Offer(request.ID, offer)
	return nil
}

func (d *directLink) ask(request *outbound.Request) error {
	stream, checkpoint := d.streamFor(request)
	stream.AskHeld(request.ID, checkpoint, request.Servers, chain.WordNonce{})
	return nil
}

func (d *directLink) resend(request *outbound.Request, shares []wire.OfferedShare) error {
	stream, checkpoint := d.streamFor(request)
	stream.Resend(request.ID, checkpoint, request.Server, shares)
	return nil
}

func (d *directLink) stopHost(host int) { d.hosts[host].stream.Close() }
func (d *directLink) flush() error      { return nil }

func (d *directLink) Known() trust.Known           { return d.link.sender.config.Hosts.Known() }
func (d *directLink) Adopt(cluster *trust.Cluster) { d.link.sender.config.Hosts.Adopt(cluster) }

// Credentials presents another host with each call, so that one which is revoked or put off cannot cut off the others.
func (d *directLink) Credentials(server int) *wire.Credentials {
	s := d.link.sender
	s.Do(func(o *outbound.Outbox) { d.speakers[server] = o.NextRunning(d.nextSpeakers[server]) })
	d.nextSpeakers[server] = d.speakers[server] + 1
	return s.config.Hosts.Credentials(d.speakers[server])
}

func (d *directLink) Denied(server int, reason *wire.Error) {
	d.deny(server, d.speakers[server], *reason)
}

// deny notes that a server refuses a host's identity, and tells the host once four do. A denial
// is not signed, so it counts only on this route, where TLS shows which server it is from (R29).
func (d *directLink) deny(server, host int, reason wire.Error) {
	s := d.link.sender
	var believed bool
	s.Do(func(o *outbound.Outbox) { believed = o.Denied(server, host) })
	if believed {
		s.config.Hosts.Denied(host, &reason)
	}
}

// countRival notes that a server refuses an item for a rival, and tells the host once four do.
// Like a denial, that counts only on this route.
func (d *directLink) countRival(server int, refused *outbound.Item) {
	s := d.link.sender
	var believed bool
	s.Do(func(o *outbound.Outbox) { believed = o.RefusedAsRival(server, refused) })
	if believed {
		s.config.Hosts.RefusedAsRival(refused)
	}
}

func (d *directLink) Saved(id uint64, receipts []quorum.Receipt) {
	var err error
	d.link.sender.Do(func(o *outbound.Outbox) { err = o.Saved(d.link.route, id, receipts, time.Now()) })
	if err != nil {
		// The Fanout counts by the same rule. Should the two ever differ, the item is offered again.
		d.link.sender.config.Log.Error("the receipts for an offer do not save it", "error", err)
		d.Failed(id)
	}
}

func (d *directLink) Failed(id uint64)                   { d.link.takeFailed(id) }
func (d *directLink) Held(id uint64, words []chain.Word) { d.link.takeWords(id, words) }
func (d *directLink) Resent(id uint64, tookAll bool)     { d.link.takeResent(id, tookAll) }

func (d *directLink) Refused(server int, refusal *wire.Refusal) {
	request, isOpen := d.link.requested(refusal.ID)
	if !isOpen {
		return
	}
	if refusal.Reason.Code == wire.CodeDenied {
		d.deny(server, request.Host, refusal.Reason)
	}
	d.link.takeRefusal(server, refusal, &request)
	if refusal.Reason.Code == wire.CodeRival && request.Kind == outbound.Offer {
		d.countRival(server, request.Item)
	}
	d.link.logRefusal(server, refusal, &request)
}

package sender

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// presenting notes whose credentials are asked for.
type presenting struct {
	Hosts
	presented []int
}

func (p *presenting) Credentials(host int) *wire.Credentials {
	p.presented = append(p.presented, host)
	return nil
}

func TestEachCallToAServerPresentsAnotherHost(t *testing.T) {
	hosts := new(presenting)
	d := &directLink{link: &link{sender: New(Config{Hosts: hosts, HostCount: 3})}}
	for range 4 {
		d.Credentials(0)
	}
	if !slices.Equal(hosts.presented, []int{0, 1, 2, 0}) {
		t.Errorf("the calls presented the hosts %v", hosts.presented)
	}
}

func TestAnOfferThatIsCalledSavedWithTooFewReceiptsIsMadeAgain(t *testing.T) {
	s := New(Config{HostCount: 2, Log: slog.New(slog.DiscardHandler)})
	box, now := s.outbox, time.Now()
	box.RelaysListed(nil, now)
	route := box.Review(now).Opened[0]
	box.Connected(route)
	box.Resumed(0, 1)
	it := &outbound.Item{Checkpoint: &outbound.Checkpoint{Epoch: 1}, Made: now}
	box.Spooled(it, nil, outbound.Pace{}, now)
	offer := box.NextRequests(route, nil, now).Requests[0]

	d := &directLink{link: &link{sender: s, route: route}}
	d.Saved(offer.ID, nil)

	later := time.Now().Add(5 * time.Second)
	box.Review(later)
	if again := box.NextRequests(route, nil, later).Requests; len(again) != 1 || again[0].Item != it {
		t.Errorf("the next requests are %+v", again)
	}
}

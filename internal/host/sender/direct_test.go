package sender

import (
	"slices"
	"testing"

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

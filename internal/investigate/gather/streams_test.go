package gather

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A host that four servers list is taken on their word. Any other has to be shown, so three
// liars can neither invent a host, nor hide one that a single honest server lists.
func TestHostsAreNamedOnTheWordOfFourOrElseShown(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	const common, rare, invented = "web-1", "web-2", "web-ghost"
	var askedToShow sync.Map
	lists := func(names ...string) conduct {
		return func(c *call) error {
			if part, isPart := c.question.(wire.Part); isPart {
				askedToShow.Store(part.About(), true)
				if c.stream = hosts.streams[part.About()]; c.stream == nil {
					return nil
				}
				return honest(c)
			}
			var answers []wire.Message
			for _, name := range names {
				outline := chain.Outline{Epoch: 1, Spans: []chain.Span{hosts.streams[common].epochs[0].Span()}}
				answers = append(answers, &wire.Listed{Stream: chain.Stream{Host: name, Life: 1}, Outline: outline})
			}
			return c.send(append(answers, &wire.Mark{State: chain.Ready, ClusterDigest: c.World.Cluster.Digest()})...)
		}
	}
	client := hosts.streams[common].newTrial(group{3, lists(invented)}, group{1, lists(common, rare)}, group{6, lists(common)})

	synctest.Test(t, func(t *testing.T) {
		g := New(client, patience)
		defer g.Close()
		names, heard, err := g.ListHosts(t.Context(), func(string) bool { return true })
		if err != nil || heard != disperse.Quorum || !slices.Equal(names, []string{common, rare}) {
			t.Errorf("%v, on the word of %d servers: %v", names, heard, err)
		}
	})
	if _, wasAsked := askedToShow.Load(common); wasAsked {
		t.Errorf("%s had to be shown, although seven servers list it", common)
	}
}

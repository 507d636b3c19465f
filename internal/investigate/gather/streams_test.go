package gather

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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
	lists := func(names ...string) conduct { return listsHosts(&askedToShow, names...) }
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

// listsHosts lists some hosts, and shows those of them that exist.
func listsHosts(askedToShow *sync.Map, names ...string) conduct {
	hosts := smallHosts()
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
			outline := chain.Outline{Epoch: 1, Spans: []chain.Span{hosts.streams["web-1"].epochs[0].Span()}}
			answers = append(answers, &wire.Listed{Stream: chain.Stream{Host: name, Life: 1}, Outline: outline})
		}
		return c.send(append(answers, &wire.Mark{State: chain.Ready, ClusterDigest: c.World.Cluster.Digest()})...)
	}
}

// Promises 27 and 28. Seven servers have lost a host, and so finish before the three that hold it.
func TestAHostThatSevenHaveLostIsStillListed(t *testing.T) {
	t.Parallel()
	const common, lost = "web-1", "web-2"
	all := func(string) bool { return true }
	holder := listsHosts(new(sync.Map), common, lost)
	for name, others := range map[string][]group{
		"near":                        {{3, after(2*time.Millisecond, holder)}},
		"distant, beside silent ones": {{1, after(240*time.Millisecond, holder)}, {2, silent}},
	} {
		losers := group{7, after(time.Millisecond, listsHosts(new(sync.Map), common))}
		client := smallHosts().streams[common].newTrial(append(others, losers)...)
		synctest.Test(t, func(t *testing.T) {
			g := New(client, patience)
			defer g.Close()
			began := time.Now()
			names, _, err := g.ListHosts(t.Context(), all)
			if err != nil || !slices.Contains(names, lost) || time.Since(began) > 2*time.Second {
				t.Errorf("%s: the hosts are %v after %v: %v", name, names, time.Since(began), err)
			}
			if ends, _, err := g.ListStreams(t.Context(), all); err != nil || len(ends) != 2 {
				t.Errorf("%s: %d of 2 streams: %v", name, len(ends), err)
			}
		})
	}
}

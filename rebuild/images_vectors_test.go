package rebuild

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

const imagesVectors = "../testdata/images.json"

// R1.
func TestTheVectorsOfImages(t *testing.T) {
	fresh := vectorsOfImages(t)
	if *updateVectors {
		writeVectors(t, imagesVectors, fresh)
	}
	checkVectors(t, imagesVectors)
}

func vectorsOfImages(t *testing.T) (vectors []absenceVector) {
	s := host(t).begin().batch(2, chain.Stop)
	genuine := s.run(t, chain.Whole, nil).evidence.Bytes()
	world := s.World
	grant := trust.GrantForImages(world.Cluster, trust.PublicKey(s.key))
	signed := func(g *trust.Grant, servers ...int) (signatures []trust.ImageSignature) {
		for _, server := range servers {
			signatures = append(signatures, g.SignForImages(server, world.Servers[server].Link()))
		}
		return signatures
	}
	by := func(g *trust.Grant, signatures []trust.ImageSignature) func(*verdict.Parameters) {
		return func(p *verdict.Parameters) { p.Grant, p.ImageSignatures = g, signatures }
	}
	inAnothersName := signed(grant, 1, 4, 5, 5)
	inAnothersName[3].Server = 9
	otherKey := trust.GrantForImages(world.Cluster, trust.Key{1})
	otherHolder := trust.GrantForImages(world.Cluster, grant.Link)
	otherHolder.Holder = s.grant.Holder
	otherHosts := trust.GrantForImages(world.Cluster, grant.Link)
	otherHosts.Hosts = []string{"db-*"}
	afterRekeying := func(p *verdict.Parameters) {
		by(grant, signed(grant, 1, 4, 5, 9))(p)
		p.Cluster = rekeyed(t, world).Cluster
	}

	for _, c := range []struct {
		name, expect string
		change       func(*verdict.Parameters)
	}{
		{"four servers", "ok", by(grant, signed(grant, 1, 4, 5, 9))},
		{"ten servers", "ok", by(grant, signed(grant, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9))},
		{"three servers", "malformed", by(grant, signed(grant, 1, 4, 5))},
		{"no server", "malformed", by(grant, nil)},
		{"one server twice", "malformed", by(grant, signed(grant, 1, 4, 5, 5))},
		{"servers out of order", "malformed", by(grant, signed(grant, 4, 1, 5, 9))},
		{"one server in another's name", "malformed", by(grant, inAnothersName)},
		{"signatures on the grant of another key", "malformed", by(grant, signed(otherKey, 1, 4, 5, 9))},
		{"an investigator's name", "malformed", by(otherHolder, signed(otherHolder, 1, 4, 5, 9))},
		{"a grant for other hosts", "malformed", by(otherHosts, signed(otherHosts, 1, 4, 5, 9))},
		{"keys that the bundle's own file has replaced", "malformed", afterRekeying},
	} {
		all := records(t, genuine)
		params, err := parseParameters(world.Cluster, all[0].body)
		check(t, err)
		c.change(&params)
		all[0].body = appendParameters(nil, &params)
		v := vectorOf(t, c.name, s.forge(t, all))
		if v.Expect != c.expect {
			t.Errorf("%s: got %s, want %s", c.name, v.Expect, c.expect)
		}
		vectors = append(vectors, v)
	}
	return vectors
}

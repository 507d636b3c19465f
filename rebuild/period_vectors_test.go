package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const periodVectors = "../testdata/periods.json"

// R40.
func TestTheVectorsOfGrantsForAPeriod(t *testing.T) {
	s := host(t).begin().batch(2, chain.Stop)
	genuine := s.run(t, chain.Whole, nil).evidence.Bytes()
	since, until := time.Unix(1, 0), s.grant.NotAfter.Add(-time.Minute)
	var fresh []absenceVector
	for _, c := range []struct {
		name, expect   string
		signed, stated trust.Narrowing
	}{
		{"an end", "ok", trust.Narrowing{Until: until}, trust.Narrowing{Until: until}},
		{"a beginning and an end", "ok", trust.Narrowing{Since: since, Until: until}, trust.Narrowing{Since: since, Until: until}},
		{"a later end than was signed", "malformed", trust.Narrowing{Until: until}, trust.Narrowing{Until: until.Add(time.Second)}},
		{"an end that was taken away", "malformed", trust.Narrowing{Since: since, Until: until}, trust.Narrowing{Since: since}},
	} {
		grant := *s.grant
		grant.Narrowing = c.signed
		check(t, grant.Sign(s.World.Cluster, s.World.Authority))
		grant.Narrowing = c.stated
		all := records(t, genuine)
		params, err := parseParameters(s.World.Cluster, all[0].body)
		check(t, err)
		params.Grant = &grant
		all[0].body = appendParameters(nil, &params)
		v := vectorOf(t, c.name, s.forge(t, all))
		if v.Expect != c.expect {
			t.Errorf("%s: got %s, want %s", c.name, v.Expect, c.expect)
		}
		fresh = append(fresh, v)
	}
	if *updateVectors {
		writeVectors(t, periodVectors, fresh)
	}
	checkVectors(t, periodVectors)
}

package operate

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Seven servers have a new hold. Three of them lie, three are down, and the seventh has come back
// with an old disk. It and the three that never got the hold would make seven with the liars.
func TestOnlyReadyServersRuleOutANewHold(t *testing.T) {
	cluster := fixture.New().Cluster
	for states, mayPublish := range map[string]bool{
		"rrrrrrrrrr": true,
		"rrrrrrr---": true,
		"rrrrrrrcsc": true,
		"rrrrrub---": true, // to lack some entries is not to lack a cluster file
		"rrrrrr----": false,
		"rrrrrrs---": false,
		"rrrrrrc---": false,
	} {
		answers := answersOf(states)
		for i := range answers {
			answers[i].ClusterDigest = cluster.Digest()
		}
		err := checkCutsAreCurrent(cluster.Digest(), trust.Known{Own: cluster}, answers)
		if (err == nil) != mayPublish {
			t.Errorf("%s: %v", states, err)
		}
	}
}

// A server may get a new file after it has welcomed the command, and before it gives its status.
func TestAServerThatNamesAnUnseenFileRulesOutNoHold(t *testing.T) {
	cluster := fixture.New().Cluster
	answers := answersOf("rrrrrrr---")
	for i := range answers {
		answers[i].ClusterDigest = cluster.Digest()
	}
	answers[6].ClusterDigest[0]++
	if checkCutsAreCurrent(cluster.Digest(), trust.Known{Own: cluster}, answers) == nil {
		t.Error("the cuts would be published")
	}
}

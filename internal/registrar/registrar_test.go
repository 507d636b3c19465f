package registrar

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The life began between two revocations of its host, so its terms are not those that the file gives today.
func TestTheKeysOfALifeThatIsCutWholeAreNotSignedAgain(t *testing.T) {
	entry := trust.Registrar{Key: trust.Key{9}, Hosts: []string{"web-*"}}
	cluster := &trust.Cluster{
		Version:     3,
		Registrars:  []trust.Registrar{entry},
		Revocations: []trust.Revocation{{ID: "first", Since: 3, Hosts: []string{"web-1"}}},
	}
	request := identity.Request{Name: "web-1", Root: trust.Key{1}, Link: trust.Key{2}}
	enrollment := trust.Enrollment{
		Cluster: cluster.ID(), Host: "web-1", Life: 2, Root: request.Root, Link: request.Link,
		Registrar: entry.ID(), TimesRevoked: 1, OrdersDigest: cluster.OrdersDigest("web-1"), NeededVersion: 2,
	}
	cluster.Version = 9
	cluster.Revocations = append(cluster.Revocations, trust.Revocation{ID: "second", Since: 7, Hosts: []string{"web-1"}})
	lives := []*life{{stream: chain.Stream{Host: "web-1", Life: 2}, enrollment: enrollment.Digest(), isCutWhole: true}}

	if checkNoDeletedLifeHadKeys(cluster, request, lives) == nil {
		t.Error("the old keys are taken for new ones")
	}
	request.Root, request.Link = trust.Key{3}, trust.Key{4}
	if err := checkNoDeletedLifeHadKeys(cluster, request, lives); err != nil {
		t.Error(err)
	}
}

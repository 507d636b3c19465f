package authority

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// fill has an amendment add ever fewer items of some 260 bytes, until there is no room for one.
func fill(t *testing.T, amend func(count int) error) {
	for count := breachReserve / 256; count > 0; count /= 4 {
		var err error
		for err == nil {
			err = amend(count)
		}
		if !errors.Is(err, errNoRoom) {
			t.Fatal(err)
		}
	}
}

func longNames(count int) (names []string) {
	for range count {
		names = append(names, fmt.Sprintf("%s%0220d", rand.Text(), 0))
	}
	return names
}

// withNoRoomForNames returns an authority whose file has little more than its reserve left.
func withNoRoomForNames(t *testing.T) *Authority {
	a := newAuthority(t, faultfs.New())
	const bytesForEach = 258
	names := longNames((trust.MaxClusterSize - breachReserve - 8<<10) / bytesForEach)
	_, err := a.RevokeHosts(HostRevocation{Hosts: names, Forgotten: true})
	must(t, err)
	return a
}

// The authority advises to revoke hosts by their keys once their names no longer fit.
func TestRevokedKeysLeaveRoomToAnswerABreach(t *testing.T) {
	t.Parallel()
	a := withNoRoomForNames(t)
	fill(t, func(count int) error {
		keys := make([]trust.Key, 3*count)
		for i := range keys {
			rand.Read(keys[i][:])
		}
		_, err := a.Revoke(keys...)
		return err
	})

	_, err := a.Rekey(3, serverRequests()[3].Request)
	must(t, err)
	_, err = a.Move(3, "clean.example.org:7400", "")
	must(t, err)
	_, err = a.Hold(trust.Hold{Name: "case", Hosts: "*"})
	must(t, err)
	_, err = a.RevokeInvestigators([]string{"alice"}, true)
	must(t, err)
	_, err = a.RevokeHosts(HostRevocation{Hosts: []string{trust.EveryHost}})
	must(t, err)
}

func TestABreachCanBeAnsweredHoweverManyCameBefore(t *testing.T) {
	t.Parallel()
	a := withNoRoomForNames(t)
	fill(t, func(count int) error {
		_, err := a.RevokeInvestigators(longNames(count), true)
		return err
	})
	knownbug.Expect(t, "the answers to breaches use up the cluster file's last room", func(t testing.TB) {
		for _, server := range []int{3, 4} {
			_, err := a.Rekey(server, serverRequests()[server].Request)
			must(t, err)
		}
	})
}

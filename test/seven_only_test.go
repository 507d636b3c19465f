//go:build slow

package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/badrelay"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Promise 42. The relays deliver only to servers 0 to 6. The other three get each batch by repair or
// resending, and by then lack newer ones. They must be ready all the same, and must own up to that.
func TestServersThatRelaysLeaveOutAreReadyAndSayWhatTheyLack(t *testing.T) {
	playRelaysThatDeliverToSeven(t, nil, func(server, unsettled int) bool { return server != 9 || unsettled > 0 })
}

// These liars help to save nothing, so the hosts leave the relays.
func TestRelaysThatDeliverToSevenCannotKeepTheOthersUnsettled(t *testing.T) {
	playRelaysThatDeliverToSeven(t, []int{0, 1, 2}, isSettled)
}

// Promise 42. Nobody lies, so the hosts keep their relays. The looks begin once the servers' first probation is over.
// Repair races with the hosts, so a run can miss the bug.
func TestServersThatRelaysLeaveOutSettleSoonUnderLoad(t *testing.T) {
	behindRelaysThatDeliverToSeven(t, nil, func(c *cluster.Cluster) {
		must(t, awaitHonest(t, c, 3*time.Minute, func(_, _ int) bool { return true }))
		const looks = 20
		unsettled := 0
		for range looks {
			if awaitHonest(t, c, 0, isSettled) != nil {
				unsettled++
			}
			time.Sleep(time.Second)
		}
		knownbug.ExpectAtTimes(t, "relays that deliver to seven servers keep the other three unsettled under load", func(t testing.TB) {
			if unsettled > looks/2 {
				t.Errorf("some server was unsettled in %d of %d looks", unsettled, looks)
			}
		})
	})
}

func isSettled(_, unsettled int) bool { return unsettled == 0 }

func playRelaysThatDeliverToSeven(t *testing.T, liars []int, isRightUnderLoad func(server, unsettled int) bool) {
	behindRelaysThatDeliverToSeven(t, liars, func(c *cluster.Cluster) { must(t, awaitHonest(t, c, 3*time.Minute, isRightUnderLoad)) })
}

func behindRelaysThatDeliverToSeven(t *testing.T, liars []int, underLoad func(*cluster.Cluster)) {
	t.Parallel()
	var names []string
	for n := range 20 {
		names = append(names, fmt.Sprint("web-", n))
	}
	c := labtest.Create(t, names...)
	_, err := c.EnsureRelays(2)
	must(t, err)
	must(t, c.Up(t.Context()))
	must(t, c.StartHostile(t.Context(), "mixed", liars...))
	must(t, c.StartRelays(t.Context(), badrelay.Seven, 0, 1))

	load, endLoad := context.WithCancel(t.Context())
	var writers errgroup.Group
	defer writers.Wait()
	defer endLoad()
	for _, name := range names {
		e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host(name)}})
		must(t, err)
		writers.Go(func() error { return writeUntilDone(load, e) })
	}
	must(t, cluster.Sleep(t.Context(), 3*time.Second))

	underLoad(c)
	endLoad()
	must(t, writers.Wait())
	must(t, awaitHonest(t, c, 3*time.Minute, isSettled))
}

// awaitHonest waits for one status in which servers 3 to 9 are all ready, past their probation, and count their unsettled streams rightly.
func awaitHonest(t *testing.T, c *cluster.Cluster, patience time.Duration, isRight func(server, unsettled int) bool) error {
	deadline := time.Now().Add(patience)
	for {
		var status struct {
			Servers []struct {
				State       string `json:"state"`
				Unsettled   int    `json:"unsettled_streams"`
				OnProbation bool   `json:"on_probation"`
			} `json:"servers"`
		}
		must(t, json.Unmarshal(runAsInvestigator(t, c, "status", "--json", "--timeout", "2s").Stdout, &status))
		honest := status.Servers[3:]
		areRight := true
		for i, server := range honest {
			areRight = areRight && server.State == "ready" && !server.OnProbation && isRight(3+i, server.Unsettled)
		}
		if areRight {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("servers 3 to 9 were never all as they should be in %v, and are now %+v", patience, honest)
		}
		time.Sleep(time.Second)
	}
}

// writeUntilDone has e's host write fifty entries a second until load ends, and then closes e.
func writeUntilDone(load context.Context, e *emitter.Emitter) error {
	var err error
	for err == nil && cluster.Sleep(load, 20*time.Millisecond) == nil {
		_, err = e.Hosts()[0].Append([]byte("an entry"))
	}
	patience, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	return errors.Join(err, e.Close(patience))
}

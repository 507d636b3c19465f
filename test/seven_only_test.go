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
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Promise 42. The relays deliver to the three liars and to servers 3 to 6. The other three get each
// batch only by repair or resending, and by then lack newer ones. They must be ready all the same, and must own up to that.
func TestServersThatRelaysLeaveOutAreReadyAndSayWhatTheyLack(t *testing.T) {
	t.Parallel()
	var names []string
	for n := range 20 {
		names = append(names, fmt.Sprint("web-", n))
	}
	c := labtest.Create(t, names...)
	_, err := c.EnsureRelays(2)
	must(t, err)
	must(t, c.Up(t.Context()))
	must(t, c.StartHostile(t.Context(), "mixed", 0, 1, 2))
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

	must(t, awaitHonest(t, c, 3*time.Minute, func(server, unsettled int) bool { return server < 7 || unsettled > 0 }))
	endLoad()
	must(t, writers.Wait())
	must(t, awaitHonest(t, c, 3*time.Minute, func(_, unsettled int) bool { return unsettled == 0 }))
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

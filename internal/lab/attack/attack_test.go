package attack

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// listen returns an address that accepts calls and never answers, and their count.
func listen(t *testing.T) (string, *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	calls := new(atomic.Int64)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			calls.Add(1)
			go func() {
				defer conn.Close()
				awaitHangUp(conn)
			}()
		}
	}()
	return listener.Addr().String(), calls
}

func TestAnAttackThatIsNotInOrderCallsNobody(t *testing.T) {
	t.Parallel()
	server, serverCalls := listen(t)
	bystander, bystanderCalls := listen(t)
	cases := []struct {
		change func(*Config)
		want   string
	}{
		{func(c *Config) { c.Targets = append(c.Targets, bystander) }, "not in the lab's cluster file"},
		{func(c *Config) { c.For = 0 }, "must end by itself"},
		{func(c *Config) { c.For = MaxDuration + 1 }, "must end by itself"},
		{func(c *Config) { c.Kinds = []string{"idle", "flood"} }, "needs a stolen host"},
		{func(c *Config) { c.Kinds = []string{"welcomes"} }, "needs the keys of a server"},
		{func(c *Config) { c.Kinds = []string{"idel"} }, "is no attack"},
	}
	for _, c := range cases {
		config := Config{Cluster: fixture.New(server).Cluster, Kinds: []string{"idle"}, Targets: []string{server}, For: time.Second, BytesPerSecond: 1000}
		c.change(&config)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
	if serverCalls.Load()+bystanderCalls.Load() > 0 {
		t.Error("a call was made all the same")
	}
}

// A server that never answers leaves every caller waiting in a read.
func TestAnAttackOnADeafServerEndsByItself(t *testing.T) {
	t.Parallel()
	server, _ := listen(t)
	world := fixture.New(server)
	kinds := []string{"idle", "slow", "strangers", "hoard", "half-frames", "cluster-files", "questions"}
	counts, err := Run(t.Context(), Config{
		Cluster: world.Cluster, Kinds: kinds, Targets: []string{server}, For: 3 * time.Second,
		Servers: world.Servers[9:], Connections: 2 * len(kinds), BytesPerSecond: 1 << 20,
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range kinds {
		if c := counts[kind]; c.MostOpen != 2 {
			t.Errorf("%s: %+v, want two connections", kind, c)
		}
	}
}

// A forgery that is too large for a frame, or that a server took, would test nothing.
func TestForgedClusterFilesFitAndAreNotNewer(t *testing.T) {
	t.Parallel()
	cluster := fixture.New().Cluster
	large := 0
	for i, frame := range forgeClusterFiles(cluster) {
		file := fileIn(frame)
		if len(file) > 3<<20 {
			large++
		}
		_, err := trust.Known{Own: cluster}.Parse(file)
		if len(file) > 4<<20 || err == nil {
			t.Errorf("forgery %d has %d bytes, or passes", i, len(file))
		}
	}
	if large != 3 {
		t.Errorf("%d forgeries are large, want all but the genuine file", large)
	}
}

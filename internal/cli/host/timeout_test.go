package host

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/input"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// A machineInMemory leaves alone what belongs to the whole process.
type machineInMemory struct {
	machine.Real
	network *pipes.Network
}

func (m machineInMemory) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return m.network.NewMachine().Dial(ctx, dialer, address)
}

func (machineInMemory) ProcessorTime() time.Duration { return 0 }

func (machineInMemory) WipeDeadKeys() {}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// serve runs a server until the test ends.
func (m machineInMemory) serve(t *testing.T, c *cluster.Cluster, n int) {
	file, err := identity.LoadCluster(c.File())
	must(t, err)
	id, err := identity.Load(c.Identity(n))
	must(t, err)
	s, err := server.Open(server.Config{Cluster: file, Identity: id, Data: c.Data(n), Machine: m, Store: store.Options{FS: faultfs.New()}})
	must(t, err)
	listener := m.network.Listen(c.Address(n))
	var running sync.WaitGroup
	running.Go(func() { s.Serve(t.Context(), listener) })
	t.Cleanup(func() {
		listener.Close()
		running.Wait()
		s.Close()
	})
}

// Promise 7. On real processes a busy machine can need a second for any save, so only a fake clock can demand this.
func TestAShortTimeoutSitsAnOutageOutAndLetsAStopEndCleanly(t *testing.T) {
	for _, inputsTake := range []time.Duration{0, 3 * time.Second, input.StopTime} {
		t.Run("the inputs stop in "+inputsTake.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { sitOutAndStop(t, inputsTake) })
		})
	}
}

func sitOutAndStop(t *testing.T, inputsTake time.Duration) {
	t.Cleanup(func() { time.Sleep(10 * time.Minute) }) // lets all that still waits for a timer end
	m := machineInMemory{network: new(pipes.Network)}
	c, err := cluster.Create(t.TempDir(), nil)
	must(t, err)
	c.Machine = m
	must(t, c.Enroll(t.Context(), "web"))
	for _, n := range cluster.All()[4:] {
		m.serve(t, c, n)
	}

	stdin, lines := io.Pipe()
	inputs, err := input.Open(input.Config{Stdin: stdin, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer inputs.Close()
	e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host("web")}, Machine: m})
	must(t, err)
	running, stop := context.WithCancel(t.Context())
	var feeding sync.WaitGroup
	defer feeding.Wait()
	defer lines.Close()
	defer stop()
	ended := make(chan error, 1)
	feeding.Go(func() { ended <- (&emitOptions{timeout: time.Second}).feed(running, inputs, e) })

	io.WriteString(lines, "patient\n")
	time.Sleep(20 * time.Second)
	if s := e.Stats(); len(ended) > 0 || s.Accepted != 1 || s.Saved != 0 {
		t.Fatalf("with six servers it has %+v, or has ended", s)
	}
	m.serve(t, c, 0)
	for began := time.Now(); e.Stats().Saved == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("seven servers save nothing")
		}
	}

	stop()
	time.Sleep(inputsTake)
	lines.Close()
	began := time.Now()
	must(t, <-ended)
	if took := time.Since(began); took > time.Second {
		t.Errorf("the stop took %v after the inputs had ended", took)
	}
}

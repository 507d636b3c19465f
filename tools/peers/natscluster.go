package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
)

// replicas is the most that JetStream allows.
const replicas = 5

const natsConfig = `server_name: %s
listen: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: peers, listen: %q, routes: ["nats://%s"] }
`

// A natsCluster is five nats-server processes, and the connections to them.
type natsCluster struct {
	dir     string
	servers []*exec.Cmd
	clients map[string]jetstream.JetStream // one for each server, by its name
	conns   []*nats.Conn                   // those and the hosts'
}

// start returns once all servers listen. Call stop even if it fails.
func (c *natsCluster) start(ctx context.Context, program, cores string) error {
	addresses, err := freeAddresses(2 * replicas)
	if err != nil {
		return err
	}
	routes := addresses[replicas:]
	for n, address := range addresses[:replicas] {
		name := fmt.Sprint("n", n)
		base := filepath.Join(c.dir, name)
		config := fmt.Appendf(nil, natsConfig, name, address, base, routes[n], strings.Join(routes, `", "nats://`))
		if err := os.WriteFile(base+".conf", config, 0o600); err != nil {
			return err
		}
		args := onCores(cores, program, "--config", base+".conf", "--log", base+".log")
		server := exec.Command(args[0], args[1:]...)
		server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := server.Start(); err != nil {
			return err
		}
		c.servers = append(c.servers, server)
		err := retry(ctx, func(context.Context) (err error) {
			c.clients[name], err = c.connect(address)
			return err
		})
		if err != nil {
			return fmt.Errorf("%w\n%s", err, cluster.Tail(base+".log"))
		}
	}
	return nil
}

// connect makes a connection that lasts until stop.
func (c *natsCluster) connect(address string) (jetstream.JetStream, error) {
	conn, err := nats.Connect(address)
	if err != nil {
		return nil, err
	}
	c.conns = append(c.conns, conn)
	// The loop is open, so the client must not hold messages back.
	return jetstream.New(conn, jetstream.WithPublishAsyncMaxPending(1<<30), jetstream.WithPublishAsyncTimeout(patience))
}

func (c *natsCluster) stop() {
	for _, conn := range c.conns {
		conn.Close()
	}
	for _, server := range c.servers {
		server.Process.Kill()
		server.Wait()
	}
}

// create makes a stream, and returns the connection to its leader, which saves a hop.
func (c *natsCluster) create(ctx context.Context, name string) (leader jetstream.JetStream, err error) {
	config := jetstream.StreamConfig{Name: name, Subjects: []string{name + ".*"}, Storage: jetstream.FileStorage, Replicas: replicas}
	err = retry(ctx, func(ctx context.Context) error {
		_, err := c.clients["n0"].CreateStream(ctx, config)
		return err
	})
	if err != nil {
		return nil, err
	}
	return c.settle(ctx, name)
}

// settle waits until all replicas of a stream are up to date, and returns the connection to its leader.
func (c *natsCluster) settle(ctx context.Context, name string) (leader jetstream.JetStream, err error) {
	err = retry(ctx, func(ctx context.Context) error {
		stream, err := c.clients["n0"].Stream(ctx, name)
		if err != nil {
			return err
		}
		group, current := stream.CachedInfo().Cluster, 1
		for _, follower := range group.Replicas {
			if follower.Current && follower.Lag == 0 {
				current++
			}
		}
		if leader = c.clients[group.Leader]; leader == nil || current < replicas {
			return fmt.Errorf("stream %s has no leader, or replicas that are behind", name)
		}
		return nil
	})
	return leader, err
}

// cpu returns the seconds that all servers have used.
func (c *natsCluster) cpu() (seconds float64, err error) {
	for _, server := range c.servers {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", server.Process.Pid))
		if err != nil {
			return 0, err
		}
		for _, field := range strings.Fields(string(stat))[13:15] { // user and system, in hundredths
			ticks, err := strconv.Atoi(field)
			if err != nil {
				return 0, err
			}
			seconds += float64(ticks) / 100
		}
	}
	return seconds, nil
}

// stored returns the disk that the streams take. It leaves out the Raft logs,
// which are cut back from time to time and would loom large in a short run.
func (c *natsCluster) stored() (total int64, err error) {
	for name := range c.clients {
		size, err := cluster.DiskUsage(filepath.Join(c.dir, name, "jetstream", "$G"))
		if err != nil {
			return 0, err
		}
		total += size
	}
	return total, nil
}

func freeAddresses(n int) (addresses []string, err error) {
	for range n {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addresses = append(addresses, l.Addr().String())
	}
	return addresses, nil
}

// retry gives each attempt little time: a request that is sent during an election gets no answer.
func retry(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		attempt, done := context.WithTimeout(ctx, time.Second)
		err := try(attempt)
		done()
		if err == nil {
			return nil
		}
		if ended := cluster.Sleep(ctx, 50*time.Millisecond); ended != nil {
			return errors.Join(err, ended)
		}
	}
}

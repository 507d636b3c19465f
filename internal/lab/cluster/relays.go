package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
)

// MaxRelays is how many relays find room among a loopback cluster's ports.
const MaxRelays = 1000

// Each relay has three ports in a row: its address, the one behind a proxy, and its metrics.
// On loopback they follow those of the servers.
const portsPerRelay = 3

// RelayName returns the name of relay n in the cluster file.
func RelayName(n int) string { return fmt.Sprint("r", n) }

// SiteName returns the name of one of the three sites.
func SiteName(n int) string { return fmt.Sprint("site-", n) }

// A Place is where a relay is.
type Place struct{ Address, Site string }

// EnsureRelays gives a cluster on loopback the relays 0 to count-1, in the three sites by
// turns, and returns the numbers of those that it had to add.
func (c *Cluster) EnsureRelays(count int) (added []int, err error) {
	var places []Place
	for n := c.relaysMade(); n < count; n++ {
		address := addToPort(c.Address(0), 3*portStep+n*portsPerRelay)
		places = append(places, Place{address, SiteName(n % 3)})
		added = append(added, n)
	}
	return added, c.AddRelays(places...)
}

// AddRelays makes keys for further relays, and lists them. It is otherwise like Allow.
func (c *Cluster) AddRelays(places ...Place) error {
	if len(places) == 0 {
		return nil
	}
	a, err := authority.Open(c.Authority())
	if err != nil {
		return err
	}
	first := c.relaysMade()
	var specs []authority.RelaySpec
	for i, place := range places {
		_, request, err := identity.Create(c.RelayIdentity(first+i), identity.Relay, RelayName(first+i))
		if err != nil {
			return err
		}
		specs = append(specs, authority.RelaySpec{Request: request, Address: place.Address, Site: place.Site})
	}
	c.Trust, err = a.AddRelays(specs...)
	if err != nil {
		return err
	}
	return durable.WriteFile(durable.OS, c.File(), c.Trust.Marshal())
}

// relaysMade counts the relays that have a folder. That includes those which were revoked since.
func (c *Cluster) relaysMade() int {
	folders, _ := os.ReadDir(filepath.Join(c.Dir, "relays")) // without the folder there are none
	return len(folders)
}

// HasRelay reports whether relay n was ever made.
func (c *Cluster) HasRelay(n int) bool { return n >= 0 && n < c.relaysMade() }

// Relays returns the numbers of the relays that the cluster file lists.
func (c *Cluster) Relays() (numbers []int) {
	for n := range c.relaysMade() {
		if c.RelayAddress(n) != "" {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// RelayIdentity returns the identity folder of relay n.
func (c *Cluster) RelayIdentity(n int) string { return c.relay(n).path("identity") }

// RelayLog returns the file that holds the messages of relay n.
func (c *Cluster) RelayLog(n int) string { return c.relay(n).path("log") }

// RelayAddress returns where the cluster file says that relay n is, or "" if it is not listed.
func (c *Cluster) RelayAddress(n int) string {
	for _, r := range c.Trust.Relays {
		if r.Name == RelayName(n) {
			return r.Address
		}
	}
	return ""
}

// RelayMetricsAddress returns where an honest relay n serves metrics and profiles.
func (c *Cluster) RelayMetricsAddress(n int) string { return addToPort(c.RelayAddress(n), 2) }

func (c *Cluster) relay(n int) process {
	p := process{name: "relay " + RelayName(n), dir: filepath.Join(c.Dir, "relays", strconv.Itoa(n)), listen: c.RelayAddress(n)}
	if c.network != nil && slices.Contains(c.network.relays, n) {
		p.listen = addToPort(p.listen, 1)
	}
	return p
}

// StartRelays starts relays that lie in the given way, or honest ones if how is empty,
// and returns once they listen. A relay that is still running is killed first.
func (c *Cluster) StartRelays(ctx context.Context, how string, relays ...int) error {
	return each(relays, func(n int) error {
		if c.RelayAddress(n) == "" {
			return fmt.Errorf("the cluster file does not list relay %s", RelayName(n))
		}
		if err := c.StopRelays(n); err != nil {
			return err
		}
		return c.relay(n).start(ctx, c.relayCommand(n, how), c.Detached)
	})
}

func (c *Cluster) relayCommand(n int, how string) []string {
	p := c.relay(n)
	_, err := os.Stat(p.path("orders"))
	hasOrders := err == nil
	var args []string
	switch {
	case how != "":
		args = []string{c.Programs.Swlab(), "hostile-relay", "--how", how, "--collusion", c.collusion()}
	case hasOrders:
		args = []string{c.Programs.Swlab(), "hostile-relay", "--orders", p.path("orders"), "--collusion", c.collusion()}
	default:
		args = []string{c.Programs.Shardwitness(), "relay", "--metrics", c.RelayMetricsAddress(n), "--pprof"}
	}
	return append(args, "--cluster", c.File(), "--identity", c.RelayIdentity(n), "--listen", p.listen)
}

// OrderRelay has relay n lie in the given way, or with "" not at all, without a restart. From
// the first call on, it is started as 'swlab hostile-relay'. So to reach a running relay, there
// must have been a call before it started.
func (c *Cluster) OrderRelay(n int, how string) error {
	return durable.WriteFile(durable.OS, c.relay(n).path("orders"), []byte(how))
}

// EndOrders has relay n started as the product's own program again, from its next start on.
func (c *Cluster) EndOrders(n int) error { return os.Remove(c.relay(n).path("orders")) }

// StopRelays kills relays with SIGKILL, and returns once they are gone.
func (c *Cluster) StopRelays(relays ...int) error {
	return each(relays, func(n int) error {
		last, err := c.relay(n).stop()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.endedRelays.add(last)
		return err
	})
}

// PauseRelay freezes a relay, and returns once all its threads stand still.
func (c *Cluster) PauseRelay(n int) error { return c.relay(n).signal(syscall.SIGSTOP, "TZ") }

// ResumeRelay wakes a paused relay.
func (c *Cluster) ResumeRelay(n int) error { return c.relay(n).signal(syscall.SIGCONT, "") }

// RelayPID returns the process of relay n, if it is running.
func (c *Cluster) RelayPID(n int) (pid int, running bool) { return c.relay(n).pid() }

// RelayUsage covers the running relays, and those that were stopped through c.
func (c *Cluster) RelayUsage() Usage {
	c.mu.Lock()
	total := c.endedRelays
	c.mu.Unlock()
	for n := range c.relaysMade() {
		if pid, running := c.RelayPID(n); running {
			total.add(usageOf(pid))
		}
	}
	return total
}

// upRelays starts the listed relays that are not running.
func (c *Cluster) upRelays(ctx context.Context) error {
	stopped := slices.DeleteFunc(c.Relays(), func(n int) bool {
		_, running := c.RelayPID(n)
		return running
	})
	return c.StartRelays(ctx, "", stopped...)
}

// downRelays stops every relay, revoked ones too.
func (c *Cluster) downRelays() (err error) {
	for n := range c.relaysMade() {
		err = errors.Join(err, c.StopRelays(n))
	}
	return err
}

// ProxyRelay puts a proxy at a relay's address, so that CutRelay can work. Call it before
// that relay starts.
func (c *Cluster) ProxyRelay(n int) error {
	w := c.ensureNetwork()
	listener, err := net.Listen("tcp", c.RelayAddress(n))
	if err != nil {
		return err
	}
	w.relays = append(w.relays, n)
	go w.serve(listener, func(front net.Conn) {
		l := link{network: w, isCut: func(cut cuts) bool { return slices.Contains(cut.relays, n) }}
		l.join(front, c.relay(n).listen)
	})
	return nil
}

// CutRelay silently holds up all traffic between a relay and its hosts, or lets it flow again.
func (c *Cluster) CutRelay(n int, isCut bool) error {
	if c.network == nil || !slices.Contains(c.network.relays, n) {
		return errors.New("only a relay behind a proxy can be cut")
	}
	c.network.change(func(cut *cuts) {
		cut.relays = slices.DeleteFunc(slices.Clone(cut.relays), func(other int) bool { return other == n })
		if isCut {
			cut.relays = append(cut.relays, n)
		}
	})
	return nil
}

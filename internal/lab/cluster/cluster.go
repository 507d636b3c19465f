// Package cluster runs ten real servers and their relays on one machine, and kills,
// pauses, cuts off, wipes and rolls them back. A cluster is a folder, so one process
// can start it and another stop it.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Each server has three ports, this far apart: its address, the one behind a
// proxy, and its metrics.
const portStep = disperse.Servers

// Programs is the folder that holds the two programs.
type Programs string

// Shardwitness returns the path of the product.
func (p Programs) Shardwitness() string { return filepath.Join(string(p), "shardwitness") }

// Swlab returns the path of the lab's program.
func (p Programs) Swlab() string { return filepath.Join(string(p), "swlab") }

// A Cluster is an opened folder. Calls for different servers may run at once.
type Cluster struct {
	Dir       string
	Trust     *trust.Cluster // the cluster file, as it was when opened
	Programs  Programs       // by default, the folder of the running program
	Detached  bool           // servers outlive the process that started them
	WantWhole bool           // a server that has set a hole aside does not count as ready

	// Machine is where the lab calls the servers from. It is the real one if nil.
	Machine machine.Machine

	// Limits on each honest server that starts from now on. Zero leaves the default.
	OpenFiles   int
	MemoryLimit int64 // bytes
	Disks       int   // how many each has
	// ListsAsInAFleet has those servers compare their lists as seldom as a whole fleet's do.
	ListsAsInAFleet bool

	network *network

	mu          sync.Mutex
	ended       Usage
	endedRelays Usage
}

// All returns the numbers of the ten servers.
func All() []int { return []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9} }

// Create makes an authority, ten servers' keys, the cluster file and an
// investigator who may read every host. Without addresses it picks free ones
// on loopback. Hosts have the default allowance until Allow sets another.
func Create(dir string, addresses []string) (*Cluster, error) {
	return CreateWith(true, dir, addresses)
}

// CreateWith is Create with the switch to agreement on or off (R37).
func CreateWith(agreement bool, dir string, addresses []string) (*Cluster, error) {
	c := &Cluster{Dir: dir}
	var err error
	if addresses == nil {
		if addresses, err = freeAddresses(); err != nil {
			return nil, err
		}
	}
	if len(addresses) != disperse.Servers {
		return nil, fmt.Errorf("a cluster needs %d addresses, not %d", disperse.Servers, len(addresses))
	}
	a, err := authority.Create(c.Authority(), "lab")
	if err != nil {
		return nil, err
	}
	specs := make([]authority.ServerSpec, disperse.Servers)
	err = each(All(), func(n int) (err error) {
		specs[n] = authority.ServerSpec{Address: addresses[n], Site: SiteName(SiteOf(n))}
		_, specs[n].Request, err = identity.Create(c.Identity(n), identity.Server, fmt.Sprint("server-", n))
		return errors.Join(err, os.MkdirAll(c.Data(n), 0o700))
	})
	if err != nil {
		return nil, err
	}
	file, err := a.NewClusterWith(agreement, specs, 90)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.WriteFile(c.File(), file.Marshal(), 0o644), c.grant(a)); err != nil {
		return nil, err
	}
	return Open(dir)
}

func (c *Cluster) grant(a *authority.Authority) error {
	id, request, err := identity.Create(c.Investigator(), identity.Investigator, "investigator")
	if err != nil {
		return err
	}
	grant, err := a.Grant(request, []string{"*"}, time.Now().AddDate(10, 0, 0).Truncate(time.Second))
	if err != nil {
		return err
	}
	return id.Install(identity.EncodeGrant(grant))
}

// Open opens a folder that Create made.
func Open(dir string) (*Cluster, error) {
	// Processes are recognized by their identity folder, so it needs one spelling.
	abs, err := filepath.Abs(dir)
	if err == nil {
		abs, err = filepath.EvalSymlinks(abs)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: make a cluster with 'swlab up'", err)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: abs, Programs: Programs(filepath.Dir(self))}
	c.Trust, err = identity.LoadCluster(c.File())
	return c, err
}

// Up starts the servers and relays that are not running, and returns once all servers are
// ready and all relays listen.
func (c *Cluster) Up(ctx context.Context) error {
	err := each(All(), func(n int) error {
		if _, running := c.PID(n); running {
			return nil
		}
		return c.start(ctx, n, "")
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.WaitReady(ctx, All()...); err != nil {
		return err
	}
	return c.upRelays(ctx)
}

// Enroll makes keys for the hosts that have none, on all cores, and enrolls them.
func (c *Cluster) Enroll(ctx context.Context, hosts ...string) error {
	var fresh []string
	for _, name := range hosts {
		if _, err := os.Stat(filepath.Join(c.Host(name), identity.CredentialFile)); err != nil {
			fresh = append(fresh, name)
		}
	}
	a, err := authority.Open(c.Authority())
	if err != nil || len(fresh) == 0 {
		return err
	}
	return c.onDiskFor(len(fresh), func(disk durable.FS) error { return c.enroll(ctx, a, disk, fresh) })
}

func (c *Cluster) enroll(ctx context.Context, a *authority.Authority, disk durable.FS, fresh []string) error {
	ids, requests := make([]*identity.Identity, len(fresh)), make([]identity.Request, len(fresh))
	err := inParallel(ctx, len(fresh), func(i int) (err error) {
		ids[i], requests[i], err = identity.CreateOn(disk, c.Host(fresh[i]), identity.Host, fresh[i])
		return err
	})
	if err != nil {
		return err
	}
	// A lab on several machines gives each a copy of the folder, and hosts of its own.
	if err := a.ConfirmNothingMissed(); err != nil {
		return err
	}
	enrollments, err := a.EnrollOn(authority.Terms{NewLives: []string{"*"}}, requests...)
	if err != nil {
		return err
	}
	return inParallel(ctx, len(fresh), func(i int) error { return ids[i].Install(identity.EncodeEnrollment(enrollments[i])) })
}

// File returns the path of the cluster file.
func (c *Cluster) File() string { return filepath.Join(c.Dir, "cluster.json") }

// Authority returns the authority's folder.
func (c *Cluster) Authority() string { return filepath.Join(c.Dir, "authority") }

// Investigator returns the investigator's identity folder.
func (c *Cluster) Investigator() string { return filepath.Join(c.Dir, "investigator") }

// Host returns a host's identity folder.
func (c *Cluster) Host(name string) string { return filepath.Join(c.Dir, "hosts", name) }

// Identity returns the identity folder of server n.
func (c *Cluster) Identity(n int) string { return c.serverPath(n, "identity") }

// Data returns the data folder of server n.
func (c *Cluster) Data(n int) string { return c.serverPath(n, "data") }

// Log returns the file that holds the messages of server n.
func (c *Cluster) Log(n int) string { return c.serverPath(n, "log") }

// Address returns where the cluster file says that server n is.
func (c *Cluster) Address(n int) string { return c.Trust.Servers[n].Address }

// MetricsAddress returns where an honest server n serves metrics and profiles.
func (c *Cluster) MetricsAddress(n int) string { return addToPort(c.Address(n), 2*portStep) }

// BehindProxy returns where server n listens if a proxy has its address.
func (c *Cluster) BehindProxy(n int) string { return addToPort(c.Address(n), portStep) }

func (c *Cluster) listenAddress(n int) string {
	if c.network != nil && c.network.servers.Has(n) {
		return c.BehindProxy(n)
	}
	return c.Address(n)
}

func (c *Cluster) serverPath(n int, name string) string {
	return filepath.Join(c.Dir, "servers", strconv.Itoa(n), name)
}

func addToPort(address string, by int) string {
	host, port, _ := net.SplitHostPort(address)
	n, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(n+by))
}

// freeAddresses gives each cluster a loopback address of its own, so that the
// port of a stopped server is still free when it returns. The ports lie below
// those that the kernel hands out to outgoing connections.
func freeAddresses() (addresses []string, err error) {
	octet := func() byte { return byte(1 + rand.IntN(254)) }
	for range 100 {
		first := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, octet(), octet(), octet()}), uint16(10000+rand.IntN(18000)))
		addresses, err = nil, nil
		for i := 0; i < 3*portStep && err == nil; i++ {
			addresses = append(addresses, addToPort(first.String(), i))
			var l net.Listener
			if l, err = net.Listen("tcp", addresses[i]); err == nil {
				err = l.Close()
			}
		}
		if err == nil {
			return addresses[:disperse.Servers], nil
		}
	}
	return nil, fmt.Errorf("no free ports on loopback: %w", err)
}

// each calls f for all the servers at once.
func each(servers []int, f func(n int) error) error {
	errs := make([]error, len(servers))
	var wg sync.WaitGroup
	for i, n := range servers {
		wg.Go(func() { errs[i] = f(n) })
	}
	wg.Wait()
	return errors.Join(errs...)
}

// inParallel calls f for 0 to n-1, with enough calls at once to share fsyncs.
func inParallel(ctx context.Context, n int, f func(i int) error) error {
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(max(32, 2*runtime.GOMAXPROCS(0)))
	for i := 0; i < n && failed.Err() == nil; i++ {
		group.Go(func() error { return f(i) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}

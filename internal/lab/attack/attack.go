// Package attack tries to stop a lab cluster from doing its job, or to make that
// job dear. The servers of package hostile only answer with lies. An attacker
// here calls by himself: with no key, with the keys of stolen hosts, or with
// those of servers that he has taken over.
//
// Every attack is aimed at servers or relays of the cluster file, and ends by itself.
package attack

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Config says who attacks whom, and how hard.
type Config struct {
	Cluster *trust.Cluster
	Kinds   []string // all at once
	Targets []string // addresses in the cluster file
	For     time.Duration

	// The keys that the attacker has.
	Hosts   []*identity.Identity
	Servers []*identity.Identity

	// From are the addresses that he calls from. Without any, the system chooses.
	From []netip.Addr
	// Connections are divided among the kinds that hold many. Focus is the share
	// of them that go to the first target; the rest are spread over all.
	Connections int
	Focus       float64
	// BytesPerSecond is divided among all kinds.
	BytesPerSecond int64
	// Listen says where a server that was taken over listens, if not at its address.
	Listen func(server int) string
}

// What a kind of attack needs.
type need int

const (
	noKey need = iota
	anyKey
	serverKeys
	ownHosts // whose streams it writes, so that no other kind may
)

// A kind is one way to attack. It has at least one of the three functions.
type kind struct {
	name  string
	needs need
	// connection makes one connection and uses it until it is lost. It is called
	// again and again, for each of the kind's share of the connections.
	connection func(context.Context, *caller)
	// write abuses the stream of one stolen host until the attack ends.
	write func(context.Context, *thief)
	// impersonate takes the place of one server.
	impersonate func(context.Context, *campaign, *identity.Identity) error
}

func kinds() []kind {
	return []kind{
		{name: "idle", needs: noKey, connection: idle},
		{name: "slow", needs: noKey, connection: slowHandshake},
		{name: "strangers", needs: noKey, connection: stranger},
		{name: "hoard", needs: anyKey, connection: hoard},
		{name: "half-frames", needs: anyKey, connection: halfFrame},
		{name: "cluster-files", needs: anyKey, connection: sendClusterFiles},
		{name: "questions", needs: anyKey, connection: askForEver},
		{name: "bad-checkpoints", needs: ownHosts, connection: offerBadCheckpoints},
		{name: "flood", needs: ownHosts, write: flood},
		{name: "fragments", needs: ownHosts, write: fragments},
		{name: "tiny-batches", needs: ownHosts, connection: tinyBatchesToOne, write: tinyBatchesToAll},
		{name: "duplicates", needs: ownHosts, write: duplicates},
		{name: "minted-roots", needs: ownHosts, write: mintRoots},
		{name: "epochs", needs: ownHosts, write: emptyEpochs},
		{name: "crowd", needs: ownHosts, write: joinCrowd},
		{name: "swell", needs: ownHosts, write: swell},
		{name: "welcomes", needs: serverKeys, impersonate: welcomeWithClusterFiles},
	}
}

// Kinds returns the names of all kinds of attack.
func Kinds() (names []string) {
	for _, k := range kinds() {
		names = append(names, k.name)
	}
	return names
}

// choose returns the named kinds, if so many hosts' and servers' keys are enough for them.
func choose(names []string, hosts, servers int) (chosen []kind, err error) {
	writers := 0
	for i, name := range names {
		at := slices.Index(Kinds(), name)
		if at < 0 || slices.Index(names, name) != i {
			return nil, fmt.Errorf("%q is repeated, or is no attack: choose from %q", name, Kinds())
		}
		k := kinds()[at]
		if k.needs == ownHosts {
			writers++
		}
		switch {
		case k.needs == anyKey && hosts+servers == 0:
			return nil, fmt.Errorf("the attack %s needs the keys of a host or a server", name)
		case k.needs == serverKeys && servers == 0:
			return nil, fmt.Errorf("the attack %s needs the keys of a server", name)
		case writers > hosts:
			return nil, fmt.Errorf("the attack %s needs a stolen host of its own", name)
		}
		chosen = append(chosen, k)
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("no attack is named: choose from %q", Kinds())
	}
	return chosen, nil
}

// Check says what is wrong with attacking in the named ways with the keys of so many hosts and servers.
func Check(names []string, hosts, servers int) error {
	_, err := choose(names, hosts, servers)
	return err
}

// Run attacks for the time given, and returns what each kind has achieved.
func Run(ctx context.Context, config Config) (map[string]Counts, error) {
	if config.For <= 0 || config.For > MaxDuration {
		return nil, fmt.Errorf("an attack must end by itself, within %v", MaxDuration)
	}
	if config.BytesPerSecond <= 0 {
		return nil, errors.New("an attack needs a rate")
	}
	targets, err := aim(config.Cluster, config.Targets)
	if err != nil {
		return nil, err
	}
	chosen, err := choose(config.Kinds, len(config.Hosts), len(config.Servers))
	if err != nil {
		return nil, err
	}
	campaigns, err := prepare(config, chosen, targets)
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeout(ctx, config.For)
	defer cancel()
	errs := make([]error, len(campaigns))
	var wg sync.WaitGroup
	for i, c := range campaigns {
		wg.Go(func() { errs[i] = c.run(ctx) })
	}
	wg.Wait()
	counts := map[string]Counts{}
	for _, c := range campaigns {
		counts[c.kind.name] = c.tally.counts()
	}
	return counts, errors.Join(errs...)
}

// prepare divides the connections, the rate and the stolen hosts among the kinds.
func prepare(config Config, chosen []kind, targets []target) ([]*campaign, error) {
	keys, err := credentialsOf(config)
	if err != nil {
		return nil, err
	}
	forgeries := sync.OnceValue(func() [][]byte { return forgeClusterFiles(config.Cluster) })
	var campaigns, connectors, writers []*campaign
	for _, k := range chosen {
		c := &campaign{kind: k, config: config, targets: targets, keys: keys, forgeries: forgeries}
		c.bytes.perSecond = float64(config.BytesPerSecond) / float64(len(chosen))
		c.dials.perSecond = dialsPerSecond / float64(len(chosen))
		campaigns = append(campaigns, c)
		if k.connection != nil {
			connectors = append(connectors, c)
		}
		if k.needs == ownHosts {
			writers = append(writers, c)
		}
	}
	for _, c := range connectors {
		c.connections = max(1, config.Connections/len(connectors))
	}
	for i := 0; i < len(config.Hosts) && len(writers) > 0; i++ {
		c := writers[i%len(writers)]
		t, err := newThief(c, config.Hosts[i])
		if err != nil {
			return nil, err
		}
		c.thieves = append(c.thieves, t)
	}
	return campaigns, nil
}

// keys are the attacker's credentials.
type keys struct{ hosts, servers []*wire.Credentials }

func credentialsOf(config Config) (k keys, err error) {
	for _, id := range config.Hosts {
		if err := id.Expect(identity.Host); err != nil {
			return k, err
		}
		k.hosts = append(k.hosts, wire.AsEmitter(id.Link(), id.Enrollment))
	}
	for _, id := range config.Servers {
		if config.Cluster.IndexOf(trust.PublicKey(id.Link())) < 0 {
			return k, fmt.Errorf("%s does not hold the keys of one of the lab's servers", id.Dir)
		}
		k.servers = append(k.servers, wire.AsServer(id.Link()))
	}
	return k, nil
}

package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/lab/attack"
	"github.com/shardwitness/shardwitness/internal/lab/badrelay"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Random returns a small workload with faults drawn from the seed. Any number
// of servers may be silent, but at most three lie or lose data at a time, so
// every promise has to hold.
func Random(seed int64) *Workload {
	r := rand.New(rand.NewPCG(uint64(seed), 0))
	w := &Workload{
		Name:         fmt.Sprint("soak-", seed),
		Seed:         seed,
		Hosts:        oneOf(r, 1, 3, 10, 30, 80),
		Rate:         oneOf(r, 20., 500, 2000, 5000),
		Duration:     Seconds(6 + r.IntN(10)),
		Skew:         oneOf(r, 0, 0.7, 2),
		Arrivals:     oneOf(r, Poisson, Clumped, Synchronized),
		Payload:      Payload{oneOf(r, "random", "text"), []Size{{16, 10}, {110, 300}, {240, 400}, {450, 260}, {1650, 30}}},
		UrgentShare:  oneOf(r, 0, 0.001, 0.05),
		WithinBudget: true,
	}
	if r.IntN(4) == 0 {
		w.Payload.Sizes = append(w.Payload.Sizes, Size{0, 5}, Size{70_000, 0.5}, Size{1 << 20, 0.05}, Size{1<<20 + 1, 0.05})
	}
	faults := 2 + r.IntN(6)
	if r.IntN(8) == 0 { // long enough for epochs to turn among the faults
		w.Duration, w.Rate, faults = 70, min(w.Rate, 1000), 4*faults
	}
	if r.IntN(3) == 0 {
		w.Bursts = []Burst{{w.randomPeriod(r), oneOf(r, 0.1, 1), oneOf(r, 2., 5)}}
	}
	for range faults {
		w.Faults = append(w.Faults, w.randomFault(r))
	}
	// These kinds have a source of their own, so that a seed keeps the faults that it had before them.
	later := rand.New(rand.NewPCG(uint64(seed), 1))
	for range later.IntN(1+faults/2) + later.IntN(2) {
		w.Faults = append(w.Faults, w.randomMachineFault(later))
	}
	for range oneOf(later, 0, 0, 1, 1, 2) {
		w.addRandomAttack(later)
	}
	slices.SortStableFunc(w.Faults, func(a, b Fault) int { return int(a.At.Duration() - b.At.Duration()) })
	// These come last, since a fault's place in the list decides which hosts it picks.
	ofHosts := rand.New(rand.NewPCG(uint64(seed), 2))
	for range oneOf(ofHosts, 0, 1, 1, 2, 3) {
		w.Faults = append(w.Faults, w.randomHostFault(ofHosts))
	}
	if ofRelays := rand.New(rand.NewPCG(uint64(seed), 3)); ofRelays.IntN(2) == 0 {
		w.addRandomRelays(ofRelays)
	}
	servers, liars := r.Perm(disperse.Servers), oneOf(r, 0, 1, 3, 3, 3)
	w.Rebuild = Rebuild{Hostile: servers[:liars], How: oneOf(r, hostile.Hows...), Down: servers[liars:][:oneOf(r, 0, 0, 0, 1, 3)]}
	return w
}

func (w *Workload) randomFault(r *rand.Rand) Fault {
	f := Fault{Period: w.randomPeriod(r), Do: oneOf(r, Kill, Kill, Kill, Pause, Cut, Wipe, Rollback, Hostile, Hostile)}
	switch {
	case f.Do == Kill && r.IntN(2) == 0:
		f.HostShare = oneOf(r, 0.2, 0.5, 1)
	case f.Do == Wipe || f.Do == Rollback || f.Do == Hostile:
		f.Servers = r.Perm(disperse.Servers)[:oneOf(r, 1, 2, 3, 3)]
	default:
		f.Servers = r.Perm(disperse.Servers)[:oneOf(r, 1, 2, 3, 3, 3, 4, 6, 10)]
	}
	if f.Do == Hostile {
		f.How = oneOf(r, hostile.Hows...)
	}
	return f
}

// randomMachineFault draws damage to files, a wrong clock or a full disk.
func (w *Workload) randomMachineFault(r *rand.Rand) Fault {
	const hour, year = 3600, 365 * 24 * 3600
	f := Fault{Period: w.randomPeriod(r), Do: oneOf(r, Damage, Damage, Damage, Clock, Full)}
	f.Servers = r.Perm(disperse.Servers)[:oneOf(r, 1, 3, 4, 9, 10)]
	switch f.Do {
	case Damage:
		f.Servers = f.Servers[:min(len(f.Servers), oneOf(r, 1, 2, 3, 3))]
		f.How = oneOf(r, cluster.Damages...)
		f.Running = r.IntN(2) == 0
	case Clock:
		f.Offset = oneOf[Seconds](r, -year, -hour, -30, 30, hour, year)
	}
	return f
}

// addRandomAttack draws up to three kinds of attack, and an attacker with the keys for them.
func (w *Workload) addRandomAttack(r *rand.Rand) {
	kinds := attack.Kinds()
	r.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:1+r.IntN(3)]
	f := Fault{Period: w.randomPeriod(r), Do: Attack, How: strings.Join(kinds, ",")}
	f.For += 2
	f.Attacker = Attacker{
		StolenHosts: oneOf(r, 3, 10), Connections: oneOf(r, 100, 1000, 3000), Focus: oneOf(r, 0., 1),
		Addresses: oneOf(r, 0, 1, 4), Rate: oneOf[int64](r, 2e6, 20e6), Cores: 1,
	}
	f.Servers = r.Perm(disperse.Servers)[:oneOf(r, 0, 1, 3)]
	if slices.Contains(kinds, "welcomes") {
		f.Servers = r.Perm(disperse.Servers)[:oneOf(r, 1, 3)]
	}
	if slices.Contains(kinds, "crowd") {
		// More callers than open files, who all wait for a server that is then woken.
		w.ServerOpenFiles = 512
		f.StolenHosts = 600
		f.For += 3
		w.Faults = append(w.Faults, Fault{Period: Period{f.At + 1, 3}, Do: Pause, Servers: []int{r.IntN(disperse.Servers)}})
	}
	w.Faults = append(w.Faults, f)
	w.ServerMemory = 512 << 20 // the least that a server takes
}

// addRandomRelays gives every host a whole emitter, and draws relays and their faults.
// Any number of them may fail or lie.
func (w *Workload) addRandomRelays(r *rand.Rand) {
	w.HostsPerEmitter = 1
	w.Relays = oneOf(r, 1, 2, 3, 5)
	for range r.IntN(5) {
		f := Fault{Period: w.randomPeriod(r), Do: oneOf(r, Kill, Pause, Cut, Hostile, Hostile)}
		f.Relays = r.Perm(w.Relays)[:oneOf(r, 1, 1+r.IntN(w.Relays), w.Relays)]
		if f.Do == Hostile {
			f.How = oneOf(r, badrelay.Hows...)
		}
		w.Faults = append(w.Faults, f)
	}
	if r.IntN(3) == 0 {
		// All of them, in league with three servers that sign for what they throw away.
		period := Period{At: w.randomPeriod(r).At / 2, For: w.Duration}
		relays := Fault{Period: period, Do: Hostile, How: oneOf(r, badrelay.Hows...), Relays: r.Perm(w.Relays)}
		servers := Fault{Period: period, Do: Hostile, How: "ack-and-drop", Servers: r.Perm(disperse.Servers)[:disperse.Liars]}
		w.Faults = append(w.Faults, relays, servers)
	}
}

func (w *Workload) randomPeriod(r *rand.Rand) Period {
	return Period{Seconds(r.IntN(100*int(w.Duration))) / 100, Seconds(r.IntN(500)) / 100}
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

package sim

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A faultKind is one thing that can go wrong.
type faultKind struct {
	name    string
	inOneOf int // plans
	// strike brings the fault about, waits, and mends it. It does nothing if it
	// finds no victim, or if a fourth server would be faulty.
	strike func(*fault)
}

var faultKinds = []faultKind{
	{"power-cut", 2, (*fault).cutPowerOfOne},
	{"blackout", 3, (*fault).cutPowerOfMany},
	{"kill", 2, (*fault).killServer},
	{"partition", 2, (*fault).partition},
	{"one-way-partition", 2, (*fault).partitionOneWay},
	{"reset", 2, (*fault).resetConnections},
	{"slow-disk", 2, (*fault).slowDisk},
	{"full-disk", 3, (*fault).fillDisk},
	{"disk-error", 4, (*fault).failOneStep},
	{"busy-processor", 4, (*fault).occupyProcessor},
	{"wipe", 2, (*fault).wipe},
	{"rollback", 2, (*fault).rollBack},
	{"lost-file", 2, (*fault).loseFile},
	{"clock-jump", 3, (*fault).jumpClock},
	{"re-key", 4, (*fault).rekey},
	{liarFault, 2, (*fault).takeOver},
	{"host-crash", 2, (*fault).crashHost},
	{"host-restart", 3, (*fault).restartHost},
	{"flood", 4, (*fault).floodHost},
	{cloneFault, 4, (*fault).cloneHost},
	{thiefFault, 3, (*fault).robHost},
	{"rebuild", 3, (*fault).rebuildMeanwhile},
}

// These bound what would otherwise make some schedules many times dearer than the rest.
const (
	maxRekeyings = 3
	maxClones    = 2
	maxThieves   = 2
	maxRebuilds  = 2
	maxFloods    = 1
)

// A fault is one strike of one kind.
type fault struct {
	*world
	kind  string
	lasts time.Duration
}

// announce counts the fault, and tells of it.
func (f *fault) announce(format string, args ...any) {
	f.result.Faults[f.kind]++
	f.tell("%s: %s", f.kind, fmt.Sprintf(format, args...))
}

// hasStruck reports whether faults of this kind have struck so many times.
func (f *fault) hasStruck(times int) bool { return f.result.Faults[f.kind] >= times }

// withNode calls strike with a server that suits, and that no other fault will
// stop or start meanwhile. It does nothing if there is none.
func (f *fault) withNode(suits func(*node) bool, strike func(*node)) {
	for _, n := range shuffled(f.dice, f.nodes) {
		if !n.claimed && suits(n) {
			n.claimed = true
			strike(n)
			n.claimed = false
			return
		}
	}
}

func anyNode(*node) bool { return true }

// withCarrier is withNode for the computer of an emitter that is running.
func (f *fault) withCarrier(strike func(*carrier)) {
	for _, c := range shuffled(f.dice, f.carriers) {
		if !c.claimed && c.process != nil {
			c.claimed = true
			strike(c)
			c.claimed = false
			return
		}
	}
}

// anyComputer returns that of a server or of an emitter.
func (f *fault) anyComputer() *computer {
	if f.dice.oneIn(4) {
		return pick(f.dice, f.carriers...).computer
	}
	return pick(f.dice, f.nodes...).computer
}

// awaitBadMoment waits, half of the time, until a computer is in the middle of
// writing. Its disk then halts at one of the next few steps, as the power fails.
func (f *fault) awaitBadMoment(c *computer) {
	const patience, lookEvery = 2 * time.Second, 2 * time.Millisecond
	if f.dice.oneIn(2) {
		return
	}
	disk := c.disk
	disk.Fail(faultfs.Fault{Step: 1 + f.dice.below(12), Persist: f.dice.oneIn(2), Halt: true})
	c.diskFailed = true
	for giveUp := time.Now().Add(patience); disk.Failed() == "" && time.Now().Before(giveUp); {
		f.sleep(lookEvery)
	}
}

func (f *fault) cutPowerOfOne() {
	f.withNode(anyNode, func(n *node) {
		f.awaitBadMoment(n.computer)
		f.cutPowerFor(n, f.lasts)
	})
}

// cutPowerOfMany takes down from four servers to all ten, at one moment.
func (f *fault) cutPowerOfMany() {
	for range disperse.Needed + f.dice.below(disperse.Quorum) {
		f.spawn(&f.faulting, func() {
			f.withNode(anyNode, func(n *node) { f.cutPowerFor(n, f.dice.between(0, f.lasts/2)) })
		})
	}
}

func (f *fault) cutPowerFor(n *node, lasts time.Duration) {
	loss := pick(f.dice, faultfs.Losses...)
	f.announce("%s, for %v (%v)", n.name, lasts.Round(time.Millisecond), loss)
	n.cutPower(loss)
	f.checkReceiptsSurvive(n)
	f.sleep(lasts)
	n.start()
}

func (f *fault) killServer() {
	f.withNode(anyNode, func(n *node) {
		f.announce("%s, for %v", n.name, f.lasts)
		n.kill()
		f.sleep(f.lasts)
		n.start()
	})
}

// split parts a few computers from all the others, and returns the routes out and in.
func (f *fault) split() (names string, out, in []route) {
	all := shuffled(f.dice, f.computers)
	size := pick(f.dice, 1, 1, 2, 3, len(all)/2)
	var inside []string
	for _, a := range all[:size] {
		inside = append(inside, a.name)
		for _, b := range all[size:] {
			out, in = append(out, route{a, b}), append(in, route{b, a})
		}
	}
	return strings.Join(inside, ", "), out, in
}

func (f *fault) partition() {
	names, out, in := f.split()
	f.announce("%s, for %v", names, f.lasts)
	f.blockForAWhile(append(out, in...))
}

func (f *fault) partitionOneWay() {
	names, out, in := f.split()
	if f.dice.oneIn(2) {
		f.announce("nothing leaves %s, for %v", names, f.lasts)
		f.blockForAWhile(out)
	} else {
		f.announce("nothing reaches %s, for %v", names, f.lasts)
		f.blockForAWhile(in)
	}
}

func (f *fault) blockForAWhile(routes []route) {
	heal := f.network.block(routes)
	f.sleep(f.lasts)
	heal()
}

func (f *fault) resetConnections() {
	c := f.anyComputer()
	f.announce("%s", c.name)
	f.network.reset(c)
}

func (f *fault) slowDisk() {
	c, longest := f.anyComputer(), pick(f.dice, 200*time.Millisecond, 2*time.Second)
	f.announce("%s takes up to %v to sync, for %v", c.name, longest, f.lasts)
	c.longestSync.Store(int64(longest))
	f.sleep(f.lasts)
	c.longestSync.Store(int64(f.plan.longestSync))
}

func (f *fault) fillDisk() {
	c, room := f.anyComputer(), pick[int64](f.dice, 0, 1<<10, 20<<10)
	f.announce("%s has %d bytes left, for %v", c.name, room, f.lasts)
	c.setCapacity(c.disk.Used() + room)
	c.diskWasFull = true
	f.sleep(f.lasts)
	c.setCapacity(roomyDisk)
}

// failOneStep makes one write, sync or rename report an error, whether or not it took effect.
func (f *fault) failOneStep() {
	fail := func(c *computer) {
		disk, persists := c.disk, f.dice.oneIn(2)
		disk.Fail(faultfs.Fault{Step: 1 + f.dice.below(12), Persist: persists})
		c.diskFailed = true
		if f.await(f.lasts, func() bool { return disk.Failed() != "" }) {
			f.announce("%s failed to %s (it took effect: %v)", c.name, disk.Failed(), persists)
		}
		disk.Fail(faultfs.Fault{}) // no step to come has this number
	}
	if f.dice.oneIn(4) {
		f.withCarrier(func(c *carrier) { fail(c.computer) })
	} else {
		f.withNode(anyNode, func(n *node) { fail(n.computer) })
	}
}

func (f *fault) occupyProcessor() {
	victims := shuffled(f.dice, f.nodes)[:1+f.dice.below(disperse.Servers)]
	f.announce("%d servers, for %v", len(victims), f.lasts)
	for _, n := range victims {
		n.coresInUse.Store(100)
	}
	f.sleep(f.lasts)
	for _, n := range victims {
		n.coresInUse.Store(0)
	}
}

func (f *fault) wipe() {
	f.withNode(f.canAffordToLose, func(n *node) {
		f.announce("%s comes back in %v with an empty disk", n.name, f.lasts)
		n.kill()
		n.noteLoss()
		n.replaceDisk(faultfs.New())
		f.sleep(f.lasts)
		n.start()
	})
}

// rollBack restores a snapshot that was taken while the server ran.
func (f *fault) rollBack() {
	f.withNode(anyNode, func(n *node) {
		snapshot := n.disk.Image(pick(f.dice, faultfs.KeepAll, faultfs.LoseAll), 0)
		f.sleep(f.lasts)
		if !f.canAffordToLose(n) {
			return
		}
		f.announce("%s comes back with its disk of %v ago", n.name, f.lasts)
		n.kill()
		n.noteLoss()
		n.replaceDisk(snapshot)
		n.start()
	})
}

// loseFile deletes one file of a server's data, while it runs or while it is stopped.
func (f *fault) loseFile() {
	f.withNode(f.canAffordToLose, func(n *node) {
		files, whileRunning := filesUnder(n.disk, dataDir), f.dice.oneIn(2)
		if len(files) == 0 {
			return
		}
		// A folder is drawn first, so that the catalogue's many files do not crowd out the logs.
		var folders []string
		for _, file := range files {
			folders = append(folders, filepath.Dir(file))
		}
		slices.Sort(folders)
		folder := pick(f.dice, slices.Compact(folders)...)
		lost := pick(f.dice, slices.DeleteFunc(files, func(file string) bool { return filepath.Dir(file) != folder })...)
		f.announce("%s loses %s (while it runs: %v)", n.name, lost, whileRunning)
		if !whileRunning {
			n.kill()
		}
		n.noteLossOf(lost)
		n.disk.Remove(lost) // which fails if the server, or a crash, has just removed it too
		n.disk.SyncDir(folder)
		if !whileRunning {
			n.start()
		}
	})
}

func (f *fault) jumpClock() {
	const day = 24 * time.Hour
	c := f.anyComputer()
	by := pick(f.dice, 3*time.Second, 10*time.Minute, 2*day, 400*day) * pick[time.Duration](f.dice, 1, -1)
	f.announce("%s is wrong by %v, for %v", c.name, by, f.lasts)
	for _, carrier := range f.carriers {
		for _, wr := range carrier.writers {
			wr.stream.clockJumped = wr.stream.clockJumped || carrier.computer == c
		}
	}
	c.clockError.Store(int64(by))
	f.sleep(f.lasts)
	c.clockError.Store(0)
}

// rekey gives a server new keys, and so takes it back from any intruder. The
// operator then publishes the new cluster file.
func (f *fault) rekey() {
	if f.hasStruck(maxRekeyings) || f.hasBranched {
		return
	}
	f.withNode(anyNode, func(n *node) {
		f.announce("%s, in version %d of the cluster file", n.name, f.cluster.Version+1)
		n.kill()
		n.setLie("")
		n.addKeys()
		for _, other := range f.nodes {
			f.spawn(&f.running, func() { f.publishTo(other) })
		}
		f.sleep(f.lasts)
		n.start()
	})
}

// addKeys makes a new generation of n's keys, and has the authority sign for them.
func (n *node) addKeys() {
	w := n.world
	_, sign, err := ed25519.GenerateKey(nil)
	check(err)
	unwrap, err := ecdh.X25519().GenerateKey(rand.Reader)
	check(err)
	keys := *n.keys
	keys.Keys = append(slices.Clone(keys.Keys), identity.Generation{Sign: sign, Unwrap: unwrap})

	next := w.cluster.Successor()
	listed := &next.Servers[n.index]
	listed.Keys = append(listed.Keys, trust.Generation{Since: next.Version, Sign: trust.PublicKey(sign), Unwrap: trust.Key(unwrap.PublicKey().Bytes())})
	check(next.Sign(w.authority))
	check(durable.WriteFile(w.office.disk, clusterFile, next.Marshal()))
	w.rekeyings[next.Digest()] = next.Version
	w.cluster, n.cluster, n.keys = next, next, &keys
}

// publishTo keeps trying until a server has taken the newest cluster file.
func (w *world) publishTo(n *node) {
	for !w.ended && n.cluster != w.cluster {
		newest := w.cluster
		err := w.ask(w.credentials, n, &wire.ClusterFile{File: newest.Marshal()}, func(wire.Frame) error { return nil })
		if err == nil && newest.Supersedes(n.cluster) {
			n.cluster = newest
		}
		w.sleep(time.Second)
		w.sleepThroughOutage()
	}
}

func (f *fault) takeOver() {
	canBeTaken := func(n *node) bool { return n.lie == "" && f.canAffordToLose(n) }
	f.withNode(canBeTaken, func(n *node) {
		lie := pick(f.dice, f.plan.lies...)
		f.announce("%s is taken over (%s)", n.name, lie)
		f.saw("a server lied: " + lie)
		n.kill()
		n.setLie(lie)
		n.start()
	})
}

func (f *fault) crashHost() {
	f.withCarrier(func(c *carrier) {
		f.awaitBadMoment(c.computer)
		c.noteCrash()
		if f.dice.oneIn(3) {
			f.announce("%s is killed, for %v", c.name, f.lasts)
			c.kill()
		} else {
			loss := pick(f.dice, faultfs.Losses...)
			f.announce("%s loses its power, for %v (%v)", c.name, f.lasts, loss)
			c.cutPower(loss)
		}
		f.sleep(f.lasts)
		c.start()
	})
}

func (f *fault) restartHost() {
	f.withCarrier(func(c *carrier) {
		f.announce("%s is asked to stop", c.name)
		f.tell("%s has stopped (error: %v)", c.name, c.stop(f.lasts))
		c.start()
	})
}

func (f *fault) floodHost() {
	if f.hasStruck(maxFloods) {
		return
	}
	wr := pick(f.dice, pick(f.dice, f.carriers...).writers...)
	f.announce("%s is about to write more than its buffer holds", wr.stream.name)
	wr.floods = true
}

// cloneHost starts a second emitter from a copy of a disk, while the first goes on.
func (f *fault) cloneHost() {
	original := f.carriers[0] // the others' hosts stay untouched, and are held to more
	if f.hasStruck(maxClones) {
		return
	}
	clone := original.clone()
	f.announce("%s is copied, and %s starts from the copy in %v", original.name, clone.name, f.lasts)
	clone.claimed = true
	f.carriers = append(f.carriers, clone)
	f.sleep(f.lasts)
	clone.start()
	clone.claimed = false
}

func (f *fault) robHost() {
	if f.hasStruck(maxThieves) {
		return
	}
	victim, plot := f.carriers[0], pick(f.dice, schemes...)
	t := f.newThief(victim, pick(f.dice, victim.writers...).stream)
	f.announce("%s has the keys of %s from epoch %d on, and %s", t.process.computer.name, t.stream.name, t.keys.Next(), plot.name)
	t.work(f.thieving, plot)
}

// rebuildMeanwhile is no fault, but comes at a random moment like one.
func (f *fault) rebuildMeanwhile() {
	if f.rebuilds < maxRebuilds {
		f.rebuilds++
		f.rebuildAll(amidFaults, f.judgeAmidFaults)
	}
}

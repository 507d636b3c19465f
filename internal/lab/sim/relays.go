package sim

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/badrelay"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/relay"
)

// Half of all schedules have relays. Any number of them may fail or lie, since every promise
// has to hold with all of them hostile (R29). They have dice of their own, and so leave the
// rest of a seed's plan alone.

const (
	relayCrashFault   = "relay-crash"
	hostileRelayFault = "hostile-relay"
	relayListingFault = "relay-listing" // the authority drains one, puts it back to use, or revokes it

	// withoutRelays is no fault, but can be left out like one.
	withoutRelays = "relays"

	relayDir = "/relay"
	// mostListings bounds the cluster files that one schedule signs for its relays.
	mostListings = 2
)

// A relayBox is a computer that runs a relay.
type relayBox struct {
	*computer
	keys    *identity.Identity
	lie     string // one of badrelay.Hows, or empty
	claimed bool   // by a fault that stops or starts it
}

// foundRelays makes the schedule's relays, if it has any, and lists them in the unsigned cluster file.
func (w *world) foundRelays() {
	w.relayDice = newDice(w.options.Seed, relayDice)
	if slices.Contains(w.options.Without, withoutRelays) {
		return
	}
	count := pick(w.relayDice, 0, 0, 0, 1, 2, 3)
	allBeginHostile := w.relayDice.oneIn(3) && !slices.Contains(w.options.Without, hostileRelayFault)
	hidesRekeying := w.plan.aimedFault == hiddenRekeyingFault
	if hidesRekeying {
		count = max(count, 1)
	} else if w.plan.aimedFault == falseRivalFault {
		count = 0 // so that each lie reaches its host
	}
	for i := range count {
		r := &relayBox{computer: w.newComputer(fmt.Sprint("relay-", i))}
		keys, request, err := identity.CreateOn(r.disk, relayDir, identity.Relay, r.name)
		check(err)
		r.keys = keys
		if allBeginHostile {
			r.lie = pick(w.relayDice, badrelay.Hows...)
		}
		if hidesRekeying {
			r.lie = badrelay.HideRekey
		}
		w.relays = append(w.relays, r)
		w.cluster.Relays = append(w.cluster.Relays, trust.Relay{Name: r.name, Address: r.address.String(), Site: "site", Key: request.Link})
	}
}

// listedHostileRelay returns nil if the servers would let none in.
func (w *world) listedHostileRelay() *relayBox {
	for _, r := range w.relays {
		if _, isListed := w.cluster.RelayOf(trust.PublicKey(r.keys.Link())); isListed && r.lie != "" {
			return r
		}
	}
	return nil
}

func (w *world) startRelays() {
	for _, r := range w.relays {
		r.start()
	}
}

// start runs the relay with the newest cluster file that lists it.
func (r *relayBox) start() {
	w := r.world
	if _, isListed := w.cluster.RelayOf(trust.PublicKey(r.keys.Link())); !isListed {
		return
	}
	p, file := r.startProcess(), w.cluster
	check(durable.WriteFile(r.disk, clusterFile, file.Marshal()))
	config := relay.Config{Identity: r.keys, ClusterFile: clusterFile, Machine: p, Now: r.now, Log: w.logger(p)}
	config.OnChecked = func(server int, _ []byte, hashes []chain.Hash) {
		w.locked(func() { w.noteRelayedReceipts(p, w.nodes[server], hashes) })
	}
	hostile := badrelay.Config{Relay: config, Cluster: file, How: r.lie, Ring: &w.ring, Seed: w.relayDice.seed()}
	if r.lie != "" {
		w.saw("a relay lied: " + r.lie)
	}
	port := w.network.listen(p, false)
	w.spawn(&w.running, func() {
		var err error
		w.unlocked(func() { err = runRelay(p.ctx, hostile, port) })
		_, isStillListed := w.cluster.RelayOf(trust.PublicKey(r.keys.Link()))
		if p.isAlive() && isStillListed {
			w.violated("robustness", "%s gave up: %v", r.name, err)
		}
	})
}

// noteRelayedReceipts judges receipts as they come off a server's connection. By the time that
// a relay has brought them to their host, the server may have lost its disk.
func (w *world) noteRelayedReceipts(relay *process, signer *node, hashes []chain.Hash) {
	if !relay.isAlive() {
		return
	}
	for _, hash := range hashes {
		it := w.record.byReceiptHash[hash]
		if it == nil {
			w.violated("R6", "a host has sent %x by a relay, which its spool had not synced", hash[:3])
			continue
		}
		if it.isCheckpoint() && w.signersOf(it) == 0 {
			w.checkRelayedKeyIsErased(it)
		}
		w.noteReceipt(signer, it)
	}
}

// checkRelayedKeyIsErased does not wait for the host to get a receipt, which a relay may put off
// for ever. If the stream has a clone, only that receipt shows which of the two has sent it.
func (w *world) checkRelayedKeyIsErased(checkpoint *item) {
	if checkpoint.stream.stolen {
		return
	}
	for _, c := range w.carriers {
		if slices.Contains(c.spooledItems, checkpoint) {
			w.checkKeyIsErased(c, checkpoint)
		}
	}
}

// runRelay is the life of one relay process, which is honest unless config.How is set.
func runRelay(ctx context.Context, config badrelay.Config, port net.Listener) error {
	if config.How != "" {
		front, err := badrelay.Open(config)
		if err != nil {
			return err
		}
		return front.Serve(ctx, port)
	}
	honest, err := relay.Open(config.Relay)
	if err != nil {
		return err
	}
	return honest.Serve(ctx, port)
}

// strikeRelaysFor lets faults strike the relays for a time. A relay that is taken over stays hostile.
func (w *world) strikeRelaysFor(length time.Duration) {
	d := w.relayDice
	strikes := map[string]func(*fault, *relayBox){
		relayCrashFault:   (*fault).crashRelay,
		hostileRelayFault: (*fault).takeRelayOver,
		relayListingFault: (*fault).changeListing,
	}
	for end := time.Now().Add(length); len(w.relays) > 0; {
		pause := d.between(0, 6*time.Second)
		if pause >= time.Until(end) {
			return
		}
		w.sleep(pause)
		r := pick(d, w.relays...)
		kind := pick(d, relayCrashFault, relayCrashFault, hostileRelayFault, hostileRelayFault, relayListingFault)
		if r.claimed || r.process == nil || slices.Contains(w.options.Without, kind) {
			continue
		}
		f := &fault{world: w, kind: kind, lasts: d.between(0, w.plan.longestFault).Round(time.Millisecond)}
		r.claimed = true
		w.spawn(&w.faulting, func() {
			strikes[kind](f, r)
			r.claimed = false
		})
	}
}

func (f *fault) crashRelay(r *relayBox) {
	if f.relayDice.oneIn(2) {
		f.announce("%s is killed, for %v", r.name, f.lasts)
		r.kill()
	} else {
		f.announce("%s loses its power, for %v", r.name, f.lasts)
		r.cutPower(faultfs.LoseAll)
	}
	f.sleep(f.lasts)
	r.start()
}

func (f *fault) takeRelayOver(r *relayBox) {
	r.lie = pick(f.relayDice, badrelay.Hows...)
	f.announce("%s is taken over (%s)", r.name, r.lie)
	r.kill()
	r.start()
}

// changeListing leaves the relay running, whatever the new file says of it.
func (f *fault) changeListing(r *relayBox) {
	i := slices.IndexFunc(f.cluster.Relays, func(listed trust.Relay) bool { return listed.Name == r.name })
	if i < 0 || f.hasStruck(mostListings) || f.hasBranched {
		return
	}
	next := f.cluster.Successor()
	if f.relayDice.oneIn(2) {
		f.announce("%s is revoked in version %d", r.name, next.Version)
		next.Revoked = append(next.Revoked, next.Relays[i].Key)
		next.Relays = slices.Delete(next.Relays, i, i+1)
	} else {
		next.Relays[i].Drained = !next.Relays[i].Drained
		f.announce("%s is drained (%v) in version %d", r.name, next.Relays[i].Drained, next.Version)
	}
	check(next.Sign(f.authority))
	f.putInForce(next)
}

package server_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R43. A crashed host offers its batches again, and no peer can supply them.
func TestAServerTakesAgainWhatTheIndexOfALostDiskVouchesFor(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		mounts, h := b.startWithDisks(), b.Enroll("web-1", 1)
		b.ready(all...)
		checkpoint, first := h.Begin(), h.Batch(chain.More, []byte("first"))
		copied := clone(h)
		second := h.Batch(chain.More, []byte("second"))
		thief := clone(h)
		last := h.Batch(chain.More, []byte("last"))
		b.write(h, all, checkpoint, first, second, last)
		time.Sleep(10 * time.Second)
		// After a restart and a later write, the files of votes have none of this host's.
		b.stop(all...)
		b.start(all...)
		other := b.Enroll("web-2", 1)
		b.write(other, all, epoch(other, 1, chain.Turn)...)
		b.stop(all...)
		setAllDisks(mounts, faultfs.Unmounted)
		b.start(all...)
		time.Sleep(time.Minute)

		l := b.dial(h, 0)
		l.takes(checkpoint)
		rivals := []any{copied.Batch(chain.More, []byte("rival")), copied.Batch(chain.More, []byte("rival"))}
		for _, rival := range slices.Repeat(rivals, 2) {
			l.refuses(wire.CodeLater, rival)
		}
		spoiled := *last
		spoiled.Signature[0]++
		spoiled.Tickets[0] = spoiled.Ticket(&thief.Epoch.Signer.Tickets[0])
		if refusal := l.offer(&spoiled); refusal == nil || !strings.Contains(refusal.Reason.Text, "not signed") {
			t.Fatalf("the answer to a spoiled signature is %+v", refusal)
		}
		l = b.dial(h, 0)
		l.takes(checkpoint)
		l.offer(first) // these two may be put off until the last is known
		l.offer(second)
		l.takes(last, first, second)
	})
}

func TestTheLossOfSevenServersDisksCanBeAccepted(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		mounts, h := b.startWithDisks(), b.Enroll("web-1", 1)
		b.write(h, all, epoch(h, 3, chain.Turn)...)
		time.Sleep(10 * time.Second)
		losers := all[:7]
		b.stop(losers...)
		for i := range len(losers) * disksOfAServer {
			mounts.Set(diskPath(i/disksOfAServer, i%disksOfAServer), faultfs.Dead)
		}
		b.start(losers...)
		b.ready(all...)
		b.write(h, all, epoch(h, 1, chain.Stop)...)
		for _, i := range losers {
			b.eventually("it lists what it awaits", func() bool {
				list, _ := durable.ReadFile(mounts, filepath.Join(b.data(i), "lost-entries"))
				return string(list) == "web-1/1:1-6\n"
			})
		}

		accept := func(text string) {
			for _, i := range losers {
				if err := durable.WriteFile(mounts, filepath.Join(b.data(i), "accepted-losses"), []byte(text)); err != nil {
					t.Fatal(err)
				}
			}
		}
		accept("web-1/1:1-5 web-2/1:1-6")
		time.Sleep(30 * time.Second)
		if account := b.servers[0].Account(); !account.AwaitsFiles || account.Lost > 0 {
			t.Fatalf("with other entries accepted, the account is %+v", account)
		}
		accept("web-1/1:1-6")
		for _, i := range all {
			if account := b.awaitLevel(i); account.AwaitsFiles || account.Lost > 0 {
				t.Errorf("the account of server %d is %+v", i, account)
			}
		}
	})
}

func TestAnAcceptedLossChangesOnlyTheMarginAndOnlyOnce(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		mounts, h := b.startWithDisks(), b.Enroll("web-1", 1)
		b.ready(all...)
		checkpoint := h.Begin()
		snapshot := clone(h)
		b.write(h, all, checkpoint, h.Batch(chain.Stop, []byte("confirmed")))
		time.Sleep(10 * time.Second)
		restart := func(disks faultfs.Trouble) {
			b.stop(all...)
			setAllDisks(mounts, disks)
			b.start(all...)
			time.Sleep(time.Minute)
		}
		// After a restart and a later write, the files of votes have none of this host's.
		restart(faultfs.None)
		other := b.Enroll("web-2", 1)
		b.write(other, all, other.Begin(), other.Batch(chain.Stop, []byte("later")))
		time.Sleep(10 * time.Second)

		restart(faultfs.Unmounted)
		for _, i := range all {
			if err := durable.WriteFile(mounts, filepath.Join(b.data(i), "accepted-losses"), []byte("web-1/1:1-1\nweb-2/1:1-1\n")); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		if account := b.awaitLevel(0); account.AwaitsFiles {
			t.Fatalf("the account is %+v", account)
		}
		if state := b.stateFor(0, "web-1"); state != chain.Starting {
			t.Errorf("it denies the lost end to a rebuild, as %v", state)
		}
		l := b.dial(h, 0)
		l.takes(checkpoint)
		l.refuses(wire.CodeLater, snapshot.Batch(chain.Stop, []byte("rival")))

		restart(faultfs.None)
		b.awaitLevel(0)
		restart(faultfs.Unmounted)
		time.Sleep(time.Minute)
		if !b.servers[0].Account().AwaitsFiles {
			t.Error("the old acceptance hides a second loss")
		}
	})
}

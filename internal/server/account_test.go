package server_test

import (
	"crypto/ecdh"
	"crypto/rand"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// replaceDisks stops some servers, and returns the empty disk that they will have from then on.
func (b *bench) replaceDisks(servers ...int) durable.FS {
	b.stop(servers...)
	empty := faultfs.New()
	b.tune = func(i int, c *server.Config) {
		if slices.Contains(servers, i) {
			c.Store.FS = empty
		}
	}
	return empty
}

func TestAnEmptyDiskIsNotLevelWhileItsHoldersAreAway(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all[:7]...)
		b.ready(all[:7]...)
		h := b.Enroll("web-1", 1)
		b.write(h, all[:7], epoch(h, 3, chain.Stop)...)
		b.stop(4, 5, 6)
		b.replaceDisks(0)
		b.start(0, 7, 8, 9)
		b.ready(0)
		time.Sleep(10 * time.Second)
		if account := b.servers[0].Account(); account.LevelAgo != wire.Never {
			t.Errorf("with three holders in reach, its account is %+v", account)
		}
		b.start(4, 5, 6)
		b.eventually("it is level", func() bool { return b.servers[0].Account().LevelAgo < time.Minute })
	})
}

// awaitLevel returns a server's first account that covers all that was saved before the call.
func (b *bench) awaitLevel(i int) (account wire.Account) {
	b.t.Helper()
	began := time.Now()
	b.eventually("the server is level", func() bool {
		account = b.servers[i].Account()
		return account.LevelAgo < time.Since(began)
	})
	return account
}

func TestAHoleThatALaterHeaderProvesSavedCountsUntilItsLossIsAccepted(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all[:7]...)
		b.ready(all[:7]...)
		h := b.Enroll("web-1", 1)
		b.write(h, all[:7], epoch(h, 3, chain.Turn)...)
		disk := b.replaceDisks(0, 1, 2, 3)
		b.start(0, 1, 2, 3, 7, 8, 9)
		b.ready(all...)
		b.write(h, all, epoch(h, 1, chain.Stop)...)

		for range 2 {
			if account := b.awaitLevel(0); account.Lost != 1 || account.FirstLost != "web-1/1:1-6" {
				t.Fatalf("the account of a server with the hole is %+v", account)
			}
			b.stop(0)
			b.start(0)
		}
		if account := b.awaitLevel(4); account.Lost != 0 {
			t.Errorf("the account of a holder is %+v", account)
		}

		list, err := durable.ReadFile(disk, filepath.Join(b.data(0), "lost-entries"))
		if err != nil {
			t.Fatal(err)
		}
		for text, want := range map[string]uint64{"web-1/1:1-5\nweb-2/1:1-6\nnonsense": 1, string(list): 0} {
			if err := durable.WriteFile(disk, filepath.Join(b.data(0), "accepted-losses"), []byte(text)); err != nil {
				t.Fatal(err)
			}
			if account := b.awaitLevel(0); account.Lost != want {
				t.Errorf("with %q accepted, the account is %+v", text, account)
			}
		}
	})
}

func TestALostEndCountsOnceAHolderHasShownItsHeader(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all[:7]...)
		b.ready(all[:7]...)
		h := b.Enroll("web-1", 1)
		b.write(h, all[:7], epoch(h, 3, chain.Stop)...)
		b.replaceDisks(0, 1, 2, 3)
		b.start(0, 1, 2, 3, 7, 8, 9)
		if account := b.awaitLevel(0); account.Lost != 1 || account.FirstLost != "web-1/1:1-4" {
			t.Errorf("the account is %+v", account)
		}
	})
}

// Promise 39. A liar with the revoked keys could sign ever later ends, so one acceptance covers them all.
func TestARevocationDoesNotEndTheAlarmAboutALostEnd(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all[:7]...)
		b.ready(all[:7]...)
		h := b.Enroll("web-1", 1)
		b.write(h, all[:7], epoch(h, 3, chain.Stop)...)
		disk := b.replaceDisks(0, 1, 2, 3)
		b.start(0, 1, 2, 3, 7, 8, 9)
		b.publish(func(next *trust.Cluster) {
			next.Revocations = []trust.Revocation{{ID: "a", Since: next.Version, Lives: []trust.LifeName{h.Enrollment.LifeName()}}}
		})
		b.stop(0)
		b.start(0)
		if account := b.awaitLevel(0); account.Lost != 1 || account.FirstLost != "web-1/1:1-end" {
			t.Fatalf("the account is %+v", account)
		}

		for text, want := range map[string]uint64{"web-1/1:2-end web-1/1:-end": 1, "web-1/1:1-end\n": 0} {
			if err := durable.WriteFile(disk, filepath.Join(b.data(0), "accepted-losses"), []byte(text)); err != nil {
				t.Fatal(err)
			}
			if account := b.awaitLevel(0); account.Lost != want {
				t.Errorf("with %q accepted, the account is %+v", text, account)
			}
		}
	})
}

func TestAHoleThatNothingProvesSavedIsNoLoss(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		b.ready(all...)
		h := b.Enroll("web-1", 1)
		unfinished := epoch(h, 3, chain.Turn)
		b.write(h, all, unfinished[0], unfinished[1], h.Begin())
		if account := b.awaitLevel(0); account.Lost != 0 {
			t.Errorf("the account is %+v", account)
		}
	})
}

func TestAnIdleServerNoticesThatItsDiskHangs(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		stall := b.startWithStallingDisk()
		time.Sleep(5 * time.Second)
		stall.Store(int64(time.Minute))
		time.Sleep(45 * time.Second)
		status, account := b.servers[0].Status(), b.servers[0].Account()
		if !status.DiskFull || account.WriteFault == "" || account.WroteAgo < 45*time.Second {
			t.Errorf("its status is %+v, and its account %+v", status, account)
		}
		stall.Store(0)
		b.ready(0)
	})
}

// A votelessDisk denies all access to the files of votes while it is told to.
type votelessDisk struct {
	durable.FS
	denies *atomic.Bool
}

func (d votelessDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if d.denies.Load() && strings.HasPrefix(filepath.Base(name), "votes") {
		return nil, syscall.EACCES
	}
	return d.FS.Open(name, mode)
}

func TestAServerThatCannotWriteItsVotesSaysSo(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		var denies atomic.Bool
		denies.Store(true)
		b.tune = func(_ int, c *server.Config) { c.Store.FS = votelessDisk{b.machine.Disk(), &denies} }
		b.start(all[:7]...)
		time.Sleep(10 * time.Second)
		if status, account := b.servers[0].Status(), b.servers[0].Account(); !status.DiskFull || !strings.Contains(account.WriteFault, "votes") {
			t.Errorf("its status is %+v, and its account %+v", status, account)
		}
		denies.Store(false)
		b.ready(0)
	})
}

func TestAServerDoesNotStartWithADamagedUnwrapKey(t *testing.T) {
	b := newBench(t)
	other, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	b.Servers[0].Keys[0].Unwrap = other
	s, err := server.Open(server.Config{Cluster: b.Cluster, Identity: b.Servers[0], Data: b.data(0)})
	if err == nil {
		s.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "unwrap key") {
		t.Errorf("the start gave %v", err)
	}
}

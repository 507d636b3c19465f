package server_test

import (
	"context"
	"crypto/ed25519"
	"io/fs"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An imageDisk takes no change.
type imageDisk struct{ durable.FS }

func (d imageDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode&(durable.Write|durable.Create) != 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EROFS}
	}
	return d.FS.Open(name, mode)
}

func (imageDisk) SyncDir(string) error { return syscall.EROFS }

// rebuildFromImages reads the folders of ten stopped servers, given the orders that they keep between them.
func (b *bench) rebuildFromImages(cluster *trust.Cluster, holds expiry.SealedHolds) *rebuild.Report {
	ctx, stop := context.WithCancel(b.t.Context())
	defer stop()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	grant := trust.GrantForImages(cluster, trust.PublicKey(key))
	var signatures []trust.ImageSignature
	for _, i := range all {
		config := server.Config{Cluster: cluster, Identity: b.Servers[i], Data: b.data(i), Machine: b.machine}
		config.Store.FS = imageDisk{b.machine.Disk()}
		s, err := server.OpenImage(config, holds, grant)
		if err != nil {
			b.t.Fatal(err)
		}
		defer s.Close()
		s.CountImage()
		signatures = append(signatures, s.SignForImage())
		go s.Serve(ctx, b.doors[i].open(ctx))
	}
	investigator := rebuild.ConnectToImages(b.machine, cluster, key, grant, signatures, nil)
	defer investigator.Close()
	report, err := investigator.Rebuild(ctx, rebuild.Request{Host: "web-1"}, func(rebuild.Entry) error { return nil })
	if err != nil {
		b.t.Fatal(err)
	}
	return report
}

// Seven servers have obeyed a cut, and are stopped before they hear of the hold that three others have.
func TestImagesGiveWhatAHoldKeepsAlthoughACutHasHiddenIt(t *testing.T) {
	for _, kind := range []string{"open", "quiet"} {
		t.Run(kind, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				cluster, holds := b.Cluster, expiry.SealedHolds{}
				life := b.holdOnThree(func(*cutLife) {
					if kind == "open" {
						b.placeHold(threeAway...)
					} else {
						b.publishSealed(expiry.SealedHold{StopsOthers: true}, threeAway...)
					}
					cluster = b.servers[0].Cluster()
					file, _ := durable.ReadFile(b.machine.Disk(), b.data(0)+"/sealed-holds")
					holds, _ = expiry.ParseSealedHolds(cluster, file)
				})
				b.mustPublish(9, life.cut)
				b.expectToLack("after the cut", len(life.expired), life, life.expired, sevenLeft)
				b.stop(all...)
				got := b.rebuildFromImages(cluster, holds)

				b.start(all...)
				b.expectToLack("with the hold", 0, life, life.expired, all)
				_, want := b.rebuildOn(onRealDisk{b.machine}, rebuild.Request{Host: "web-1"})
				if got.Entries != want.Entries || got.Verdict != want.Verdict || got.Count(rebuild.Expired) > 0 {
					t.Errorf("the images give %+v, and the servers %+v", got, want)
				}
			})
		})
	}
}

// The cut has erased those epochs, so suspending it brings back nothing, and must not make them look lost.
func TestImagesCallExpiredWhatACutHadErasedBeforeAHold(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		life := b.newCutLife("web-1")
		b.writeLife(life, all)
		b.mustPublish(9, life.cut)
		b.letErase(all...)
		b.placeHold(all...)
		_, want := b.rebuildOn(onRealDisk{b.machine}, rebuild.Request{Host: "web-1"})
		cluster := b.servers[0].Cluster()
		b.stop(all...)
		if got := b.rebuildFromImages(cluster, nil); got.Entries != want.Entries || got.Verdict != want.Verdict || got.Count(rebuild.Expired) != 1 {
			t.Errorf("the images give %+v, and the servers %+v", got, want)
		}
	})
}

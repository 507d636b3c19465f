package server_test

import (
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var endedADay = flag.Int("ended-a-day", 2, "how many lives end each day; 400 is 1% of the whole fleet")

// wholeCutsOf returns those that some days of churn have left, the oldest first.
func (b *bench) wholeCutsOf(days int) (cuts []trust.Cut) {
	newest := time.Now().Add(-b.Cluster.Retention() + 12*time.Hour).Truncate(time.Second)
	for n := range days * *endedADay {
		date := newest.Add(time.Duration(n / *endedADay - days) * 24 * time.Hour)
		cut := trust.Cut{Host: fmt.Sprintf("hv-%07d.fra.example.net", n), Life: 1, Date: date, Epoch: trust.WholeLife, FirstSeq: 1}
		if err := cut.Sign(b.Cluster, b.Authority); err != nil {
			b.t.Fatal(err)
		}
		cuts = append(cuts, cut)
	}
	return cuts
}

func TestThreeYearsOfChurnLeaveTheListsAsShortAsOneRetention(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.AddRegistrar("provisioning", "*")
		cuts := b.wholeCutsOf(3 * 365)
		earlier, lastWeek := cuts[:len(cuts)-7**endedADay], cuts[len(cuts)-7**endedADay:]
		var aWeekBehind wire.AskCuts
		for _, server := range all {
			disk, err := store.Open(filepath.Join(b.data(server), "store"), store.Options{FS: b.machine.Disk(), Owner: store.OwnerOf(b.Cluster.ID(), server)})
			if err != nil {
				t.Fatal(err)
			}
			err = disk.AddCuts(earlier)
			aWeekBehind = wire.AskCuts{Unless: disk.Cuts().Digest, Except: disk.Cuts().Groups()}
			if err := errors.Join(err, disk.Close()); err != nil {
				t.Fatal(err)
			}
		}
		b.start(all...)
		b.ready(all...)
		if err := b.asPeer().PublishCuts(t.Context(), 0, lastWeek); err != nil {
			t.Fatal(err)
		}
		for _, server := range all {
			b.eventually("the week's cuts spread", func() bool { return b.servers[server].CutsDigest() == b.servers[0].CutsDigest() })
		}
		b.ready(all...)

		exchanged := 0
		err := b.asPeer().Ask(t.Context(), 0, &aWeekBehind, func(f wire.Frame) error {
			var part wire.Cuts
			err := f.Decode(&part)
			exchanged += len(part.Cuts)
			return err
		})
		if err != nil || exchanged < len(lastWeek) || exchanged > 5*len(lastWeek) {
			t.Errorf("a peer that lacks %d cuts is sent %d: %v", len(lastWeek), exchanged, err)
		}

		ofOneRetention := int(b.Cluster.RetentionDays) * *endedADay
		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
		defer client.Close()
		gatherer := gather.New(client, time.Minute)
		defer gatherer.Close()
		hosts, heard, err := gatherer.ListHosts(t.Context(), func(string) bool { return true })
		if err != nil || heard < 7 || len(hosts) != ofOneRetention || !slices.Contains(hosts, lastWeek[0].Host) {
			t.Errorf("%d servers list %d hosts, and should list %d: %v", heard, len(hosts), ofOneRetention, err)
		}
		asked, err := cutting.Ask(t.Context(), client, expiry.LatestDate(b.Cluster, time.Now()), time.Minute)
		if err != nil || asked.Lives != ofOneRetention || len(asked.Answers.Obstacles) > 0 {
			t.Errorf("expiry is about %d lives, with %d obstacles: %v", asked.Lives, len(asked.Answers.Obstacles), err)
		}
		if cut, _ := b.statedCut(0, cuts[0].Host); !isSameCut(cut, &cuts[0]) {
			t.Error("a host that is no longer listed has lost its cut")
		}
		// Promise 27.
		lastLeftOut := cuts[len(cuts)-ofOneRetention-1]
		if upTo := gatherer.LeftOutUpTo(); slices.Contains(hosts, lastLeftOut.Host) || !upTo.Equal(lastLeftOut.Date) {
			t.Errorf("the list says that it leaves out the lives up to %v, and should say %v", upTo, lastLeftOut.Date)
		}
		t.Logf("of %d cuts, %d are listed and %d are exchanged", len(cuts), len(hosts), exchanged)
	})
}

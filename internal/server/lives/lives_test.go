package lives_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/lives"
)

func order(host string, epoch uint32, date int64) trust.Retirement {
	return trust.Retirement{Host: host, Life: 1, Epoch: epoch, Date: time.Unix(date, 0).UTC()}
}

func always(*trust.Retirement) bool { return true }

func TestServersKeepTheSameOrdersWhicheverComesFirst(t *testing.T) {
	orders := []trust.Retirement{order("b", 0, 1), order("b", 5, 9), order("a", 1, 1), order("b", 5, 8), order("b", 4, 2)}
	want := []trust.Retirement{orders[2], orders[3]}
	for first := range orders {
		disk := faultfs.New()
		f, _ := lives.Open(disk, "/orders")
		for _, next := range slices.Concat(orders[first:], orders[:first]) {
			if err := f.Update([]trust.Retirement{next}, always); err != nil {
				t.Fatal(err)
			}
		}
		found, err := lives.Open(disk.Image(faultfs.LoseAll, 0), "/orders")
		if err != nil || !slices.Equal(found.List().All, want) {
			t.Errorf("a power cut leaves %+v (%v)", found.List().All, err)
		}
	}
}

func TestAnOrderHoldsOnAFullDiskAndIsSavedLater(t *testing.T) {
	disk := faultfs.New()
	f, _ := lives.Open(disk, "/orders")
	disk.SetCapacity(1)
	err := f.Update([]trust.Retirement{order("a", 1, 1)}, always)
	if err == nil || f.IsSaved() || len(f.List().OfHost("a")) != 1 {
		t.Fatalf("it holds %+v (%v)", f.List().All, err)
	}
	disk.SetCapacity(1 << 20)
	if err := f.Update(nil, always); err != nil || !f.IsSaved() {
		t.Fatal(err)
	}

	file, err := durable.ReadFile(disk, "/orders")
	if err != nil {
		t.Fatal(err)
	}
	for i := range file {
		damaged := slices.Clone(file)
		damaged[i] ^= 1
		if err := durable.WriteFile(disk, "/damaged", damaged); err != nil {
			t.Fatal(err)
		}
		if found, err := lives.Open(disk, "/damaged"); err == nil || len(found.List().All) > 0 {
			t.Fatalf("damage at byte %d is not noticed", i)
		}
	}
}

func TestThreePeersCannotMakeALifeKnown(t *testing.T) {
	var listed lives.Listed
	life := chain.Stream{Host: "a", Life: 1}
	for peer := range 4 {
		if listed.ByFour(life) {
			t.Fatalf("%d peers are enough", peer)
		}
		listed.Note(peer, map[chain.Stream]bool{life: true})
		listed.Note(peer, map[chain.Stream]bool{life: true})
	}
	if !listed.ByFour(life) {
		t.Error("four are not enough")
	}
}

func TestAClockThatWasAheadDoesNotUseUpARegistrarsRate(t *testing.T) {
	var quota lives.Quota
	r, now := &trust.Registrar{LivesADay: 1}, time.Now()
	quota.Admit(r, trust.Digest{1}, now.AddDate(1, 0, 0))
	if !quota.Admit(r, trust.Digest{2}, now) || quota.Admit(r, trust.Digest{3}, now) {
		t.Error("exactly one life should be admitted")
	}
}

// A fleet of 40,000 hosts with 1% of churn a day keeps about so many orders.
func BenchmarkOneMoreOrderInAFleet(b *testing.B) {
	f, _ := lives.Open(faultfs.New(), "/orders")
	var orders []trust.Retirement
	for i := range 40_000 {
		orders = append(orders, order(fmt.Sprintf("host-%06d.example.org", i), 1, 1))
	}
	f.Update(orders, always)
	for epoch := uint32(1); b.Loop(); epoch++ {
		f.Update([]trust.Retirement{order("host-02", epoch, 1)}, always)
	}
}

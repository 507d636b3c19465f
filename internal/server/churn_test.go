//go:build slow && !race

package server_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// The default passes the retention by seven weeks, after which nothing more piles up. Three years take two minutes: see journal/registrars.md.
var churnDays = flag.Int("churn-days", 140, "how many days of churn to play")

// Each day one host of a hundred is reinstalled, or gives way to one with a new name. Each week the
// authority is visited. Every thirtieth host that goes was stolen, and is stopped by an order.
func TestChurnLeavesTheClusterFileAndTheOrdersBounded(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		const hosts = 100
		days := *churnDays
		firstFile := d.Cluster.Digest()
		random := rand.New(rand.NewPCG(1, 2))
		fleet := make([]*fixture.Host, hosts)
		for i := range fleet {
			fleet[i] = d.install(fmt.Sprint("web-", i))
		}

		var ordered, cutWhole, mostKept int
		for day := 1; day <= days; day++ {
			d.skip(oneDay)
			place := random.IntN(hosts)
			leaving := fleet[place]
			d.writeEpoch(leaving)
			name := leaving.Enrollment.Host
			if day%30 == 0 {
				for _, i := range all {
					d.succeeds(d.give(i, ordering(d.Stop(name, leaving.Enrollment.Life, d.now()))))
					d.expectDeniedAt(i, leaving)
				}
			}
			if random.IntN(2) == 0 {
				d.succeeds(d.registrar.Retire(t.Context(), name))
				name = fmt.Sprint("web-", hosts+day)
			}
			fleet[place] = d.install(name)
			if day%7 != 0 {
				continue
			}
			ordered += len(d.confirmRetirements())
			mostKept = max(mostKept, d.countRetirements(day%10))
			for _, cut := range d.expire() {
				if cut.Epoch == trust.WholeLife {
					cutWhole++
				}
			}
		}

		t.Logf("%d lives ended, %d were ordered and %d cut whole; a server kept at most %d retirements", days, ordered, cutWhole, mostKept)
		const slack = 2 * 7
		retention := int(d.Cluster.RetentionDays)
		if ordered < days-slack || ordered > days || cutWhole < days-retention-slack || mostKept > retention+slack {
			t.Error("retirements pile up")
		}
		for _, s := range d.servers {
			if s.Cluster().Digest() != firstFile {
				t.Error("the cluster file has changed")
			}
		}
		for _, h := range fleet {
			d.writeEpoch(h)
		}
	})
}

func (d *delegation) countRetirements(server int) (count int) {
	d.succeeds(d.client.ListRetirements(d.t.Context(), server, &wire.AskRetirements{}, func(some []trust.Retirement) error {
		count += len(some)
		return nil
	}))
	return count
}

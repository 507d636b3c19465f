package server_test

import (
	"maps"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Promises 19 and 21.
func TestAWholeCutSaysWhetherItsLifeStoppedCleanly(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b}
		want := map[string]trust.Ending{"stopped": trust.EndIsStop, "killed": trust.EndIsOld, "restarted": trust.EndIsOld, "frozen": trust.EndIsOld}
		for name := range want {
			h := b.Enroll(name, 1)
			h.Now = daysAgo(100).UnixMicro()
			troubled := func(end chain.End) *chain.Batch {
				return h.Epoch.Signer.Sign(h.Epoch.Sealer.Cut(h.Now, chain.Notes{Refused: 1}, end))
			}
			switch name {
			case "killed":
				p.add(h, all, h.Begin(), h.Batch(chain.More, []byte("one")))
			case "frozen":
				p.add(h, all, h.Begin(), troubled(chain.Stop))
			default:
				p.add(h, all, h.Begin(), troubled(chain.More), h.Batch(chain.Stop))
			}
			if name == "restarted" {
				p.add(h, all, h.Begin())
			}
			b.amendBeforeStart(func(c *trust.Cluster) { c.Revoked = append(c.Revoked, h.Enrollment.Link) })
		}
		p.start(all...)

		plan, _ := b.plan()
		got := map[string]trust.Ending{}
		for _, cut := range plan.Cuts {
			got[cut.Host] = trust.EndingIn(cut.Checkpoint)
		}
		if !maps.Equal(got, want) {
			t.Errorf("the cuts have the endings %v", got)
		}
	})
}

// Promises 24 and 47.
func TestOnlyACutThatAnEndedHoldHasStoppedIsDatedBeforeIt(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b}
		p.epochs(b.Enroll("held", 1), 110, 109, 104, 100, 99)
		p.epochs(b.Enroll("later", 1), 100, 99)
		hold := trust.Hold{Name: "case", Hosts: "*", Since: daysAgo(105), Until: daysAgo(103)}
		b.amendBeforeStart(func(c *trust.Cluster) { c.Holds = []trust.Hold{hold} })
		p.start(all...)

		plan, _ := b.plan()
		if len(plan.Cuts) != 2 || !plan.Cuts[0].Date.Equal(hold.Since.Add(-time.Second)) || !plan.Cuts[1].Date.Equal(plan.Date) {
			t.Errorf("the cuts are %+v", plan.Cuts)
		}
	})
}

package investigate

import (
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestARevokedLifeReplacesNoneThatMayStillWrite(t *testing.T) {
	now := time.Unix(1e9, 0)
	heads := []rebuild.Head{{Host: "web", Life: 1, Sealed: now.Add(-time.Hour)}, {Host: "web", Life: 2, Sealed: now, Revoked: true}}
	if first := classify(heads, now.Add(-time.Minute), now)[0]; first.State != "silent" {
		t.Errorf("the first life is %s", first.State)
	}
}

func TestEveryViewOfTheFleetNamesAHostThreeMinutesAfterItsKill(t *testing.T) {
	now := time.Unix(1e9, 0)
	killed := []rebuild.Head{{Host: "web", Life: 1, Sealed: now.Add(-3 * time.Minute)}}
	for _, cmd := range []*cobra.Command{newHostsCommand(), newAuditCommand(), newWatchCommand()} {
		silence, err := cmd.Flags().GetDuration("silent-after")
		if err != nil {
			t.Fatal(err)
		}
		if life := classify(killed, now.Add(-silence), now)[0]; life.State != "silent" {
			t.Errorf("by the default of %s, which is %v, the host is %s", cmd.Name(), silence, life.State)
		}
	}
}

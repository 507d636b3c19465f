package investigate

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestARevokedLifeReplacesNoneThatMayStillWrite(t *testing.T) {
	now := time.Unix(1e9, 0)
	heads := []rebuild.Head{{Host: "web", Life: 1, Sealed: now.Add(-time.Hour)}, {Host: "web", Life: 2, Sealed: now, Revoked: true}}
	if first := classify(heads, now.Add(-time.Minute), now)[0]; first.State != "silent" {
		t.Errorf("the first life is %s", first.State)
	}
}

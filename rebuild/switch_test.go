package rebuild

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// These tests are of a host that was copied before its cluster switched to agreement, and ran on. Its thief
// has left unmarked rivals on honest servers, so those open beside the host's marked records (R21).

// switching has a host mark its further epochs. Its copies do not.
func (s *script) switching() *script {
	world, cluster := *s.World, *s.World.Cluster
	cluster.Agreement = true
	world.Cluster = &cluster
	s.World = &world
	return s
}

func TestAnOldBatchDoesNotForkTheNextMarkedEpoch(t *testing.T) {
	own := unmarkedHost(t).dated(chain.More)
	thief := own.thief().batch(100, chain.More)
	own.switching().dated(chain.Turn).dated(chain.Stop)
	thief.with(own).run(t, chain.Whole, nil).is(t, "damaged; valid 1-18; inserted 7-106; open-end 7; 100 apart")
}

// The thief's checkpoint has receipts too, of which one has outlived its disk.
func TestAnOldCheckpointDoesNotForkAMarkedEpoch(t *testing.T) {
	own := unmarkedHost(t).dated(chain.Turn)
	thief := own.thief().dated(chain.Stop)
	own.switching().dated(chain.Stop)
	both := thief.with(own)
	both.run(t, chain.Whole, nil).is(t, "damaged; valid 1-12; inserted 7-12; 6 apart")
	if o := both.run(t, chain.Whole, thief.lastSaved()); ranges(o.valid) != " 1-12" {
		t.Errorf("with the thief's receipts file, the rebuild gives %v", o)
	}
}

// Something later is awaited, and could have receipts for the thief's checkpoint.
func TestAnOldCheckpointDoesNotWithholdAMarkedEpoch(t *testing.T) {
	own := unmarkedHost(t).dated(chain.Turn)
	thief := own.thief().epoch(chain.Stop)
	own.switching().dated(chain.Stop)
	epochs := thief.with(own).signedEpochs()
	epochs[1].ReceiptsAwaited = true
	own.fold(t, chain.Whole, nil, 2, epochs).is(t, "damaged; valid 1-12; inserted 7-12; 6 apart")
}

func TestAnOldCheckpointDoesNotForkTheMarkedEpochBeforeIt(t *testing.T) {
	own := unmarkedHost(t).switching().dated(chain.More)
	thief := own.thief().unmarking().dated(chain.Stop)
	own.batch(3, chain.Stop)
	own.with(thief).run(t, chain.Whole, nil).is(t, "damaged; valid 1-9; inserted 7-12; 6 apart")
}

// This is a limit. The same records come about if the long batch is the host's, and both later epochs are the thief's.
func TestAnOldBatchForksAMarkedEpochBeyondAnUnmarkedOne(t *testing.T) {
	own := unmarkedHost(t).dated(chain.More)
	thief := own.thief().batch(100, chain.More)
	own.dated(chain.Turn).switching().dated(chain.Stop)
	thief.with(own).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; fork 7-106; open-end 107; 112 apart")
}

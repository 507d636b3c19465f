package operate

import (
	"math"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestThreeLiarsCannotGetAnHonestHostPurged(t *testing.T) {
	usage := func(host string, bytes uint64) wire.Usage {
		return wire.Usage{Stream: chain.Stream{Host: host, Life: 1}, Bytes: bytes}
	}
	truth := []wire.Usage{usage("thief", 1000), usage("honest", 1)}
	lie := []wire.Usage{usage("honest", math.MaxUint64), usage("honest", math.MaxUint64), usage("invented", 5000), usage("invented", 5000)}
	got := believedUsages([][]wire.Usage{lie, lie, lie, truth, truth, truth, truth})
	if !slices.Equal(got, truth) {
		t.Errorf("the usage is %v", got)
	}
}

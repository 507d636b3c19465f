package operate

import (
	"math"
	"slices"
	"testing"
	"time"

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

func TestTheFloodOfABusyHostBeginsARowOfItsOwn(t *testing.T) {
	var epochs []wire.EpochSize
	received := time.Unix(0, 0)
	write := func(count int, bytes uint64, length time.Duration) {
		for range count {
			epochs = append(epochs, wire.EpochSize{Epoch: uint32(len(epochs) + 1), Received: received.UnixMicro(), Bytes: bytes})
			received = received.Add(length)
		}
	}
	write(50, 2<<20, time.Minute)
	write(1, 2<<20, 24*time.Hour) // the host is off
	write(49, 2<<20, time.Minute)
	write(10, 3<<20, 20*time.Millisecond) // the flood uses up its burst
	write(90, 3<<20, 800*time.Millisecond)

	var firsts []uint32
	for _, row := range epochRows(epochs, false) {
		firsts = append(firsts, row.first.Epoch)
	}
	if !slices.Equal(firsts, []uint32{1, 101}) {
		t.Errorf("the rows begin with the epochs %v", firsts)
	}
}

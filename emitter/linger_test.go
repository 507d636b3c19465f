package emitter_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
)

func TestALargeBatchLingersOnlyHalfAsLong(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		w.puppets(honest, cluster.All()...)
		config := w.config("a")
		config.Linger = 0
		h := w.open(config).Hosts()[0]
		w.save(h, []byte("first"))
		for size, linger := range map[int]time.Duration{1 << 10: emitter.DefaultLinger, 30 << 10: emitter.DefaultLinger / 2} {
			began := time.Now()
			w.save(h, make([]byte, size))
			if took := time.Since(began); (took - linger).Abs() > 5*time.Millisecond {
				t.Errorf("an entry of %d bytes is saved after %v", size, took)
			}
		}
	})
}

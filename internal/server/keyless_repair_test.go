package server_test

import (
	"testing"
	"time"
)

// R52. A cut takes the consent of seven servers, and each consents only to what it holds.
func TestServersWithoutTheirOldKeysRepairThoseEpochsAndAreLackingUntilTheyAreCut(t *testing.T) {
	keyless, others := all[:4], all[4:]
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all[3:]...) // offers wait for six peers
		life := b.newCutLife("web-1")
		b.writeLife(life, others)
		b.stop(all...)
		b.loseKeys(keyless...)
		b.start(all...)
		for _, server := range keyless {
			b.eventually("it holds the life", func() bool { return b.servers[server].RepairedEntries() == 6 })
		}
		time.Sleep(5 * time.Second)
		b.expectKnownLack(keyless...)
		b.expectNoKnownLack(others...)

		b.stop(keyless...)
		b.start(keyless...)
		b.ready(all...)
		time.Sleep(5 * time.Second)
		b.expectKnownLack(keyless...)

		b.mustPublish(others[0], life.CutWhole())
		time.Sleep(10 * time.Second)
		b.expectNoKnownLack(all...)
	})
}

package history

import (
	"context"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
)

// A window is intact only if the servers' receipts bear out the host's clock at its
// edges (R25). So while the history is written, the servers' clocks are set too. They
// stand still for most of it, since moving ten of them each minute would take hours.
const (
	// serversWaitAt is the minute at which they stand until the last hour is near.
	// It is well after the first hour, in which the host's clock is thus far behind.
	serversWaitAt = 3 * 60

	// inStepFor is the number of minutes at the end in which they follow the host's clock.
	// Some are before the last hour, whose rebuild reads the epoch before it too.
	inStepFor = 65

	lookEvery = 5 * time.Millisecond
)

// moveClocks takes the host's clock to the start of a minute, and the servers' with it
// if they are in step.
//
// Where verdicts depend on it, it first waits until the minute before is saved. That
// epoch then carries its own receipts, however slow the servers are.
func (w *writer) moveClocks(ctx context.Context, c *cluster.Cluster, h *emitter.Host, minute int) error {
	isInStep := minute >= w.minutes()-inStepFor
	if minute <= 60 || isInStep {
		if _, err := h.Wait(ctx, w.newest); err != nil {
			return err
		}
	}
	now := w.at(minute)
	w.clock.Store(now.UnixNano())
	if !isInStep {
		return nil
	}
	if err := stopClocksAt(c, now); err != nil {
		return err
	}
	return awaitClocks(ctx, c, now)
}

func stopClocksAt(c *cluster.Cluster, now time.Time) error {
	for _, n := range cluster.All() {
		if err := c.SetTrouble(n, cluster.Trouble{ClockStoppedAt: now.UnixMicro()}); err != nil {
			return err
		}
	}
	return nil
}

// awaitClocks returns once every server has been seen to show a time.
func awaitClocks(ctx context.Context, c *cluster.Cluster, now time.Time) error {
	client, err := c.Client()
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, n := range cluster.All() {
		for {
			status, err := cluster.AskStatus(ctx, client, n)
			if err == nil && status.Time == now.UnixMicro() {
				break
			}
			if err := cluster.Sleep(ctx, lookEvery); err != nil {
				return fmt.Errorf("server %d has not taken the time %v: %w", n, now, err)
			}
		}
	}
	return nil
}

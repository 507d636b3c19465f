package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	statusTimeout = 3 * time.Second
	statusPoll    = 100 * time.Millisecond
)

// Client returns a client with the investigator's grant. The caller closes it.
func (c *Cluster) Client() (*wire.Client, error) {
	id, err := identity.Load(c.Investigator())
	if err != nil {
		return nil, err
	}
	file, err := identity.LoadCluster(c.File()) // a server may have new keys by now
	if err := errors.Join(err, id.Expect(identity.Investigator)); err != nil {
		return nil, err
	}
	return wire.NewClientOn(machine.OrReal(c.Machine), file, wire.AsInvestigator(id.Link(), id.Grant)), nil
}

// WaitReady returns once each of the servers says that it is ready and behind in nothing.
func (c *Cluster) WaitReady(ctx context.Context, servers ...int) error {
	return each(servers, func(n int) error {
		_, err := c.ReadySince(ctx, n, 0)
		return err
	})
}

// ReadySince waits until server n has been ready for the given time without a
// break, and returns when that began. A server that was paused or cut off
// still believes for a moment that it is ready, so one answer is not enough.
func (c *Cluster) ReadySince(ctx context.Context, n int, steady time.Duration) (time.Time, error) {
	client, err := c.Client()
	if err != nil {
		return time.Time{}, err
	}
	defer client.Close()
	var since time.Time
	for {
		switch err = c.askReady(ctx, client, n); {
		case err != nil:
			since = time.Time{}
		case since.IsZero():
			since = time.Now()
		}
		if err == nil && time.Since(since) >= steady {
			return since, nil
		}
		if ended := Sleep(ctx, statusPoll); ended != nil {
			return time.Time{}, fmt.Errorf("server %d is not ready (%v): %w", n, err, ended)
		}
	}
}

// AskStatus returns what server n says of itself, and does not wait long for it.
func AskStatus(ctx context.Context, client *wire.Client, n int) (status wire.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	err = client.AskOne(ctx, n, &wire.AskStatus{}, &status)
	return status, err
}

func (c *Cluster) askReady(ctx context.Context, client *wire.Client, n int) error {
	status, err := AskStatus(ctx, client, n)
	if err != nil {
		return err
	}
	if status.State != chain.Ready || status.BehindEntries > 0 {
		return fmt.Errorf("it is %s, and %d entries behind", status.State, status.BehindEntries)
	}
	if c.WantWhole && status.Unrepaired > 0 {
		return fmt.Errorf("it has %d epochs that it could not repair", status.Unrepaired)
	}
	return nil
}

// Sleep waits, unless ctx ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-ctx.Done():
		case <-timer.C:
		}
	}
	return context.Cause(ctx)
}

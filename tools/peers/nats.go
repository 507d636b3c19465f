package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

const patience = time.Minute

var errNotSaved = errors.New("NATS has not saved a batch")

// A stream is one JetStream stream, with a subject for each of its hosts.
type stream struct {
	name    string
	leader  jetstream.JetStream
	plan    *workload.Plan
	hosts   map[string]*host // by subject
	batches int
}

// A host publishes on a connection of its own.
type host struct {
	subject string
	plan    *workload.Plan
	client  jetstream.JetStream
	batches []batch
}

// add gives a batch to its host.
func (st *stream) add(b batch) {
	subject := fmt.Sprint(st.name, ".", b.host)
	h := st.hosts[subject]
	if h == nil {
		h = &host{subject: subject, plan: st.plan}
		st.hosts[subject] = h
	}
	h.batches = append(h.batches, b)
	st.batches++
}

// times are counted as the lab counts them: from when an entry was due.
type times struct{ all, urgent check.Histogram }

func (b *bench) saveNATS(ctx context.Context, count int) (*check.Summary, error) {
	c := &natsCluster{dir: b.path("nats"), clients: map[string]jetstream.JetStream{}}
	if err := os.Mkdir(c.dir, 0o700); err != nil {
		return nil, err
	}
	defer os.RemoveAll(c.dir)
	defer c.stop()
	if err := c.start(ctx, b.natsServer, b.serverCores); err != nil {
		return nil, err
	}

	s, plan, streams := new(check.Summary), b.workload.Plan(), make([]*stream, count)
	for i := range streams {
		streams[i] = &stream{name: fmt.Sprint("s", i), plan: plan, hosts: map[string]*host{}}
	}
	for _, batch := range cutBatches(plan) {
		streams[batch.host%count].add(batch)
		s.Batches++
		for _, a := range batch.arrivals {
			s.SavedBytes += uint64(a.Size)
		}
	}
	err := inParallel(ctx, streams, func(ctx context.Context, st *stream) (err error) {
		st.leader, err = c.create(ctx, st.name)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, st := range streams {
		for _, h := range st.hosts {
			h.client, err = c.connect(st.leader.Conn().ConnectedUrl())
			if err != nil {
				return nil, err
			}
		}
	}
	if err := c.measure(ctx, streams, s); err != nil {
		return nil, err
	}
	return s, inParallel(ctx, streams, func(ctx context.Context, st *stream) error { return st.readBack(ctx) })
}

// measure plays the streams, and counts the servers' costs until all replicas have everything.
func (c *natsCluster) measure(ctx context.Context, streams []*stream, s *check.Summary) error {
	before, err := c.cpu()
	if err != nil {
		return err
	}
	t, start := new(times), time.Now()
	err = inParallel(ctx, streams, func(ctx context.Context, st *stream) (err error) {
		if err = st.publish(ctx, start, t); err == nil {
			st.leader, err = c.settle(ctx, st.name)
		}
		return err
	})
	if err != nil {
		return err
	}
	after, err := c.cpu()
	stored, diskErr := c.stored()
	s.Saved, s.ServerCPU, s.StoredPerByte = t.all.Count(), after-before, check.Ratio(stored, int64(s.SavedBytes))
	s.SavedMillis = check.Quantiles{P50: t.all.Millis(0.5), P99: t.all.Millis(0.99), P999: t.all.Millis(0.999)}
	s.UrgentMillis = t.urgent.Millis(0.99)
	return errors.Join(err, diskErr)
}

func inParallel(ctx context.Context, streams []*stream, do func(context.Context, *stream) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, st := range streams {
		group.Go(func() error { return do(ctx, st) })
	}
	return group.Wait()
}

// publish plays all of the stream's hosts side by side.
func (st *stream) publish(ctx context.Context, start time.Time, t *times) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, h := range st.hosts {
		group.Go(func() error { return h.publish(ctx, start, t) })
	}
	return group.Wait()
}

// publish sends each batch when it is due, however the earlier ones fare.
func (h *host) publish(ctx context.Context, start time.Time, t *times) error {
	group, ctx := errgroup.WithContext(ctx)
	sent := make(chan jetstream.PubAckFuture, len(h.batches))
	group.Go(func() error {
		for _, b := range h.batches {
			if wait := b.due - time.Since(start); wait > 0 {
				if err := cluster.Sleep(ctx, wait); err != nil {
					return err
				}
			}
			future, err := h.client.PublishAsync(h.subject, b.message(h.plan))
			if err != nil {
				return err
			}
			sent <- future
		}
		return nil
	})
	group.Go(func() error {
		for _, b := range h.batches { // a stream acknowledges in order
			if err := nextAck(ctx, sent); err != nil {
				return err
			}
			now := time.Since(start)
			for _, a := range b.arrivals {
				if t.all.Observe(now - a.At); a.Urgent {
					t.urgent.Observe(now - a.At)
				}
			}
		}
		return nil
	})
	return group.Wait()
}

func nextAck(ctx context.Context, sent <-chan jetstream.PubAckFuture) error {
	var future jetstream.PubAckFuture
	select {
	case future = <-sent:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-future.Ok():
		return nil
	case err := <-future.Err():
		return fmt.Errorf("%w: %w", errNotSaved, err)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// readBack checks that the stream holds exactly what was sent, in each host's order.
func (st *stream) readBack(ctx context.Context) error {
	consumer, err := st.leader.OrderedConsumer(ctx, st.name, jetstream.OrderedConsumerConfig{})
	if err != nil {
		return err
	}
	if held := consumer.CachedInfo().NumPending; held != uint64(st.batches) {
		return fmt.Errorf("stream %s holds %d messages of %d", st.name, held, st.batches)
	}
	messages, err := consumer.Messages()
	if err != nil {
		return err
	}
	defer messages.Stop()
	read := map[string]int{} // by subject
	for i := range st.batches {
		m, err := messages.Next(jetstream.NextMaxWait(patience))
		if err != nil {
			return err
		}
		h := st.hosts[m.Subject()]
		next := read[m.Subject()]
		read[m.Subject()]++
		if h == nil || next == len(h.batches) || !bytes.Equal(m.Data(), h.batches[next].message(st.plan)) {
			return fmt.Errorf("message %d of stream %s is not the one that was sent", i+1, st.name)
		}
	}
	return nil
}

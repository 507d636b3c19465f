package gather

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var errStarting = errors.New("it is still starting")

// A Head is the last signed part of a stream.
type Head struct {
	chain.Stream
	chain.Position
	Link    trust.Key
	NextSeq uint64
	Time    int64
	End     chain.End
}

// A census is the union of the heads that servers have shown.
type census struct {
	asker   *asker
	covered func(host string) bool

	mu    sync.Mutex
	heads map[chain.Stream]Head
}

// A lead is what one server says that the head of a stream is.
type lead struct {
	chain.Stream
	chain.Position
}

// Heads returns the head of every covered stream, in order, and the number of
// servers that showed all that they list. Each server must back its own list, so
// a liar's inventions hold up nobody but itself, and seven that finish are enough.
func Heads(ctx context.Context, client Client, patience time.Duration, covered func(host string) bool) (heads []Head, heard int, err error) {
	c := &census{asker: &asker{lifetime: ctx, client: client, patience: patience}, covered: covered, heads: map[chain.Stream]Head{}}
	asking, enough := context.WithCancel(ctx)
	defer enough()
	results := make(chan error, disperse.Servers)
	for server := range disperse.Servers {
		go func() { results <- c.hear(asking, server) }()
	}
	var failures []error
	for range disperse.Servers {
		if err := <-results; err != nil {
			failures = append(failures, err)
		} else if heard++; heard == disperse.Quorum {
			enough()
		}
	}
	if reason := denial(failures); reason != nil && heard < disperse.Needed {
		return nil, 0, fmt.Errorf("%w: %w", ErrDenied, reason)
	}
	return slices.SortedFunc(maps.Values(c.heads), func(a, b Head) int { return compareStreams(a.Stream, b.Stream) }), heard, context.Cause(ctx)
}

func compareStreams(a, b chain.Stream) int {
	return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Life, b.Life))
}

// hear returns nil once a server that is past starting lists nothing beyond what is proven.
func (c *census) hear(ctx context.Context, server int) error {
	var leads []lead
	starting := persist(ctx, errStarting, startGrace, func() (err error) {
		leads, err = c.list(ctx, server)
		return err
	})
	if starting != nil && !errors.Is(starting, errStarting) {
		return starting
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(showsAtOnce)
	for i := 0; i < len(leads) && ctx.Err() == nil; i++ {
		// Each begins at another place, so that most streams are proven only once.
		if l := leads[(i+server*len(leads)/disperse.Servers)%len(leads)]; !c.reached(l) {
			// An honest server lists a new epoch a moment before it can be read.
			group.Go(func() error {
				return persist(ctx, errNotShown, c.asker.patience, func() error { return c.show(ctx, server, l) })
			})
		}
	}
	broken := ctx.Err() // before Wait, which ends ctx
	return cmp.Or(group.Wait(), broken, starting)
}

// persist tries again, for a while, as long as the failure is the given one.
func persist(ctx context.Context, passing error, limit time.Duration, try func() error) error {
	for began := time.Now(); ; {
		if err := try(); !errors.Is(err, passing) || time.Since(began) > limit || sleep(ctx, retryAfter) != nil {
			return err
		}
	}
}

func (c *census) list(ctx context.Context, server int) (leads []lead, err error) {
	var mark wire.Mark
	frames, nameBytes := 0, 0
	err = c.asker.ask(ctx, server, &wire.AskHeads{}, func(f wire.Frame) error {
		frames++
		if frames > maxStreams || nameBytes > maxNameBytes {
			return errTooMuch
		}
		if f.Kind == wire.KindMark {
			return f.Decode(&mark)
		}
		var m wire.Listed
		err := f.Decode(&m)
		if err == nil && len(m.Outline.Spans) > 0 && c.covered(m.Stream.Host) {
			nameBytes += len(m.Stream.Host)
			leads = append(leads, lead{m.Stream, chain.Position{Epoch: m.Outline.Epoch, Index: m.Outline.Last()}})
		}
		return err
	})
	if err == nil && mark.State == chain.Starting {
		err = errStarting
	}
	// One lead for each stream, or a liar could have the same one shown for ever.
	slices.SortFunc(leads, func(a, b lead) int { return cmp.Or(compareStreams(a.Stream, b.Stream), b.Position.Compare(a.Position)) })
	return slices.CompactFunc(leads, func(a, b lead) bool { return a.Stream == b.Stream }), err
}

func (c *census) reached(l lead) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	head, ok := c.heads[l.Stream]
	return ok && head.Position.Compare(l.Position) >= 0
}

// show has a server back a lead with a signed checkpoint. It need not have a
// signed header too: a thief can give honest servers one that is not (R18).
func (c *census) show(ctx context.Context, server int, l lead) error {
	var checkpoints []*chain.Checkpoint
	var shares []chain.Share
	size := 0
	question := &wire.Fetch{Stream: l.Stream, Epochs: chain.Only(l.Epoch), Parts: wire.Checkpoints | wire.Headers,
		Indexes: chain.Range{First: l.Index - min(l.Index, maxUnsigned), Last: chain.MaxEpochBatches}}
	err := c.asker.ask(ctx, server, question, func(f wire.Frame) (err error) {
		if size += max(len(f.Body), minPiece); size > maxFetch {
			return errTooMuch
		}
		if f.Kind != wire.KindHeldCheckpoint {
			var m wire.HeldRun
			if err = f.Decode(&m); err == nil {
				shares, err = chain.ParseRun(shares, m.Run)
			}
			slices.SortFunc(shares, func(a, b chain.Share) int { return cmp.Compare(b.Index, a.Index) })
			shares = shares[:min(len(shares), maxUnsigned)]
			return err
		}
		var m wire.HeldCheckpoint
		if err := f.Decode(&m); err != nil || len(checkpoints) == maxCheckpoints {
			return err
		}
		k, err := chain.ParseCheckpoint(m.Checkpoint)
		if err == nil && k.Stream() == l.Stream && k.Epoch == l.Epoch {
			checkpoints = append(checkpoints, k)
		}
		return err
	})
	if err != nil {
		return err
	}
	err = errNotShown
	for _, k := range checkpoints {
		if k.Verify(c.asker.client.Cluster(), nil) == nil {
			c.add(headOf(k, shares))
			err = nil
		}
	}
	return err
}

// headOf returns the first of some headers that is signed under k, or else k itself.
func headOf(k *chain.Checkpoint, shares []chain.Share) Head {
	head, hash := Head{k.Stream(), chain.Position{Epoch: k.Epoch}, k.Enrollment.Link, k.FirstSeq, k.Time, chain.More}, k.Hash()
	if i := slices.IndexFunc(shares, func(s chain.Share) bool { return s.SignedUnder(k, hash) }); i >= 0 {
		s := &shares[i]
		head.Index, head.NextSeq, head.Time, head.End = s.Index, s.NextSeq(), s.MaxTime, s.End
	}
	return head
}

func (c *census) add(head Head) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if head.Position.Compare(c.heads[head.Stream].Position) > 0 {
		c.heads[head.Stream] = head
	}
}

package gather

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const patience = 10 * time.Second

// A stream is what a host has sealed: one entry in each epoch. These tests are about
// minutes and hours, so its servers answer from memory, on the clock of synctest.
// test/attack has real ones.
type stream struct {
	*fixture.Host
	epochs []sealed
}

type sealed struct {
	*chain.Checkpoint
	keyShares [disperse.Servers]disperse.Secret
	batch     *chain.Batch
}

// long takes seven chunks.
var long = sync.OnceValue(func() *stream { return newStream(7 * chunkSize / epochCost) })

func newStream(n int) *stream { return newLife(1, n) }

func newLife(life uint32, n int) *stream { return newLifeIn(fixture.New(), life, n) }

func newLifeIn(w *fixture.World, life uint32, n int) *stream {
	s := &stream{Host: w.Enroll("web-1", life)}
	for range n {
		s.seal(chain.Turn, []byte("entry"))
	}
	return s
}

// seal begins an epoch with one batch.
func (s *stream) seal(end chain.End, entries ...[]byte) {
	s.keep(sealed{Checkpoint: s.Begin(), batch: s.Batch(end, entries...)})
}

// keep gives the servers an epoch, with their shares of its key.
func (s *stream) keep(e sealed) {
	for server, id := range s.World.Servers {
		var err error
		if e.keyShares[server], _, err = e.Unwrap(server, id.Keys[0].Unwrap); err != nil {
			panic(err)
		}
	}
	s.epochs = append(s.epochs, e)
}

// A call is one question to one server.
type call struct {
	context.Context
	*stream
	server   int
	question wire.Message
	each     func(wire.Frame) error
}

// A conduct is how a server answers.
type conduct func(*call) error

func (c *call) send(answers ...wire.Message) error {
	for _, m := range answers {
		if err := cmp.Or(context.Cause(c), c.each(wire.Frame{Kind: m.Kind(), Body: m.Append(nil)})); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) statement(lives ...chain.Life) wire.Message {
	m := &wire.Statement{Statement: chain.Statement{Question: c.question.(*wire.AskStatement).Question,
		Server: uint8(c.server), ClusterDigest: c.World.Cluster.Digest(), State: chain.Ready, Lives: lives}}
	m.Sign(c.World.Cluster.ID(), c.World.Servers[c.server].Link())
	return m
}

func (c *call) life() chain.Life {
	all := chain.Range{First: 1, Last: c.epochs[len(c.epochs)-1].Epoch}
	return chain.Life{Life: c.Stream().Life, Epochs: all, Start: 1, Touched: []chain.Range{all}}
}

// truth returns what a holder of the whole stream answers.
func (c *call) truth() (answers []wire.Message) {
	if c.question.Kind() == wire.KindAskStatement {
		return []wire.Message{c.statement(c.life())}
	}
	for _, e := range c.epochs {
		switch q := c.question.(type) {
		case *wire.AskOutlines:
			if q.Stream == c.Stream() && q.Epochs.Has(e.Epoch) {
				m := &wire.Listed{Stream: q.Stream, Outline: chain.Outline{Epoch: e.Epoch}}
				m.Outline.Add(e.Span())
				m.Outline.Add(e.batch.Span())
				answers = append(answers, m)
			}
		case *wire.Fetch:
			if q.Stream == c.Stream() && q.Epochs.Has(e.Epoch) {
				answers = append(answers, &wire.HeldCheckpoint{Checkpoint: e.Append(nil), KeyShare: &e.keyShares[c.server]},
					&wire.HeldRun{Epoch: e.Epoch, Run: chain.AppendRun(nil, []chain.Share{fixture.ShareOf(e.batch, c.server)})})
			}
		}
	}
	return answers
}

func honest(c *call) error { return c.send(c.truth()...) }

func down(*call) error { return errors.New("connection refused") }

func empty(c *call) error {
	if c.question.Kind() == wire.KindAskStatement {
		return c.send(c.statement())
	}
	return nil
}

// on answers one kind of question in one way, and the others in another.
func on(kind wire.Kind, these, others conduct) conduct {
	return func(c *call) error {
		if c.question.Kind() == kind {
			return these(c)
		}
		return others(c)
	}
}

func after(delay time.Duration, then conduct) conduct {
	return func(c *call) error {
		// Under synctest, timers that are due from the start can crash the race detector.
		if delay <= 0 {
			return then(c)
		}
		if err := sleep(c, delay); err != nil {
			return err
		}
		return then(c)
	}
}

// A trial is a rebuild: it is the client and the sink.
type trial struct {
	*stream
	servers   [disperse.Servers]conduct
	distances [disperse.Servers]time.Duration // each question takes so long, however many parts it has

	took               time.Duration
	entries, heard     int
	heardOnWhereToLook int
	lastEpoch          uint32
	signedEnds         int

	cuts               []uint32 // their epochs
	entriesBeforeCut   int
	lastEpochBeforeCut uint32
}

func (r *trial) Cluster() *trust.Cluster            { return r.World.Cluster }
func (r *trial) Known() trust.Known                 { return trust.Known{Own: r.World.Cluster} }
func (*trial) LearnFile(context.Context, int) error { return nil }

func (r *trial) Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	if distance := r.distances[server]; distance > 0 {
		if err := sleep(ctx, distance); err != nil {
			return err
		}
	}
	parts, hasParts := question.(*wire.AskParts)
	if !hasParts {
		return r.servers[server](&call{ctx, r.stream, server, question, each})
	}
	send := func(m wire.Message) error { return each(wire.Frame{Kind: m.Kind(), Body: m.Append(nil)}) }
	return parts.AnswerInOrder(send, func(part wire.Part) error {
		return r.servers[server](&call{ctx, r.stream, server, part, each})
	})
}

func (*trial) ClusterFile(*trust.Cluster) error           { return nil }
func (*trial) Begin(*trust.Cluster, chain.Question) error { return nil }
func (*trial) SealedHold(*expiry.SealedHold) error        { return nil }
func (*trial) LoweredCut(*trust.Cut) error                { return nil }
func (*trial) Statement(*chain.Statement) error           { return nil }
func (*trial) ShutRivals() map[chain.Hash]uint32          { return nil }
func (*trial) Remainder(*proof.SignedEpoch) error         { return nil }
func (*trial) LastSaved() []*chain.LastSaved              { return nil }
func (*trial) Passed(uint32) bool                         { return false }

func (r *trial) SignedEnd(*proof.SignedEpoch) error {
	r.signedEnds++
	return nil
}

func (r *trial) Cut(cut *trust.Cut) error {
	r.cuts = append(r.cuts, cut.Epoch)
	r.entriesBeforeCut = r.entries
	r.lastEpochBeforeCut = r.lastEpoch
	return nil
}

func (r *trial) Blank(b *proof.Blank) error {
	r.heard = min(r.heard, b.Turnout.Heard)
	return nil
}

func (r *trial) SignedEpoch(d *proof.SignedEpoch) error {
	r.lastEpoch = d.Epoch
	_, entries, _ := d.Opened()
	r.entries, r.heard = r.entries+entries, min(r.heard, d.Turnout.Heard)
	return nil
}

// A group is some servers that behave alike.
type group struct {
	n int
	conduct
}

// rebuild gathers the whole stream, with the least room to work ahead, so that a
// short one has as many steps in a row as a long one would.
func (s *stream) rebuild(t *testing.T, groups ...group) *trial {
	return s.rebuildWindow(t, chain.Whole, groups...)
}

func (s *stream) rebuildWindow(t *testing.T, window chain.Window, groups ...group) *trial {
	r := s.newTrial(groups...)
	r.run(t, Job{Window: window, Among: 32})
	return r
}

func (s *stream) newTrial(groups ...group) *trial {
	r, next := &trial{stream: s, heard: disperse.Servers}, 0
	for _, g := range groups {
		for range g.n {
			r.servers[next], next = g.conduct, next+1
		}
	}
	return r
}

func (r *trial) run(t *testing.T, job Job) {
	job.Host = "web-1"
	job.Expect = func(uint64) {}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		g := New(r, patience)
		defer g.Close()
		heard, err := g.Run(t.Context(), job, r)
		if err != nil {
			t.Error(err)
		}
		r.heardOnWhereToLook = heard
		r.took = time.Since(began)
	})
}

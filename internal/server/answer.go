package server

import (
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A reply is the answers to one question.
type reply struct {
	*Server
	visit    *visit
	unpaid   int // work
	held     int // memory
	hungUp   error
	flushed  time.Duration // the uptime when the caller last heard something
	pressing bool          // it is small, or live writes on a starting peer wait for it
}

// answer serves one question. It returns an error only if the connection is lost.
func (s *Server) answer(v *visit, f wire.Frame) error {
	// R26: the question is paid for first, whether or not it will be refused.
	asking := questionCost + budget.Work(len(f.Body))
	if err := v.account.Spend(v.tab.ctx, asking); err != nil {
		return err
	}
	r := &reply{Server: s, visit: v, flushed: s.uptime()}
	defer r.release()
	v.conn.SetWriteDeadline(time.Now().Add(stalledWriteTimeout))
	err := v.inForce(s.Cluster(), s.config.Now())
	if err == nil {
		err = r.hold(memoryFor(f, v, s.ledger.count()))
	}
	if err == nil {
		err = r.dispatch(f)
	}
	if r.hungUp != nil {
		return r.hungUp
	}
	var end wire.Message = &wire.Done{}
	if err != nil {
		end = asWireError(err)
		if asWireError(err).Code == wire.CodeFailed && v.tab.ctx.Err() == nil {
			s.log.Error("cannot answer", "name", v.name, "kind", f.Kind, "error", err)
		}
	}
	if err := v.send(end); err != nil {
		return err
	}
	if err == nil && !r.pressing {
		// It is paced after all. The caller keeps its own time for what is pressing.
		v.account.Refund(asking)
		r.unpaid += int(asking)
	}
	return r.pay()
}

// hold charges for memory until the answer is over.
func (r *reply) hold(bytes int) error {
	if err := r.visit.tab.Hold(bytes); err != nil {
		return err
	}
	r.held += bytes
	return nil
}

func (r *reply) release() { r.visit.tab.Release(r.held) }

func (r *reply) dispatch(f wire.Frame) error {
	switch f.Kind {
	case wire.KindAskStatus:
		r.pressing = true
		return r.send(new(r.Status()), 0)
	case wire.KindClusterFile:
		return decoded(f, r.takeClusterFile)
	case wire.KindAskStatement:
		return decoded(f, r.statement)
	case wire.KindAskOutlines:
		return decoded(f, r.outlines)
	case wire.KindAskHeads:
		return r.heads()
	case wire.KindFetch:
		return decoded(f, r.fetch)
	case wire.KindAskStretches:
		return r.stretches()
	case wire.KindAskRivals:
		return decoded(f, r.rivals)
	case wire.KindAskUsage:
		return r.usage()
	case wire.KindAskEpochSizes:
		return decoded(f, r.epochSizes)
	}
	return refuse(wire.CodeInvalid, "a frame of kind %d is not a question", f.Kind)
}

func decoded[T any, M interface {
	*T
	wire.Message
}](f wire.Frame, serve func(M) error) error {
	question := M(new(T))
	if err := f.Decode(question); err != nil {
		return refuse(wire.CodeInvalid, "%v", err)
	}
	return serve(question)
}

func (r *reply) send(m wire.Message, size int) error {
	r.hungUp = r.visit.conn.Queue(m)
	// A thief can make a stream's epochs slow to read, and short to list. The caller must
	// see that the answer moves, or it would give up on the later epochs too.
	if now := r.uptime(); r.hungUp == nil && now-r.flushed >= flushEvery {
		r.flushed = now
		r.hungUp = r.visit.conn.Flush()
	}
	if r.hungUp != nil {
		return r.hungUp
	}
	return r.charge(answerCost + size)
}

// charge paces a long answer, so that it leaves room for live writes (R17).
func (r *reply) charge(cost int) error {
	r.unpaid += cost
	if r.unpaid < payEvery {
		return r.visit.tab.ctx.Err()
	}
	err := r.pay()
	r.visit.conn.SetWriteDeadline(time.Now().Add(stalledWriteTimeout))
	return err
}

// pay waits for the time of the work that has been done since the last payment. What
// is pressing does not wait for the pacer, until the caller's own time has run out.
func (r *reply) pay() error {
	work, tab := budget.Work(r.unpaid), r.visit.tab
	r.unpaid = 0
	tab.Progress()
	if r.pressing {
		return r.visit.account.Spend(tab.ctx, work)
	}
	return r.visit.account.Pace(tab.ctx, work)
}

func (r *reply) list(l *wire.Listed) error { return r.send(l, 128*len(l.Outline.Spans)) }

func (r *reply) allow(host string) error {
	if !r.visit.maySee(host) {
		return refuse(wire.CodeDenied, "%s has no grant that covers %s: ask the authority for one", r.visit.name, host)
	}
	return nil
}

var errPeersOnly = refuse(wire.CodeDenied, "only a server may ask that")

func (r *reply) takeClusterFile(m *wire.ClusterFile) error {
	cluster, err := r.Cluster().Update(m.File)
	switch {
	case errors.Is(err, trust.ErrNotNewer):
		return nil
	case errors.Is(err, trust.ErrOtherCluster):
		return refuse(wire.CodeDenied, "that is the file of another cluster")
	case err != nil:
		return refuse(wire.CodeInvalid, "%v", err)
	}
	r.visit.told.Store(cluster.Version)
	r.adopt(cluster)
	return nil
}

func (r *reply) statement(q *wire.AskStatement) error {
	if err := r.allow(q.Host); err != nil {
		return err
	}
	// The state is read first: "ready" must not vouch for an older listing.
	cluster := r.Cluster()
	s := chain.Statement{Question: q.Question, Server: uint8(r.index), ClusterVersion: cluster.Version, State: r.repairer.StateFor(q.Host), Time: r.now()}
	for _, id := range r.store.Streams(q.Host) {
		life, err := r.store.Locate(id, q.Window)
		if err != nil {
			return err
		}
		s.Lives = append(s.Lives, life)
	}
	s.Sign(cluster.ID(), r.key)
	return r.send(&wire.Statement{Statement: s}, 0)
}

func (r *reply) outlines(q *wire.AskOutlines) error {
	if err := r.allow(q.Stream.Host); err != nil {
		return err
	}
	r.unpaid += int(r.ledger.lookUpWork(q.Stream)) - lookUp // the question has paid for a plain one
	if r.visit.isPeer() {
		return r.ledger.listForPeer(q.Stream, q.Epochs, r.list)
	}
	return r.ledger.listOutlines(q.Stream, q.Epochs, r.list)
}

func (r *reply) heads() error {
	if r.visit.enrollment != nil {
		return refuse(wire.CodeDenied, "a host may not list hosts")
	}
	state := r.repairer.State() // first, as in a statement
	for _, id := range r.store.Streams("") {
		if !r.visit.maySee(id.Host) {
			continue
		}
		head, err := r.ledger.head(id)
		if err == nil {
			err = r.list(&wire.Listed{Stream: id, Outline: head})
		}
		if err != nil {
			return err
		}
	}
	return r.send(&wire.Mark{State: state, ClusterVersion: r.Cluster().Version}, 0)
}

func (r *reply) stretches() error {
	if !r.visit.isPeer() {
		return errPeersOnly
	}
	// The list comes from memory, and a peer that is starting cannot vote without it.
	r.pressing = true
	return r.ledger.listStretches(func(part *wire.Stretches, stretches int) error {
		return r.send(part, stretchCost*stretches)
	})
}

func (r *reply) rivals(q *wire.AskRivals) error {
	if !r.visit.isPeer() {
		return errPeersOnly
	}
	r.pressing = true
	for i := range q.Bids {
		r.visit.refuting.Lock() // a liar gets to hold one stream's lock at a time
		rival, work, err := r.ledger.refute(&q.Bids[i])
		r.visit.refuting.Unlock()
		if err == nil {
			err = r.charge(answerCost + int(work))
		}
		if err == nil && rival != nil {
			err = r.send(&wire.Refuted{Bid: i, Rival: *rival}, questionCost)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reply) fetch(q *wire.Fetch) error {
	if err := r.allow(q.Stream.Host); err != nil {
		return err
	}
	if q.Parts&wire.KeyShares != 0 {
		// R13: never for a peer, and never without a trace.
		if err := r.mayOpen(r.visit); err != nil {
			return err
		}
		r.log.Info("opening key shares", "investigator", r.visit.name, "key", r.visit.key, "from", r.visit.conn.RemoteAddr(),
			"host", q.Stream.Host, "life", q.Stream.Life, "first_epoch", q.Epochs.First, "last_epoch", q.Epochs.Last)
	}
	if err := r.visit.account.BeginRead(r.visit.tab.ctx); err != nil {
		return err
	}
	defer r.visit.account.EndRead()
	r.unpaid += fetching - lookUp + int(r.ledger.lookUpWork(q.Stream))
	indexes := q.Indexes
	if q.Parts&wire.Headers == 0 {
		indexes = chain.Only(0)
	}
	buffer := 0
	return r.store.Read(q.Stream, q.Epochs, indexes, q.Parts&wire.Data != 0, func(b store.Block) error {
		if b.Buffer > buffer {
			// A caller that does not read its answer would keep the store's buffer.
			if err := r.hold(b.Buffer - buffer); err != nil {
				return err
			}
			buffer = b.Buffer
		}
		if !b.Checkpoint {
			return r.send(&wire.HeldRun{Epoch: b.Epoch, Run: b.Bytes}, len(b.Bytes))
		}
		if q.Parts&wire.Checkpoints == 0 {
			return r.charge(answerCost)
		}
		held := &wire.HeldCheckpoint{Checkpoint: b.Bytes}
		if q.Parts&wire.KeyShares != 0 {
			share, err := r.openKeyShare(r.visit, q.Stream, b)
			if err != nil {
				return err
			}
			held.KeyShare = share
		}
		return r.send(held, len(b.Bytes))
	})
}

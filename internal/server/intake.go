package server

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An intake reads one emitter's offers.
type intake struct {
	*Server
	visit    *visit
	out      *outbox
	openings openings
	held     int // the memory that is charged for them

	carrierChecked uint32 // the version of the cluster file under which the caller was last in force

	// These hold for one burst of frames.
	cluster    *trust.Cluster
	wall       time.Time
	uptime     time.Duration
	full       bool
	disk       budget.Disk
	backfill   bool
	owed       budget.Work // beyond what was paid in advance; negative for a refund
	broughtNew bool        // any first copy
	group      uint64      // the last that a record was added to
}

// An inspection is the outcome of a checkpoint's public-key checks.
type inspection struct {
	wire.OfferCheckpoint
	checkpoint *chain.Checkpoint
	ticket     chain.TicketKey
	err        error
}

func isOffer(k wire.Kind) bool {
	return k == wire.KindOfferCheckpoint || k == wire.KindOfferShare || k == wire.KindPing
}

// takeOffers serves an emitter, beginning with the frame f.
func (s *Server) takeOffers(v *visit, f wire.Frame) (err error) {
	in := &intake{Server: s, visit: v, out: newOutbox(v, s.committer.deal()), openings: newOpenings()}
	v.conn.Limit = wire.MaxOffer
	v.conn.SetWriteDeadline(time.Time{}) // the outbox is bounded instead
	v.outbox.Store(in.out)
	if cluster := s.Cluster(); cluster.Version > v.told.Load() {
		in.out.post(&wire.ClusterFile{File: cluster.Marshal()})
	}
	for burst := []wire.Frame(nil); ; {
		burst = append(burst[:0], f)
		for v.conn.Buffered() && len(burst) < framesAtOnce {
			if f, err = v.conn.Receive(); err != nil {
				return err
			}
			burst = append(burst, f)
		}
		if err := in.payAndTake(burst); err != nil {
			if errors.Is(err, budget.ErrNoMemory) {
				in.out.post(asWireError(err))
			}
			return err
		}
		clear(burst) // or they would keep a buffer that the connection has let go of
		if f, err = v.receive(); err != nil {
			return err
		}
	}
}

// payAndTake charges the connection's key for a burst of offers, takes them, and
// settles the difference (R26).
//
// The key pays for all of them first. It gets back what it paid for first copies,
// which their lives pay for. So it is left with the bill for what was repeated, refused
// or invalid, whichever host that named.
func (in *intake) payAndTake(burst []wire.Frame) (err error) {
	ctx, account := in.visit.tab.ctx, in.visit.account
	work := burstWork
	var bytes int64
	checkpoints := 0
	for _, f := range burst {
		work += workOf(f.Kind, len(f.Body))
		bytes += int64(len(f.Body))
		if f.Kind == wire.KindOfferCheckpoint {
			checkpoints++
		}
	}
	if err := account.Spend(ctx, work); err != nil {
		return err
	}
	if err := in.holdOpenings(in.openings.used + checkpoints); err != nil {
		return err
	}
	// R16: no vote before the server has learned what its peers hold.
	if !in.repairer.AwaitLearned(ctx, startingPatience) {
		return errors.New("still starting: fewer than six peers have answered")
	}
	in.backfill, err = in.committer.admit(ctx, account)
	if err != nil {
		return err
	}
	// A full disk takes nothing new, and its refusals must not wait for a commit.
	in.full = in.store.Full()
	if !in.full {
		bulk, err := account.MakeWay(ctx, bytes)
		if err != nil {
			return err
		}
		defer account.AddQueued(-bytes)
		if bulk > 0 {
			defer func() { in.committer.repayAfter(in.group, bulk) }()
		}
	}

	in.owed, in.broughtNew = 0, false
	err = in.take(burst)
	if in.broughtNew {
		in.owed -= burstWork
	}
	account.Charge(in.owed)
	return err
}

// holdOpenings has the connection charged for the memory of so many openings.
func (in *intake) holdOpenings(count int) error {
	more := count*openingMemory - in.held
	if more > 0 {
		if err := in.visit.tab.Hold(more); err != nil {
			return err
		}
	} else if more < 0 {
		in.visit.tab.Release(-more)
	}
	in.held += more
	return nil
}

func (in *intake) take(burst []wire.Frame) (err error) {
	in.cluster, in.wall, in.uptime, in.disk = in.Cluster(), in.config.Now(), in.Server.uptime(), diskOf(in.store)
	if err := in.checkCarrier(); err != nil {
		return err
	}
	inspections, err := in.inspectAll(burst)
	if err != nil {
		return err
	}
	defer in.out.flush()
	for len(burst) > 0 && err == nil {
		n := 1
		switch burst[0].Kind {
		case wire.KindPing:
			in.out.queue(&wire.Ping{})
		case wire.KindOfferCheckpoint:
			in.turnDown(inspections[0].ID, in.takeCheckpoint(inspections[0]))
			inspections = inspections[1:]
		default:
			for n < min(len(burst), sharesAtOnce) && burst[n].Kind == wire.KindOfferShare {
				n++
			}
			err = in.takeShares(burst[:n])
		}
		burst = burst[n:]
	}
	return err
}

// rivalError refuses an offer and shows why.
type rivalError struct{ *wire.Rival }

func (rivalError) Error() string {
	return "this position, or its sequence numbers, already belong to something else"
}

func (in *intake) turnDown(id uint64, err error) {
	if err == nil {
		return
	}
	refusal := &wire.Refusal{ID: id, Reason: *asWireError(err)}
	if r, ok := err.(rivalError); ok {
		refusal.Reason.Code, refusal.Rival = wire.CodeRival, *r.Rival
	}
	if expired, ok := err.(expiredError); ok {
		refusal.Rival = expired.shown
	}
	if code := refusal.Reason.Code; code == wire.CodeInvalid || code == wire.CodeRival {
		in.visit.account.Charge(fine)
	}
	in.counters.refused[refusal.Reason.Code].Add(1)
	in.out.queue(refusal)
}

// inspectAll checks a burst's checkpoints side by side: after a restart, one
// connection can bring thousands at once.
func (in *intake) inspectAll(burst []wire.Frame) (all []*inspection, err error) {
	for _, f := range burst {
		if f.Kind == wire.KindOfferCheckpoint {
			all = append(all, new(inspection))
			if err := f.Decode(&all[len(all)-1].OfferCheckpoint); err != nil {
				return nil, err
			}
		}
	}
	if len(all) == 1 {
		all[0].err = in.inspect(all[0])
	} else if len(all) > 1 {
		var g errgroup.Group
		g.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
		for _, c := range all {
			g.Go(func() error { c.err = in.inspect(c); return nil })
		}
		g.Wait()
	}
	return all, nil
}

func (in *intake) inspect(c *inspection) (err error) {
	if c.checkpoint, err = chain.ParseCheckpoint(c.Checkpoint); err != nil {
		return refuse(wire.CodeInvalid, "%v", err)
	}
	if err := c.checkpoint.Enrollment.InForce(in.cluster, in.wall); err != nil {
		return refuse(wire.CodeDenied, "%v", err)
	}
	c.ticket, err = in.check(c.checkpoint)
	return err
}

// check verifies a checkpoint and opens this server's key share (R8).
func (s *Server) check(c *chain.Checkpoint) (chain.TicketKey, error) {
	var known *chain.Checkpoint
	if st := s.ledger.find(c.Stream()); st != nil {
		known = st.precedent()
	}
	if err := c.Verify(s.Cluster(), known); errors.Is(err, trust.ErrForeign) {
		return chain.TicketKey{}, refuse(wire.CodeDenied, "%v", err)
	} else if err != nil {
		return chain.TicketKey{}, refuse(wire.CodeInvalid, "%v", err)
	}
	s.ledger.stream(c.Stream()).verified.Store(c)
	share, ticket, err := s.unwrap(c)
	clear(share[:]) // R13: it is kept only as wrapped
	if err != nil {
		return chain.TicketKey{}, refuse(wire.CodeInvalid, "%v", err)
	}
	return ticket, nil
}

func (in *intake) takeCheckpoint(c *inspection) (err error) {
	if c.err != nil {
		return c.err
	}
	checkpoint := c.checkpoint
	o := &opening{stream: in.ledger.stream(checkpoint.Stream()), hash: checkpoint.Hash(), firstSeq: checkpoint.FirstSeq,
		ticket: c.ticket, enrollment: new(checkpoint.Enrollment), expires: !checkpoint.Enrollment.NotAfter.IsZero(), inForceAt: in.cluster.Version}
	o.stream.mu.Lock()
	defer o.stream.mu.Unlock()
	worked := o.stream.work()
	err = o.stream.checkOpen(checkpoint.Epoch)
	if err == nil {
		o.epoch, err = o.stream.load(checkpoint.Epoch)
	}
	in.owed += o.stream.work() - worked
	if err != nil {
		return err
	}
	bid := wire.Bid{Stream: o.stream.id, Position: chain.Position{Epoch: checkpoint.Epoch}, Checkpoint: o.hash, Hash: o.hash, Seq: o.firstSeq}
	// Backfill offers a checkpoint again and again, which must not undo its peer check.
	before := in.openings.find(&o.hash)
	alreadyChecked := before != nil && before.cleared.Load()
	needsPeerCheck := !alreadyChecked && in.repairer.NeedsPeerCheck(&bid)
	o.cleared.Store(!needsPeerCheck)
	if needsPeerCheck {
		in.pacer.ExpectBackfill()
	}
	if err := in.enter(o, c.Offer, &bid, &store.Record{Checkpoint: checkpoint}); err != nil {
		return err
	}
	in.openings.put(o)
	return nil
}

var errNeedCheckpoint = refuse(wire.CodeNeedCheckpoint, "offer this share's checkpoint first")

// A tray has room for the shares that are checked together.
type tray struct {
	offers   [sharesAtOnce]wire.OfferShare
	openings [sharesAtOnce]*opening
	arrivals [sharesAtOnce]chain.Arrival // of the offers that have an opening
}

var trays = sync.Pool{New: func() any { return new(tray) }}

// takeShares goes through the shares a step at a time. The processor then hashes
// them side by side, and waits for their streams' memory once and not in turn.
func (in *intake) takeShares(frames []wire.Frame) error {
	t := trays.Get().(*tray)
	defer trays.Put(t)
	offers, arrivals := t.offers[:len(frames)], t.arrivals[:0]
	for i, f := range frames {
		if err := f.DecodeShare(&offers[i]); err != nil {
			return err
		}
		in.openings.prefetchSlot(&offers[i].Share.Checkpoint)
	}
	for i := range offers {
		in.openings.prefetchOpening(&offers[i].Share.Checkpoint)
	}
	for i := range offers {
		m := &offers[i]
		o := in.openings.find(&m.Share.Checkpoint)
		if t.openings[i] = o; o != nil {
			arrivals = append(arrivals, chain.Arrival{Share: &m.Share, Path: m.Path, Ticket: m.Ticket, Key: &o.ticket})
			prefetch.Value(o.stream)
			prefetch.Value(o.epoch)
			prefetch.Value(o.nextPrint)
		}
	}
	chain.CheckArrivals(in.index, arrivals)
	for i, o := range t.openings[:len(offers)] {
		if o == nil {
			in.turnDown(offers[i].ID, errNeedCheckpoint)
			continue
		}
		in.turnDown(offers[i].ID, in.takeShare(o, &offers[i], arrivals[0].Good))
		arrivals = arrivals[1:]
	}
	return nil
}

func (in *intake) takeShare(o *opening, m *wire.OfferShare, ticketed bool) error {
	share := &m.Share
	if !ticketed || !share.Within(o.firstSeq) {
		return refuse(wire.CodeInvalid, "the share, its header and its ticket do not agree")
	}
	if o.inForceAt != in.cluster.Version || o.expires {
		if err := o.enrollment.InForce(in.cluster, in.wall); err != nil {
			return refuse(wire.CodeDenied, "%v", err)
		}
		o.inForceAt = in.cluster.Version
	}
	o.stream.mu.Lock()
	defer o.stream.mu.Unlock()
	if o.epoch.dropped.Load() {
		return errNeedCheckpoint
	}
	bid := wire.Bid{Stream: o.stream.id, Position: chain.Position{Epoch: o.epoch.outline.Epoch, Index: share.Index},
		Checkpoint: o.hash, Hash: share.Fingerprint, Seq: share.NextSeq()}
	return in.enter(o, m.Offer, &bid, &store.Record{Share: *share})
}

// enter stores a checked offer unless it is held already or has a rival, and
// arranges its answer. The stream is locked.
func (in *intake) enter(o *opening, offer wire.Offer, bid *wire.Bid, record *store.Record) error {
	s, e := o.stream, o.epoch
	worked := s.work()
	defer func() { in.owed += s.work() - worked }()
	// A thief can keep an epoch in use for as long as it takes to be closed. The highest
	// epoch never is, so live writes are spared the look.
	if bid.Position.Epoch < s.last {
		if err := s.checkOpen(bid.Position.Epoch); err != nil {
			return err
		}
	}
	if rival, err := s.rivalOf(e, bid); err != nil {
		return err
	} else if rival != nil {
		return rivalError{rival}
	}
	answer := &claim{in.out, offer, bid.Hash}
	now := answer
	if offer.Priority != wire.Backfill && in.needsPeerCheck(o, bid) {
		now = nil
	}
	if e.candidates(bid.Position.Index) == 0 {
		if err := in.room(s, e, offer, record); err != nil {
			return err
		}
		record.Received = in.wall.UnixMicro()
		s.put(e, record, now, in.uptime)
		in.credit(s, e, record)
		o.nextPrint = e.prints.slot(bid.Position.Index + 1)
	} else if e.used = in.uptime; now != nil {
		in.committer.add(nil, now)
	}
	if now == nil {
		return in.checkWithPeers(o, *bid, *answer)
	}
	return nil
}

// room decides whether a record that is new may be stored now, and charges its life.
func (in *intake) room(s *stream, e *epoch, offer wire.Offer, record *store.Record) error {
	backfill := offer.Priority == wire.Backfill
	fits, err := s.fits(e, int(record.Share.Size))
	if err != nil {
		return err
	}
	if !fits {
		return refuse(wire.CodeInvalid, "the epoch is larger than the protocol allows")
	}
	fit := chain.Joins
	if record.Checkpoint == nil {
		fit = e.outline.Fit(&record.Share.SignedHeader)
	}
	if err := checkFit(fit, len(e.outline.Spans), backfill); err != nil {
		return err
	}
	if err := in.charge(s, record, backfill); err != nil {
		return err
	}
	if fit == chain.Apart {
		in.owed += spanWork
	}
	return nil
}

var (
	errContradicts = refuse(wire.CodeInvalid, "the batch does not chain to its neighbour")
	errFragmented  = refuse(wire.CodeLater, "the epoch has too many holes here: offer the batches before this one first")
)

// checkFit keeps a thief from breaking an epoch into thousands of spans.
//
// An honest host's batches arrive out of order when it skips those that are saved
// already, but leave few holes. If they ever leave too many, the batch is only put
// off: what joins a span is always taken, so backfill and repair close the holes,
// and the batch itself joins once the one before it is here.
func checkFit(fit chain.Fit, spans int, backfill bool) error {
	limit := maxSpans
	if backfill {
		limit = maxSpansOfBackfill
	}
	switch {
	case fit == chain.Contradicts:
		return errContradicts
	case fit == chain.Apart && spans >= limit:
		return errFragmented
	}
	return nil
}

// credit gives the connection's key its due for a first copy that was just queued.
func (in *intake) credit(s *stream, e *epoch, record *store.Record) {
	in.owed -= refundFor(record)
	in.broughtNew = true
	in.group = max(in.group, e.group)
	// Any liar can pass on a host's checkpoint, but only the host can make a ticket.
	// So a checkpoint does not take a life away from the key that carries it.
	if record.Checkpoint == nil || !s.account.IsCarried() {
		s.account.CarriedBy(in.visit.account)
	}
}

// needsPeerCheck reports whether the peers must be asked before a bid gets a receipt
// (R16). A share beyond the frontier needs that too while its checkpoint has not been
// cleared, since it is the checkpoint that may have a rival.
func (in *intake) needsPeerCheck(o *opening, bid *wire.Bid) bool {
	if in.repairer.IsSure() {
		return false
	}
	return !o.cleared.Load() || in.repairer.NeedsPeerCheck(bid)
}

// checkWithPeers withholds a receipt until the peers have been asked. The position is
// one that this server may have acknowledged before, on a disk that it has lost.
func (in *intake) checkWithPeers(o *opening, bid wire.Bid, answer claim) error {
	queued := in.repairer.CheckWithPeers(bid, func(rival *wire.Rival) {
		if rival != nil {
			in.turnDown(answer.ID, rivalError{rival})
			in.out.flush()
			return
		}
		o.cleared.Store(true)
		in.committer.add(nil, &answer)
	})
	if !queued {
		return refuse(wire.CodeLater, "this server is catching up")
	}
	return nil
}

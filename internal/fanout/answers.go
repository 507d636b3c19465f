package fanout

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// errProtocol marks what no honest server sends. The connection has to be ended.
var errProtocol = errors.New("it breaks the protocol")

// take closes the part that an answer names, so that each can be answered only once.
// That bounds the work which a liar can cause by what it was sent.
func (d *dispatcher) take(c *connection, number uint64) (sent, error) {
	c.liveness.heard = true
	s, isOpen := c.open.find(number)
	if !isOpen {
		return sent{}, fmt.Errorf("%w: it answers something that is not open", errProtocol)
	}
	c.open.close(number)
	c.highestAnswered = max(c.highestAnswered, number)
	c.count(&s, -int(s.size))
	return s, nil
}

// madeRoom is called once an answer has been acted on. What waited for it can now be sent.
func (d *dispatcher) madeRoom(c *connection, s *sent) {
	if s.lane == backfill {
		c.listForResending(s.track)
	} else {
		c.list(s.track)
	}
	somethingWaits := !c.lines[quiet].isEmpty() || !c.lines[loud].isEmpty() || !c.resendLine.isEmpty()
	if somethingWaits {
		d.wake()
	}
}

// A check asks the caller to check a server's signature. That is slow, so it is done
// between two events, while those of other servers go on.
type check struct {
	// hashes has what was sent under the numbers that the server named. It is nil if
	// there is nothing to check, and valid until the server's next acknowledgment.
	hashes []chain.Hash
	// isUnpaid says that the server has caused more checks than its offers pay for, and
	// may have to wait afterwards (R26).
	isUnpaid bool
}

// acknowledged takes the numbers of an acknowledgment. If it asks for a check, the
// server's next event has to be receiptsChecked, or the connection has to end.
func (d *dispatcher) acknowledged(server int, numbers []uint64) (check, error) {
	c := d.links[server].connection
	if len(numbers) == 0 {
		return check{}, fmt.Errorf("%w: it answers nothing", errProtocol)
	}
	clear(c.acknowledged)
	c.acknowledged = c.acknowledged[:0]
	c.warmAnswered(numbers)
	decidesSomething := false
	for _, number := range numbers {
		s, err := d.take(c, number)
		if err != nil {
			return check{}, err
		}
		if s.request.kind != offering {
			return check{}, fmt.Errorf("%w: it gives a receipt for what was not offered", errProtocol)
		}
		// A preface is no progress. A liar could take each checkpoint and refuse each share.
		if s.part != preface {
			s.track.pacing.accepted(int(s.size))
			s.request.acknowledgedBy = s.request.acknowledgedBy.With(server)
		}
		d.madeRoom(c, &s)
		c.acknowledged = append(c.acknowledged, s)
		decidesSomething = decidesSomething || s.awaitsReceipt()
	}
	d.noteReturn(&d.links[server], numbers[0])
	if !decidesSomething {
		return check{}, nil // seven others were faster, so the signature is not worth checking
	}

	c.hashes = c.hashes[:0]
	for i := range c.acknowledged {
		s := &c.acknowledged[i]
		c.hashes = append(c.hashes, s.hash())
		prefetch.ToWrite(s.request.receipts[:cap(s.request.receipts)])
	}
	wanted := check{hashes: c.hashes, isUnpaid: c.paidChecks == 0}
	c.paidChecks = max(c.paidChecks-1, 0)
	return wanted, nil
}

// warmAnswered has the processor load what an answer changes, for some parts side by side.
func (c *connection) warmAnswered(numbers []uint64) {
	for _, number := range numbers {
		s, _ := c.open.find(number)
		prefetch.Front[receiptState](s.request)
		prefetch.Front[answerState](s.track)
	}
}

func (s *sent) awaitsReceipt() bool { return s.part != preface && !s.request.hasEnded }

// receiptsChecked counts the receipts of a check that has passed (R11).
func (d *dispatcher) receiptsChecked(server int, checked *quorum.Checked, now time.Time) {
	c := d.links[server].connection
	for i := range c.acknowledged {
		s := &c.acknowledged[i]
		if s.awaitsReceipt() {
			s.request.owedAgain &^= disperse.Set(0).With(server)
			d.countReceipt(s.request, checked.Receipt(i), now)
		}
	}
}

func (d *dispatcher) countReceipt(r *request, receipt quorum.Receipt, now time.Time) {
	counted := r.tally.Count(r.hash, receipt)
	if !counted {
		return
	}
	r.receipts = append(r.receipts, receipt)
	if r.tally.IsDecided() {
		d.dropRetiredReceipts(r, receipt)
	}
	if r.tally.IsDecided() {
		r.receipts = r.tally.Deciding(r.receipts)
		d.stats.Saved++
		d.begun.noteSaved(r, now)
		d.lastSave = now
		d.lastSaveTook = now.Sub(r.cameAt)
		d.keepLateSave(r, now)
		d.end(r)
	}
}

// dropRetiredReceipts has an offer made again to the signers that have got new keys since (R41). Receipts
// do not expire, so seven servers that were taken over in turn could otherwise make up all seven.
func (d *dispatcher) dropRetiredReceipts(r *request, newest quorum.Receipt) {
	all := r.receipts
	r.receipts = r.receipts[:0]
	r.tally = quorum.Tally{}
	for _, receipt := range all {
		l := &d.links[receipt.Server()]
		if !receipt.IsRetiredBy(newest) {
			r.tally.Count(r.hash, receipt)
			r.receipts = append(r.receipts, receipt)
		} else if l.connection != nil && !r.owedAgain.Has(l.server) {
			d.enqueue(l, r)
		}
	}
}

// kept takes a server's unsigned answer to backfill. It only lets more be sent.
func (d *dispatcher) kept(server int, numbers []uint64) error {
	c := d.links[server].connection
	if len(numbers) == 0 {
		return fmt.Errorf("%w: it answers nothing", errProtocol)
	}
	for _, number := range numbers {
		s, err := d.take(c, number)
		if err != nil {
			return err
		}
		if s.request.kind == offering || s.part == question {
			return fmt.Errorf("%w: it answers without a signature where one is due", errProtocol)
		}
		if s.part == share {
			d.stats.Resent++
			c.latelyKept.amount += float64(s.size)
		}
		if s.request.kind == resending {
			d.resendingAnswered(s.request)
		}
		d.madeRoom(c, &s)
	}
	return nil
}

func (d *dispatcher) resendingAnswered(r *request) {
	if r.hasEnded {
		return
	}
	r.unanswered--
	if r.unanswered == 0 {
		d.end(r)
	}
}

// held takes a server's word on what it holds. The host verifies it.
func (d *dispatcher) held(server int, number uint64, word chain.Word) error {
	c := d.links[server].connection
	s, err := d.take(c, number)
	if err != nil {
		return err
	}
	r := s.request
	isAboutIt := word.Kind == r.nonce.Answer() && word.Checkpoint == r.checkpoint.Hash
	if s.part != question || int(word.Server) != server || !isAboutIt {
		return fmt.Errorf("%w: its word answers no question", errProtocol)
	}
	if r.isOwedTo(server) {
		r.words = append(r.words, word)
		d.doWithout(r, server)
	}
	d.madeRoom(c, &s)
	return nil
}

// whomToTell returns the Owner that should see a refusal, if any, and its ID for the request.
// Of a resending it sees only the first, since hundreds of shares may be refused alike.
func (d *dispatcher) whomToTell(server int, number uint64, code wire.Code) (owner Owner, id uint64) {
	s, isOpen := d.links[server].connection.open.find(number)
	if !isOpen || code == wire.CodeNeedCheckpoint {
		return nil, 0
	}
	r := s.request
	isClosed := r.stream.place == nil
	if isClosed || r.wasRefused {
		return nil, 0
	}
	return r.stream.owner, r.id
}

// refused takes a refusal.
func (d *dispatcher) refused(server int, number uint64, code wire.Code, now time.Time) error {
	l := &d.links[server]
	s, err := d.take(l.connection, number)
	if err != nil {
		return err
	}
	d.stats.Refused++
	s.slot.isBroken = true
	isCheckpoint := s.part == ownCheckpoint || s.part == preface
	if isCheckpoint || code == wire.CodeNeedCheckpoint {
		s.slot.isLost = true
	}

	r := s.request
	switch {
	case !r.isOwedTo(server):
	case r.kind == resending:
		// The rest of it is on its way, so it ends only when that is answered too.
		r.wasRefused = true
		d.resendingAnswered(r)
	case code == wire.CodeNeedCheckpoint && !r.lackedCheckpoint.Has(server):
		// An honest server forgets the epoch of a quiet host, and then asks for it once.
		r.lackedCheckpoint = r.lackedCheckpoint.With(server)
		d.enqueue(l, r)
	case r.kind == asking:
		d.doWithout(r, server)
	default:
		d.offerRefused(l, &s, code, now)
	}
	d.madeRoom(l.connection, &s)
	return nil
}

// offerRefused has an offer made again after a rest. A refusal is only one server's claim,
// and the server may be needed. But four that refuse for good leave only six.
func (d *dispatcher) offerRefused(l *link, s *sent, code wire.Code, now time.Time) {
	r := s.request
	if !isTemporary(code) {
		r.refusedForGood = r.refusedForGood.With(l.server)
	}
	s.track.pacing.refused(now)
	switch {
	case quorum.Believed(r.refusedForGood):
		d.stats.Failed++
		d.end(r)
	case s.part != preface: // the share that followed a preface gets a refusal of its own
		d.enqueue(l, r)
	}
	if code == wire.CodeLater && r.isOverdue(now) {
		d.remindSigners(r.stream, now)
	}
}

// isOverdue reports whether an offer is still open although a signer may have lost its disk since, and be voting again (R36).
func (r *request) isOverdue(now time.Time) bool {
	return r.kind == offering && !r.hasEnded && now.Sub(r.reminded) >= quorum.FreshFor
}

// remindSigners makes a stream's overdue offers again, to the servers that have signed for them.
//
// One of those may have lost its disk since. If three others are down, the remaining six wait for its
// vote, and it has none until it is offered the item. A refusal is the cue, and not the time alone,
// since on a link that is merely slow a second copy would only do harm.
func (d *dispatcher) remindSigners(s *stream, now time.Time) {
	for _, r := range s.open {
		if !r.isOverdue(now) {
			continue
		}
		r.reminded = now
		for server := range d.links {
			if r.isOwedTo(server) {
				continue
			}
			r.owedAgain = r.owedAgain.With(server)
			if l := &d.links[server]; l.connection != nil {
				d.enqueue(l, r)
			}
		}
	}
}

// isTemporary reports whether an honest server that refuses with this code expects
// the same offer again.
func isTemporary(code wire.Code) bool {
	switch code {
	case wire.CodeNeedCheckpoint, wire.CodeLater, wire.CodeFailed, wire.CodeOverAllowance:
		return true
	}
	return false
}

package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has an answer paid for and sent. What each question is told is in questions.go
// and parts.go.

// A response is the answer to one question, while it is being sent.
type response struct {
	server *Server
	to     *admittedConn

	// isPressing means that it is small, or that live writes on a starting peer wait for it.
	isPressing bool
	unpaid     budget.Work
	memory     int           // that the connection is charged for it
	readBuffer int           // of that memory, the store's buffer
	flushedAt  time.Duration // the uptime when the caller last heard something
	traced     *wire.Fetch   // the last part whose key shares were logged
	connErr    error         // why the connection is lost, once it is
}

// answer serves one question. It returns an error only if the connection is lost.
func (s *Server) answer(to *admittedConn, question wire.Frame) error {
	// R26: the question is paid for first, whether or not it will be refused.
	paid := price.Question + budget.Work(len(question.Body))
	if err := to.account.Spend(to.meter.Context(), paid); err != nil {
		return err
	}
	s.counters.countQuestion(question.Kind)
	r := &response{server: s, to: to, flushedAt: s.uptime()}
	defer r.releaseMemory()
	defer to.conn.SetPace(nil)
	to.extendWriteDeadline()

	failure := r.serve(question)
	if r.connErr != nil {
		return r.connErr
	}
	if err := r.end(question.Kind, failure); err != nil {
		return err
	}
	if failure == nil && !r.isPressing {
		// It is paced after all. The caller keeps its own time for what is pressing.
		to.account.Refund(paid)
		r.unpaid += paid
	}
	return r.pay()
}

func (r *response) serve(question wire.Frame) error {
	if err := r.to.checkInForce(r.server.Cluster(), r.server.timeFor(&r.to.caller)); err != nil {
		return err
	}
	memory := memoryFor(question, &r.to.caller, r.server.ledger.StreamCount())
	if err := r.holdMemory(memory); err != nil {
		return err
	}
	return r.dispatch(question)
}

// end sends the last message of an answer, which says whether it is complete.
func (r *response) end(kind wire.Kind, failure error) error {
	if failure == nil {
		return r.to.send(&wire.Done{})
	}
	return r.to.send(r.explain(kind, failure))
}

// explain returns what the caller is told of a failure, and logs one that is the server's own.
func (r *response) explain(kind wire.Kind, failure error) *wire.Error {
	reason := asWireError(failure)
	isOwnFault := reason.Code == wire.CodeFailed && r.to.meter.Context().Err() == nil
	if isOwnFault {
		r.server.log.Error("cannot answer", "name", r.to.name, "kind", kind, "error", failure)
	}
	return reason
}

// memoryFor returns what a question holds until it is answered, apart from buffers.
func memoryFor(question wire.Frame, asker *caller, streams int) int {
	decoded := 2 * len(question.Body)
	switch question.Kind {
	case wire.KindClusterFile:
		return price.QuestionMemory // it is parsed only if the authority has signed it
	case wire.KindAskStatus, wire.KindAskAbout, wire.KindAskAccount, wire.KindAskTerm, wire.KindAllow, wire.KindAskVoting, wire.KindAskParts, wire.KindAskEchoes, wire.KindAskHoldings,
		wire.KindAskSealedHolds:
		return price.QuestionMemory + decoded
	}
	isForOrders := question.Kind == wire.KindAskCuts || question.Kind == wire.KindAskRetirements || question.Kind == wire.KindAskStops
	if isForOrders && asker.isPeer() {
		return price.QuestionMemory + decoded // peers ask after each list, and mostly get nothing
	}
	if asker.isHost() {
		return price.QuestionMemory + decoded // a host is refused before anything is listed
	}
	return price.QuestionMemory + decoded + streams*price.ListedStreamMemory
}

// holdMemory charges for memory until the answer is over.
func (r *response) holdMemory(bytes int) error {
	if err := r.to.meter.Hold(bytes); err != nil {
		return err
	}
	r.memory += bytes
	return nil
}

func (r *response) releaseMemory() { r.to.meter.Release(r.memory) }

// manyHosts stands for the host of a read that is not about one alone.
const manyHosts = ""

// beginRead takes one of the caller's places. Every answer that reads indexes or records has one (R26).
func (r *response) beginRead(kind budget.ReadKind, host string) (end func(), err error) {
	return r.to.meter.BeginRead(r.to.meter.Context(), kind, host)
}

// send adds a message to the answer, and charges for it and for the work of making it.
func (r *response) send(m wire.Message, work budget.Work) error {
	if err := r.queue(m); err != nil {
		return err
	}
	if r.isFlushDue() {
		if err := r.flush(); err != nil {
			return err
		}
	}
	return r.charge(price.Answer + work)
}

// queue adds a message to the answer.
func (r *response) queue(m wire.Message) error {
	r.connErr = r.to.conn.Queue(m)
	return r.connErr
}

// isFlushDue reports whether the caller should hear something. A thief can make a stream's
// epochs slow to read, and short to list. The caller must see that the answer moves, or it
// would give up on the later epochs too.
func (r *response) isFlushDue() bool { return r.server.uptime()-r.flushedAt >= flushEvery }

func (r *response) flush() error {
	r.flushedAt = r.server.uptime()
	r.connErr = r.to.conn.Flush()
	return r.connErr
}

// charge paces a long answer, so that it leaves room for live writes (R17).
func (r *response) charge(work budget.Work) error {
	r.unpaid += work
	if r.unpaid < payEvery {
		return r.to.meter.Context().Err()
	}
	err := r.pay()
	r.to.extendWriteDeadline()
	return err
}

// pay waits for the time of the work that has been done since the last payment. What
// is pressing does not wait for the pacer, until the caller's own time has run out.
func (r *response) pay() error {
	work := r.unpaid
	r.unpaid = 0
	r.to.meter.Progress()
	if r.isPressing {
		return r.to.account.Spend(r.to.meter.Context(), work)
	}
	return r.to.account.Pace(r.to.meter.Context(), work)
}

// asWireError returns what a caller is told of an error.
func asWireError(err error) *wire.Error {
	if e, ok := errors.AsType[*wire.Error](err); ok {
		return e
	}
	if errors.Is(err, budget.ErrNoMemory) {
		return refusef(wire.CodeLater, "%v", err)
	}
	return refusef(wire.CodeFailed, "%v", err)
}

func refusef(code wire.Code, format string, args ...any) *wire.Error {
	return &wire.Error{Code: code, Text: fmt.Sprintf(format, args...)}
}

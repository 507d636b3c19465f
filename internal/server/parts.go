package server

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file answers a question of parts. What each kind of part is told is in reading.go.
//
// A question's only part is answered in full, however long that takes. Parts that share a
// question must cost each other nothing, since a thief may have prepared any of them. So each
// is either answered quickly and in few bytes, or is handed back whole, to be asked alone.

// parts answers an AskParts. It returns an error only if no more parts can be answered.
func (r *response) parts(q *wire.AskParts) error {
	if r.to.isHost() {
		return errNotToHost
	}
	r.server.counters.parts.Add(uint64(len(q.Parts)))
	if len(q.Parts) == 1 {
		return r.sendPart(0, func() error { return r.answerAlone(q.Parts[0]) })
	}
	if err := r.holdMemory(price.PartMemory * len(q.Parts)); err != nil {
		return err
	}
	shared := &sharedAnswer{response: r, parts: q.Parts, drafting: make(chan struct{}, maxDrafts)}
	if len(q.Parts) > 0 && areAllMade(q.Parts) {
		return shared.makeMany()
	}
	endRead, err := r.beginRead(budget.SharedRead, manyHosts)
	if err != nil {
		return err
	}
	defer endRead()
	// Late drafts end within the question, so that its place stands for at most maxDrafts.
	defer shared.drafters.Wait()
	if err := shared.answer(); err != nil {
		return err
	}
	if shared.hasLateDrafts {
		return r.flush()
	}
	return nil
}

// sendPart frames what answer sends, and its error, as one part.
func (r *response) sendPart(number int, answer func() error) error {
	if err := r.queue(&wire.BeginPart{Number: number}); err != nil {
		return err
	}
	failure := answer()
	if err := cmp.Or(r.connErr, r.to.meter.Context().Err()); err != nil {
		return err
	}
	end := new(wire.EndPart)
	if failure != nil {
		end.Failure = r.explain(wire.KindAskParts, failure)
	}
	return r.send(end, 0)
}

// A sharedAnswer is the answer to a question of several parts, while it is being sent.
type sharedAnswer struct {
	*response
	parts []wire.Part

	drafters      sync.WaitGroup
	drafting      chan struct{} // has a place for each that may run
	hasLateDrafts bool
	drafts        int           // that have ended, or were given up
	draftedFor    time.Duration // by all of those
}

func (a *sharedAnswer) answer() error {
	// Segments, indexes and the catalogue are all in the order of hosts.
	numbers := make([]int, len(a.parts))
	for number := range numbers {
		numbers[number] = number
	}
	slices.SortStableFunc(numbers, func(i, j int) int { return cmp.Compare(a.parts[i].About(), a.parts[j].About()) })

	byKind := map[wire.Kind][]int{}
	for _, number := range numbers {
		part := a.parts[number]
		refusal := a.admit(part)
		if refusal == nil {
			byKind[part.Kind()] = append(byKind[part.Kind()], number)
			continue
		}
		if err := a.sendPart(number, func() error { return refusal }); err != nil {
			return err
		}
	}

	if err := a.statements(byKind[wire.KindAskStatement]); err != nil {
		return err
	}
	for _, number := range byKind[wire.KindAskOutlines] {
		if err := a.outlines(number); err != nil {
			return err
		}
	}
	return a.fetches(byKind[wire.KindFetch])
}

// handBack tells the caller to ask a part alone. Whatever went wrong with it, it will then
// be told in full. The work is what it took to find that out.
func (a *sharedAnswer) handBack(number int, work budget.Work) error {
	a.server.counters.partsHandedBack.Add(1)
	if err := a.queue(&wire.BeginPart{Number: number}); err != nil {
		return err
	}
	return a.send(&wire.EndPart{AskAlone: true}, work)
}

var errTooLongToShare = errors.New("the part would hold up the others")

// draft runs prepare, and reports whether that has ended well and in time. A read of the
// store cannot be interrupted, so one that takes too long is left to end by itself. It should
// do so as soon as isLate is set, and its results may then not be looked at.
func (a *sharedAnswer) draft(prepare func(isLate *atomic.Bool) error) (isReady bool) {
	began := time.Now()
	defer func() {
		a.drafts++
		a.draftedFor += time.Since(began)
	}()
	if !a.takeDraftingPlace() {
		return false
	}
	var isLate atomic.Bool
	prepared := make(chan error, 1)
	a.drafters.Go(func() {
		err := prepare(&isLate)
		<-a.drafting
		prepared <- err
	})

	// Time is counted in looks, so that a part is not late because this process was kept waiting.
	looks := time.NewTicker(draftLookGap)
	defer looks.Stop()
	for range a.timeForPart() / draftLookGap {
		select {
		case err := <-prepared:
			return err == nil
		case <-looks.C:
		}
	}
	isLate.Store(true)
	a.hasLateDrafts = true
	return false
}

// timeForPart returns how long the next draft may take. A thief with many hosts could make each
// of them nearly late, so a question that has fallen far behind is hurried. Every part is due
// hurriedPartTime in any case. Only time beyond that counts, or a server that is merely slow
// would hand back honest parts, and have a whole question to answer for each.
func (a *sharedAnswer) timeForPart() time.Duration {
	behind := a.draftedFor - time.Duration(a.drafts)*hurriedPartTime
	if behind >= unhurriedDrafting {
		return hurriedPartTime
	}
	return sharedPartTime
}

// takeDraftingPlace waits for one of the late drafts to end, if they have all the places. They may
// be waiting for a remote store that is away, so it does that only while there is no hurry.
func (a *sharedAnswer) takeDraftingPlace() bool {
	select {
	case a.drafting <- struct{}{}:
		return true
	default:
	}
	select {
	case a.drafting <- struct{}{}:
		return true
	case <-time.After(unhurriedDrafting - a.draftedFor):
		return false
	}
}

// statements gives all statements under one signature. If they come slowly, it signs those
// that are ready now and then, so that the caller sees the answer move.
func (a *sharedAnswer) statements(numbers []int) error {
	var unsigned unsignedStatements
	for _, number := range numbers {
		question := a.parts[number].(*wire.AskStatement)
		var statement *chain.Statement
		var bill atomic.Int64
		isReady := a.draft(func(isLate *atomic.Bool) (err error) {
			mayGoOn := func(lives int) bool { return lives <= sharedPartLives && !isLate.Load() }
			statement, err = a.stateHoldings(question.Question, mayGoOn, func(work budget.Work) error {
				bill.Add(int64(work))
				if isLate.Load() {
					return errTooLongToShare
				}
				return nil
			})
			return err
		})
		a.unpaid += budget.Work(bill.Load())
		var err error
		if isReady {
			unsigned.add(number, statement)
			err = a.charge(price.OfStatement(len(statement.Lives)))
		} else {
			err = a.handBack(number, price.WastedDraft)
		}
		if err != nil {
			return err
		}

		if unsigned.lives >= maxUnsignedLives || a.isFlushDue() {
			if err := a.signAndSend(unsigned); err != nil {
				return err
			}
			unsigned = unsignedStatements{}
		}
	}
	return a.signAndSend(unsigned)
}

type unsignedStatements struct {
	numbers    []int
	statements []*chain.Statement
	lives      int
}

func (u *unsignedStatements) add(number int, statement *chain.Statement) {
	u.numbers = append(u.numbers, number)
	u.statements = append(u.statements, statement)
	u.lives += len(statement.Lives)
}

func (a *sharedAnswer) signAndSend(u unsignedStatements) error {
	if len(u.statements) == 0 {
		return nil
	}
	chain.SignStatements(u.statements, a.server.Cluster().ID(), a.server.key)
	a.unpaid += price.Signature
	for i, statement := range u.statements {
		err := a.sendPart(u.numbers[i], func() error { return a.send(&wire.Statement{Statement: *statement}, 0) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *sharedAnswer) outlines(number int) error {
	q := a.parts[number].(*wire.AskOutlines)
	a.unpaid += price.SharedLookUp
	a.chargeForFragments(q.Stream)

	var outlines []chain.Outline
	var teller *stateTeller
	isReady := a.draft(func(isLate *atomic.Bool) error {
		teller = a.newStateTeller(q.Stream, q.Epochs, q.Assumed)
		spans := 0
		return a.readOutlines(q, func(outline chain.Outline) error {
			spans += len(outline.Spans)
			if spans > sharedPartSpans || isLate.Load() {
				return errTooLongToShare
			}
			outlines = append(outlines, outline)
			return nil
		})
	})
	if !isReady {
		return a.handBack(number, price.WastedDraft)
	}
	replay := func(each func(chain.Outline) error) error {
		for _, outline := range outlines {
			if err := each(outline); err != nil {
				return err
			}
		}
		return nil
	}
	return a.sendPart(number, func() error { return a.sendOutlines(q, teller, replay) })
}

// fetches answers those that need the remote store last, since that may be away.
func (a *sharedAnswer) fetches(numbers []int) error {
	if len(numbers) == 0 {
		return nil
	}
	wants := make([]store.Want, len(numbers))
	tellers := make([]*stateTeller, len(a.parts))
	for i, number := range numbers {
		q := a.parts[number].(*wire.Fetch)
		wants[i] = a.wantOf(q)
		wants[i].Tag = number
		tellers[number] = a.newStateTeller(q.Stream, q.Epochs, q.Assumed)
	}
	visit := func(want store.Want, read func(each func(store.Block) error) error) error {
		return a.fetch(want, tellers[want.Tag], read)
	}
	reader := store.ManyReader{Store: a.server.store, Limit: sharedPartBytes, Visit: visit}
	if a.to.isInvestigator() {
		reader.Limit = sharedPartBytesOfInvestigator
	}
	if err := reader.Local(wants); err != nil {
		return err
	}
	if err := a.handBackAll(&reader.Left); err != nil {
		return err
	}
	if len(reader.Remote) == 0 {
		return nil
	}

	a.unpaid += price.SharedLookUp * budget.Work(len(reader.Remote))
	if err := a.flush(); err != nil {
		return err
	}
	if err := reader.FromRemote(); err != nil {
		return err
	}
	return a.handBackAll(&reader.Left)
}

func (a *sharedAnswer) fetch(want store.Want, teller *stateTeller, read func(each func(store.Block) error) error) error {
	q := a.parts[want.Tag].(*wire.Fetch)
	a.unpaid += price.SharedFetch
	a.chargeForFragments(q.Stream)
	return a.sendPart(want.Tag, func() error { return a.sendBlocks(q, teller, read) })
}

// handBackAll hands back some wants, and empties their list.
func (a *sharedAnswer) handBackAll(wants *[]store.Want) error {
	for _, want := range *wants {
		a.chargeForFragments(want.Stream)
		if err := a.handBack(want.Tag, price.Fetch); err != nil {
			return err
		}
	}
	*wants = nil
	return nil
}

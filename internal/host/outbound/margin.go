package outbound

import (
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file is R31: the host keeps the margin.
//
// Seven receipts save a batch, but a relay may have delivered it to exactly seven servers, three
// of them liars. So a saved item is kept, for as long as the spool keeps it, until each server has
// signed for it. Every few seconds a survey asks the servers that have not, one epoch at a time.
// Then each server is resent what its word has left out. A server that gives no word is sent nothing.
//
// A server stores what is resent only if enough peers hold it or vote for it (R9). If the signers have
// lost their disks, every resending is in vain until they are sent it too. So after one that was in
// vain, the signers are asked again: see doubtSigners.
//
// Surveys take turns between the two routes, and so do the resendings to each server. So one honest
// relay is enough, and the host need not find out which that is.

// A margin is what one host does for its saved items.
type margin struct {
	kept []*Item // in the order of the stream; some may no longer be needed

	isActive bool      // a survey is under way, or is planned
	surveyAt time.Time // the next one; zero if that is not planned yet
	survey   *survey   // the one under way
	surveys  int       // how many there have been

	resendings [disperse.Servers]resending
	letDowns   [disperse.Servers]int // since Closing: surveys that a server gained nothing from
}

// A survey goes through a host's epochs, from the newest back.
type survey struct {
	route       *Route
	savedBefore time.Time // a later item may be missing only because it is on its way
	belowEpoch  uint32    // those from here on have been asked about
	question    *request  // that is open

	askable      disperse.Set
	silent       disperse.Set // they are not asked again in this survey
	lacking      disperse.Set // their word has left something out
	stillLacking disperse.Set // that had been resent to them

	missing [disperse.Servers]int // how many batches each one's words have left out
}

// stillToAsk returns the servers whose word on earlier epochs is of use in this survey.
//
// A server that lacks much is asked about only as much as can be resent before the next survey.
// Each question has it open a checkpoint. After a long absence, a fleet's questions about every
// epoch would leave it no time for the shares.
func (s *survey) stillToAsk() disperse.Set {
	servers := s.askable &^ s.silent
	for server, missing := range s.missing {
		if missing >= enoughToResend {
			servers = servers.Without(server)
		}
	}
	return servers
}

// A resending brings one server what the last survey showed it to lack, one request at a time.
type resending struct {
	request *request  // nil unless one is under way
	endsAt  time.Time // no further request follows from then on
	count   int       // how many there have been

	rest      time.Duration
	restUntil time.Time
}

// A spoolFile counts the items that are kept for the margin in one file of the spool.
type spoolFile struct {
	unconfirmed int
	isRemoved   bool
}

// AwaitingBackfill returns how many items of a spool file are saved, and are remembered only
// because some server has not shown that it holds them.
func (o *Outbox) AwaitingBackfill(file uint64) int {
	f := o.files[file]
	if f == nil {
		return 0
	}
	return f.unconfirmed
}

// FileRemoved says that the spool no longer keeps a file, all of whose items were
// settled. What a server still lacks of them is left to that server's repair.
func (o *Outbox) FileRemoved(file uint64) {
	f := o.files[file]
	if f != nil {
		f.isRemoved = true
		delete(o.files, file)
	}
}

// markHeldBy notes that a server has signed for the item.
func (it *Item) markHeldBy(server int) {
	it.holders = it.holders.With(server)
	it.doubted = it.doubted.Without(server)
	if it.holders == disperse.Everyone {
		it.forget()
	}
}

// doubtSigners has the next survey ask those that have signed for the item whether they still hold it.
//
// A liar can make every resending seem in vain, and must not have a fleet question the honest servers
// about all that it keeps (R26). So only one item of each resending is doubted.
func (it *Item) doubtSigners() {
	it.doubted |= it.holders
	it.holders = 0
}

// disbelieve is for a server that lacks an item for which it had signed. It may have lost all others too.
func (m *margin) disbelieve(server int) {
	for _, it := range m.kept {
		it.holders = it.holders.Without(server)
		it.doubted = it.doubted.Without(server)
	}
}

// forget ends the keeping of an item.
func (it *Item) forget() {
	if it.file != nil {
		it.file.unconfirmed--
		it.file = nil
	}
}

func isForgotten(it *Item) bool { return it.file == nil || it.file.isRemoved }

// unconfirmedOn returns the servers from which a word on the item is wanted.
func (it *Item) unconfirmedOn() disperse.Set {
	if isForgotten(it) {
		return 0
	}
	return disperse.Everyone &^ it.holders
}

// keep takes an item that is saved, as is all before it. A server signs nothing for what is
// resent, and does not check it with its peers, so nothing that is unsaved may ever be kept.
func (o *Outbox) keep(h *hostQueue, it *Item, now time.Time) {
	if it.holders == disperse.Everyone {
		return
	}
	if o.files[it.Place.File] == nil {
		o.files[it.Place.File] = new(spoolFile)
	}
	it.file = o.files[it.Place.File]
	it.file.unconfirmed++

	m := &h.margin
	m.kept = append(m.kept, it)
	if !m.isActive {
		m.isActive = true
		o.unlevel++
		o.planSurvey(h, now)
	}
}

// SavedEarlier takes an item that an earlier run saved, and that the spool still has. That run's
// receipts are gone, so all but the given holders are asked. It comes before any Spooled of its host.
func (o *Outbox) SavedEarlier(it *Item, holders disperse.Set, now time.Time) {
	it.holders = holders
	it.savedAt = now.Add(-onItsWayFor)
	it.finished = true
	o.keep(&o.hosts[it.Host], it, now)
}

// UnconfirmedBelow looks at what a host keeps of the epochs below the given one. It returns the servers
// that have yet to sign for some of that, and the oldest such epoch.
func (o *Outbox) UnconfirmedBelow(host int, epoch uint32) (servers disperse.Set, oldest uint32) {
	m := &o.hosts[host].margin
	for _, it := range slices.Backward(m.kept[:m.firstOf(epoch)]) {
		if it.unconfirmedOn() != 0 {
			servers |= it.unconfirmedOn()
			oldest = it.Checkpoint.Epoch
		}
	}
	return servers, oldest
}

func (o *Outbox) planSurvey(h *hostQueue, now time.Time) {
	m := &h.margin
	m.surveyAt = earlier(m.surveyAt, now.Add(o.about(surveyEvery))) // a server may have returned meanwhile
	if o.closing {
		m.surveyAt = now.Add(max(surveyEveryWhileClosing, o.timeToSurveyAll()))
	}
	o.reviewHostAt(h, m.surveyAt)
}

func (o *Outbox) timeToSurveyAll() time.Duration { return time.Duration(len(o.hosts)) * surveySpacing }

// ServerReturned takes a route's claim that a server is back, and brings the next surveys forward.
// Resending has to begin soon, or that server's repair does the work at four times the cost.
//
// A survey has most servers sign a word, so a fleet's surveys are spread as its calls are. Those of
// a large one thus hardly come sooner, and need not: its usual ones begin resendings at every moment.
//
// A liar could come back again and again, to have a whole fleet question the honest servers. So
// the claim is heeded only now and then.
func (o *Outbox) ServerReturned(server int, now time.Time) {
	if now.Before(o.heedsReturnFrom[server]) {
		return
	}
	o.heedsReturnFrom[server] = now.Add(heedReturnEvery)
	spread := max(leastReturnSpread, o.timeToSurveyAll(), o.fleetSpread())
	for i := range o.hosts {
		h := &o.hosts[i]
		m := &h.margin
		if m.isActive {
			m.surveyAt = earlier(m.surveyAt, now.Add(time.Duration(o.random.Int64N(int64(spread)))))
			o.reviewHostAt(h, m.surveyAt)
		}
	}
}

// reviewMargin begins a survey that is due, and goes on without the answers that are overdue.
func (o *Outbox) reviewMargin(h *hostQueue, now time.Time) {
	m := &h.margin
	if !m.isActive {
		return
	}
	for server := range m.resendings {
		resending := &m.resendings[server]
		if resending.request == nil {
			continue
		}
		givenUpAt := resending.request.since.Add(resendPatience)
		if resending.request.isOpen() && now.Before(givenUpAt) {
			o.reviewHostAt(h, givenUpAt)
		} else {
			o.endResending(resending)
		}
	}

	dueAt := m.surveyAt
	if m.survey != nil {
		dueAt = m.survey.question.since.Add(questionPatience)
	}
	hasLostItsRoute := m.survey != nil && m.survey.route.isClosed
	switch {
	case now.Before(dueAt) && !hasLostItsRoute:
		o.reviewHostAt(h, dueAt)
	case m.survey == nil:
		o.beginSurvey(h, now)
	default:
		o.closeRequest(m.survey.question)
		o.takeWords(h, nil, now)
	}
}

// routeByTurn returns the spare for even turns and the main route for odd ones, as far as they
// are connected. It returns nil if neither is.
func (o *Outbox) routeByTurn(turn int) *Route {
	order := [...]*Route{o.spare, o.main}
	for i := range order {
		r := order[(turn+i)%len(order)]
		if r != nil && r.isConnected {
			return r
		}
	}
	return nil
}

func (o *Outbox) beginSurvey(h *hostQueue, now time.Time) {
	m := &h.margin
	m.surveys++
	m.surveyAt = time.Time{}
	s := &survey{route: o.routeByTurn(m.surveys), savedBefore: now.Add(-onItsWayFor), belowEpoch: math.MaxUint32}
	if o.closing {
		s.savedBefore = now
	}
	for server := range o.worthAsking(m).All() {
		if m.resendings[server].request == nil {
			s.askable = s.askable.With(server)
		}
	}
	m.survey = s
	o.askNext(h, now)
}

// worthAsking returns all servers, except those that a host which is closing has given up on.
// Each gets one chance for each route.
func (o *Outbox) worthAsking(m *margin) (servers disperse.Set) {
	chances := 1
	if o.spare != nil {
		chances = 2
	}
	for server, letDowns := range m.letDowns {
		if letDowns < chances {
			servers = servers.With(server)
		}
	}
	return servers
}

// askNext asks about the next epoch of which something is unconfirmed, or ends the survey.
func (o *Outbox) askNext(h *hostQueue, now time.Time) {
	m := &h.margin
	s := m.survey
	for s.route != nil && !s.route.isClosed {
		earlier := m.kept[:m.firstOf(s.belowEpoch)]
		if len(earlier) == 0 {
			break
		}
		checkpoint := earlier[len(earlier)-1].Checkpoint
		s.belowEpoch = checkpoint.Epoch
		var servers disperse.Set
		for _, it := range m.itemsOf(checkpoint.Epoch) {
			servers |= it.unconfirmedOn()
		}
		servers &= s.stillToAsk()
		if servers != 0 {
			s.question = o.openRequest(s.route, Request{Kind: Question, Host: h.index, Checkpoint: checkpoint, Servers: servers}, 0, now)
			o.reviewHostAt(h, now.Add(questionPatience))
			return
		}
	}
	o.endSurvey(h, now)
}

// firstOf returns the place in kept of the first item of the given epoch or a later one.
func (m *margin) firstOf(epoch uint32) int {
	place, _ := slices.BinarySearchFunc(m.kept, chain.Position{Epoch: epoch}, byPosition)
	return place
}

func (m *margin) itemsOf(epoch uint32) []*Item { return m.kept[m.firstOf(epoch):m.firstOf(epoch+1)] }

// Held takes the verified words with which a route answers a question.
func (o *Outbox) Held(r *Route, id uint64, words []chain.Word, now time.Time) {
	q := o.answered(r, id, Question)
	if q != nil {
		o.takeWords(&o.hosts[q.Host], words, now)
	}
}

func (o *Outbox) takeWords(h *hostQueue, words []chain.Word, now time.Time) {
	m := &h.margin
	s := m.survey
	checkpoint := s.question.Checkpoint
	unanswered := s.question.Servers
	for i := range words {
		word := &words[i]
		server := int(word.Server)
		answersIt := word.Kind == chain.WordHeld && word.Checkpoint == checkpoint.Hash && unanswered.Has(server)
		if !answersIt {
			continue
		}
		unanswered = unanswered.Without(server)
		for _, it := range m.itemsOf(checkpoint.Epoch) {
			isHeld := word.Has(it.Header.Index)
			if !isHeld && it.doubted.Has(server) {
				m.disbelieve(server)
			}
			s.note(it, server, isHeld)
		}
	}
	s.silent |= unanswered
	o.askNext(h, now)
}

// note takes what a server's word says of one item.
func (s *survey) note(it *Item, server int, isHeld bool) {
	if isHeld {
		it.markHeldBy(server)
	}
	if !it.unconfirmedOn().Has(server) || it.savedAt.After(s.savedBefore) {
		return
	}
	s.lacking = s.lacking.With(server)
	if it.resentTo.Has(server) {
		s.stillLacking = s.stillLacking.With(server)
	}
	if it.IsCheckpoint() {
		it.resentTo = it.resentTo.With(server) // the question itself has carried it
	} else {
		it.missingOn = it.missingOn.With(server)
		s.missing[server]++
	}
}

// endSurvey begins the resendings, and plans the next survey if anything is left to ask.
func (o *Outbox) endSurvey(h *hostQueue, now time.Time) {
	m := &h.margin
	s := m.survey
	m.survey = nil
	m.kept = slices.DeleteFunc(m.kept, isForgotten)
	if o.closing {
		for server := range (s.silent | s.stillLacking).All() {
			m.letDowns[server]++
		}
	}
	worthAsking := o.worthAsking(m)
	for server := range (s.lacking & worthAsking).All() {
		o.beginResending(h, server, s.stillLacking.Has(server), now)
	}

	isWanted := func(it *Item) bool { return it.unconfirmedOn()&worthAsking != 0 }
	if slices.ContainsFunc(m.kept, isWanted) {
		o.planSurvey(h, now)
	} else {
		o.dropMargin(h)
	}
}

// dropMargin ends all that a host does for its saved items. Those that some server
// may lack are still kept, so that the spool has them for the next run.
func (o *Outbox) dropMargin(h *hostQueue) {
	m := &h.margin
	if !m.isActive {
		return
	}
	for server := range m.resendings {
		o.endResending(&m.resendings[server])
	}
	*m = margin{kept: m.kept, surveys: m.surveys}
	o.unlevel--
	o.effects.Level = o.IsLevel()
}

// beginResending starts to send a server what it lacks, unless it has to wait.
//
// A liar can claim for ever to lack what it was sent, and each share has to be read back and
// coded again (R26). So the rest between two resendings doubles while they are in vain.
func (o *Outbox) beginResending(h *hostQueue, server int, lastWasInVain bool, now time.Time) {
	resending := &h.margin.resendings[server]
	route := o.routeByTurn(resending.count)
	if route == nil || now.Before(resending.restUntil) && !o.closing {
		return
	}
	if lastWasInVain {
		resending.rest = min(2*resending.rest+surveyEvery, longestResendRest)
	} else {
		resending.rest = 0
	}
	resending.restUntil = now.Add(resending.rest)
	resending.count++

	// However slowly this route goes, the other one gets its turn.
	resending.endsAt = now.Add(longestResending)
	o.resendNext(h, route, server, 0, now)
	if lastWasInVain && resending.request != nil {
		resending.request.Items[0].doubtSigners()
	}
}

// resendNext sends the next shares that a server lacks, from the given epoch on.
func (o *Outbox) resendNext(h *hostQueue, r *Route, server int, fromEpoch uint32, now time.Time) {
	m := &h.margin
	var items []*Item
	var size int64
	for _, it := range m.kept[m.firstOf(fromEpoch):] {
		isMissing := it.missingOn.Has(server) && it.unconfirmedOn().Has(server)
		if !isMissing {
			continue
		}
		isOfAnotherEpoch := len(items) > 0 && it.Checkpoint.Epoch != items[0].Checkpoint.Epoch
		if isOfAnotherEpoch || len(items) == resendBatches || !fitsWindow(size, it.shareSize(), resendSize) {
			break
		}
		it.missingOn = it.missingOn.Without(server)
		it.resentTo = it.resentTo.With(server)
		items = append(items, it)
		size += it.shareSize()
	}
	if len(items) == 0 {
		return
	}
	what := Request{Kind: Resend, Host: h.index, Checkpoint: items[0].Checkpoint, Server: server, Items: items}
	m.resendings[server].request = o.openRequest(r, what, size, now)
	o.reviewHostAt(h, now.Add(resendPatience))
	o.stats.Resent += uint64(len(items))
}

// Resent takes a route's claim that a server has taken some shares, or has not. That decides
// only whether more follow now. It reports whether the request was open.
func (o *Outbox) Resent(r *Route, id uint64, tookAll bool, now time.Time) (wasOpen bool) {
	q := o.answered(r, id, Resend)
	if q == nil {
		return false
	}
	h := &o.hosts[q.Host]
	resending := &h.margin.resendings[q.Server]
	resending.request = nil
	if tookAll && now.Before(resending.endsAt) {
		o.resendNext(h, r, q.Server, q.Checkpoint.Epoch, now)
	}
	return true
}

func (o *Outbox) endResending(resending *resending) {
	if resending.request != nil {
		o.closeRequest(resending.request)
		resending.request = nil
	}
}

// Unreadable says that a saved batch cannot be read back. The servers' repair will have to bring it.
func (o *Outbox) Unreadable(it *Item) { it.forget() }

// Closing says that everything is saved, and that the emitter waits only for the margin.
// Surveys now follow each other closely, and a server that gains nothing from them is given up.
func (o *Outbox) Closing(now time.Time) {
	o.closing = true
	// If thousands asked at once, an honest server would answer too late, and be given up.
	for i := range o.hosts {
		h := &o.hosts[i]
		h.margin.surveyAt = now.Add(time.Duration(i) * surveySpacing)
		o.reviewHostAt(h, h.margin.surveyAt)
	}
}

// IsLevel reports whether an emitter that is closing has done what it can for the margin.
func (o *Outbox) IsLevel() bool { return o.closing && o.unlevel == 0 }

func byPosition(it *Item, p chain.Position) int { return it.Position().Compare(p) }

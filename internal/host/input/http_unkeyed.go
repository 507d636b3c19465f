package input

import (
	"context"
	"net/http"
	"slices"
	"time"
)

// Without a key, a repeated request looks like an equal new one. It is taken for a repetition
// only where a 200 is true of both:
//
//   - Each taking is confirmed at most once. So a text is in the stream at least as often as it was confirmed.
//   - Nothing later of its sender has been confirmed. So it follows all that its sender knew to be saved.
//
// Otherwise it is stored again, with a note. Entries that have their own dates need only the first
// rule, since an equal request then tells of the same events.
//
// Once a request is forgotten, nothing would show its copy. So if its client may still repeat it, the note is sealed then.

// An unkeyedRequest is remembered until it is confirmed, and only in memory: a thief could test
// guesses of its text against the digest.
type unkeyedRequest struct {
	id requestID
	progress
	firstTurn uint64
	out       *sink // of its listener
	isDated   bool
	mayRepeat *confirmation // a missed one, for which it has got a note, and which its own replaces

	holder         *try          // the try that is under way, if any
	lastStay       time.Duration // of the last holder's client, if that has gone, and otherwise usualTimeout
	wantsNoAnswer  bool          // so its client repeats nothing
	cannotGoOn     bool          // an equal request has to be stored anew
	stopForgetting context.CancelFunc
}

// errRetried is for a try that was given up, and that is read only after its retry, as after a pause of the emitter.
var errRetried = rejection{http.StatusTooManyRequests, "an equal request is under way, and this try has added nothing"}

// askClientsOfEquals comes before beginUnkeyed, which has to know who is still there, and must not wait for that.
func (b *requestBook) askClientsOfEquals(id requestID, own *requestConn) {
	b.mu.Lock()
	var clients []*requestConn
	for _, request := range b.unkeyed {
		if request.id == id && request.holder != nil {
			clients = append(clients, request.holder.client)
		}
	}
	b.mu.Unlock()
	if len(clients) > 0 || own.hasLeft() && b.lateTries.has(id) {
		askClients(false, append(clients, own)...)
	}
}

// beginUnkeyed is begin for a request without a key. The caller holds b.mu.
func (b *requestBook) beginUnkeyed(t *try, id requestID, isDated bool, out *sink) error {
	var original *unkeyedRequest
	mayBeACopy := b.lateTries.mayBeRepeatedBy(t, id)
	for _, request := range b.unkeyed {
		if request.id != id {
			continue
		}
		// A client's next try can come before the handler of its last has seen it leave.
		if request.holder != nil && request.holder.client.isGone() {
			b.release(request, out)
		}
		if request.holder != nil {
			if stay := t.client.stay(); t.client.isGone() && (isDated || stay >= shortestTimeout) && !request.cannotGoOn {
				noteIfBrief(stay, isDated, out)
				return errRetried
			}
			mayBeACopy = mayBeACopy || t.client.mayBeGone() || request.holder.client.mayBeGone()
			continue
		}
		if request.cannotGoOn {
			original, mayBeACopy = request, true
			continue
		}
		noteIfBrief(request.lastStay, isDated, out)
		request.stopForgetting()
		request.holder = t
		t.unkeyed, t.progress = request, request.progress
		return nil
	}
	// A client that has left would not hear the refusal, and its request would be lost.
	if !t.client.hasLeft() && b.countUnsaved(out) >= mostUnsavedRequests {
		return errBusy
	}
	if original != nil {
		b.forgetUnkeyed(original)
	}
	if len(b.unkeyed) == mostUnkeyed {
		oldest := slices.IndexFunc(b.unkeyed, func(request *unkeyedRequest) bool { return request.holder == nil })
		if oldest < 0 {
			return errBusy
		}
		b.forgetUnconfirmed(b.unkeyed[oldest])
	}
	if mayBeACopy {
		out.warn("a request may be stored twice: have its client give each request an Idempotency-Key")
		out.noteGap(0)
	}
	t.unkeyed = &unkeyedRequest{id: id, out: out, firstTurn: t.ownTurn, isDated: isDated, holder: t, stopForgetting: func() {}}
	if mayBeACopy {
		t.unkeyed.mayRepeat = b.lateTries.missed(id)
	}
	b.unkeyed = append(b.unkeyed, t.unkeyed)
	return nil
}

// noteIfBrief is for two tries that are taken for one request, of which one's client has left after a given time.
func noteIfBrief(stay time.Duration, isDated bool, out *sink) {
	if stay < usualTimeout && !isDated {
		out.warn("a client has hardly waited, and an equal request is taken for its retry: have it give each request an Idempotency-Key")
		out.noteGap(0)
	}
}

// countUnsaved counts the requests that are not saved, and whose clients have given up waiting.
// A client that never waits repeats nothing, so its requests are no copies. The caller holds b.mu.
func (b *requestBook) countUnsaved(out *sink) (unsaved int) {
	for _, request := range b.unkeyed {
		if request.holder == nil && !request.wantsNoAnswer && !out.isSettled(request.last) {
			unsaved++
		}
	}
	return unsaved
}

// overtake is for a try that is being confirmed. The caller holds b.mu.
func (b *requestBook) overtake(t *try) {
	for _, request := range b.unkeyed {
		if request.id.route == t.route && request.firstTurn < t.turn && !request.isDated {
			request.cannotGoOn = true
		}
	}
}

// endUnkeyed is end for a request without a key. The caller holds b.mu.
func (b *requestBook) endUnkeyed(t *try, how outcome, out *sink) {
	request := t.unkeyed
	if how == confirmed {
		b.lateTries.expect(request.id, t.client)
		if request.mayRepeat != nil {
			b.lateTries.wipe(request.mayRepeat)
		}
	}
	hasAddedNothing := request.entries+request.refused == 0
	if how == confirmed || how == expired || hasAddedNothing {
		b.forgetUnkeyed(request)
		return
	}
	b.release(request, out)
}

// release ends the hold of a try that will not be confirmed. The caller holds b.mu.
func (b *requestBook) release(request *unkeyedRequest, out *sink) {
	// A client that wants no answer repeats nothing, so its next equal request would be lost.
	request.lastStay = usualTimeout
	if client := request.holder.client; client.mayBeGone() {
		request.lastStay = client.stay()
	}
	wantsNoAnswer := request.lastStay < shortestTimeout
	if wantsNoAnswer && !request.isDated {
		request.cannotGoOn = true
	}
	isFirstTry := request.holder.ownTurn == request.firstTurn
	request.wantsNoAnswer = isFirstTry && wantsNoAnswer
	request.holder = nil

	var ctx context.Context
	ctx, request.stopForgetting = context.WithCancel(out.abort)
	go func(taken progress) {
		var err error
		if taken.entries > 0 {
			err = out.awaitEntry(ctx, taken.last)
		}
		if err == nil {
			pause(ctx, keepDigestFor)
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		if ctx.Err() == nil {
			b.forgetUnconfirmed(request)
		}
	}(request.progress)
}

// forgetUnconfirmed is forgetUnkeyed for a request that its client may send again. The caller holds b.mu.
func (b *requestBook) forgetUnconfirmed(request *unkeyedRequest) {
	if !request.wantsNoAnswer && request.entries > 0 {
		request.out.warn("an unconfirmed request is forgotten, and is stored twice if it comes again: have its client give each request an Idempotency-Key")
		request.out.noteGap(0)
	}
	b.forgetUnkeyed(request)
}

// forgetUnkeyed wipes a request's digest. The caller holds b.mu.
func (b *requestBook) forgetUnkeyed(request *unkeyedRequest) {
	request.stopForgetting()
	request.id = requestID{}
	b.unkeyed = slices.DeleteFunc(b.unkeyed, func(other *unkeyedRequest) bool { return other == request })
}

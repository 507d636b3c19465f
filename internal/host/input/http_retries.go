package input

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
)

// A client that hears no 200 sends its request again. So the emitter remembers how far it has got
// with each request, and a later try goes on from there. http_keyed.go has the rules for a request
// with an Idempotency-Key, and http_unkeyed.go those for one without.

// A requestID is equal for all tries of a request.
type requestID struct {
	route  routeID
	digest [16]byte // of the route, the key and the body
}

// A routeID stands for one sender on one listener.
type routeID [8]byte

// identify includes the body, so a key that is used again for other entries confirms none falsely. It
// includes the host's life, since what an earlier life has taken may never have been saved.
func identify(r *http.Request, body []byte, out *sink) (id requestID) {
	h := sha256.New()
	fmt.Fprintf(h, "%x %q %q\n", (*batching.Host)(out.host).Root(), out.rosterName, connOf(r).sender)
	copy(id.route[:], h.Sum(nil))
	fmt.Fprintf(h, "%q %q\n", keyOf(r), mediaType(r))
	h.Write(body)
	copy(id.digest[:], h.Sum(nil))
	return id
}

func keyOf(r *http.Request) string { return r.Header.Get("Idempotency-Key") }

// A progress is how far the emitter has got with a request.
type progress struct {
	entries     int          // that were handed over, from its first
	first, last emitter.Mark // of those; the first is zero, and so before all, if an earlier run has handed it over
	turn        uint64       // of the try that handed the last over
	refused     int          // further entries, which are too large and have been counted
}

// A requestBook remembers the requests of all an emitter's listeners.
type requestBook struct {
	mu        sync.Mutex
	isLoaded  bool
	turns     uint64
	keyed     keyedRequests
	unkeyed   []*unkeyedRequest // oldest first
	lateTries lateTries
}

// begin returns a try that starts where earlier ones have stopped. The caller has to end it.
func (b *requestBook) begin(r *http.Request, id requestID, isDated bool, out *sink) (*try, error) {
	if keyOf(r) == "" {
		b.askClientsOfEquals(id, connOf(r))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turns++
	t := &try{client: connOf(r), route: id.route, ownTurn: b.turns}
	var err error
	if keyOf(r) != "" {
		err = b.keyed.begin(t, id, out)
	} else {
		err = b.beginUnkeyed(t, id, isDated, out)
	}
	if err != nil {
		return nil, err
	}
	t.earlier = t.entries
	return t, nil
}

// handedOver records how far a try has got, before the next may begin.
func (b *requestBook) handedOver(t *try, out *sink) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if t.keyed != nil {
		b.keyed.handedOver(t, out)
	} else {
		t.unkeyed.progress = t.progress
	}
}

// end comes before the client is answered, and so before the client's next request. It returns what the client is to be told.
func (b *requestBook) end(t *try, how outcome, out *sink) outcome {
	b.mu.Lock()
	defer b.mu.Unlock()
	if t.unkeyed != nil && t.unkeyed.holder != t {
		return unconfirmed // an equal request has come meanwhile, and may be confirmed in its place
	}
	if how == confirmed {
		b.overtake(t)
	}
	if t.keyed != nil {
		b.keyed.end(t.keyed, how, out)
		if how == confirmed {
			b.watchAnswer(t.keyed, t.client)
		}
	} else {
		b.endUnkeyed(t, how, out)
	}
	return how
}

// watchAnswer has a key's position call it confirmed only once its connection has shown whether the answer
// may have been missed. So the next run knows that too, whatever ends this one. The caller holds b.mu.
func (b *requestBook) watchAnswer(request *keyedRequest, client *requestConn) {
	answer := new(confirmation)
	answer.concluded = func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if request.answer == answer {
			b.keyed.concludeAnswer(request)
		}
	}
	request.answer = answer
	client.beginConfirmation(answer)
}

// open reads the keys of earlier runs, unless another listener has done so.
func (b *requestBook) open(out *sink) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.isLoaded {
		b.turns = b.keyed.load(out)
		b.isLoaded = true
	}
}

// close is for a listener that has stopped.
func (b *requestBook) close(out *sink) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, request := range slices.Clone(b.unkeyed) {
		if request.out == out {
			b.forgetUnconfirmed(request)
		}
	}
	b.keyed.forgetExpired(out)
	b.keyed.forgetWeaklyStored(out)
	b.keyed.spoolChanges(out)
}

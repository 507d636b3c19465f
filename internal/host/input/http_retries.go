package input

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/emitter"
)

// A save can take longer than a client waits, and the client then sends its request again. So a
// request that was taken and not confirmed is remembered, and its repetition goes on from there.
//
// Each taking is confirmed at most once, since whoever resumes it takes it off the list. A request
// is therefore in the stream at least as often as it was confirmed, even if a client sends the same
// text on purpose.

// A requestDigest stands for a request's entries and for the way by which they came.
type requestDigest [sha256.Size]byte

func digestOf(r *http.Request, body []byte) (digest requestDigest) {
	h := sha256.New()
	fmt.Fprintf(h, "%q %q %q\n", connOf(r).sender, r.Header.Get("Idempotency-Key"), mediaType(r))
	h.Write(body)
	h.Sum(digest[:0])
	return digest
}

// A takenRequest is how far the emitter has got with a request. It has one owner at a time.
type takenRequest struct {
	digest   requestDigest
	entries  int          // that were handed over, from its first
	earlier  int          // those of them that earlier tries handed over
	last     emitter.Mark // of those
	isWhole  bool         // none is left to hand over
	tooLarge int
}

func (t *takenRequest) add(mark emitter.Mark) {
	t.entries++
	t.last = mark
}

func (t *takenRequest) isRepeat() bool { return t.earlier > 0 }

// whyNotConfirmed tells the client whether this try has added to the stream.
func (t *takenRequest) whyNotConfirmed() error {
	if t.entries == t.earlier {
		return errBusy
	}
	return errNotSaved
}

// unconfirmedRequests has those of one listener whose clients may try again, oldest first.
type unconfirmedRequests struct {
	mu   sync.Mutex
	list []*unconfirmedRequest
}

type unconfirmedRequest struct {
	takenRequest
	isSaved bool
	forget  context.CancelFunc
}

// remember keeps a request until a while after it is saved. It is not kept for longer, since
// a thief could test guesses of its text against the digest.
func (u *unconfirmedRequests) remember(t *takenRequest, out *sink) {
	if t.entries == 0 {
		return
	}
	ctx, forget := context.WithCancel(out.abort)
	request := &unconfirmedRequest{takenRequest: *t, forget: forget}
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.list) == mostRemembered {
		u.remove(u.list[0])
	}
	u.list = append(u.list, request)

	go func() {
		_, err := out.host.Wait(ctx, request.last)
		if err == nil {
			u.mu.Lock()
			request.isSaved = true
			u.mu.Unlock()
			pause(ctx, rememberedFor)
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		u.remove(request)
	}()
}

// resume returns what an earlier try of a request has left, or else a new beginning.
func (u *unconfirmedRequests) resume(digest requestDigest) *takenRequest {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, request := range u.list {
		if request.digest == digest {
			taken := request.takenRequest
			taken.earlier = taken.entries
			u.remove(request)
			return &taken
		}
	}
	return &takenRequest{digest: digest}
}

// isFull reports whether new requests have to wait until some of the remembered ones are saved.
func (u *unconfirmedRequests) isFull() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	unsaved := 0
	for _, request := range u.list {
		if !request.isSaved {
			unsaved++
		}
	}
	return unsaved >= mostUnsavedRequests
}

// remove may be called for a request that is gone already. The caller holds u.mu.
func (u *unconfirmedRequests) remove(request *unconfirmedRequest) {
	request.forget()
	clear(request.digest[:])
	u.list = slices.DeleteFunc(u.list, func(other *unconfirmedRequest) bool { return other == request })
}

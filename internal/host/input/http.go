package input

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"path"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// A rejection is an answer other than 200.
type rejection struct {
	status  int
	message string
}

func (r rejection) Error() string { return r.message }

func (r rejection) temporary() bool {
	return r.status == http.StatusTooManyRequests || r.status == http.StatusServiceUnavailable
}

var (
	errBusy     = rejection{http.StatusTooManyRequests, "the emitter is behind, and this try has added nothing: send it again later, unchanged"}
	errNotSaved = rejection{http.StatusServiceUnavailable, "not saved in time: send it again later, unchanged, so that no entry is repeated"}
	errStalled  = rejection{http.StatusTooManyRequests, "the body comes too slowly, and this try has added nothing: send it again"}
	errMethod   = rejection{http.StatusMethodNotAllowed, "nothing of this request was taken: send it with POST"}
	errGRPC     = rejection{http.StatusMethodNotAllowed, "a client speaks gRPC or HTTP/2, and nothing was taken: have it use OTLP/HTTP and HTTP/1.1"}
	errWebPage  = rejection{http.StatusForbidden, "requests from web pages are not taken"}
	errNoLength = rejection{http.StatusLengthRequired, "nothing of this request was taken: give it a Content-Length, or send chunks with HTTP/1.1"}
	errBodySize = rejection{http.StatusRequestEntityTooLarge, "the request is too large, and nothing of it was taken: send fewer entries at a time"}
)

// An httpFormat is what differs between the inputs over HTTP.
type httpFormat interface {
	// split cuts a body into entries. It finds every error first, since a rejected request must add nothing.
	split(r *http.Request, body []byte, rule *Rule) (posted, error)
	// count returns how many entries a refused body has, or at least has.
	count(r *http.Request, body refusedBody) (entries int, isExact bool)
	// confirm says that so many entries are saved, and so many others are too large.
	confirm(w http.ResponseWriter, r *http.Request, saved, tooLarge int)
	// reject writes any other answer.
	reject(w http.ResponseWriter, r *http.Request, no rejection)
}

// A posted has the entries of one request.
type posted struct {
	// entries yields each with whether the flush rule picks it. An entry is valid until the next,
	// since all together can be thousands of times as large as the body.
	//
	// One that is too large is yielded too, perhaps only in part, and is refused alone. Shippers
	// never split a request, so an entry that an intruder has made too large must not cost the others.
	entries iter.Seq2[[]byte, bool]
	isDated bool   // the first says when it happened, so an equal request tells of the same events
	room    []byte // in which they are made, if they are; to be wiped

	mayHaveBatches bool // so an entry that is too large may stand for several
}

// web confirms a request only once its entries are saved (P1).
type web struct {
	streamListener
	path        string // empty for any
	format      httpFormat
	bodies      chan struct{}
	largeBodies chan struct{}
	// unpacking is held by the one request that is being unpacked and cut into entries. A few
	// kilobytes can grow to a hundred megabytes there.
	unpacking chan struct{}
	requests  *requestBook
}

func (b *requestBook) listen(address, path string, format httpFormat) (adapter, string, error) {
	l, at, err := listenStream(address, "http://")
	if err != nil {
		return nil, at, err
	}
	h := &web{
		streamListener: l, path: path, format: format, requests: b,
		bodies:      make(chan struct{}, maxBodies),
		largeBodies: make(chan struct{}, maxLargeBodies),
		unpacking:   make(chan struct{}, 1),
	}
	return h, at, nil
}

func (h *web) run(stop context.Context, out *sink) error {
	h.requests.open(out)
	defer h.requests.close(out)
	var unread atomic.Int32
	handle := func(w http.ResponseWriter, r *http.Request) {
		connOf(r).endUnread()
		connOf(r).confirmation.Swap(nil).conclude() // a request that has arrived whole does not make its connection active
		connOf(r).isHandled.Store(true)
		h.handle(stop, w, r, out)
		connOf(r).isOver.Store(true)
	}
	server := &http.Server{
		Handler:           http.HandlerFunc(handle),
		ConnContext:       withConn,
		ConnState:         func(conn net.Conn, state http.ConnState) { conn.(*requestConn).enter(state) },
		BaseContext:       func(net.Listener) context.Context { return out.abort },
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(out.log.Handler(), slog.LevelDebug),

		DisableGeneralOptionsHandler: true, // or net/http would answer "OPTIONS *" past the handler
	}
	defer server.Close()
	endWatch := h.file.watch(stop, out)
	defer endWatch()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(requestListener{limitConnections(h.Listener, out), out, &unread}) }()
	select {
	case err := <-failed:
		return err
	case <-stop.Done():
	}
	h.drainQueue(&unread, out)
	endWatch() // closing takes the name away
	// Requests under way get their answer, unless their client is too slow.
	finishing, cancel := context.WithTimeout(out.abort, StopTime)
	defer cancel()
	server.Shutdown(finishing)
	// A request that is being handed over has to end, or seal its note, before the emitter does.
	server.Close()
	h.unpacking <- struct{}{}
	return nil
}

// drainQueue comes between a stop and the closing of the listener. Closing at once would reset the connections that
// the kernel has queued, whose clients may have written and left. Any that are accepted and still unread are refused.
func (h *web) drainQueue(unread *atomic.Int32, out *sink) {
	wasEmpty := false // since the stop, so the queue has nothing from before that
	for range 5 {
		wasEmpty = wasEmpty || !h.hasQueue()
		time.Sleep(grace / 5)
		if wasEmpty && unread.Load() == 0 {
			return
		}
	}
	if !wasEmpty && h.hasQueue() {
		out.noteUnreadClients()
	}
}

// checkRequest says why a request cannot be taken, whatever its body is.
func (h *web) checkRequest(r *http.Request) error {
	if r.Method == "PRI" {
		return errGRPC
	}
	// Any web page can make a browser on this host post to loopback. Browsers
	// then send an Origin, and log shippers never do. A browser asks before it posts OTLP, and is told no.
	if h.path == "" && r.Header.Get("Origin") != "" {
		return errWebPage
	}
	// A path such as //v1/logs gets no redirection. Many clients neither follow that nor
	// call it a failure, and their entries would be lost.
	if h.path != "" && path.Clean("/"+r.URL.Path) != h.path {
		return rejection{http.StatusNotFound, "nothing of this request was taken: send it to " + h.path}
	}
	if r.Method != http.MethodPost {
		return errMethod
	}
	// net/http gives such a request an empty body, whatever the client has sent.
	if r.Header.Get("Content-Length") == "" && len(r.TransferEncoding) == 0 {
		return errNoLength
	}
	return nil
}

// mayHaveEntries is false for a request such as a monitor's GET, whose rejection loses nothing.
func (h *web) mayHaveEntries(r *http.Request) bool {
	if h.path != "" && isOtherSignal(r) {
		return false
	}
	return r.ContentLength != 0 || r.Method == http.MethodPost || r.Method == http.MethodPut || r.Method == "PRI"
}

func (h *web) handle(stop context.Context, w http.ResponseWriter, r *http.Request, out *sink) {
	client := http.NewResponseController(w)
	client.SetReadDeadline(time.Now().Add(answerTimeout))
	present, endWatch := connOf(r).watchClient(r, out)
	defer endWatch()

	body := &flowingBody{body: r.Body, client: client, due: time.Now().Add(answerTimeout)}
	var taken *try
	var err error
	// Decoders leave copies of the text on the heap and on the stack (P4).
	seal.Erasing(func() { taken, err = h.take(stop, r, body, out) })
	if err == nil {
		client.SetReadDeadline(time.Time{}) // or it would cancel the request
		err = taken.awaitSave(stop, present, out)
	}
	if taken != nil {
		if h.requests.end(taken, outcomeOf(err), out) != confirmed {
			err = taken.whyNotConfirmed()
		}
	}
	endWatch()

	// A client that is told to close loses nothing by it, and its connection goes to the one that waits.
	// One that has left cannot be told, and may have sent further requests. So its connection is read to the end.
	conn := connOf(r)
	hasLeft := conn.hasLeft()
	givesWay := out.signs.blocked.Load() > 0 && !hasLeft
	mayBeHalfRead := hasLeft && taken == nil
	if r.Close || givesWay || mayBeHalfRead || stop.Err() != nil || out.abort.Err() != nil {
		w.Header().Set("Connection", "close")
		conn.wipe()
		if hasLeft && !r.Close {
			w.Header().Set("Transfer-Encoding", "identity") // so that the answer is whole once it is flushed
			defer h.noteUnreadRequests(client, out)
		}
	}
	client.SetWriteDeadline(time.Now().Add(answerTimeout))
	if err == nil {
		h.format.confirm(w, r, taken.entries, taken.tooLarge)
		return
	}
	no := asRejection(err)
	if no.temporary() {
		out.signs.turnedAway.Store(true)
		w.Header().Set("Retry-After", "2")
	}
	if no.status == http.StatusMethodNotAllowed {
		w.Header().Set("Allow", http.MethodPost)
	}
	h.format.reject(w, r, no)
}

// noteUnreadRequests closes the connection of a client that has left, and seals a note if that had sent more.
func (h *web) noteUnreadRequests(client *http.ResponseController, out *sink) {
	client.Flush() // it may have closed only its own direction
	if awaitPlace(h.unpacking, out) != nil {
		return
	}
	defer func() { <-h.unpacking }() // a stop waits for this, and not for a connection that net/http has given up
	conn, buffered, err := client.Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	defer conn.(*requestConn).wipe()
	if rest, _ := buffered.Peek(len("POST")); len(rest) == len("POST") {
		out.warn("a client has left, and its further requests are not taken")
		out.noteGap(0)
	}
}

func asRejection(err error) (no rejection) {
	if !errors.As(err, &no) {
		no = rejection{http.StatusBadRequest, "nothing of this request was taken: " + err.Error()}
	}
	return no
}

// take hands a request's entries over, or seals how many are lost. The result is nil if it did not get so far as to try.
func (h *web) take(stop context.Context, r *http.Request, arriving io.Reader, out *sink) (*try, error) {
	unfit := h.checkRequest(r)
	if unfit != nil && !h.mayHaveEntries(r) {
		return nil, unfit
	}
	if unfit == errNoLength || unfit == errGRPC {
		out.refuseUnknownNumber(1, unfit)
		return nil, unfit
	}

	await := func(places chan<- struct{}) error {
		err := awaitPlace(places, out)
		if err != nil {
			noteIfNobodyIsTold(r, out)
		}
		return err
	}
	if err := await(h.bodies); err != nil {
		return nil, err
	}
	defer func() { <-h.bodies }()
	claim := &bufferClaim{above: smallBody, places: h.largeBodies, await: func() error { return await(h.largeBodies) }}
	defer claim.release()
	sent, readErr := readBody(arriving, claim)
	defer clear(sent)
	if errors.Is(readErr, errBusy) {
		return nil, errBusy
	}
	if readErr != nil {
		// The rest may be slow to come, so it is counted without keeping other requests from being unpacked.
		return nil, h.refuse(r, refusedBody{sent: sent, rest: r.Body}, cmp.Or(unfit, readErr), out)
	}

	if err := await(h.unpacking); err != nil {
		return nil, err
	}
	defer func() { <-h.unpacking }()
	if unfit != nil {
		return nil, h.refuse(r, refusedBody{sent: sent}, unfit, out)
	}
	body, err := unpack(sent, r)
	defer clear(body)
	if err != nil {
		return nil, h.refuse(r, refusedBody{sent: sent}, err, out)
	}
	entries, err := h.format.split(r, body, &out.rule)
	defer clear(entries.room)
	if err != nil {
		return nil, h.refuse(r, refusedBody{sent: sent}, err, out)
	}
	return h.handOver(stop, r, body, entries, out)
}

// refuse seals the loss of a request, which its client will drop, and returns why.
func (h *web) refuse(r *http.Request, body refusedBody, why error, out *sink) error {
	entries, isExact := h.format.count(r, body)
	if isExact {
		out.refuse(entries, why)
	} else {
		out.refuseUnknownNumber(max(entries, 1), why)
	}
	return why
}

// handOver begins a try. The caller holds h.unpacking.
//
// It goes on if the client leaves, since that may never send the request again. What finds no room
// is left with the client, or gets a note if there is no client to be told.
func (h *web) handOver(stop context.Context, r *http.Request, body []byte, p posted, out *sink) (*try, error) {
	t, err := h.requests.begin(r, identify(r, body, out), p.isDated, out)
	if err == nil {
		ctx, cancel := out.whileSaving(stop, out.abort)
		defer cancel()
		err = t.handOver(ctx, out.from("", connOf(r).sender), p, out)
		h.requests.handedOver(t, out)
	}
	if err != nil && err != errRetried {
		noteIfNobodyIsTold(r, out)
	}
	return t, err
}

// noteIfNobodyIsTold is for a request of which the emitter has not taken all.
func noteIfNobodyIsTold(r *http.Request, out *sink) {
	if connOf(r).hasLeft() || out.abort.Err() != nil {
		out.warn("a client has left, and there is no room for the rest of its request")
		out.noteGap(0)
	}
}

var newline = []byte{'\n'}

// awaitPlace takes one of the places, unless that takes too long.
func awaitPlace(places chan<- struct{}, out *sink) error {
	select {
	case places <- struct{}{}:
		return nil
	case <-time.After(stallTime):
		// Anyone can keep them busy, by sending slowly or too much, while the emitter is well.
		out.input.Report(emitter.SourceUnreadable, 0)
		return errBusy
	}
}

// whileSaving returns a context for a request's wait on the emitter. It ends with its
// parent, or when nothing has been saved for long.
//
// Time alone cannot tell slow disks from an outage, so a client is sent away soon only if
// the emitter knows that it cannot save, or is stopping.
func (s *sink) whileSaving(stop, parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func(began time.Time) {
		defer cancel()
		for pause(ctx, stallTime/20) {
			stats := s.emitter.Stats()
			idle := min(time.Since(began), time.Since(stats.LastSave)) - s.linger
			if idle < stallTime {
				continue
			}
			s.signs.turnedAway.Store(true) // the client keeps its later entries to itself meanwhile (R25)
			isCutOff := stats.Relays == 0 && stats.Connected < disperse.Quorum
			if isCutOff || stats.DiskFull || stop.Err() != nil || idle >= longestWaitForASave {
				return
			}
		}
	}(time.Now())
	return ctx, cancel
}

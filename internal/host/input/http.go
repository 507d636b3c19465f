package input

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const (
	maxBody   = 16 << 20 // as sent, and again once unzipped
	maxBodies = 8        // that one listener holds at once, as they were sent

	// stallTime is how long an entry may stay unsaved before clients are told to
	// come back later. It is half of what OpenTelemetry's exporters wait.
	stallTime = 5 * time.Second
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
	errBusy     = rejection{http.StatusTooManyRequests, "the emitter is behind, and took nothing of this request: send it again later"}
	errNotSaved = rejection{http.StatusServiceUnavailable, "not saved in time: send it again later, which may repeat some entries"}
	errMethod   = rejection{http.StatusMethodNotAllowed, "nothing of this request was taken: send it with POST"}
	errNoLength = rejection{http.StatusLengthRequired, "nothing of this request was taken: give it a Content-Length, or send chunks with HTTP/1.1"}
	errBodySize = rejection{http.StatusRequestEntityTooLarge, "the request is too large, and nothing of it was taken: send fewer entries at a time"}
	errLineSize = rejection{http.StatusRequestEntityTooLarge, errTooLarge.Error() + ". Nothing of this request was taken"}
)

const errNotHTTP = refusal("a request is not valid HTTP, or has ended within its header")

// An httpFormat is what differs between the inputs over HTTP.
type httpFormat interface {
	// lines turns a body into entries, one on each line, and says whether the flush rule picks any.
	lines(r *http.Request, body []byte, rule *Rule) (lines []byte, flush bool, err error)
	// answer writes the response. problem is empty with status 200.
	answer(w http.ResponseWriter, r *http.Request, status int, problem string)
}

// web answers 200 only once every entry of a request is saved (P1).
type web struct {
	net.Listener
	path        string // empty for any
	format      httpFormat
	bodies      chan struct{}
	largeBodies chan struct{}
	// unpacking is held by the one request that is being unzipped and cut into entries. A few
	// kilobytes can grow to a hundred megabytes there. It waits for no client meanwhile.
	unpacking chan struct{}
}

func listenHTTP(address, path string, format httpFormat) (adapter, string, error) {
	l, err := listenTCP(address)
	if err != nil {
		return nil, "http://" + Loopback(address), err
	}
	h := &web{
		Listener: l, path: path, format: format,
		bodies:      make(chan struct{}, maxBodies),
		largeBodies: make(chan struct{}, maxLargeBodies),
		unpacking:   make(chan struct{}, 1),
	}
	return h, "http://" + l.Addr().String(), nil
}

func (h *web) run(stop context.Context, out *sink) error {
	handle := func(w http.ResponseWriter, r *http.Request) {
		r.Context().Value(connKey{}).(*requestConn).isHandled.Store(true)
		h.handle(w, r, out)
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
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(requestListener{limitConnections(h.Listener, out), out}) }()
	select {
	case err := <-failed:
		return err
	case <-stop.Done():
	}
	// Requests under way get their answer, unless their client is too slow.
	finishing, cancel := context.WithTimeout(out.abort, StopTime)
	defer cancel()
	server.Shutdown(finishing)
	return nil
}

// A requestListener's connections count as refused the requests that net/http turns away by itself.
type requestListener struct {
	net.Listener
	out *sink
}

func (l requestListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &requestConn{Conn: conn, out: l.out}, nil
}

type requestConn struct {
	net.Conn
	out *sink

	// These are of the present request.
	hasBegun  atomic.Bool
	isHandled atomic.Bool // it has come to the handler
}

// Write shows a request too. net/http does not call a connection active again for
// one that has arrived whole, but it answers it.
func (c *requestConn) Write(p []byte) (int, error) {
	c.hasBegun.Store(true)
	return c.Conn.Write(p)
}

func (c *requestConn) enter(state http.ConnState) {
	switch state {
	case http.StateActive:
		c.hasBegun.Store(true)
	case http.StateIdle:
		c.hasBegun.Store(false)
		c.isHandled.Store(false)
	case http.StateClosed:
		if c.hasBegun.Load() && !c.isHandled.Load() {
			c.out.refuse(1, errNotHTTP)
		}
	}
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// checkRequest says why a request cannot be taken, whatever its body is.
func (h *web) checkRequest(r *http.Request) error {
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
func mayHaveEntries(r *http.Request) bool {
	return r.ContentLength != 0 || r.Method == http.MethodPost || r.Method == http.MethodPut
}

func (h *web) handle(w http.ResponseWriter, r *http.Request, out *sink) {
	client := http.NewResponseController(w)
	client.SetReadDeadline(time.Now().Add(answerTimeout))
	last, err := h.take(w, r, out)
	if last != nil {
		client.SetReadDeadline(time.Time{}) // or it would cancel the request
		ctx, cancel := out.untilStalled(r.Context())
		defer cancel()
		if _, err = out.host.Wait(ctx, *last); err != nil {
			err = errNotSaved
		}
	}
	no := rejection{status: http.StatusOK}
	if err != nil && !errors.As(err, &no) {
		no = rejection{http.StatusBadRequest, "nothing of this request was taken: " + err.Error()}
	}
	if no.temporary() {
		out.signs.turnedAway.Store(true)
		w.Header().Set("Retry-After", "2")
	} else if err != nil && mayHaveEntries(r) {
		out.refuse(1, err) // the client will drop it, and how many entries it held is not known
	}
	if no == errMethod {
		w.Header().Set("Allow", http.MethodPost)
	}
	client.SetWriteDeadline(time.Now().Add(answerTimeout))
	h.format.answer(w, r, no.status, no.message)
}

// take hands a request's entries over. If all went in, it returns the last.
func (h *web) take(w http.ResponseWriter, r *http.Request, out *sink) (last *emitter.Mark, err error) {
	if err := h.checkRequest(r); err != nil {
		return nil, err
	}
	// During an outage, each retry would add another copy to the spool.
	if out.stalled() {
		return nil, errBusy
	}
	if err := awaitPlace(h.bodies, out); err != nil {
		return nil, err
	}
	defer func() { <-h.bodies }()
	claim := &bufferClaim{above: smallBody, places: h.largeBodies, await: func() error { return awaitPlace(h.largeBodies, out) }}
	defer claim.release()
	sent, err := readBody(http.MaxBytesReader(w, r.Body, maxBody), claim)
	defer clear(sent)
	if err != nil {
		return nil, err
	}

	if err := awaitPlace(h.unpacking, out); err != nil {
		return nil, err
	}
	defer func() { <-h.unpacking }()
	body, err := unzip(sent, r.Header.Get("Content-Encoding"))
	defer clear(body)
	if err != nil {
		return nil, err
	}
	lines, flush, err := h.format.lines(r, body, &out.rule)
	defer clear(lines)
	if err != nil || len(lines) == 0 {
		return nil, err
	}
	entries := bytes.TrimSuffix(lines, newline)
	for entry := range bytes.SplitSeq(entries, newline) {
		if len(entry) > chain.MaxEntry {
			return nil, errLineSize
		}
	}
	ctx, cancel := out.untilStalled(r.Context())
	defer cancel()
	var mark emitter.Mark
	for entry := range bytes.SplitSeq(entries, newline) {
		if mark, err = out.put(ctx, entry); err != nil {
			return nil, errNotSaved
		}
	}
	if flush {
		out.host.Flush()
	}
	return &mark, nil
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

// unzip returns what it has unzipped also with an error, to be wiped.
func unzip(sent []byte, encoding string) ([]byte, error) {
	switch encoding {
	case "", "identity":
		return sent, nil
	case "gzip":
		unzipped, err := gzip.NewReader(bytes.NewReader(sent))
		if err != nil {
			return nil, err
		}
		return readBody(unzipped, nil)
	}
	return nil, rejection{http.StatusUnsupportedMediaType, "Content-Encoding must be gzip or absent"}
}

// readBody returns what it has read also with an error, to be wiped.
func readBody(body io.Reader, claim *bufferClaim) ([]byte, error) {
	in := newScanner(body, 16<<10)
	in.claim = claim
	b := in.peek(maxBody + 1)
	if len(b) > maxBody || errors.As(in.err, new(*http.MaxBytesError)) {
		return in.buf, errBodySize
	}
	if in.err != io.EOF {
		return b, fmt.Errorf("reading its body: %w", in.err)
	}
	return b, nil
}

// jsonLines takes each line of a body as an entry. A line that is not JSON is kept all the same.
type jsonLines struct{}

func listenLines(address string) (adapter, string, error) {
	return listenHTTP(address, "", jsonLines{})
}

func (jsonLines) lines(r *http.Request, body []byte, _ *Rule) ([]byte, bool, error) {
	// Any web page can make a browser on this host post to loopback. Browsers
	// then send an Origin, and log shippers never do.
	if r.Header.Get("Origin") != "" {
		return nil, false, rejection{http.StatusForbidden, "requests from web pages are not taken"}
	}
	return body, false, nil
}

func (jsonLines) answer(w http.ResponseWriter, _ *http.Request, status int, problem string) {
	if status != http.StatusOK {
		http.Error(w, problem, status)
	}
}

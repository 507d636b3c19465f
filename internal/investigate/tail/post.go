package tail

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

// A Poster is the Receiver that sends JSON lines by HTTP. It tries again until it gets a status of 2xx.
type Poster struct {
	url    string
	header http.Header
	client *http.Client
	log    *slog.Logger

	bodyBytes int // the most that the receiver is thought to take
	lineBytes int // to which it last had a line shortened, or zero once it has taken one of tooLong bytes
	tooLong   int // the length of that line
	failures  atomic.Uint64
}

// NewPoster checks an address. Each request will also have the given headers.
func NewPoster(address string, header http.Header, log *slog.Logger) (*Poster, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
		return nil, errors.New("give an address such as https://siem.example.net/ingest")
	}
	all := http.Header{"Content-Type": {"application/x-ndjson"}}
	for name, values := range header {
		all[name] = values
	}
	// A redirect may turn the request into a GET, whose 200 would pass for a delivery. It could also lead the entries elsewhere.
	refuseRedirects := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	// Under HTTP/2 a timeout would end only the request, and every later try would go down the same dead connection.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, Protocols: new(http.Protocols), IdleConnTimeout: postPatience}
	transport.Protocols.SetHTTP1(true)
	client := &http.Client{Transport: transport, Timeout: postPatience, CheckRedirect: refuseRedirects}
	if parsed.Scheme == "http" && !isLoopback(parsed.Hostname()) {
		log.Warn("the entries and the headers will cross the network in the clear: give an https address")
	}
	return &Poster{url: address, header: all, client: client, log: log, bodyBytes: deliveryBytes}, nil
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// Failures counts the requests that got no 2xx.
func (p *Poster) Failures() uint64 { return p.failures.Load() }

// Secure has nothing to do, since a 2xx is the receiver's word that it has the lines.
func (p *Poster) Secure() error { return nil }

// Deliver goes on after ctx has ended for as long as all goes well, up to a limit. So a clean end repeats nothing.
func (p *Poster) Deliver(ctx context.Context, lines []byte) error {
	posting, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	stopWatching := context.AfterFunc(ctx, func() {
		if sleep(posting, lastPostPatience) == nil {
			giveUp()
		}
	})
	defer stopWatching()

	pause, size := firstPostPause, len(lines)
	for len(lines) > 0 {
		body := firstLines(lines, p.bodyBytes)
		isOneLine := len(firstLines(body, 0)) == len(body)
		var err error
		if isOneLine {
			err = p.postLine(ctx, posting, body)
		} else {
			err = p.post(posting, body)
		}
		if err == nil {
			lines, pause = lines[len(body):], firstPostPause
			p.bodyBytes = min(p.bodyBytes+p.bodyBytes/4+1, deliveryBytes) // one 413 must not slow a feed for good
			continue
		}
		if mayBeTooLong(err) && !isOneLine {
			p.bodyBytes = len(body) / 2
			continue
		}
		wait := pause
		if refusal, isOne := errors.AsType[*refusal](err); isOne {
			wait = min(max(wait, refusal.retryAfter), longestPostPause)
		}
		p.log.Warn("the receiver has not taken the lines, and will get them again", "error", err, "in", wait)
		if err := sleep(ctx, wait); err != nil {
			return &partialError{error: err, bytes: size - len(lines)}
		}
		pause = min(2*pause, longestPostPause)
	}
	return nil
}

// postLine shortens a line that the receiver will not take, since any user of any host could otherwise stop the feed.
//
// A receiver may also refuse everything for a while. So a line stays short only if the whole was refused both before and
// after the short one was taken. Until the receiver has shown such a limit, that takes many refusals, over some seconds.
func (p *Poster) postLine(running, posting context.Context, line []byte) error {
	longest := shorten(line, deliveryBytes)
	if len(longest) <= shortestLine {
		return p.post(posting, longest)
	}
	triesBefore, triesAfter := triesOfALongLine, triesOfALongLine/2
	if p.lineBytes != 0 && len(longest) > p.lineBytes {
		triesBefore, triesAfter = 1, 1
	}
	err := p.insist(running, posting, longest, triesBefore)
	if !mayBeTooLong(err) || running.Err() != nil {
		return err
	}
	size := len(longest)
	for mayBeTooLong(err) && size > shortestLine {
		size = max(size/2, shortestLine)
		err = p.post(posting, shorten(line, size))
	}
	if err != nil {
		return err
	}
	if err := p.insist(running, posting, longest, triesAfter); !mayBeTooLong(err) {
		return err
	}
	p.lineBytes, p.tooLong = size, len(longest)
	p.log.Warn("the receiver has taken a line only in a shortened form", "bytes", len(line))
	return nil
}

// insist posts a line again while it may be too long, after pauses that double.
func (p *Poster) insist(running, posting context.Context, line []byte, tries int) error {
	err := p.post(posting, line)
	for pause := firstPostPause; tries > 1 && mayBeTooLong(err) && sleep(running, pause) == nil; pause *= 2 {
		err = p.post(posting, line)
		tries--
	}
	if err == nil && len(line) >= p.tooLong {
		p.lineBytes = 0
	}
	return err
}

// mayBeTooLong knows the statuses with which receivers refuse a long body, or a long line in one.
func mayBeTooLong(err error) bool {
	refusal, isOne := errors.AsType[*refusal](err)
	statuses := []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}
	return isOne && slices.Contains(statuses, refusal.status)
}

// firstLines returns as many whole lines as fit into a size, and at least one.
func firstLines(lines []byte, size int) []byte {
	end := bytes.LastIndexByte(lines[:min(size, len(lines))], '\n')
	if end < 0 {
		end = bytes.IndexByte(lines, '\n')
	}
	return lines[:end+1]
}

// A refusal is an answer other than 2xx.
type refusal struct {
	status     int
	text       []byte
	retryAfter time.Duration
}

func (r *refusal) Error() string { return fmt.Sprintf("status %d: %.200q", r.status, r.text) }

func (p *Poster) post(ctx context.Context, body []byte) error {
	err := p.request(ctx, body)
	if err != nil {
		p.failures.Add(1)
	}
	return err
}

func (p *Poster) request(ctx context.Context, body []byte) error {
	// The transport may still be reading the body after it has returned an answer.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url, bytes.NewReader(bytes.Clone(body)))
	if err != nil {
		return err
	}
	request.Header = p.header.Clone()
	request.Host = cmp.Or(p.header.Get("Host"), request.Host) // the client ignores it among the others
	response, err := p.client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err // without the address, which may have a token
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, longestReply)) // only the status counts
	if response.StatusCode/100 == 2 {
		return nil
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	return &refusal{status: response.StatusCode, text: text, retryAfter: time.Duration(seconds) * time.Second}
}

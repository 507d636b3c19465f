package tail

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A receiver answers each request with the status that it returns. Zero is a broken connection.
type receiver func(request *http.Request, body string) (status int)

func (r receiver) RoundTrip(request *http.Request) (*http.Response, error) {
	var body []byte
	if request.Body != nil {
		body, _ = io.ReadAll(request.Body)
	}
	status := r(request, string(body))
	if status == 0 {
		return nil, errors.New("connection reset")
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/login"}}, Body: http.NoBody}, nil
}

func posterTo(t *testing.T, log io.Writer, r receiver) *Poster {
	p, err := NewPoster("https://siem.example.net/ingest?token=secret", http.Header{"Authorization": {"Bearer key"}}, slog.New(slog.NewTextHandler(log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	p.client.Transport = r
	return p
}

func TestOnlyASuccessCountsAsADelivery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statuses := []int{0, 500, 302, 401, 429, 204}
		var log strings.Builder
		p := posterTo(t, &log, func(request *http.Request, body string) (status int) {
			if body != "{}\n" || request.Header.Get("Authorization") != "Bearer key" {
				t.Errorf("%s %s has the body %q and the headers %v", request.Method, request.URL, body, request.Header)
			}
			status, statuses = statuses[0], statuses[1:]
			return status
		})
		if err := p.Deliver(t.Context(), []byte("{}\n")); err != nil || len(statuses) > 0 || p.Failures() != 5 {
			t.Errorf("it has ended with %v, after %d failures", err, p.Failures())
		}
		if strings.Contains(log.String(), "secret") {
			t.Errorf("the log has the token:\n%s", &log)
		}
	})
}

func TestAReceiverWithASmallLimitGetsWholeLines(t *testing.T) {
	var got strings.Builder
	p := posterTo(t, io.Discard, func(_ *http.Request, body string) int {
		if len(body) > 100 || !strings.HasSuffix(body, "\n") {
			return http.StatusRequestEntityTooLarge
		}
		got.WriteString(body)
		return http.StatusOK
	})
	lines := strings.Repeat("{\"seq\":1}\n", 500) + strings.Repeat("x", 99) + "\n"
	if err := p.Deliver(t.Context(), []byte(lines)); err != nil || got.String() != lines {
		t.Errorf("%d of %d bytes have come (%v)", got.Len(), len(lines), err)
	}
}

func TestOneRefusalOfASizeDoesNotSlowAFeedForGood(t *testing.T) {
	requests := 0
	p := posterTo(t, io.Discard, func(*http.Request, string) int {
		if requests++; requests == 1 {
			return http.StatusRequestEntityTooLarge
		}
		return http.StatusOK
	})
	for _, lines := range []int{2, 100_000} {
		if err := p.Deliver(t.Context(), []byte(strings.Repeat("{}\n", lines))); err != nil || requests > 100 {
			t.Fatalf("%d requests (%v)", requests, err)
		}
	}
}

func TestAStopAwaitsTheAnswerButTriesNoMore(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusBadGateway} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			p := posterTo(t, io.Discard, func(request *http.Request, _ string) int {
				stop()
				time.Sleep(time.Second)
				if request.Context().Err() != nil {
					return 0
				}
				return status
			})
			if err := p.Deliver(ctx, []byte("{}\n")); (err == nil) != (status == http.StatusOK) || p.Failures() > 1 {
				t.Errorf("with the status %d it ends in %v, after %d failures", status, err, p.Failures())
			}
		})
	}
}

// longLine is an entry that JSON has made six times as long, with its exact bytes beside it.
func longLine(characters int) string {
	return `{"host":"web","life":1,"seq":7,"message":"é` + strings.Repeat(`\u0001`, characters) + `","message_base64":"/w=="}` + "\n"
}

func TestALineThatTheReceiverWillNotTakeComesShortened(t *testing.T) {
	for _, c := range []struct{ limit, status int }{{deliveryBytes, 413}, {64 << 10, 413}, {shortestLine, 400}} {
		synctest.Test(t, func(t *testing.T) {
			var got []string
			p := posterTo(t, io.Discard, func(_ *http.Request, body string) int {
				if len(body) > deliveryBytes {
					t.Fatalf("a body has %d bytes", len(body))
				}
				if len(body) > c.limit {
					return c.status
				}
				got = slices.AppendSeq(got, strings.Lines(body))
				return http.StatusOK
			})
			long := longLine(180_000)
			if err := p.Deliver(t.Context(), []byte("{}\n"+long+"{}\n")); err != nil || len(got) != 3 {
				t.Fatalf("%+v: %d lines have come (%v)", c, len(got), err)
			}
			var short struct {
				Host, Message string
				Life, Seq     int
				From          int    `json:"shortened_from"`
				Exact         string `json:"message_base64"`
			}
			err := json.Unmarshal([]byte(got[1]), &short)
			isNamed := short.Host == "web" && short.Life == 1 && short.Seq == 7 && short.From == len(long)
			if err != nil || !isNamed || short.Exact != "" || strings.TrimRight(short.Message, "\x01") != "é" || len(got[1]) < c.limit/3 {
				t.Errorf("%+v: the line has %d bytes (%v): %.200s", c, len(got[1]), err, got[1])
			}
			began := time.Now()
			if err := p.Deliver(t.Context(), []byte(long)); err != nil || len(got) != 4 || time.Since(began) > 0 {
				t.Errorf("%+v: a second such line has held up the feed for %v (%v)", c, time.Since(began), err)
			}
		})
	}
}

func TestALineThatFitsDoesNotMakeAFeedForgetTheReceiversLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fitting, long := longLine(1500), longLine(2000)
		p := posterTo(t, io.Discard, func(_ *http.Request, body string) int {
			if len(body) > len(fitting) {
				return http.StatusRequestEntityTooLarge
			}
			return http.StatusOK
		})
		for i, line := range []string{long, fitting, long} {
			began := time.Now()
			if err := p.Deliver(t.Context(), []byte(line)); err != nil || i > 0 && time.Since(began) > 0 {
				t.Errorf("line %d has held up the feed for %v (%v)", i, time.Since(began), err)
			}
		}
	})
}

func TestAHiccupOfTheReceiverShortensNoLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var got string
		p := posterTo(t, io.Discard, func(_ *http.Request, body string) int {
			if time.Since(began) < 5*time.Second {
				return http.StatusBadRequest
			}
			got += body
			return http.StatusOK
		})
		if err := p.Deliver(t.Context(), []byte(longLine(2000))); err != nil || got != longLine(2000) {
			t.Errorf("%d bytes have come (%v)", len(got), err)
		}
	})
}

func TestAReceiverThatRefusesAllForAWhileGetsEachLineWhole(t *testing.T) {
	for refusals := range 20 {
		synctest.Test(t, func(t *testing.T) {
			var last string
			p := posterTo(t, io.Discard, func(_ *http.Request, body string) int {
				if refusals--; refusals >= 0 {
					return http.StatusRequestEntityTooLarge
				}
				last = body
				return http.StatusOK
			})
			if err := p.Deliver(t.Context(), []byte(longLine(2000))); err != nil || last != longLine(2000) {
				t.Errorf("the last body has %d bytes (%v)", len(last), err)
			}
		})
	}
}

// The receiver offers HTTP/2, and never answers on its first connection.
func TestATryAfterATimeoutTakesANewConnection(t *testing.T) {
	var first atomic.Pointer[string]
	isOver := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if first.CompareAndSwap(nil, &request.RemoteAddr); *first.Load() == request.RemoteAddr {
			<-isOver
		}
		if request.Host != "siem.example.net" {
			t.Errorf("the request is for %s", request.Host)
		}
	}))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	defer close(isOver)

	p, err := NewPoster(server.URL, http.Header{"Host": {"siem.example.net"}}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(server.Certificate())
	p.client.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: trusted}
	p.client.Timeout = 500 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := p.Deliver(ctx, []byte("{}\n")); err != nil {
		t.Errorf("it has ended with %v, after %d failures", err, p.Failures())
	}
}

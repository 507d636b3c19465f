package tail

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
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

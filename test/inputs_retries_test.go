package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestARepeatedRequestIsStoredOnce(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"beside":   aKeyComesAgainWhileItsFirstTryWaits,
		"pause":    aKeyComesAgainDuringAPause,
		"restarts": aKeyComesAgainAfterAStopAndAKill,
		"reused":   aKeyComesAgainWithAnotherBody,
		"flood":    aKeyOutlastsThousandsOfOthers,
		"order":    anEqualRequestFollowsWhatWasConfirmed,
		"at-once":  aRetryComesWithTheEndOfItsFirstTry,
		"dated":    aDatedExportNeedsNoKey,
	})
}

// urgent is an entry that ends the linger of startLingering.
const urgent = "<38>urgent"

// startLingering starts an emitter that saves nothing until it gets the urgent entry.
func (r *emitRig) startLingering(flags ...string) {
	r.start(append(flags, "--http", ":0", "--linger", "1h", "--flush-on", "auth,*.crit")...)
}

// begin sends a request, and does not wait for its answer. The key may be empty.
func (r *emitRig) begin(key, body string) net.Conn {
	return r.send("tcp", r.address("http http"), postText("Idempotency-Key: "+key+"\r\n", body))
}

func (r *emitRig) expectStatus(c net.Conn, want int) {
	r.Helper()
	defer c.Close()
	c.SetReadDeadline(time.Now().Add(2 * time.Minute))
	response, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil || response.StatusCode != want {
		r.Errorf("got %+v, %v, want %d", response, err, want)
	}
}

func (r *emitRig) confirm(key, body string) {
	r.Helper()
	r.expectStatus(r.begin(key, body), 200)
}

// insist sends a request until it is confirmed, as a shipper does.
func (r *emitRig) insist(key, body string) {
	r.until("a confirmation", func() bool {
		status, _, _ := r.request("POST", "http://"+r.address("http http"), []byte(body), "Idempotency-Key", key, "Connection", "close")
		return status == 200
	})
}

// giveUp ends a try that has waited, and returns once the emitter has seen that.
func (r *emitRig) giveUp(c net.Conn) {
	r.Helper()
	time.Sleep(time.Second)
	must(r, c.(*net.TCPConn).CloseWrite())
	r.expectStatus(c, 503)
}

func (r *emitRig) untilAccepted(n int) {
	r.Helper()
	r.until(fmt.Sprint(n, " accepted entries"), func() bool { return r.metric("entries_accepted_total") >= n })
}

func aKeyComesAgainWhileItsFirstTryWaits(r *emitRig) {
	r.startLingering()
	first := r.begin("k", "once")
	r.untilAccepted(1)
	second := r.begin("k", "once")
	time.Sleep(200 * time.Millisecond)
	r.confirm("", urgent)
	r.expectStatus(first, 200)
	r.expectStatus(second, 200)
	r.stop()
	r.expectTroubles(r.expect("once", urgent))
}

func aKeyComesAgainDuringAPause(r *emitRig) {
	r.start("--http", ":0")
	r.whileFrozen(func() {
		for range 3 {
			r.begin("k", "once").Close()
		}
	})
	r.confirm("k", "once")
	r.stop()
	r.expect("once")
}

func aKeyComesAgainAfterAStopAndAKill(r *emitRig) {
	withLargeLine := "killed\n" + largestEntry + "y"
	r.startLingering()
	first := r.begin("a", "stopped")
	r.untilAccepted(1)
	r.giveUp(first)
	r.stop()

	r.start("--http", ":0")
	r.confirm("a", "stopped")
	r.expectStatus(r.begin("b", withLargeLine), 422)
	r.confirm("c", "last")
	r.kill()

	r.start("--http", ":0")
	r.confirm("a", "stopped")
	r.expectStatus(r.begin("b", withLargeLine), 422)
	r.confirm("c", "last")
	if counts := r.stop(); counts.Accepted+counts.Refused > 0 || counts.SavedThrough != 3 {
		r.Errorf("the last run has %+v", counts)
	}
}

func aKeyComesAgainWithAnotherBody(r *emitRig) {
	for _, body := range []string{"first boot", "other boot"} {
		r.start("--http", ":0")
		r.confirm("1", body)
		r.confirm("2", body)
		r.stop()
	}
	r.expect("first boot", "first boot", "other boot", "other boot")
}

func aKeyOutlastsThousandsOfOthers(r *emitRig) {
	const clients, each = 100, 45
	r.startLingering()
	first := r.begin("k", "once")
	r.untilAccepted(1)
	r.giveUp(first)
	var flood sync.WaitGroup
	for client := range clients {
		flood.Go(func() {
			for i := range each {
				r.insist(fmt.Sprint(client, "-", i), urgent)
			}
		})
	}
	flood.Wait()
	r.confirm("last", urgent)
	r.stop()

	r.startLingering()
	r.confirm("k", "once")
	r.confirm("last", urgent)
	if counts := r.stop(); counts.Accepted != 0 || counts.SavedThrough != 2+clients*each {
		r.Errorf("the last run has %+v", counts)
	}
}

func anEqualRequestFollowsWhatWasConfirmed(r *emitRig) {
	r.startLingering()
	first := r.begin("", "door open")
	r.untilAccepted(1)
	r.giveUp(first)
	r.confirm("", "<38>door shut")
	again := r.begin("", "door open")
	r.untilAccepted(3)
	r.stop()
	r.expectStatus(again, 200)
	r.expectTroubles(r.expect("door open", "<38>door shut", "door open"), "dropped at 4")
}

// The emitter finds the end of each first try and its retry at the same moment.
func aRetryComesWithTheEndOfItsFirstTry(r *emitRig) {
	r.startLingering()
	want := numberedEntries(0, 30)
	var first, second []net.Conn
	for i, entry := range want {
		first = append(first, r.begin("", entry))
		r.untilAccepted(i + 1)
	}
	time.Sleep(2 * time.Second)
	for range want {
		second = append(second, r.send("tcp", r.address("http http"), ""))
	}
	r.untilAccepted(len(want)) // so the emitter has run since the sleep
	r.whileFrozen(func() {
		for i, entry := range want {
			first[i].Close()
			io.WriteString(second[i], postText("", entry))
		}
	})
	time.Sleep(time.Second)
	if accepted := r.metric("entries_accepted_total"); accepted != len(want) {
		r.Errorf("%d entries are accepted, want %d", accepted, len(want))
	}
}

// OpenTelemetry's exporters send no key, and repeat their requests in any order.
func aDatedExportNeedsNoKey(r *emitRig) {
	r.startLingering("--otlp", ":0")
	export := func(record string) string {
		return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + record + `]}]}]}`
	}
	address := r.address("otlp http")
	begin := func(body string) net.Conn {
		return r.send("tcp", address, strings.Replace(postText("Content-Type: application/json\r\n", body), "/", "/v1/logs", 1))
	}
	overtaken := export(`{"observedTimeUnixNano":"1800000000000000001"}`)
	fatal := export(`{"timeUnixNano":1800000000000000002,"severityNumber":21}`)

	first := begin(overtaken)
	r.untilAccepted(1)
	r.giveUp(first)
	var left []net.Conn
	r.whileFrozen(func() {
		for range 3 {
			c := begin(fatal)
			must(r, c.(*net.TCPConn).CloseWrite())
			left = append(left, c)
		}
	})
	for _, c := range left {
		io.Copy(io.Discard, c)
	}
	r.expectStatus(begin(fatal), 200)
	r.expectStatus(begin(overtaken), 200)
	r.stop()
	r.expectTroubles(r.expect(overtaken, fatal))
}

// The servers are down, and the buffer has room for only a part of the request.
func TestAKeyedRequestGoesOnWhereAKillHasLeftIt(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	want := numberedEntries(0, 40_000)
	r.start("--http", ":0", "--buffer", "1MiB")
	r.begin("small", "whole")
	r.untilAccepted(1)
	r.expectStatus(r.begin("large", asLines(want)), 503)
	r.kill()

	r.start("--http", ":0")
	r.expectStatus(r.begin("small", "whole"), 429) // it is in the spool, and that is not saved
	must(t, r.c.Up(t.Context()))
	r.insist("large", asLines(want))
	r.confirm("small", "whole")
	r.stop()
	got, _ := r.rebuilt(0, 5)
	r.same(got, slices.Insert(want, 0, "whole"))
}

// The servers are down at first, so none of the requests can be confirmed.
func TestUnconfirmedKeysGiveWayOnlyOnceSavedAndWithANote(t *testing.T) {
	const mostKeys = 4096
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	r.start("--http", ":0")
	for i := range mostKeys {
		r.sendAll("http http", postText(fmt.Sprintf("Idempotency-Key: %d\r\n", i), "left"))
	}
	r.expectStatus(r.begin("new", "new"), 429)
	if accepted := r.metric("entries_accepted_total"); accepted != mostKeys {
		t.Fatalf("%d entries are accepted", accepted)
	}
	must(t, r.c.Up(t.Context()))
	r.insist("new", "new")
	r.insist("1", "left")
	if counts := r.stop(); counts.Saved != mostKeys+1 {
		t.Errorf("got %+v", counts)
	}
	if _, report := r.rebuilt(0); !r.hasDropped(report) {
		t.Error("a key is forgotten without a note")
	}
}

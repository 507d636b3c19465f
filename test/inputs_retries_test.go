package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Each case begins while the servers are down, and returns what it does once all is saved.
func TestARepeatedRequestIsStoredOnce(t *testing.T) {
	t.Parallel()
	// Those without a key come first, since they are forgotten two minutes after their save.
	cases := []func(*emitRig) (afterwards func()){
		anEqualRequestFollowsWhatWasConfirmed,
		aDatedExportNeedsNoKey,
		aRetryComesWithTheEndOfItsFirstTry,
		aKeyComesAgainWhileItsFirstTryWaits,
		aKeyComesAgainDuringAPause,
		aKeyComesAgainAfterAStopAndAKill,
		aKeyOutlastsThousandsOfOthers,
	}
	c := labtest.Create(t)
	var rigs []*emitRig
	var afterwards []func()
	for i, begin := range cases {
		r := newEmitRig(t, c, fmt.Sprint("case-", i))
		must(t, c.Enroll(t.Context(), r.host))
		r.start(bothListeners...)
		rigs = append(rigs, r)
		afterwards = append(afterwards, begin(r))
	}
	must(t, c.Up(t.Context()))
	for i, r := range rigs {
		r.untilSaved(r.metric("entries_accepted_total"))
		afterwards[i]()
	}
}

var bothListeners = []string{"--http", ":0", "--otlp", ":0"}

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

// giveUp ends the run's first try after a second.
func (r *emitRig) giveUp(c net.Conn) {
	r.Helper()
	r.untilAccepted(1)
	time.Sleep(time.Second)
	r.untilAccepted(1) // so the emitter has run since the sleep
	must(r, c.Close())
}

func (r *emitRig) untilAccepted(n int) {
	r.Helper()
	r.until(fmt.Sprint(n, " accepted entries"), func() bool { return r.metric("entries_accepted_total") >= n })
}

func aKeyComesAgainWhileItsFirstTryWaits(r *emitRig) func() {
	first := r.begin("k", "once")
	r.untilAccepted(1)
	second := r.begin("k", "once")
	r.expectStatus(first, 503)
	r.expectStatus(second, 429)
	return func() {
		r.insist("k", "once")
		r.stop()
		r.expect("once")
	}
}

func aKeyComesAgainDuringAPause(r *emitRig) func() {
	r.address("http http") // a paused emitter could not log it
	r.whileFrozen(func() {
		for range 3 {
			r.begin("k", "once").Close()
		}
	})
	return func() {
		r.insist("k", "once")
		r.stop()
		r.expect("once")
	}
}

func aKeyComesAgainAfterAStopAndAKill(r *emitRig) func() {
	withLargeLine := "killed\n" + largestEntry + "y"
	r.giveUp(r.begin("a", "stopped"))
	sendAll := func() {
		r.start(bothListeners...)
		r.insist("a", "stopped")
		r.expectStatus(r.begin("b", withLargeLine), 422)
		r.insist("c", "last")
	}
	return func() {
		r.stop()
		sendAll()
		r.kill()
		sendAll()
		if counts := r.stop(); counts.Accepted+counts.Refused > 0 || counts.SavedThrough != 3 {
			r.Errorf("the last run has %+v", counts)
		}
	}
}

func aKeyOutlastsThousandsOfOthers(r *emitRig) func() {
	const clients, each = 100, 45
	r.giveUp(r.begin("k", "once"))
	return func() {
		var flood sync.WaitGroup
		for client := range clients {
			flood.Go(func() {
				for i := range each {
					r.insist(fmt.Sprint(client, "-", i), "flood")
				}
			})
		}
		flood.Wait()
		r.insist("last", "flood")
		r.stop()

		r.start(bothListeners...)
		r.insist("k", "once")
		r.insist("last", "flood")
		if counts := r.stop(); counts.Accepted != 0 || counts.SavedThrough != 2+clients*each {
			r.Errorf("the last run has %+v", counts)
		}
	}
}

func anEqualRequestFollowsWhatWasConfirmed(r *emitRig) func() {
	r.giveUp(r.begin("", "door open"))
	return func() {
		r.confirm("", "door shut")
		r.confirm("", "door open")
		r.stop()
		if !r.hasDropped(r.expect("door open", "door shut", "door open")) {
			r.Error("no finding says that the last may be a copy")
		}
	}
}

// The emitter finds the end of each first try and its retry at the same moment.
func aRetryComesWithTheEndOfItsFirstTry(r *emitRig) func() {
	want := numberedEntries(0, 30)
	var first, second []net.Conn
	for i, entry := range want {
		first = append(first, r.begin("", entry))
		r.untilAccepted(i + 1)
	}
	time.Sleep(time.Second)
	for range want {
		second = append(second, r.send("tcp", r.address("http http"), ""))
	}
	r.untilAccepted(len(want)) // so the emitter has run since the sleep
	r.whileFrozen(func() {
		for i, entry := range want {
			must(r, first[i].Close())
			io.WriteString(second[i], postText("", entry))
		}
	})
	return func() {
		r.stop()
		r.expect(want...)
	}
}

// OpenTelemetry's exporters send no key, and repeat their requests in any order.
func aDatedExportNeedsNoKey(r *emitRig) func() {
	export := func(record string) string {
		return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + record + `]}]}]}`
	}
	address := r.address("otlp http")
	begin := func(body string) net.Conn {
		return r.send("tcp", address, strings.Replace(postText("Content-Type: application/json\r\n", body), "/", "/v1/logs", 1))
	}
	overtaken := export(`{"observedTimeUnixNano":"1800000000000000001"}`)
	later := export(`{"timeUnixNano":1800000000000000002}`)

	r.giveUp(begin(overtaken))
	r.whileFrozen(func() {
		for range 3 {
			must(r, begin(later).Close())
		}
	})
	r.untilAccepted(2)
	return func() {
		r.expectStatus(begin(later), 200)
		r.expectStatus(begin(overtaken), 200)
		r.stop()
		if r.hasDropped(r.expect(overtaken, later)) {
			r.Error("there is a finding, although nothing can be a copy")
		}
	}
}

func TestAKeyThatComesAgainWithAnotherBodyIsStored(t *testing.T) {
	r := oneHostRig(t)
	for _, body := range []string{"first boot", "other boot"} {
		r.start("--http", ":0")
		r.insist("1", body)
		r.insist("2", body)
		r.stop()
	}
	r.expect("first boot", "first boot", "other boot", "other boot")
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
		must(t, r.begin(fmt.Sprint(i), "left").Close())
		if i%64 == 0 {
			r.untilAccepted(i + 1) // so the first key is the oldest, and no queue overflows
		}
	}
	r.untilAccepted(mostKeys)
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

// The state has to be written before any file of the spool can go, also on a disk that the spool has filled.
func TestTheSpoolsStateHasRoomForAllKeysBeforeAnyComes(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0", "--spool", r.path("spool"))
	r.until("room for 8,192 keys", func() bool {
		state, err := os.Stat(r.path("spool/state"))
		return err == nil && state.Size() > 8192*56
	})
}

func TestAClientThatClosesItsSendingSideInAnOutageIsStoredOnce(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	r.start("--http", ":0")
	post := func() net.Conn {
		c := r.begin("", "paid")
		must(t, c.(*net.TCPConn).CloseWrite())
		return c
	}
	r.expectStatus(post(), 503)
	must(t, r.c.Up(t.Context()))
	r.untilSaved(1)
	r.expectStatus(post(), 200)
	r.stop()
	r.expect("paid")
}

// The servers are down at first, so the first try of each pair is not confirmed when the second comes.
func TestAPossibleCopyOfARequestWithoutAKeyIsNoted(t *testing.T) {
	t.Parallel()
	c := labtest.Create(t, "closes", "late")
	closes, late := newEmitRig(t, c, "closes"), newEmitRig(t, c, "late")
	closes.start("--http", ":0")
	closes.address("http http")
	for i := range 2 {
		closes.whileFrozen(func() { must(t, closes.begin("", "paid").Close()) })
		closes.untilAccepted(i + 1)
	}
	late.start("--http", ":0")
	late.begin("", "paid")
	late.untilAccepted(1)
	late.whileFrozen(func() { must(t, late.begin("", "paid").Close()) })
	late.untilAccepted(2)

	must(t, c.Up(t.Context()))
	for _, r := range []*emitRig{closes, late} {
		r.untilSaved(1)
		r.stop()
		if entries, report := r.rebuilt(0); len(entries) > 1 && !r.hasDropped(report) {
			t.Errorf("%s has %q, and no finding", r.host, entries)
		}
	}
}

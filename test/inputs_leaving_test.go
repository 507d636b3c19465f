package test

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// timeOut sends a request without a key, and closes the connection after a while.
func (r *emitRig) timeOut(body string, after time.Duration) {
	c := r.begin("", body)
	time.Sleep(after)
	must(r, c.Close())
}

// The kernel knows how long each client has waited, although the emitter finds them all gone.
func TestTriesThatTimeOutInAPauseAreStoredOnce(t *testing.T) {
	t.Parallel()
	history := func(isLastInThePause bool) func(*emitRig) {
		return func(r *emitRig) {
			r.start("--http", ":0", "--linger", "2s") // so that all tries are read before a save
			r.address("http http")
			var last net.Conn
			r.whileFrozen(func() {
				for range 4 {
					r.timeOut("paid", 600*time.Millisecond)
				}
				if isLastInThePause {
					last = r.begin("", "paid")
				}
			})
			if !isLastInThePause {
				r.untilSaved(1)
				last = r.begin("", "paid")
			}
			r.expectStatus(last, 200)
			r.stop()
			r.expectTroubles(r.expect("paid"))
		}
	}
	runOnHosts(t, map[string]func(*emitRig){"retry-afterwards": history(false), "retry-in-the-pause": history(true)})
}

// A client that was slow to hang up would look the same, so there is a finding.
func TestTriesWithAShortTimeoutAreStoredOnceAndNoted(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	r.start("--http", ":0")
	shortest := time.Hour
	for range 4 {
		began := time.Now()
		r.timeOut("paid", 200*time.Millisecond)
		shortest = min(shortest, time.Since(began))
	}
	must(t, r.c.Up(t.Context()))
	r.untilSaved(1)
	r.confirm("", "paid")
	r.stop()
	if report := r.expect("paid"); shortest < 450*time.Millisecond && !r.hasDropped(report) {
		t.Error("there is no finding")
	}
}

// postAndHalfClose calls from an address that is not one of loopback, if this machine has any, as a distant client does.
func (r *emitRig) postAndHalfClose(body string) net.Conn {
	var dialer net.Dialer
	own, _ := net.InterfaceAddrs()
	for _, address := range own {
		if network, isIP := address.(*net.IPNet); isIP && network.IP.To4() != nil && !network.IP.IsLoopback() {
			dialer.LocalAddr = &net.TCPAddr{IP: network.IP}
		}
	}
	c, err := dialer.Dial("tcp", r.address("http http"))
	must(r, err)
	r.Cleanup(func() { c.Close() })
	_, err = io.WriteString(c, postText("", body))
	must(r, err)
	must(r, c.(*net.TCPConn).CloseWrite())
	return c
}

func (r *emitRig) expectWhole200(c net.Conn) {
	if answer, err := io.ReadAll(c); !strings.HasPrefix(string(answer), "HTTP/1.1 200 ") {
		r.Errorf("the answer is %q, and then %v", answer, err)
	}
}

func TestClientsThatCloseTheirSendingSideAreToldFromThoseThatHaveGone(t *testing.T) {
	t.Parallel()
	allAreConfirmed := func(count int, isAtOnce bool) func(*emitRig) {
		return func(r *emitRig) {
			r.start("--http", ":0", "--linger", "1s")
			var waiting []net.Conn
			for i := range count {
				waiting = append(waiting, r.postAndHalfClose("login failed"))
				r.untilAccepted(i + 1)
				if !isAtOnce {
					r.expectWhole200(waiting[0])
					waiting = nil
				}
			}
			for _, c := range waiting {
				r.expectWhole200(c)
			}
			r.stop()
			r.expectTroubles(r.expect(slices.Repeat([]string{"login failed"}, count)...))
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"three-at-once":  allAreConfirmed(3, true),
		"twenty-at-once": allAreConfirmed(20, true),
		"in-turn":        allAreConfirmed(3, false),
		// It has read all that came, so its leaving resets nothing.
		"gives-up-in-silence": func(r *emitRig) {
			r.start("--http", ":0", "--linger", "3s")
			first := r.postAndHalfClose("paid")
			_, err := first.Read(make([]byte, 1))
			must(r, err)
			r.giveUp(first)
			r.expectWhole200(r.postAndHalfClose("paid"))
			r.stop()
			r.expectTroubles(r.expect("paid"))
		},
	})
}

func TestAKeyWhoseAnswerWasMissedOutlastsThousandsOfOthers(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"one-run": func(r *emitRig) { missAnAnswerBeforeAFlood(r, func(first net.Conn) { first.Close() }) },
		"stalled": func(r *emitRig) { missAnAnswerBeforeAFlood(r, func(net.Conn) {}) },
		"restarted": func(r *emitRig) {
			missAnAnswerBeforeAFlood(r, func(first net.Conn) {
				first.Close()
				r.stop()
				r.start("--http", ":0")
			})
		},
	})
}

// HAProxy does so, after it has read the answer.
func TestAClientThatResetsEveryConnectionHasNoFinding(t *testing.T) {
	const clients, each = 100, 85
	r := oneHostRig(t)
	r.start("--http", ":0")
	var flood sync.WaitGroup
	for client := range clients {
		flood.Go(func() {
			for i := range each {
				c := r.begin(fmt.Sprint(client, "-", i), "flood")
				c.(*net.TCPConn).SetLinger(0)
				r.expectStatus(c, 200)
			}
		})
	}
	flood.Wait()
	r.stop()
	_, report := r.rebuilt(0)
	r.expectTroubles(report)
}

func missAnAnswerBeforeAFlood(r *emitRig, meanwhile func(first net.Conn)) {
	const clients, each = 100, 45
	r.start("--http", ":0")
	first := r.begin("k", "once")
	_, err := first.Read(make([]byte, 1))
	must(r, err)
	meanwhile(first)
	var flood sync.WaitGroup
	for client := range clients {
		flood.Go(func() {
			for i := range each {
				r.insist(fmt.Sprint(client, "-", i), "flood")
			}
		})
	}
	flood.Wait()
	r.insist("k", "once")
	if counts := r.stop(); counts.SavedThrough != 1+clients*each {
		r.Errorf("the run has %+v", counts)
	}
}

// The request is sealed to good keys, after the trouble is over, and is then repeated across a restart.
func TestAKeyOutlastsARestartAfterOtherEntriesWereWeaklyStored(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	r.start("--http", ":0", "--timeout", "2s")
	r.giveUp(r.begin("weak", "weak"))
	loseKeys(t, r.c, 0, 1, 2, 3)
	must(t, r.c.Up(t.Context()))
	r.logged(`(stored but cannot be saved)`)
	r.insist("well", "well")

	must(t, r.c.Pause(0, 1, 2, 3))
	accepted := r.metric("entries_accepted_total")
	unconfirmed := r.begin("k", "once")
	r.untilAccepted(accepted + 1)
	unconfirmed.Close()
	r.stopWith(75)
	must(t, r.c.Resume(0, 1, 2, 3))

	r.start("--http", ":0")
	r.insist("k", "once")
	r.stop()
	entries, report := r.rebuilt(0)
	r.same(slices.Compact(entries[:len(entries)-1]), []string{"weak", "well"})
	if !r.hasDropped(report) {
		t.Error("the weakly stored request is forgotten without a finding")
	}
}

package test

import (
	"io"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// The servers are down at first, so the first try is not confirmed.
func TestARequestWithoutAKeyThatAStopForgetsIsNoted(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	r.start("--http", ":0")
	r.giveUp(r.begin("", "paid"))
	must(t, r.c.Up(t.Context()))
	r.untilSaved(1)
	r.stop()

	r.start("--http", ":0")
	r.insist("", "paid")
	r.stop()
	entries, report := r.rebuilt(0)
	if len(entries) > 1 && !r.hasDropped(report) {
		t.Errorf("the stream has %q, and no finding", entries)
	}
	knownbug.Expect(t, "a request without a key is stored again after a restart", func(t testing.TB) {
		if len(entries) > 1 {
			t.Errorf("the stream has %q", entries)
		}
	})
}

func TestATryThatComesAfterItsConfirmedRetryIsNoted(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0")
	r.confirm("", "paid")
	r.whileFrozen(func() { must(t, r.begin("", "paid").Close()) })
	r.untilAccepted(2)
	r.stop()
	if entries, report := r.rebuilt(0); len(entries) > 1 && !r.hasDropped(report) {
		t.Errorf("the stream has %q, and no finding", entries)
	}
}

func TestARequestWhoseClientHasNotReadItsAnswerIsNotRepeatedInSilence(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0")
	first := r.begin("", "paid")
	_, err := first.Read(make([]byte, 1))
	must(t, err)
	first.Close()
	r.confirm("", "other")
	r.confirm("", "paid")
	r.stop()
	if entries, report := r.rebuilt(0); len(entries) > 2 && !r.hasDropped(report) {
		t.Errorf("the stream has %q, and no finding", entries)
	}
}

func TestOneMissedAnswerCastsDoubtOnOnlyOneEqualRequest(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0")
	first := r.begin("", "beat")
	_, err := first.Read(make([]byte, 1))
	must(t, err)
	first.Close()
	later := []string{"other", "beat", "beat", "beat"}
	for _, line := range later {
		// The whole answer is read, so that closing resets nothing.
		c := r.send("tcp", r.address("http http"), postText("Connection: close\r\n", line))
		_, err := io.ReadAll(c)
		must(t, err)
	}
	r.stop()
	r.expectTroubles(r.expect(append([]string{"beat"}, later...)...), "dropped at 3")
}

package test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestWhatAnInputKnowsOutlivesARestartOrIsNoted(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"silence":       aSilenceGoesOnThroughRestarts,
		"killed":        aSilenceGoesOnThroughKills,
		"ended-silence": anEntryEndsASilenceInTheSpoolToo,
		"new-spool":     aNewSpoolLacksTheKeysOfRequests,
	})
}

func (r *emitRig) silences(report string) []rebuild.Finding {
	return slices.DeleteFunc(r.sourceFindings(report), func(f rebuild.Finding) bool { return f.Cause != rebuild.Silent })
}

func aSilenceGoesOnThroughRestarts(r *emitRig) {
	var firstStop time.Time
	for run := range 3 {
		r.start("--http", ":0", "--expect", "http=7s")
		time.Sleep(4 * time.Second)
		if run == 0 {
			firstStop = time.Now()
		}
		r.stop()
	}
	if found := r.silences(r.expect()); len(found) == 0 || !found[0].Since.Before(firstStop) {
		r.Errorf("a silence began before %v, and the findings are %+v", firstStop, found)
	}
}

func aSilenceGoesOnThroughKills(r *emitRig) {
	r.start("--http", ":0", "--expect", "http=14s")
	time.Sleep(12 * time.Second)
	killed := time.Now()
	r.kill()
	r.start("--http", ":0", "--expect", "http=14s")
	r.logged("(nothing comes through)")
	r.stop()
	_, report := r.rebuilt(5)
	if found := r.silences(report); len(found) == 0 || killed.Sub(found[0].Since) < 5*time.Second {
		r.Errorf("a silence began long before %v, and the findings are %+v", killed, found)
	}
}

func anEntryEndsASilenceInTheSpoolToo(r *emitRig) {
	isSpooled := func() bool {
		return spool.Find(r.spooledSources(), "silence http :0") >= 0
	}
	r.start("--http", ":0", "--expect", "http=1h")
	r.stop()
	if !isSpooled() {
		r.Fatal("the stop has not kept the silence")
	}
	r.start("--http", ":0", "--expect", "http=1h")
	r.confirm("", "a")
	r.kill()
	if isSpooled() {
		r.Error("the silence has outlived the entry that ended it")
	}
}

func aNewSpoolLacksTheKeysOfRequests(r *emitRig) {
	for _, folder := range []string{"old", "new", "new"} {
		r.start("--http", ":0", "--spool", r.path(folder))
		r.confirm("key", "paid")
		r.stop()
	}
	r.expectTroubles(r.expect("paid", "paid"), "lost at 2")

	// The note of the files' positions is still owed.
	r.appendTo("app.log", "a\n")
	r.start("--http", ":0", "--spool", r.path("new"), "--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	r.expectTroubles(r.expect("paid", "paid", "a"), "lost at 2", "lost at 3")
}

package test

import (
	"os"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

// R25. A position outlives a power cut, and the last lines that it has counted may not.
func TestAFollowedFileLosesNoLineToAPowerCut(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"end-is-lost":    logLosesItsEndInAPowerCut,
		"not-written-to": logIsUnchangedAfterAPowerCut,
		"orderly-reboot": logGrowsAfterAnOrderlyReboot,
	})
}

// passForAnotherBoot changes the boot in the position of app.log, if that names one.
func (r *emitRig) passForAnotherBoot() {
	const sizeWithBoot = 78
	e, err := emitter.Open(r.Context(), emitter.Config{ClusterFile: r.c.File(), Identities: []string{r.c.Host(r.host)}})
	must(r, err)
	host, source := e.Hosts()[0], "file:"+r.path("app.log")
	if position := host.Position(source); len(position) == sizeWithBoot {
		position[sizeWithBoot-1] ^= 1
		must(r, host.SetPosition(source, position))
	}
	must(r, e.Close(r.Context()))
}

func logLosesItsEndInAPowerCut(r *emitRig) {
	r.appendTo("app.log", "synced\nnot synced\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(2)
	r.kill()
	r.passForAnotherBoot()
	time.Sleep(fileTick)
	must(r, os.Truncate(r.path("app.log"), int64(len("synced\n"))))
	r.appendTo("app.log", "first of the boot\nsecond\n")
	r.start("--follow", r.path("app.log"))
	r.untilRebuilt("second")
	r.stop()
	got, report := r.rebuilt(5)
	r.same(got, []string{"synced", "not synced", "synced", "first of the boot", "second"})
	r.expectTroubles(report, "cut at 3")
}

func logIsUnchangedAfterAPowerCut(r *emitRig) {
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.kill()
	r.passForAnotherBoot()
	r.start("--follow", r.path("app.log"))
	r.stop()
	got, report := r.rebuilt(5)
	r.same(got, []string{"a"})
	r.expectTroubles(report)
}

func logGrowsAfterAnOrderlyReboot(r *emitRig) {
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	r.passForAnotherBoot()
	time.Sleep(fileTick)
	r.appendTo("app.log", "b\n")
	r.start("--follow", r.path("app.log"))
	r.untilRebuilt("b")
	r.stop()
	r.expectTroubles(r.expect("a", "b"))
}

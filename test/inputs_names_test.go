//go:build integration

package test

import (
	"os"
	"slices"
	"testing"
	"time"
)

func TestALogThatIsNamedLikeARotatedFileOfAnotherIsReadOnce(t *testing.T) {
	r := oneHostRig(t)
	want := numberedEntries(0, 5)
	r.appendTo("web-2", want[0]+"\n")
	time.Sleep(fileTick)
	r.appendTo("web", want[1]+"\n")
	r.start("--follow", r.path("web"), "--follow", r.path("web-2"))
	r.untilSaved(2)
	r.appendTo("web-2", want[2]+"\n")
	r.untilSaved(3)
	r.betweenTwoLooks(func() {
		for i, name := range []string{"web-2", "web"} {
			must(r, os.Rename(r.path(name), r.path(name+".1")))
			r.appendTo(name, want[3+i]+"\n")
		}
	})
	r.untilRebuilt(want[3])
	r.untilRebuilt(want[4])
	r.stop()
	got, report := r.rebuilt(0)
	r.same(slices.Sorted(slices.Values(got)), want)
	r.expectTroubles(report)
}

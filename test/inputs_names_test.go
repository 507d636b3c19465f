//go:build integration

package test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestALogThatIsNamedLikeARotatedFileOfAnotherIsReadOnce(t *testing.T) {
	followWebAndWeb2(oneHostRig(t), "web-2")
}

func TestLogsWhosePathsReachOneFolderByDifferentLinksAreReadOnce(t *testing.T) {
	r := oneHostRig(t)
	must(r, os.Symlink(".", r.path("link")))
	followWebAndWeb2(r, "link/web-2")
}

func TestALogThatIsFollowedByALinkOfAnotherNameIsReadOnce(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("web-2", "a\n")
	time.Sleep(fileTick)
	r.appendTo("web", "b\n")
	must(r, os.Symlink("web-2", r.path("other")))
	r.start("--follow", r.path("web"), "--follow", r.path("other"))
	r.untilSaved(2)
	r.appendTo("web-2", "c\n")
	r.untilRebuilt("c\n")
	r.stop() // which reads what was added to the rotated files
	got, _ := r.rebuilt(0)
	slices.Sort(got)
	knownbug.Expect(t, "the follower of web takes web-2 for a rotated file", func(t testing.TB) {
		if !slices.Equal(got, []string{"a", "b", "c"}) {
			t.Errorf("the stream has %q", got)
		}
	})
}

func followWebAndWeb2(r *emitRig, pathOfWeb2 string) {
	want := numberedEntries(0, 5)
	r.appendTo("web-2", want[0]+"\n")
	time.Sleep(fileTick)
	r.appendTo("web", want[1]+"\n")
	r.start("--follow", r.path("web"), "--follow", r.path(pathOfWeb2))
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

func TestAMissingLogThatComesAndIsRotatedBetweenTwoLooksIsNoted(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"compressed": missingLogComes("app.log", true, rebuild.SourceLost, "second"),
		"copied":     missingLogComes("app.log", false, rebuild.SourceCut, "first", "second"),
		"no-folder":  missingLogComes("new/app.log", true, rebuild.SourceLost, "second"),
	})
}

func missingLogComes(name string, compress bool, trouble rebuild.Trouble, want ...string) func(*emitRig) {
	return func(r *emitRig) {
		r.start("--follow", r.path(name))
		r.logged(`(waiting until the file can be read)`)
		r.betweenTwoLooks(func() {
			must(r, os.MkdirAll(r.path("new"), 0o700))
			r.appendTo(name, "first\n")
			time.Sleep(fileTick)
			r.appendTo(name+".1", "first\n")
			r.appendTo(name, "in no file\n")
			r.overwrite(name, "second\n")
			if compress {
				r.program("", "gzip", r.path(name+".1"))
			}
		})
		r.untilSaved(len(want))
		r.stop()
		if report := r.expect(want...); r.countTroubles(report, trouble) != 1 {
			r.Errorf("want one note that lines are %s, and the report is %s", trouble, report)
		}
	}
}

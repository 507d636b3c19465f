//go:build slow

package test

import (
	"os"
	"strings"
	"testing"
)

// The log's writer makes a link to a file that only the emitter's user may read.
func TestALinkInALogsFolderCannotPutAnotherFileIntoTheStream(t *testing.T) {
	const writer = 1000
	runOnHosts(t, map[string]func(*emitRig){"web-1": func(r *emitRig) {
		must(r, os.Mkdir(r.path("private"), 0o700))
		r.overwrite("private/secret", "a password\n")
		r.appendTo("app.log", "a\n")
		if os.Geteuid() == 0 {
			must(r, os.Symlink(r.path("private/secret"), r.path("link")))
			must(r, os.Lchown(r.path("link"), writer, writer))
		} else {
			// Only root can give a link away. But in a user namespace, root's link /proc/self is a stranger's.
			r.under = []string{"unshare", "--user", "--map-root-user"}
			must(r, os.Symlink("/proc/self/root"+r.path("private/secret"), r.path("link")))
		}
		r.start("--follow", r.path("app.log"))
		r.untilSaved(1)
		must(r, os.Rename(r.path("app.log"), r.path("app.log.1")))
		must(r, os.Rename(r.path("link"), r.path("app.log")))
		for range 2 { // the emitter looks for a later file before it takes the second of these
			saved := r.metric("entries_saved_total")
			r.appendTo("app.log.1", "late\n")
			r.untilSaved(saved + 1)
		}
		r.stop()
		got, report := r.rebuilt(0)
		if strings.Contains(strings.Join(got, ""), "password") {
			r.Errorf("the stream is %q", got)
		}
		if !strings.Contains(report, `"unreadable"`) {
			r.Errorf("the source findings are %+v", r.sourceFindings(report))
		}
	}})
}

// The emitter's own user makes the link, as an administrator does who moves a log. That user could just as
// well have copied the file into the log. The stream has both files, and nothing is unreadable.
func TestALinkOfTheEmittersOwnUserIsFollowed(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){"web-1": func(r *emitRig) {
		must(r, os.Mkdir(r.path("private"), 0o700))
		r.appendTo("app.log", "a\n")
		r.start("--follow", r.path("app.log"))
		r.untilSaved(1)
		r.overwrite("private/moved.log", "b\n")
		must(r, os.Rename(r.path("app.log"), r.path("app.log.1")))
		must(r, os.Symlink(r.path("private/moved.log"), r.path("app.log")))
		r.untilSaved(2)
		r.stop()
		got, report := r.rebuilt(0)
		r.same(got, []string{"a", "b"})
		if strings.Contains(report, `"unreadable"`) {
			r.Errorf("the source findings are %+v", r.sourceFindings(report))
		}
	}})
}

//go:build integration

package test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An absence is a stop or a pause of the emitter, with the commands that run before its start and during that time.
type absence struct {
	followed, before, during string
	want                     []rebuild.Trouble
}

func (r *emitRig) shell(commands string) {
	const deploy = `deploy() { mkdir -p r$1/log; printf "$2" >r$1/log/app.log; ln -s r$1 new; mv -T new current; }; `
	r.program("", "sh", "-ec", `cd "$0"; `+deploy+strings.ReplaceAll(commands, ";", "; sleep 0.03;"), r.path("var/log"))
}

// play returns the report. A line in a log of its own shows that the emitter has looked.
func (a absence) play(r *emitRig, isStop bool) (report string) {
	r.makeFolder("var/log")
	r.appendTo("other.log", "")
	r.shell(a.before)
	start := func() { r.start("--follow", r.path("var/log/"+a.followed), "--follow", r.path("other.log")) }
	awaitLooks := func(line string) {
		time.Sleep(300 * time.Millisecond)
		r.appendTo("other.log", line+"\n")
		r.untilRebuilt(line)
	}
	start()
	awaitLooks("before")
	if strings.Contains(a.before, "banner") {
		r.untilRebuilt("banner")
	}
	if isStop {
		r.stop()
		time.Sleep(fileTick)
		r.shell(a.during)
		start()
	} else {
		r.inALongPause(func() { r.shell(a.during) })
	}
	awaitLooks("after")
	r.stop()
	_, report = r.rebuilt(0)
	return report
}

// R25. Wherever a file can get a log's name, a watch accounts for it or a note says that none could.
func TestWhatNoWatchHasSeenIsNoted(t *testing.T) {
	t.Parallel()
	lost, cut := []rebuild.Trouble{rebuild.SourceLost}, []rebuild.Trouble{rebuild.SourceCut}
	const (
		twoDeploys = `deploy 1 'unseen\n'; deploy 2`
		twoMoves   = `mv app app.1; mkdir app; echo unseen >app/a.log; mv app app.2; mkdir app`
		empty      = `mkdir -p app/old archive/app archive/db; : >app/a.log`
		banner     = `mkdir -p app/old; echo banner >app/a.log`
		dangling   = `mkdir -p links pods/web; ln -s ../pods/web/0.log links/web.log`
	)
	copiedTo := func(name string) string { return `echo unseen >>app/a.log; cp app/a.log ` + name + `; : >app/a.log` }
	tests := map[string]func(*emitRig){}
	for name, a := range map[string]absence{
		"deploys":            {"current/log/app.log", `deploy 0`, twoDeploys, lost},
		"deploys-by-pattern": {"current/log/*.log", `deploy 0`, twoDeploys, lost},
		"deploys-by-link":    {"app.log", `deploy 0; ln -s current/log/app.log app.log`, twoDeploys, lost},
		"moves":              {"app/a.log", empty, twoMoves + `; : >app/a.log`, lost},
		"moves-without-logs": {"app/*.log", `mkdir app`, twoMoves, lost},
		"bare-date":          {"app/a.log", empty, copiedTo("app/a.log20270109") + `; echo seen >>app/a.log`, cut},
		"archive":            {"app/a.log", empty, copiedTo("archive/app/a.log.1") + `; echo seen >>app/a.log`, cut},
		"others-archive":     {"app/a.log", empty, `echo other >archive/db/a.log.1; echo other >app/a2.log; echo seen >>app/a.log`, nil},
		"banner":             {"app/a.log", banner, copiedTo("app/old/a.log.1") + `; printf 'banner\nseen\n' >>app/a.log`, cut},
		"backup":             {"app/a.log", banner, `cp app/a.log app/old/a.log.1; echo other >app/a-2.log; echo seen >>app/a.log`, nil},
		"dangling":           {"links/*.log", dangling, `echo unseen >pods/web/0.log; gzip pods/web/0.log`, lost},
		"dangling-and-other": {"links/*.log", dangling, `echo unseen >pods/web/0.log; rm pods/web/0.log; echo 1 >pods/web/pid`, lost},
		"still-dangling":     {"links/*.log", dangling, `:`, nil},
		"target-twice":       {"links/*.log", dangling + `; : >pods/web/0.log`, `cd pods/web; mv 0.log 0.log.1; echo unseen >0.log; rm 0.log`, lost},
	} {
		tests[name+"-pause"] = func(r *emitRig) { r.expectKinds(a.play(r, false), a.want...) }
		tests[name+"-stop"] = func(r *emitRig) { r.expectKinds(a.play(r, true), a.want...) }
	}
	// After a stop, any rotation has a note.
	for name, a := range map[string]absence{
		"renamed-and-copied": {"app/a.log", banner, `mv app/a.log app/a.log.1; ` + copiedTo("app/old/a.log.1"), cut},
		"renamed":            {"app/a.log", banner, `mv app/a.log app/old/a.log.1; echo seen >app/a.log`, nil},
		"target-comes":       {"links/*.log", dangling, `echo seen >pods/web/0.log`, nil},
		"target-is-rotated":  {"links/*.log", dangling + `; echo banner >pods/web/0.log`, `cd pods/web; mv 0.log 0.log.2; echo seen >0.log; mv 0.log 0.log.1; : >0.log`, nil},
	} {
		tests[name] = func(r *emitRig) { r.expectKinds(a.play(r, false), a.want...) }
	}
	tests["far-copy"] = func(r *emitRig) {
		far := absence{followed: "app/a.log", before: empty + `; mkdir -p ../far/away`, during: copiedTo("../far/away/a.log.1") + `; echo seen >>app/a.log`}
		findings := r.sourceFindings(far.play(r, true))
		knownbug.Expect(r, "a copy far from an empty log leaves no finding", func(t testing.TB) {
			if len(findings) == 0 {
				t.Error("no loss is noted")
			}
		})
	}
	tests["stale-link"] = func(r *emitRig) {
		stale := absence{followed: "links/*.log", before: dangling, during: `echo 1 >pods/web/pid`}
		findings := r.sourceFindings(stale.play(r, true))
		knownbug.Expect(r, "a new file beside a stale link's target passes for a lost log", func(t testing.TB) {
			if len(findings) > 0 {
				t.Errorf("the findings are %v", findings)
			}
		})
	}
	runOnHosts(t, tests)
}

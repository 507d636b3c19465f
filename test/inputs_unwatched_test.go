//go:build integration

package test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// An absence is a stop or a pause of the emitter, with the commands that run before its start and during that time.
type absence struct {
	followed, before, during string
	want                     []rebuild.Cause // what the emitter can see of them
}

func (r *emitRig) shell(commands string) {
	const deploy = `deploy() { mkdir -p r$1/log; printf "$2" >r$1/log/app.log; ln -s r$1 new; mv -T new current; }; `
	r.program("", "sh", "-ec", `cd "$0"; `+deploy+strings.ReplaceAll(commands, ";", "; sleep 0.03;"), r.path("var/log"))
}

// play returns the report, which has to state the absence. A line in a log of its own shows that the emitter has looked.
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
	var away time.Time
	if isStop {
		r.stop()
		time.Sleep(fileTick)
		away = time.Now()
		r.shell(a.during)
		start()
	} else {
		away = r.inALongPause(func() { r.shell(a.during) })
	}
	awaitLooks("after")
	r.stop()
	_, report = r.rebuilt(0)
	r.expectUnseen(report, away)
	return report
}

// R25, R38. A history that loses a line unseen gets the same answer as its harmless twin. After a stop, that is a finding
// without a cause, unless the log has only grown. After a pause, a finding says what was seen, and the report states the gap.
func TestAnAbsenceIsAFindingOrAStatedGap(t *testing.T) {
	t.Parallel()
	gone, visited, unproven := []rebuild.Cause{rebuild.Gone}, []rebuild.Cause{rebuild.Visited}, []rebuild.Cause{""}
	const (
		twoDeploys = `deploy 1 'unseen\n'; deploy 2`
		twoMoves   = `mv app app.1; mkdir app; echo unseen >app/a.log; mv app app.2; mkdir app`
		empty      = `mkdir -p app/old archive/app archive/db ../far/away; : >app/a.log`
		banner     = `mkdir -p app/old; echo banner >app/a.log`
		dangling   = `mkdir -p links pods/web; ln -s ../pods/web/0.log links/web.log`
	)
	copiedTo := func(name string) string { return `echo unseen >>app/a.log; cp app/a.log ` + name + `; : >app/a.log` }
	tests := map[string]func(*emitRig){}
	add := func(name string, a absence, isStop bool) {
		tests[name] = func(r *emitRig) { r.expectSeen(a.play(r, isStop), a.want...) }
	}
	for name, a := range map[string]absence{
		"moves-without-logs": {"app/*.log", `mkdir app`, twoMoves, nil},
		"bare-date":          {"app/a.log", empty, copiedTo("app/a.log20270109") + `; echo seen >>app/a.log`, nil},
		"archive":            {"app/a.log", empty, copiedTo("archive/app/a.log.1") + `; echo seen >>app/a.log`, nil},
		"far-copy":           {"app/a.log", empty, copiedTo("../far/away/a.log.1") + `; echo seen >>app/a.log`, nil},
		"others-archive":     {"app/a.log", empty, `echo other >archive/db/a.log.1; echo other >app/a2.log; echo seen >>app/a.log`, nil},
		"banner":             {"app/a.log", banner, copiedTo("app/old/a.log.1") + `; printf 'banner\nseen\n' >>app/a.log`, nil},
		"backup":             {"app/a.log", banner, `cp app/a.log app/old/a.log.1; echo other >app/a-2.log; echo seen >>app/a.log`, nil},
		"renamed":            {"app/a.log", banner, `mv app/a.log app/old/a.log.1; echo seen >app/a.log`, nil},
		"still-dangling":     {"links/*.log", dangling, `:`, nil},
		"stale-link":         {"links/*.log", dangling, `echo 1 >pods/web/pid`, nil},
		"target-comes":       {"links/*.log", dangling, `echo seen >pods/web/0.log`, nil},
		"target-is-rotated":  {"links/*.log", dangling + `; echo banner >pods/web/0.log`, `cd pods/web; mv 0.log 0.log.2; echo seen >0.log; mv 0.log 0.log.1; : >0.log`, nil},
	} {
		add(name+"-pause", a, false)
		if mayHaveOnlyGrown := name == "banner" || name == "backup" || name == "still-dangling"; !mayHaveOnlyGrown {
			a.want = unproven
		}
		add(name+"-stop", a, true)
	}
	// The kernel reports these in a pause, and nobody does in a stop.
	for name, a := range map[string]absence{
		"dangling":           {"links/*.log", dangling, `echo unseen >pods/web/0.log; gzip pods/web/0.log`, visited},
		"dangling-and-other": {"links/*.log", dangling, `echo unseen >pods/web/0.log; rm pods/web/0.log; echo 1 >pods/web/pid`, visited},
		"target-twice":       {"links/*.log", dangling + `; : >pods/web/0.log`, `cd pods/web; mv 0.log 0.log.1; echo unseen >0.log; rm 0.log`, visited},
	} {
		add(name+"-pause", a, false)
		a.want = unproven
		add(name+"-stop", a, true)
	}
	// A running emitter sees where its open file has gone. A start searches only the folders nearby.
	for name, a := range map[string]absence{
		"deploys":            {"current/log/app.log", `deploy 0`, twoDeploys, nil},
		"deploys-by-pattern": {"current/log/*.log", `deploy 0`, twoDeploys, nil},
		"deploys-by-link":    {"app.log", `deploy 0; ln -s current/log/app.log app.log`, twoDeploys, nil},
	} {
		add(name+"-pause", a, false)
		a.want = gone
		if name == "deploys-by-pattern" {
			a.want = []rebuild.Cause{"", rebuild.Gone}
		}
		add(name+"-stop", a, true)
	}
	moves := absence{"app/a.log", empty, twoMoves + `; : >app/a.log`, nil}
	add("moves-pause", moves, false)
	moves.want = unproven
	add("moves-stop", moves, true)
	add("renamed-and-copied", absence{"app/a.log", banner, `mv app/a.log app/a.log.1; ` + copiedTo("app/old/a.log.1"), nil}, false)
	runOnHosts(t, tests)
}

package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const (
	delegateStep = "6. Delegate to a registrar"
	lastStep     = "Without a registrar"
)

// post saves an entry through a host's service, and returns a moment just before it.
func (m *machine) post(entry string) string {
	const curl = "curl --fail --silent --show-error --retry 8 --retry-all-errors --unix-socket /run/shardwitness-emitter/http http://localhost/ --data-binary "
	m.run(curl + "before")
	moment := time.Now().UTC().Format(time.RFC3339Nano)
	m.run(curl + entry)
	return moment
}

func TestTheGuideEndsInAWatchedFleet(t *testing.T) {
	t.Parallel()
	s, guide := newSite(t), openGuide(t, "deploy.md")
	authority, watcher, investigator := s.on("the authority")[0], s.on("the operator's machine")[0], s.on("the investigator's machine")[0]
	stays, goes := s.on("each host")[0], s.on("web-2")[0]
	await := func(series string) {
		must(t, eventually(func() error {
			if _, metrics := watcher.get(7405, "/metrics"); !strings.Contains(metrics, series) {
				return fmt.Errorf("the watcher's metrics lack %s:\n%s", series, metrics)
			}
			return nil
		}))
	}
	investigate := func(command string, exit int, want string) {
		t.Helper()
		const as = " --cluster /etc/shardwitness/cluster.json --identity ~/identity"
		if out := investigator.run("shardwitness " + command + as + " 2>&1 && echo exit 0 || echo exit $?"); !strings.Contains(out, want) || !strings.HasSuffix(out, fmt.Sprintln("exit", exit)) {
			t.Errorf("%s should say %q, and exit with %d:\n%s", command, want, exit, out)
		}
	}

	s.follow(guide, "7. Start the emitters")
	authority.run("mv /var/lib/shardwitness-authority ~/safe")
	beforeAll := time.Now().UTC().Format(time.RFC3339Nano)
	s.follow(guide, "10. Hosts that come and go")
	await(`shardwitness_watch_hosts{state="running"} 2`)
	watcher.run("shardwitness status --cluster /etc/shardwitness/cluster.json --identity ~/identity | grep 'Servers that run release .*: [0-9]'")

	s.follow(guide, "Retire a host")
	reinstalled := goes.post("reinstalled")
	await(`shardwitness_watch_hosts{state="running"} 2`)
	s.follow(guide, lastStep)
	await(`shardwitness_watch_hosts{state="retired"} 1`)
	await("shardwitness_watch_troubled_hosts 0")
	watcher.stop()

	since, until := " --since "+stays.post("needle"), " --until "+stays.post("later")
	investigator.run("printf 'web-1\\nWEB-2\\n' > stale.txt; printf 'web-1\\nweb-3\\n' > early.txt")
	investigate("hosts", 0, "retired")
	investigate("rebuild web-2 --until "+reinstalled, 0, "web-2: intact, 2 entries")
	investigate("rebuild web-2 --report gone.html --evidence gone"+since, 5, "web-2: absent, 0 entries")
	investigator.run("grep 'did not exist in this period' gone.html && grep 'retired by the registrar provisioning' gone.html")
	for i, command := range []string{"audit", "rebuild --all --out all-", "search -e needle"} {
		// With new keys an input may lose entries, and a search over that is open.
		start := map[bool]string{true: " --since " + reinstalled}[strings.HasPrefix(command, "search")]
		for j, one := range []struct {
			flags string
			exit  int
			want  string
		}{
			{since + until, 0, "did not exist in this period: web-2."},
			{start + until, 0, "retired before the period's end: web-2."},
			{since + until + " --inventory stale.txt", 5, "absent: "},
			{start + until + " --inventory stale.txt", 5, "retired: "},
			{since + until + " --inventory early.txt", 5, "open: "},
			{" --until " + beforeAll, 5, "absent: "},
		} {
			investigate(strings.Replace(command, "all-", fmt.Sprint("all-", i, "-", j), 1)+one.flags, one.exit, one.want)
		}
	}
	investigator.run("grep 'class=.verdict intact' all-1-0/summary.html && grep 'class=.verdict absent' all-1-2/summary.html")
	investigate("search -e needle"+until, 5, "not seen: web-2, source")
	investigate("audit web-1 web-2"+since+until, 5, "absent: 1 hosts unbroken")
	investigate("search -e needle --hosts web-1 --hosts web-2"+since+until, 5, "not seen: web-2, absent")
	investigate("search -e needle --since "+reinstalled+until, 0, "not seen: web-2, stopped")
	investigate("audit --since "+reinstalled+until, 0, "had not been started again")
	investigate("rebuild web-2 --life 1"+since+until, 5, "(life 1 only): open")
	investigate("watch --once", 0, `"host":"web-2","state":"retired"`)

	// The registrar turns out to have been stolen.
	authority.run("shardwitness revoke --authority ~/safe registrar provisioning && cp ~/safe/cluster.json /media/exchange/")
	watcher.run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")
	investigate("audit"+since+until, 5, "open: 1 hosts unbroken, 1 open")
	investigate("watch --once", 5, `"host":"web-2","state":"stopped"`)
}

package test

import (
	"os"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestAWipedLogAndEachNewStartAlertSomebody(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	r := newEmitRig(t, c, "web-1")
	must(t, os.WriteFile(r.path("auth.log"), []byte("one\ntwo\n"), 0o600))
	r.start("--follow", r.path("auth.log"))
	r.untilSaved(2)

	out, err := os.Create(r.path("watch.out"))
	must(t, err)
	defer out.Close()
	address := labtest.FreeAddress(t)
	watcher := labtest.Command(t.Context(), c.Programs.Shardwitness(), "watch", "--cluster", c.File(), "--identity", c.Investigator(),
		"--silent-after", "4s", "--metrics", address)
	watcher.Stdout = out
	must(t, watcher.Start())
	defer watcher.Wait()
	defer watcher.Process.Kill()
	told := func(text string) bool {
		lines, err := os.ReadFile(out.Name())
		must(t, err)
		return strings.Contains(string(lines), text)
	}
	awaitEvent := func(event string) {
		r.until(event, func() bool { return told(`{"host":"web-1","event":"` + event + `","at":"20`) })
		_, _, metrics := r.request("GET", "http://"+address+"/metrics", nil)
		if !strings.Contains(metrics, `shardwitness_watch_host_event{event="`+event+`",host="web-1"} 1`) {
			t.Errorf("no series for %s in:\n%s", event, metrics)
		}
	}
	r.until("the first look", func() bool { return told(`"state"`) })
	const cuts = `findings_total{trouble="cut"}`
	if told(`"event"`) || r.metric(cuts) != 0 {
		t.Fatal("an ordinary start counts as trouble")
	}

	must(t, os.Truncate(r.path("auth.log"), 0))
	r.until("the finding", func() bool { return r.metric(cuts) > 0 })
	awaitEvent("trouble")
	r.stop()
	r.start("--follow", r.path("auth.log"))
	awaitEvent("restarted")
	if told("crashed") {
		t.Error("a clean stop counts as a crash")
	}
	r.kill()
	r.start("--follow", r.path("auth.log"))
	awaitEvent("crashed")
	r.stop()
}

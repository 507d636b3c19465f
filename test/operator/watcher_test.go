package operator

import (
	"fmt"
	"strings"
	"testing"
)

const watchStep = "8. Watch it"

func TestTheGuideEndsInAWatchedFleet(t *testing.T) {
	t.Parallel()
	s, guide := deploy(t, 2), openGuide(t, "deploy.md")
	guide.done = strings.Index(guide.text, watchStep)
	s.follow(guide, "")
	watcher := s.on("the operator's machine")[0]
	await := func(series string) {
		must(t, eventually(func() error {
			if _, metrics := watcher.get(7405, "/metrics"); !strings.Contains(metrics, series) {
				return fmt.Errorf("the watcher's metrics lack %s:\n%s", series, metrics)
			}
			return nil
		}))
	}
	await(`shardwitness_watch_hosts{state="running"} 2`)
	watcher.run("shardwitness status --cluster /etc/shardwitness/cluster.json --identity ~/identity | grep 'Servers that run release .*: [0-9]'")
	watcher.stop()
}

package operator

import (
	"strings"
	"testing"
)

func TestTheGuideReadsSeizedServers(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	s.on("each host")[0].post("203.0.113.66")
	s.follow(openGuide(t, "seized-servers.md"), "")
	s.on("the investigator's machine")[0].run("grep 203.0.113.66 hits.txt && grep 203.0.113.66 verified.jsonl && grep 'read from images' web-1.html")
	s.on("the investigator's machine")[0].run(`test -z "$(find /media/exchange -name keys.json)" && test "$(stat -c %a /media/seized/0)" = 700`)
}

// A registrar's lives count by the servers' statements, and so do their retirements.
func TestImagesAgreeOnLivesThatCameAndWent(t *testing.T) {
	t.Parallel()
	s, guide := newSite(t), openGuide(t, "deploy.md")
	s.follow(guide, "Retire a host")
	s.on("web-2")[0].post("reinstalled")
	s.follow(guide, lastStep)
	for _, m := range append(s.on("each host"), s.on("the operator's machine")...) {
		if m.service != nil {
			m.stop()
		}
	}
	const ask = `export SHARDWITNESS_CLUSTER=/etc/shardwitness/cluster.json
		shardwitness hosts "${from[@]}"
		for host in web-1 web-2; do
			shardwitness rebuild "${from[@]}" $host 2> said && echo exit 0 || echo exit $?
			grep -v 'reading the images' said
		done`
	investigator := s.on("the investigator's machine")[0]
	live := investigator.run("from=(--identity ~/identity)\n" + ask)
	s.follow(openGuide(t, "seized-servers.md"), "2. Read them")
	got := investigator.run("from=(); for s in /media/seized/*; do from+=(--image $s/keys,$s/data); done\n" + ask)
	if got != live || !strings.Contains(got, "retired") || !strings.Contains(got, "reinstalled") {
		t.Errorf("the images give:\n%s\nand the running servers:\n%s", got, live)
	}
}

package operator

import "testing"

func TestTheGuideReadsSeizedServers(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	s.on("each host")[0].post("203.0.113.66")
	s.follow(openGuide(t, "seized-servers.md"), "")
	s.on("the investigator's machine")[0].run("grep 203.0.113.66 hits.txt && grep 203.0.113.66 verified.jsonl && grep 'read from images' web-1.html")
}

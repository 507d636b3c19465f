package operator

import (
	"strings"
	"testing"
)

func TestTheRunbookForARestoredAuthority(t *testing.T) {
	t.Parallel()
	s, runbooks := deploy(t, 2), openGuide(t, "runbooks.md")
	authority, operator := s.on("the authority")[0], s.on("the operator's machine")[0]
	sign := func(change string) {
		authority.run("shardwitness " + change + " --authority /var/lib/shardwitness-authority")
	}

	// These changes are in force, and in no backup.
	sign("hold case-1 --hosts web-1 --yes")
	sign("retain 365 --yes")
	authority.run("cp /var/lib/shardwitness-authority/cluster.json /media/exchange/; rm -r /var/lib/shardwitness-authority")
	operator.run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")

	runbooks.done = strings.Index(runbooks.text, "## The authority was restored from a backup")
	s.follow(runbooks, "Take in the missed files")
	sign("hold case-2 --hosts web-2 --yes") // too early, so that there are two branches
	s.follow(runbooks, "If the two branches disagree")

	for _, server := range s.on("each server") {
		inForce := server.run("shardwitness show /var/lib/shardwitness/cluster.json")
		for _, change := range []string{"case-1", "case-2", "365 days"} {
			if !strings.Contains(inForce, change) {
				t.Errorf("the file of %s lacks %q:\n%s", server.name, change, inForce)
			}
		}
	}
	host := s.on("each host")[0]
	if got := s.on("the investigator's machine")[0].run(rebuild + host.name + " || test $? = 5"); got != "hello from web-1\n" {
		t.Errorf("rebuilt %q", got)
	}
}

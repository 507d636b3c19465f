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
		for _, change := range []string{": web-1 from the start", ": web-2 from the start", "365 days"} {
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

// The guide's investigator may read only web-*, and web-3 is stolen before it has written. Its request still lies among the others.
func TestTheRunbookRecallsEveryForgottenLife(t *testing.T) {
	t.Parallel()
	s, runbooks := deploy(t, 2), openGuide(t, "runbooks.md")
	authority, operator := s.on("the authority")[0], s.on("the operator's machine")[0]

	// None of this is in a backup. Of db-1, only the servers have the enrollment.
	for _, host := range []string{"db-1", "web-3"} {
		operator.run("shardwitness keygen host " + host + " --identity " + host + " > /media/exchange/hosts/" + host + ".json")
		authority.run("shardwitness enroll" + atAuthority + "--out /media/exchange/enrollments /media/exchange/hosts/" + host + ".json")
	}
	const asDB = " --cluster /etc/shardwitness/cluster.json --identity db-1 "
	operator.run("shardwitness install" + asDB + "/media/exchange/enrollments/db-1.pem; rm /media/exchange/enrollments/db-1.pem")
	operator.run("echo hello | shardwitness emit" + asDB)
	authority.run("shardwitness revoke" + atAuthority + "host '*' --yes")
	authority.run("cp /var/lib/shardwitness-authority/cluster.json /media/exchange/; rm -r /var/lib/shardwitness-authority")
	operator.run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")

	runbooks.done = strings.Index(runbooks.text, "## The authority was restored from a backup")
	s.follow(runbooks, "Alerts")
	for _, host := range []string{"db-1", "web-3"} {
		authority.says(fails("shardwitness enroll"+atAuthority+"/media/exchange/hosts/"+host+".json"), "are revoked")
	}
	narrow := "shardwitness hosts --cluster /etc/shardwitness/cluster.json --identity ~/identity --enrollments"
	s.on("the investigator's machine")[0].says(fails(narrow), "a grant for all hosts")
}

func TestCutsOfAnAuthorityThatHasForgottenAHoldAreNotPublished(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer := s.on("server 3")[0], s.on("the authority")[0]
	s.plantPast([]oldLife{{"web-held", []int{120, 110, 95, 1}}})
	const ownFile = " /var/lib/shardwitness-authority/cluster.json "

	server.run(askStep)
	signer.run("cp" + ownFile + "/media/exchange/backup.json")
	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts web-held --yes")
	signer.run("cp" + ownFile + "/media/exchange/")
	s.on("the operator's machine")[0].run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")
	signer.run("cp /media/exchange/backup.json" + ownFile)
	signer.says(fails(signStep+"--by-servers-dates --yes"), "restored from a backup.*quiet hold")
	signer.run("shardwitness recall" + atAuthority + "--nothing-missed") // as after an image of the whole disk was put back
	signer.run(signStep + "--by-servers-dates --yes")

	// It makes no difference whether the operator's own copy has the hold.
	for _, file := range []string{"backup.json", "cluster.json"} {
		publish := publishStep + "--cluster /media/exchange/" + file + " "
		server.says(fails(publish), "nothing was published", "shardwitness join")
	}
	left := s.on("the investigator's machine")[0].run(rebuild + "web-held || test $? = 4 -o $? = 5")
	if got := strings.Join(strings.Fields(left), " "); got != "120 110 95 1" {
		t.Errorf("the held host has only the entries %q", got)
	}
}

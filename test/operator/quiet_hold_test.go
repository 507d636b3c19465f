//go:build integration

package operator

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// Only the cluster file is carried. No server knows of the hold, as none of an earlier release can.
func TestAQuietHoldStopsCutsThatAreNotYetPublished(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer := s.on("server 3")[0], s.on("the authority")[0]
	s.plantPast([]oldLife{{"web-held", []int{120, 110, 95, 1}}})
	server.run(askStep)
	signer.run(signStep + "--by-servers-dates --yes")
	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts web-held --quiet --yes")
	signer.run("cp /var/lib/shardwitness-authority/cluster.json /media/exchange/")
	s.on("the operator's machine")[0].run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")
	server.run(publishStep + "--cluster /media/exchange/cluster.json || test $? = 1")
	s.expectAges("web-held", "120 110 95 1")
}

// Promise 75. Every host gets the cluster file.
func TestAQuietHoldLeavesTheClusterFileAsItIs(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer := s.on("server 3")[0], s.on("the authority")[0]
	s.plantPast([]oldLife{{"web-held", []int{120, 110, 95, 1}}})
	server.run(askStep)
	signer.run(signStep + "--by-servers-dates --yes")
	const read = "cat /var/lib/shardwitness-authority/cluster.json"
	before := signer.run(read)
	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts web-held --quiet --yes")
	after := signer.run(read)
	knownbug.Expect(t, "a quiet hold signs a version to outdate earlier cuts", func(t testing.TB) {
		if after != before {
			t.Error("the cluster file has changed")
		}
	})
}

// holdQuietly is for a site without cuts, and checks that the cluster file stays as it is (promise 75).
func (s *site) holdQuietly(host string, wantExit int) {
	const folder = "/var/lib/shardwitness-authority/"
	signer := s.on("the authority")[0]
	signer.run("cp " + folder + "cluster.json /media/exchange/")
	signer.run("shardwitness hold" + atAuthority + "case-1 --quiet --yes --hosts " + host + " && code=0 || code=$?; test $code = " + strconv.Itoa(wantExit))
	signer.run("cmp " + folder + "cluster.json /media/exchange/cluster.json")
	signer.run("cp " + folder + "sealed-holds /media/exchange/")
	s.on("the operator's machine")[0].run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")
}

func (s *site) expectAges(host, want string) {
	s.t.Helper()
	left := s.on("the investigator's machine")[0].run(rebuild + host + " || test $? = 4 -o $? = 5")
	if got := strings.Join(strings.Fields(left), " "); got != want {
		s.t.Errorf("%s has the entries %q, and should have %q", host, got, want)
	}
}

func TestAQuietHoldStopsAPurgeThatIsNotYetPublished(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	signer, operator := s.on("the authority")[0], s.on("the operator's machine")[0]
	s.plantPast([]oldLife{{"web-held", []int{3, 2, 1}}})
	signer.run("shardwitness revoke" + atAuthority + "host web-held")
	signer.run("shardwitness purge" + atAuthority + "web-held --life 1 --from-epoch 2 --yes")
	s.holdQuietly("web-held", 3)
	s.plantPast([]oldLife{{"web-other", []int{1}}}) // which restarts the servers, so that they rewrite their files

	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts web-held --yes")
	signer.run("cp /var/lib/shardwitness-authority/cluster.json /var/lib/shardwitness-authority/sealed-holds /media/exchange/")
	operator.run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")
	operator.run(awaitLevel)
	s.expectAges("web-held", "3 2 1")
}

// Promise 75. The hold is made public, and the new sealed-holds is carried beside the old cluster file.
func TestTheReleaseOfAQuietHoldWaitsForTheHoldThatReplacesIt(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	signer, operator := s.on("the authority")[0], s.on("the operator's machine")[0]
	const publish = "shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m"
	s.plantPast([]oldLife{{"web-held", []int{3, 2, 1}}})
	signer.run("shardwitness revoke" + atAuthority + "host web-held")
	signer.run("shardwitness purge" + atAuthority + "web-held --life 1 --from-epoch 2 --yes")
	s.holdQuietly("web-held", 3)

	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts web-held --yes")
	signer.run("cp /var/lib/shardwitness-authority/sealed-holds /media/exchange/")
	operator.says(fails(publish), "released under a cluster file that this server lacks", "was released may still be in force")
	if said := operator.run("exec 2>&1\n" + fails(publish)); strings.Contains(said, "NOT IN FORCE") {
		t.Errorf("no quiet hold is new, and publish says: %s", said)
	}
	signer.run("cp /var/lib/shardwitness-authority/cluster.json /media/exchange/")
	operator.run(publish)
	s.expectAges("web-held", "3 2 1")
}

// Promise 50. The operator's word that nothing was missed stands for an image of the whole disk, which shows no sign of a restore.
func TestTheWeeklyExpiryRemindsTheAuthorityOfAQuietHold(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer := s.on("server 3")[0], s.on("the authority")[0]
	s.plantPast([]oldLife{{"web-held", []int{130, 120, 110, 1}}, {"web-free", []int{130, 120, 110, 1}}})
	signer.run("cp -a /var/lib/shardwitness-authority /media/backup/image")
	s.holdQuietly("web-held", 0)
	signer.run("rm -r /var/lib/shardwitness-authority && cp -a /media/backup/image /var/lib/shardwitness-authority")
	signer.run("shardwitness recall" + atAuthority + "--nothing-missed")

	server.run(askStep)
	signer.says(signStep+"--by-servers-dates --yes", "had forgotten the quiet hold case-1")
	server.run(publishStep + "--timeout 3m")
	s.expectAges("web-held", "130 120 110 1")
	s.expectAges("web-free", "110 1")
}

func TestALifeThatAQuietHoldHasSparedIsNotOverdue(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer := s.on("server 3")[0], s.on("the authority")[0]
	s.plantPast([]oldLife{{"web-held", []int{130, 120, 110, 1}}, {"web-broken", []int{130, skipped, 120, 110, 1}}})
	s.holdQuietly("web-held", 0)
	server.await(7401, "/metrics", http.StatusOK, "\nshardwitness_server_lives_overdue 2\n")

	server.run(askStep)
	signer.run(signStep + "--by-servers-dates --yes")
	server.run(publishStep + "--timeout 3m")
	server.await(7401, "/metrics", http.StatusOK, "\nshardwitness_server_lives_overdue 1\n")
}

// Promises 34 and 35.
func TestAQuietHoldOverAPublishedPurgeKeepsBackNoRevocation(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	signer, operator := s.on("the authority")[0], s.on("the operator's machine")[0]
	const carry = "cp /var/lib/shardwitness-authority/cluster.json /var/lib/shardwitness-authority/sealed-holds /media/exchange/"
	const publish = "shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity"
	s.plantPast([]oldLife{{"web-flood", []int{3, 2, 1}}, {"web-taken", []int{2, 1}}})
	signer.run("shardwitness revoke" + atAuthority + "host web-flood")
	signer.run("shardwitness purge" + atAuthority + "web-flood --life 1 --from-epoch 2 --yes")
	signer.run("cp /var/lib/shardwitness-authority/cluster.json /media/exchange/")
	operator.run(publish + " --timeout 3m")
	for _, server := range s.on("each server")[6:] {
		server.stop()
	}

	signer.run("shardwitness revoke" + atAuthority + "host web-taken")
	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts 'web-*' --quiet --yes || test $? = 3")
	signer.run(carry)
	operator.says("{ "+publish+" || test $? = 1; }", "6 of ten servers have version")

	// A purge that no server has yet still keeps the file back.
	signer.run("shardwitness release" + atAuthority + "case-1 --yes")
	signer.run("shardwitness purge" + atAuthority + "web-taken --life 1 --from-epoch 2 --yes")
	signer.run("shardwitness hold" + atAuthority + "case-2 --hosts 'web-*' --quiet --yes || test $? = 3")
	signer.run(carry)
	operator.says(fails(publish), "the cluster file was not published")
}

// Promises 46 and 50. The operator wrongly says that the restored authority has missed nothing.
func TestTheServersStopThePurgeOfAnAuthorityThatHasForgottenAQuietHold(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer, operator := s.on("server 3")[0], s.on("the authority")[0], s.on("the operator's machine")[0]
	const carry = "cp /var/lib/shardwitness-authority/cluster.json /media/exchange/"
	const publish = "shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m"
	s.plantPast([]oldLife{{"web-held", []int{3, 2, 1}}})
	signer.run("cp -a /var/lib/shardwitness-authority /media/backup/image")
	s.holdQuietly("web-held", 0)
	signer.run("rm -r /media/exchange/sealed-holds /var/lib/shardwitness-authority && cp -a /media/backup/image /var/lib/shardwitness-authority")
	signer.run("shardwitness recall" + atAuthority + "--nothing-missed")
	signer.run("shardwitness revoke" + atAuthority + "host web-held")
	signer.run("shardwitness purge" + atAuthority + "web-held --life 1 --from-epoch 2 --yes")
	signer.run(carry)
	operator.says("{ "+publish+" || test $? = 3; }", "is NOT CARRIED OUT")
	s.plantPast([]oldLife{{"web-other", []int{1}}}) // which restarts the servers, so that they rewrite their files

	server.run(askStep)
	signer.says(signStep+"--yes", "had forgotten the quiet hold case-1")
	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts web-held --yes")
	signer.run(carry)
	operator.run(publish)
	operator.run(awaitLevel)
	s.expectAges("web-held", "3 2 1")
}

// Promise 48.
func TestWithThreeServersDownASecondRoundOfExpiryErases(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer := s.on("server 3")[0], s.on("the authority")[0]
	s.plantPast([]oldLife{{"web-old", []int{120, 110, 95, 1}}})
	server.run(askStep)
	signer.run(signStep + "--by-servers-dates --yes")
	for _, away := range s.on("each server")[7:] {
		away.stop()
	}
	server.says("{ "+publishStep+"--timeout 3m || test $? = 3; }", "On 7 of ten servers, what has expired is hidden but not yet erased")
	s.expectAges("web-old", "95 1")

	server.run(askStep + " --only-erasing")
	signer.says(signStep+"--yes", "clears them to ERASE")
	server.says(publishStep+"--timeout 3m", "are now erasing")
	server.says(fails(askStep+" --only-erasing"), "no server that has answered is waiting")
}

// Promise 46. A clearance is signed, and then a hold that no server gets. Whoever publishes the clearance has that hold's file.
func TestAClearanceIsNotPublishedBesideALaterHold(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer := s.on("server 3")[0], s.on("the authority")[0]
	s.plantPast([]oldLife{{"web-old", []int{120, 110, 95, 1}}})
	server.run(askStep)
	signer.run(signStep + "--by-servers-dates --yes")
	away := s.on("each server")[9]
	away.stop()
	server.run(publishStep + "--timeout 3m || test $? = 3")
	server.run(askStep + " --only-erasing")
	signer.run(signStep + "--yes")

	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts web-old --yes")
	signer.run("cp /var/lib/shardwitness-authority/cluster.json /media/exchange/")
	server.says(fails(publishStep+"--cluster /media/exchange/cluster.json --timeout 3m"), "the clearance to erase was not published")
	server.says(askStep+" --only-erasing", "Erasing waits on 9 of ten servers")
}

// The release was published before the quiet hold was placed, so a later file has nothing to wait for.
func TestAPublishedReleaseHoldsBackNoRevocation(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	signer, operator := s.on("the authority")[0], s.on("the operator's machine")[0]
	const publish = "shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout "
	const carry = "cp /var/lib/shardwitness-authority/cluster.json /media/exchange/"
	s.plantPast([]oldLife{{"web-held", []int{1}}, {"web-other", []int{1}}})
	signer.run("shardwitness hold" + atAuthority + "old --hosts web-held --yes")
	signer.run("shardwitness release" + atAuthority + "old --yes")
	s.holdQuietly("web-held", 0)
	for _, server := range s.on("each server")[3:] {
		server.stop()
	}
	signer.run("shardwitness revoke" + atAuthority + "host web-other")
	signer.run(carry)
	operator.says(fails(publish+"10s"), "3 of ten servers have version")
}

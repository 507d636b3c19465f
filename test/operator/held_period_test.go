//go:build integration

package operator

import (
	"strings"
	"testing"
	"time"
)

func TestAPeriodOnHoldIsNotReportedAsExpired(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer, investigator := s.on("server 3")[0], s.on("the authority")[0], s.on("the investigator's machine")[0]
	daysAgo := func(days int) string { return time.Now().AddDate(0, 0, -days).Format(time.RFC3339) }
	s.plantPast([]oldLife{{"web-held", []int{120, 110, 100, 95, 1}}})
	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts web-held --yes --since " + daysAgo(105))
	signer.run("cp /var/lib/shardwitness-authority/cluster.json /media/exchange/")
	s.on("the operator's machine")[0].run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")
	server.run(askStep)
	signer.run(signStep + "--by-servers-dates --yes")
	server.run(publishStep + "--cluster /media/exchange/cluster.json")

	left := investigator.run(rebuild + "web-held || test $? = 4 -o $? = 5")
	if got := strings.Join(strings.Fields(left), " "); got != "110 100 95 1" {
		t.Fatalf("the cut has left the entries %q", got)
	}
	said := investigator.run(rebuild + "web-held --since " + daysAgo(101) + " --until " + daysAgo(99) + " 2>&1 || test $? = 4 -o $? = 5")
	if strings.Contains(said, "expired") {
		t.Errorf("nothing of the window was deleted, and the rebuild says:\n%s", said)
	}
}

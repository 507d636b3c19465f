//go:build integration

package operator

import (
	"strings"
	"testing"
)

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

	left := s.on("the investigator's machine")[0].run(rebuild + "web-held || test $? = 4 -o $? = 5")
	if got := strings.Join(strings.Fields(left), " "); got != "120 110 95 1" {
		t.Errorf("the held host has only the entries %q", got)
	}
}

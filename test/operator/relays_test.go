package operator

import (
	"net/http"
	"strings"
	"testing"
)

const relayHosts = "\nshardwitness_relay_hosts "

// No command of the guide runs on a host, and every post must be answered with "saved".
func TestRelaysAreAddedDrainedAndRevokedUnderLoad(t *testing.T) {
	t.Parallel()
	s, guide := deploy(t, 2), openGuide(t, "relays.md")
	hosts, relays := s.on("each host"), s.on("each relay")
	loads := []*load{startLoad(hosts[0]), startLoad(hosts[1])}
	step := func(until string) {
		t.Helper()
		s.follow(guide, until)
		for _, l := range loads {
			l.goesOn(t)
		}
	}
	expectStatus := func(want ...string) {
		t.Helper()
		const status = "shardwitness status --cluster /etc/shardwitness/cluster.json --identity ~/identity --timeout 1m"
		operator := s.on("the operator's machine")[0]
		// Under load the table may find some servers behind, and exit with 3. With --json that is no
		// failure, and a relay that is down must not be one either.
		operator.run(status + " --json")
		table := operator.run(status + " || test $? = 3")
		var got []string
		for line := range strings.Lines(table) {
			if fields := strings.Fields(line); strings.HasPrefix(line, "relay-") {
				got = append(got, fields[0]+" "+fields[3])
			}
		}
		if strings.Join(got, "; ") != strings.Join(want, "; ") {
			t.Errorf("want the relays %q:\n%s", want, table)
		}
	}

	step("Restarting a relay")
	for _, relay := range relays {
		relay.await(7411, "/readyz", http.StatusOK, "ready")
		relay.await(7411, "/metrics", http.StatusOK, relayHosts+"2\n") // as the main route of a host, or its spare
	}
	expectStatus("relay-a listening", "relay-b listening")

	step("Draining a relay")
	step("Revoking a relay")
	relays[0].await(7411, "/metrics", http.StatusOK, relayHosts+"0\n")
	relays[1].await(7411, "/metrics", http.StatusOK, relayHosts+"2\n")
	relays[0].stop()
	expectStatus("relay-a unreachable,", "relay-b listening")

	step("")
	relays[1].awaitFailure("no longer lists this relay")
	expectStatus("relay-a unreachable,")
	for _, l := range loads {
		l.goesOn(t)
		l.pause(t)
		l.host.stop()
		if got := s.on("the investigator's machine")[0].run(rebuild + l.host.name); got != l.saved.String() {
			t.Errorf("%s saved %d bytes, and %d others were rebuilt", l.host.name, l.saved.Len(), len(got))
		}
	}
}

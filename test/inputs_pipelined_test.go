//go:build integration

package test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
)

func pipelined(lines ...string) (requests string) {
	for _, line := range lines {
		requests += fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s\n", len(line)+1, line)
	}
	return requests
}

func TestAllRequestsOfAClientThatLeavesAreTakenOrNoted(t *testing.T) {
	t.Parallel()
	lines := formatted("line %d", 20)
	sendAndLeave := func(r *emitRig, network, address string) {
		must(r, r.send(network, address, pipelined(lines...)).Close())
		r.untilSaved(len(lines))
		r.stop()
		r.expectKinds(r.expect(lines...))
	}
	runOnHosts(t, map[string]func(*emitRig){
		"unix": func(r *emitRig) {
			r.start("--http", "unix://"+r.path("s"))
			sendAndLeave(r, "unix", r.path("s"))
		},
		"tcp": func(r *emitRig) {
			r.start("--http", ":0")
			sendAndLeave(r, "tcp", r.address("http http"))
		},
		"expecting-100": func(r *emitRig) {
			r.start("--http", ":0")
			address := r.address("http http")
			requests := strings.ReplaceAll(pipelined(lines...), "Host: h", "Expect: 100-continue\r\nHost: h")
			r.betweenTwoLooks(func() { must(r, r.send("tcp", address, requests).Close()) })
			r.untilSaved(len(lines))
			r.stop()
			r.expectKinds(r.expect(lines...))
		},
		"after-a-refusal": func(r *emitRig) {
			r.start("--http", ":0")
			address := r.address("http http")
			var c net.Conn
			r.betweenTwoLooks(func() {
				c = r.send("tcp", address, "GET / HTTP/1.1\r\nHost: h\r\n\r\n"+pipelined("behind"))
				must(r, c.(*net.TCPConn).CloseWrite())
			})
			// The answer ends with the connection, which is closed after the note.
			if answer, err := io.ReadAll(c); !strings.HasPrefix(string(answer), "HTTP/1.1 405 ") {
				r.Errorf("the answer is %q, and then %v", answer, err)
			}
			r.confirm("key", "last")
			r.stop()
			r.expectTroubles(r.expect("last"), "dropped at 1")
		},
	})
}

func TestTheFirstKeyAfterAReleaseThatKeptNoneIsNoted(t *testing.T) {
	r := oneHostRig(t)
	e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: r.c.File(), Identities: []string{r.c.Host(r.host)}})
	must(t, err)
	for _, ofRoster := range []string{"input ", "input http :0"} {
		must(t, e.Hosts()[0].SetPosition(ofRoster, []byte{1}))
	}
	_, err = e.Hosts()[0].Append([]byte("paid"))
	must(t, err)
	must(t, e.Close(t.Context()))

	for _, requests := range []string{"", "paid new", "paid newer"} {
		r.start("--http", ":0")
		for _, body := range strings.Fields(requests) {
			r.confirm("key", body)
		}
		r.stop()
	}
	r.expectTroubles(r.expect("paid", "paid", "new", "newer"), "dropped at 2")
}

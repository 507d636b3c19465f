package test

import (
	"net"
	"testing"
)

// A sender's kernel resets a connection when it gives up on what it could not deliver.
func TestASyslogConnectionThatIsResetIsNoted(t *testing.T) {
	t.Parallel()
	reset := func(r *emitRig, c net.Conn) {
		must(r, c.(*net.TCPConn).SetLinger(0))
		must(r, c.Close())
	}
	runOnHosts(t, map[string]func(*emitRig){
		"between-messages": func(r *emitRig) {
			r.start("--syslog", "tcp://:0")
			c := r.send("tcp", r.address("syslog tcp"), "a\n")
			r.untilSaved(1)
			reset(r, c)
			r.stop()
			r.expectTroubles(r.expect("a"), "dropped at 2")
		},
		"probed-and-closed": func(r *emitRig) {
			r.start("--syslog", "tcp://:0")
			reset(r, r.send("tcp", r.address("syslog tcp"), ""))
			must(r, r.send("tcp", r.address("syslog tcp"), "a\n").Close())
			r.untilSaved(1)
			r.stop()
			r.expectTroubles(r.expect("a"))
		},
	})
}

package test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// untilUnready waits until the monitoring shows one input, and no other, as not being read.
func (r *emitRig) untilUnready(input string) {
	r.Helper()
	r.until(input+" to be unready", func() bool {
		status, body := r.monitor("/readyz")
		return status == http.StatusServiceUnavailable && strings.Contains(body, input) && r.metric("inputs_unreadable") == 1
	})
}

func (r *emitRig) untilReady() {
	r.Helper()
	r.until("readiness", func() bool {
		status, _ := r.monitor("/readyz")
		return status == http.StatusOK && r.metric("inputs_unreadable") == 0
	})
}

func TestAnEmitterIsReadyOnlyWhileItsInputsAreRead(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"file": func(r *emitRig) {
			r.start("--follow", r.path("app.log"), "--relp", ":0")
			r.untilUnready("app.log")
			r.appendTo("app.log", "first\n")
			r.untilReady()
			r.stop()
		},
		"relp-port":    portIsTaken("--relp", "tcp", "", "1 syslog 5 first\n"),
		"http-port":    portIsTaken("--http", "tcp", "", "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 5\r\n\r\nfirst"),
		"tcp-port":     portIsTaken("--syslog", "tcp", "tcp://", "first\n"),
		"udp-port":     portIsTaken("--syslog", "udp", "udp://", "first"),
		"metrics-port": metricsPortIsTaken,
		"socket": func(r *emitRig) {
			dir, err := os.MkdirTemp("", "") // a socket's name has to be short
			must(r, err)
			defer os.RemoveAll(dir)
			r.start("--syslog", "unix://"+filepath.Join(dir, "log"))
			r.untilReady()
			must(r, os.Remove(filepath.Join(dir, "log")))
			r.untilUnready("syslog unix")
			r.stop()
		},
	})
}

// takePort uses a loopback address of its own, so that no other test gets the port once it is free.
func (r *emitRig) takePort(network string) (address string, holder io.Closer) {
	anyPort := fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), 1+rand.N(254))
	if network == "udp" {
		conn, err := net.ListenPacket(network, anyPort)
		must(r, err)
		return conn.LocalAddr().String(), conn
	}
	listener, err := net.Listen(network, anyPort)
	must(r, err)
	return listener.Addr().String(), listener
}

func portIsTaken(flag, network, scheme, request string) func(*emitRig) {
	return func(r *emitRig) {
		address, holder := r.takePort(network)
		defer holder.Close()
		r.start(flag, scheme+address)
		r.untilUnready(address)
		must(r, holder.Close())
		r.logged(`(listening at last)`)
		r.send(network, address, request)
		r.untilSaved(1)
		r.stop()
		r.expect("first")
		r.expectUnread(true)
	}
}

func metricsPortIsTaken(r *emitRig) {
	address, holder := r.takePort("tcp")
	defer holder.Close()
	r.appendTo("app.log", "first\n")
	r.start("--follow", r.path("app.log"), "--metrics", address)
	r.untilRebuilt("first")
	must(r, holder.Close())
	r.untilReady()
	r.stop()
}

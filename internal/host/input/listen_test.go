package input

import (
	"io"
	"net"
	"strings"
	"testing"
)

func TestAListenerHasOneNameWhetherOrNotItsPortIsFree(t *testing.T) {
	for _, scheme := range []string{"tcp://", "udp://"} {
		for _, host := range []string{"0.0.0.0", "localhost", "127.0.0.1"} {
			first, want, err := listenSyslog(scheme + host + ":0")
			if err != nil {
				t.Fatal(err)
			}
			port := want[strings.LastIndexByte(want, ':'):]
			if _, got, err := listenSyslog(scheme + host + port); !mayPass(err) || got != want {
				t.Errorf("%s is called %s while it is in use: %v", want, got, err)
			}
			first.(io.Closer).Close()
		}
	}
}

func TestAListenerIsOpenedAndNamedAsItWasTyped(t *testing.T) {
	for _, scheme := range []string{"tcp://", "udp://"} {
		for _, host := range []string{"0.0.0.0", "localhost"} {
			listener, name, err := listenSyslog(scheme + host + ":0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.(io.Closer).Close()
			if !strings.HasPrefix(name, scheme+host+":") {
				t.Errorf("%s%s is called %s", scheme, host, name)
			}
			var bound net.Addr
			switch l := listener.(type) {
			case streams:
				bound = l.Addr()
			case *udpSyslog:
				bound = l.LocalAddr()
			}
			if strings.HasPrefix(bound.String(), "[::]") {
				t.Errorf("%s%s takes IPv6 too", scheme, host)
			}
		}
	}
}

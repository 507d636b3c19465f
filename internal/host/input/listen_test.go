package input

import (
	"io"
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

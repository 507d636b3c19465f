package input

import (
	"context"
	"errors"
	"net"
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// listenSyslog takes each syslog message as an entry. Messages are not parsed,
// so RFC 5424, RFC 3164 and what is neither are all kept as they came.
func listenSyslog(url string) (adapter, string, error) {
	switch scheme, address, _ := strings.Cut(url, "://"); {
	case address == "":
	case scheme == "tcp":
		return listenStreams(address, serveSyslog)
	case scheme == "udp":
		return listenUDP(address)
	case scheme == "unix":
		return listenUnix(address)
	}
	return nil, "", errors.New("use tcp://ADDR, udp://ADDR or unix://PATH")
}

func serveSyslog(_ context.Context, c net.Conn, out *sink) {
	in := newScanner(c, 16<<10)
	out.drain(in, in.syslogMessage) // however a connection ends, the others go on
}

// syslogMessage returns the next message in either framing of RFC 6587. A count
// is believed only before a '<', or a stray line that begins with a number would
// swallow the messages after it.
func (s *scanner) syslogMessage() ([]byte, error) {
	length, end := s.number(0)
	if length == 0 || !s.has(end, ' ') || !s.has(end+1, '<') {
		return s.line()
	}
	frame := end + 1 + length
	if length > chain.MaxEntry {
		s.skip(frame)
		return nil, errTooLarge
	}
	if len(s.peek(frame)) < frame {
		return s.rest() // with its count, which shows that it is short
	}
	return s.take(frame)[end+1:], nil
}

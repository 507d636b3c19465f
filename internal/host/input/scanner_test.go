package input

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const refused = "(refused)"

var largest = strings.Repeat("x", chain.MaxEntry)

// A framing returns a scanner of r with a small buffer, and what yields its entries.
type framing func(r io.Reader) (in *scanner, next func() ([]byte, error))

func asLines(r io.Reader) (*scanner, func() ([]byte, error)) {
	in := newScanner(r, 16)
	return in, in.line
}

func asSyslog(r io.Reader) (*scanner, func() ([]byte, error)) {
	stream := newSyslogStream(r, 16, new(signs))
	return stream.in, stream.next
}

func asRELP(r io.Reader) (*scanner, func() ([]byte, error)) {
	in := newScanner(r, 16)
	return in, func() ([]byte, error) {
		f, err := in.relpFrame()
		entry := strconv.AppendInt(nil, int64(f.number), 10) // fmt allocates too much under the race detector
		entry = append(append(entry, '/'), f.command...)
		entry = append(append(entry, '/'), f.data...)
		return entry, err
	}
}

// scan collects the entries of r.
func scan(t *testing.T, r io.Reader, frame framing) (got []string) {
	scanEach(t, r, frame, func(entry []byte, isRefused bool) {
		if isRefused {
			got = append(got, refused)
		} else {
			got = append(got, string(entry))
		}
	})
	return got
}

// scanPacked is scan for fuzzers, which count what the test allocates too. A string for each empty
// line would be over their limit. Each entry follows its length plus one, and a refusal is a zero.
func scanPacked(t *testing.T, r io.Reader, frame framing) (got []byte) {
	scanEach(t, r, frame, func(entry []byte, isRefused bool) {
		if isRefused {
			got = append(got, 0)
		} else {
			got = binary.AppendUvarint(got, uint64(len(entry)+1))
			got = append(got, entry...)
		}
	})
	return got
}

// scanEach visits the entries of r, and checks that the scanner has kept none of them.
func scanEach(t *testing.T, r io.Reader, frame framing, visit func(entry []byte, isRefused bool)) {
	in, next := frame(r)
	for {
		entry, err := next()
		_, isRefused := errors.AsType[refusal](err)
		if err != nil && !isRefused {
			break
		}
		visit(entry, isRefused)
	}
	if len(bytes.Trim(in.buf[:in.start], "\x00"))+len(bytes.Trim(in.buf[in.stop:], "\x00")) > 0 {
		t.Errorf("bytes that were handed over are still in the buffer")
	}
}

type scanCase struct {
	name, input string
	want        []string
}

func testScanner(t *testing.T, frame framing, cases []scanCase) {
	for _, c := range cases {
		for _, shape := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.DataErrReader, iotest.OneByteReader} {
			if got := scan(t, shape(strings.NewReader(c.input)), frame); !slices.Equal(got, c.want) {
				t.Errorf("%s: got %.40q, want %.40q", c.name, got, c.want)
			}
			if len(c.input) > 1000 {
				break
			}
		}
	}
}

func TestLines(t *testing.T) {
	testScanner(t, asLines, []scanCase{
		{"nothing", "", nil},
		{"odd bytes", "a\r\n\n\x00\xff\nlast", []string{"a\r", "", "\x00\xff", "last"}},
		{"the largest", largest + "\n" + largest, []string{largest, largest}},
		{"one byte more", "a\n" + largest + "y\nb\n", []string{"a", refused, "b"}},
		{"far more", largest + largest + largest + "\nb", []string{refused, "b"}},
		{"oversize at the end", "a\n" + largest + "y", []string{"a", refused}},
	})
}

func TestBrokenStreamYieldsNoPartOfALine(t *testing.T) {
	r := io.MultiReader(strings.NewReader("whole\nhal"), iotest.ErrReader(errStopped))
	if got := scan(t, r, asLines); !slices.Equal(got, []string{"whole", refused}) {
		t.Errorf("got %q", got)
	}
}

func TestSyslogFraming(t *testing.T) {
	testScanner(t, asSyslog, []scanCase{
		{"lines among counts", "6 <2>b\nc<1>a\n4 <3>d<4>e\r\n", []string{"<2>b\nc", "<1>a", "<3>d", "<4>e\r"}},
		{"a count among lines", "<1>a\n999999999 <\n<2>b\n6 <3>c\nd\n", []string{"<1>a", "999999999 <", "<2>b", "6 <3>c", "d"}},
		{"a stray number", "404 not found\n7\n0 <\n<1>a\n", []string{"404 not found", "7", "0 <", "<1>a"}},
		{"a stray number among counts", "4 <0>z404 not found\n7\n0 <\n", []string{"<0>z", "404 not found", "7", "0 <"}},
		{"a count that is no count", "12345678901234567890 <1>a\n", []string{"12345678901234567890 <1>a"}},
		{"a short frame", "50 <1>a", []string{"50 <1>a"}},
		{"the largest", "1048576 <" + largest[1:], []string{"<" + largest[1:]}},
		{"counted JSON", `7 {"a":1}8 {"b":` + "\n2}", []string{`{"a":1}`, "{\"b\":\n2}"}},
		{"NULs", "<1>a\x00<2>b\x00<3>c\x00", []string{"<1>a", "<2>b", "<3>c"}},
		{"JSON and NULs", "{}\x00{}\x00", []string{"{}", "{}"}},
		{"NULs, and a first message of two lines", "<1>a\nb\x00<2>c\x00", []string{"<1>a", "b", "<2>c"}},
		{"NULs, and a first message with JSON and markup", "<1>a\n{\n<b>\x00<2>c\x00", []string{"<1>a", "{", "<b>", "<2>c"}},
		{"newlines and NULs", "<1>a\n\x00<2>b\n\x00", []string{"<1>a", "<2>b"}},
		{"a NUL in the first of some lines", "<1>a\x00b\n<2>c\n<3>d\n", []string{"<1>a", "b", "<2>c", "<3>d"}},
		{"a NUL in a later line", "<1>a\n<2>b\x00<3>c\n", []string{"<1>a", "<2>b\x00<3>c"}},
		{"a NUL in plain text", "a\x00b\n", []string{"a\x00b"}},
		{"oversize before a NUL", "<" + largest + "\x00<1>a\x00", []string{refused, "<1>a"}},
		{"oversize", "1048577 <" + largest + "<1>a\n", []string{refused, "<1>a"}},
	})
}

func TestRELPFraming(t *testing.T) {
	testScanner(t, asRELP, []scanCase{
		{"a session", "1 open 3 a=b\n2 syslog 3 a\nb\n3 syslog 0\n4 close 0 \n", []string{"1/open/a=b", "2/syslog/a\nb", "3/syslog/", "4/close/"}},
		{"oversize", "1 syslog 1048577 y" + largest + "\n2 close 0\n", []string{refused, "2/close/"}},
		{"a wrong length", "1 syslog 1 ab\n2 close 0\n", nil},
		{"cut short", "1 syslog 5 ab", nil},
		{"plain syslog", "<13>hello\n", nil},
	})
}

func TestRule(t *testing.T) {
	rule, err := ParseRule([]string{"auth", "kern.warning", "*.crit"})
	if err != nil {
		t.Fatal(err)
	}
	for entry, want := range map[string]bool{
		"<39>auth.debug": true, "<4>kern.warning": true, "<5>kern.notice": false, "<186>local7.crit": true, "<187>": false,
		"<999>": false, "<>": false, "<4": false, "4>": false, "": false,
	} {
		if rule.matchesSyslog([]byte(entry)) != want {
			t.Errorf("%q: want %v", entry, want)
		}
	}
	if !rule.matchesOTLP(21) || rule.matchesOTLP(17) || rule.matchesOTLP(0) {
		t.Error("*.crit should pick OpenTelemetry's FATAL, and not ERROR")
	}
	for _, bad := range []string{"oauth", "auth.loud", ""} {
		if _, err := ParseRule([]string{bad}); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestListenersDefaultToLoopback(t *testing.T) {
	for address, want := range map[string]string{"514": "127.0.0.1:514", ":514": "127.0.0.1:514", "0.0.0.0:514": "0.0.0.0:514", "[::]:514": "[::]:514"} {
		if got := Loopback(address); got != want {
			t.Errorf("%s became %s", address, got)
		}
	}
	for _, c := range []Config{{RELP: []string{""}}, {OTLP: []string{":"}}, {Syslog: []string{"udp://:"}}, {Syslog: []string{"udp://"}}} {
		if s, err := Open(c); err == nil {
			s.Close()
			t.Errorf("%+v was accepted", c)
		}
	}
}

// R25. A connection's messages share one timer.
func TestEachUnfinishedSyslogMessageHoldsTheInputBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := io.Pipe()
		defer to.Close()
		var s signs
		stream := newSyslogStream(from, 16, &s)
		for n, wait := range []time.Duration{2 * lookEvery, lookEvery / 2, 2 * lookEvery, 2 * lookEvery} {
			var reading sync.WaitGroup
			reading.Go(func() { stream.next() })
			io.WriteString(to, "<1>a")
			time.Sleep(wait)
			if isHeld := s.blocked.Load() == 1; isHeld != (wait > lookEvery) {
				t.Errorf("after %v of message %d, blocked is %d", wait, n, s.blocked.Load())
			}
			io.WriteString(to, "\n")
			reading.Wait()
			time.Sleep(2 * lookEvery)
			if got := s.blocked.Load(); got != 0 {
				t.Errorf("after message %d, blocked is %d", n, got)
			}
		}
	})
}

func FuzzLines(f *testing.F) {
	f.Add([]byte("a\r\n\nsomething longer than the buffer\nb"))
	f.Add(bytes.Repeat([]byte("\n"), 4096))
	fuzz.Run(f, func(t *testing.T, b []byte) {
		var lines []byte
		scanEach(t, iotest.HalfReader(bytes.NewReader(b)), asLines, func(entry []byte, isRefused bool) {
			if isRefused {
				entry = []byte(refused)
			}
			lines = append(lines, entry...)
			lines = append(lines, '\n')
		})
		got := strings.TrimSuffix(string(lines), "\n")
		if len(b) <= chain.MaxEntry && got != strings.TrimSuffix(string(b), "\n") {
			t.Errorf("got %q", got)
		}
	})
}

// fuzzFraming checks that how bytes are split over packets changes nothing.
func fuzzFraming(f *testing.F, seed string, frame framing) {
	f.Add([]byte(seed))
	for _, shortest := range []string{"\n", "a\n", "1 a", "0 ", "1 a 0\n"} {
		f.Add(bytes.Repeat([]byte(shortest), 4096))
	}
	fuzz.Run(f, func(t *testing.T, b []byte) {
		whole, dripped := scanPacked(t, bytes.NewReader(b), frame), scanPacked(t, iotest.OneByteReader(bytes.NewReader(b)), frame)
		if !bytes.Equal(whole, dripped) {
			t.Errorf("%q at once, %q byte by byte", whole, dripped)
		}
	})
}

func FuzzSyslog(f *testing.F) { fuzzFraming(f, "4 <0>z<1>a\n6 <2>b\nc9999999 <", asSyslog) }
func FuzzRELP(f *testing.F)   { fuzzFraming(f, "1 open 3 a=b\n2 syslog 1 a\n3 close 0\n", asRELP) }

func FuzzSmallDecoders(f *testing.F) {
	f.Add([]byte("<191>"))
	f.Add([]byte("AAEC\n"))
	f.Add(new(logFile).positionAt(place{}.after([]byte("line\n")), false).encode())
	rule, _ := ParseRule([]string{"*.err"})
	fuzz.Run(f, func(t *testing.T, b []byte) {
		rule.matchesSyslog(b)
		(&base64Lines{in: newScanner(bytes.NewReader(b), 16)}).next()
		if p, err := decodePosition(b); err == nil && !bytes.Equal(p.encode(), b) {
			t.Error("a position does not encode to what it was decoded from")
		}
	})
}

func BenchmarkLines(b *testing.B) {
	const lines = 10_000
	text := strings.Repeat(largest[:299]+"\n", lines)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		in := newScanner(strings.NewReader(text), 64<<10)
		for range lines {
			in.line()
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines), "ns/line")
}

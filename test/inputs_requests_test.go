//go:build integration

package test

import (
	"bufio"
	"io"
	"net/http"
	"testing"
)

func TestARequestWhoseBodyIsNotTakenIsRejectedAndCounted(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0", "--otlp", ":0")
	var refused int
	for _, c := range []struct {
		input, request  string
		status, refused int
	}{
		{"http", "GET / HTTP/1.1\r\nHost: h\r\n\r\n", 405, 0},
		{"http", "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 0\r\n\r\n", 200, 0},
		{"http", "POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n6\r\nsaved\n\r\n0\r\n\r\n", 200, 0},
		{"http", "POST / HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\nlost\n", 411, 1},
		{"http", "POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nlost\n\r\n0\r\n\r\n", 411, 1},
		{"http", "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 5\r\n\r\nlost\n", 405, 1},
		{"http", "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: five\r\n\r\nlost\n", 400, 1},
		{"otlp", "POST /logs HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n{}", 404, 1},
	} {
		conn := r.send("tcp", r.address(c.input+" http"), c.request)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(t, err)
		response.Body.Close()
		conn.Close()
		if response.StatusCode != c.status {
			t.Fatalf("%q gets %d, want %d", c.request, response.StatusCode, c.status)
		}
		refused += c.refused
		r.until("the count of refusals", func() bool { return r.metric("entries_refused_total") >= refused })
	}
	if counts := r.stop(); counts.Refused != refused {
		t.Errorf("%d are refused, want %d", counts.Refused, refused)
	}
	r.expect("saved")
}

func TestALaterRequestOfAConnectionThatIsNotValidIsCounted(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0")
	conn := r.send("tcp", r.address("http http"), "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 6\r\n\r\nsaved\n")
	answers := bufio.NewReader(conn)
	_, err := http.ReadResponse(answers, nil)
	must(t, err)
	_, err = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: five\r\n\r\nlost\n")
	must(t, err)
	_, err = io.ReadAll(answers)
	must(t, err)
	r.until("the count of refusals", func() bool { return r.metric("entries_refused_total") == 1 })
	r.stop()
	r.expect("saved")
}

func TestAProbeWithOptionsIsNoRefusal(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0")
	_, err := io.ReadAll(r.send("tcp", r.address("http http"), "OPTIONS * HTTP/1.0\r\n\r\n"))
	must(t, err)
	if counts := r.stop(); counts.Refused != 0 {
		t.Errorf("%d are refused", counts.Refused)
	}
}

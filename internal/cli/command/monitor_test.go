package command

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestTheMetricsPortHangsUpOnACrowdAndStillAnswers(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	m := &Monitor{Registry: prometheus.NewRegistry()}
	stop := m.serve(listener, slog.New(slog.DiscardHandler), func() error { return nil })
	defer stop()

	var crowd []net.Conn
	for range 4 * maxMonitorConnections {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
		conn.Read(make([]byte, 1))
		crowd = append(crowd, conn)
	}
	for i, conn := range crowd[:2*maxMonitorConnections] {
		conn.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.Copy(io.Discard, conn); err != nil {
			t.Fatalf("connection %d: %v", i, err)
		}
	}
	response, err := http.Get("http://" + listener.Addr().String() + "/metrics")
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("a scrape gets %v, %v", response, err)
	}
	response.Body.Close()
}

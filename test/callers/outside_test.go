package callers

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// The attackers are thousands of goroutines of the test's own process, where any other goroutine
// can wait for its turn for seconds. An honest question that was asked from there would miss its
// deadline, or the server's, through no fault of the server. So another process asks each one.

// urlToScrape is the variable that has the test's program print one page, and run no tests.
const urlToScrape = "SHARDWITNESS_TEST_SCRAPE"

func TestMain(m *testing.M) {
	url := os.Getenv(urlToScrape)
	if url == "" {
		os.Exit(m.Run())
	}
	response, err := http.Get(url)
	if err != nil {
		log.Fatal(err)
	}
	defer response.Body.Close()
	if _, err := io.Copy(os.Stdout, response.Body); err != nil {
		log.Fatal(err)
	}
}

// scrape returns the target's page of metrics. It asks once, on a new connection.
func (r *rig) scrape() string {
	r.Helper()
	self, err := os.Executable()
	r.must(err)
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	cmd := labtest.Command(ctx, self)
	cmd.Env = append(os.Environ(),
		urlToScrape+"=http://"+r.cluster.MetricsAddress(target)+"/metrics",
		"GORACE=atexit_sleep_ms=0") // or the race detector adds a second to each question
	var complaint strings.Builder
	cmd.Stderr = &complaint
	page, err := cmd.Output()
	if err != nil {
		r.Fatalf("asking for the metrics: %v: %s", err, complaint.String())
	}
	return string(page)
}

// waitReady returns once a server says that it is ready and behind in nothing. The stolen hosts
// leave epochs that nobody can repair, and those do not count.
func (r *rig) waitReady(server int) {
	r.Helper()
	cmd := labtest.Command(r.patient(), r.cluster.Programs.Swlab(), "wait", "--thief", r.cluster.Dir, fmt.Sprint(server))
	if output, err := cmd.CombinedOutput(); err != nil {
		r.Fatalf("waiting for server %d: %v: %s", server, err, output)
	}
}

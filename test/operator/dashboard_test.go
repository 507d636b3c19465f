//go:build integration

package operator

import (
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// startPrometheus runs the shipped configuration and rules, but with the site's machines, and a look every second.
func (s *site) startPrometheus() *machine {
	t, m := s.t, s.on("the investigator's machine")[0]
	config := strings.NewReplacer(": 15s", ": 1s", "watcher.example.net", "operator.example.net",
		"- alerts.yml", "- "+filepath.Join(m.root, "deploy/prometheus/alerts.yml")).Replace(readFile(t, repository, "deploy/prometheus/prometheus.yml"))
	config = m.localize(config)
	if unknown := regexp.MustCompile(`\S+\.example\.net`).FindString(config); unknown != "" {
		t.Fatalf("the site has no machine %s", unknown)
	}
	must(t, os.WriteFile(m.root+"/prometheus.yml", []byte(config), 0o600))
	cmd := labtest.Command(t.Context(), "prometheus", "--config.file", m.root+"/prometheus.yml",
		"--storage.tsdb.path", m.root+"/tsdb", "--web.listen-address", m.address+":9090")
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	must(t, eventually(func() error {
		conn, err := net.Dial("tcp", m.address+":9090")
		if err != nil {
			return err
		}
		return conn.Close()
	}))
	return m
}

// query fails unless Prometheus answers with a number.
func (m *machine) query(expression string) error {
	_, body := m.get(9090, "/api/v1/query?query="+url.QueryEscape(expression))
	var answer struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	if err := json.Unmarshal([]byte(body), &answer); err != nil || len(answer.Data.Result) == 0 || answer.Data.Result[0].Value[1] == "NaN" {
		return fmt.Errorf("%s gives %s", expression, body)
	}
	return nil
}

func TestEachQueryOfTheDashboardReturnsData(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.follow(openGuide(t, "deploy.md"), "10. Hosts that come and go")
	s.follow(openGuide(t, "relays.md"), "Restarting a relay")
	prometheus, host := s.startPrometheus(), s.on("each host")[0]

	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	must(t, json.Unmarshal([]byte(readFile(t, repository, "deploy/grafana/shardwitness.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		if len(panel.Targets) == 0 {
			t.Errorf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			must(t, eventually(func() error {
				host.post("entry") // a quantile of nothing is not a number
				return prometheus.query(target.Expr)
			}))
		}
	}
	// The guide gives both 365 days.
	for _, kind := range []string{"grant", "delegation"} {
		must(t, prometheus.query(`shardwitness_credential_expires_seconds{kind="`+kind+`"} / 86400 > 363 < 366`))
	}
}

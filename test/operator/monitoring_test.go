package operator

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func (m *machine) get(port int, path string) (status int, body string) {
	response, err := http.Get(fmt.Sprintf("http://%s:%d%s", m.address, port, path))
	must(m.site.t, err)
	defer response.Body.Close()
	b, err := io.ReadAll(response.Body)
	must(m.site.t, err)
	return response.StatusCode, string(b)
}

// await waits until a path gives the wanted status, with the wanted text in its body.
func (m *machine) await(port int, path string, want int, text string) {
	m.site.t.Helper()
	must(m.site.t, eventually(func() error {
		if status, body := m.get(port, path); status != want || !strings.Contains(body, text) {
			return fmt.Errorf("%s of %s gives %d, and should give %d with %q:\n%s", path, m.name, status, want, text, body)
		}
		return nil
	}))
}

// metricsOfAWatcher returns what watch exports while the hosts are quiet, and one has refused an entry.
func metricsOfAWatcher(m, host *machine) string {
	t := m.site.t
	cmd := labtest.Command(t.Context(), labtest.Programs(t).Shardwitness(), "watch", "--cluster", m.root+"/etc/shardwitness/cluster.json",
		"--identity", m.root+"/identity", "--quiet-after", "1ns", "--metrics", m.address+":7405")
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	_, err = out.Read(make([]byte, 1))
	must(t, err)
	m.await(7405, "/readyz", http.StatusOK, "ready")
	host.run("head -c 2000000 /dev/zero | tr '\\0' x | curl --silent --unix-socket /run/shardwitness-emitter/http http://localhost/ --data-binary @-")
	m.await(7405, "/metrics", http.StatusOK, `shardwitness_watch_host_event{event="trouble"`)
	_, metrics := m.get(7405, "/metrics")
	return regexp.MustCompile(`host=".*?",|,host=".*?"`).ReplaceAllString(metrics, "") // the alerts select no host
}

// metricsOfATail returns what tail exports once it hears the servers.
func metricsOfATail(m *machine) string {
	t := m.site.t
	cmd := labtest.Command(t.Context(), labtest.Programs(t).Shardwitness(), "tail", "--cluster", m.root+"/etc/shardwitness/cluster.json",
		"--identity", m.root+"/identity", "--metrics", m.address+":7406")
	must(t, cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	must(t, eventually(func() error {
		conn, err := net.Dial("tcp", m.address+":7406")
		if err != nil {
			return err
		}
		return conn.Close()
	}))
	m.await(7406, "/readyz", http.StatusOK, "ready")
	_, metrics := m.get(7406, "/metrics")
	return metrics
}

func TestEndpointsAndAlertsAgree(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	servers, host := s.on("each server"), s.on("each host")[0]
	server := servers[0]
	server.await(7401, "/readyz", http.StatusOK, "ready")
	server.await(7401, "/debug/pprof/", http.StatusNotFound, "")
	host.await(7402, "/readyz", http.StatusOK, "ready")

	_, ofServer := server.get(7401, "/metrics")
	_, ofHost := host.get(7402, "/metrics")
	s.follow(openGuide(t, "relays.md"), "Restarting a relay")
	relay := s.on("each relay")[0]
	relay.await(7411, "/readyz", http.StatusOK, "ready")
	_, ofRelay := relay.get(7411, "/metrics")
	metrics, alerts := ofServer+ofRelay+ofHost, readFile(t, repository, "deploy/prometheus/alerts.yml")
	if strings.Contains(metrics, "web-") {
		t.Errorf("a metric names a host:\n%s", metrics)
	}
	metrics += metricsOfAWatcher(s.on("the investigator's machine")[0], host)
	metrics += metricsOfATail(s.on("the investigator's machine")[0])
	for _, series := range regexp.MustCompile(`shardwitness_\w+(\{\w+=".*?\})?`).FindAllString(alerts, -1) {
		if !strings.Contains(metrics, "\n"+series+" ") && !strings.Contains(metrics, "\n"+series+"{") {
			t.Errorf("an alert reads %s, which no program exports", series)
		}
	}
	runbooks, tests := readFile(t, repository, "docs/runbooks.md"), readFile(t, repository, "deploy/prometheus/alerts_test.yml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(alerts, -1) {
		if !strings.Contains(runbooks, "`"+alert[1]+"`") || !strings.Contains(tests, "alertname: "+alert[1]+"\n") {
			t.Errorf("%s needs a line in the runbooks, and a test in which it fires", alert[1])
		}
	}

	// A server that starts with too few peers is alive, but not ready.
	for _, m := range servers[:5] {
		m.stop()
	}
	server.start("shardwitness-server")
	server.await(7401, "/healthz", http.StatusOK, "ok")
	server.await(7401, "/readyz", http.StatusServiceUnavailable, "starting")
	server.await(7401, "/metrics", http.StatusOK, `shardwitness_server_state{state="starting"} 1`)
	host.await(7402, "/readyz", http.StatusServiceUnavailable, "7 must acknowledge")
	relay.await(7411, "/readyz", http.StatusServiceUnavailable, "fewer than seven")
	for line := range strings.Lines(readFile(t, server.root, "log") + readFile(t, relay.root, "log") + readFile(t, host.root, "log")) {
		if !json.Valid([]byte(line)) {
			t.Errorf("a line of a log is not JSON: %s", line)
		}
	}
}

func TestEachAlertLinksToItsRunbook(t *testing.T) {
	t.Parallel()
	sections := map[string]string{}
	for section := range strings.SplitSeq(readFile(t, repository, "docs/runbooks.md"), "\n### ") {
		heading, text, _ := strings.Cut(section, "\n")
		sections[strings.ReplaceAll(strings.ToLower(heading), " ", "-")] = text
	}
	link := regexp.MustCompile(`runbook_url: https://\S+/docs/runbooks\.md#(\S+)`)
	for _, rule := range strings.Split(readFile(t, repository, "deploy/prometheus/alerts.yml"), "- alert: ")[1:] {
		name, _, _ := strings.Cut(rule, "\n")
		if anchor := link.FindStringSubmatch(rule); anchor == nil || !strings.Contains(sections[anchor[1]], "`"+name+"`") {
			t.Errorf("%s does not link to the section that has it", name)
		}
	}
}

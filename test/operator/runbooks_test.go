package operator

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
)

const (
	fleet   = 40000
	rebuild = "shardwitness rebuild --cluster /etc/shardwitness/cluster.json --identity ~/identity --format raw "
)

// deploy follows the deployment guide without a registrar or a watcher, for a fleet in which two hosts are real.
func deploy(t testing.TB, hosts int) *site {
	s, guide := newSite(t), openGuide(t, "deploy.md")
	s.follow(guide, delegateStep)
	var requests strings.Builder
	for i := range hosts - 2 {
		r := identity.Request{Role: identity.Host, Name: fmt.Sprint("idle-", i)}
		rand.Read(r.Link[:])
		rand.Read(r.Root[:])
		must(t, json.NewEncoder(&requests).Encode(r))
	}
	must(t, os.WriteFile(filepath.Join(s.dir, "exchange/hosts/fleet.json"), []byte(requests.String()), 0o600))
	s.enrollByTheAuthority(guide)
	guide.goTo("7. Start the emitters")
	s.follow(guide, "8. Enroll the hosts")
	if files, err := os.ReadDir(filepath.Join(s.dir, "exchange/enrollments")); len(files) != hosts {
		t.Fatalf("%d enrollments: %v", len(files), err)
	}
	return s
}

func (s *site) enrollByTheAuthority(deployment *guide) {
	deployment.goTo(lastStep)
	s.follow(deployment, "")
}

func TestDeploymentGuideAndRunbooksUnderLoad(t *testing.T) {
	t.Parallel()
	s, runbooks := deploy(t, fleet), openGuide(t, "runbooks.md")
	server, hosts, investigator := s.on("server 3")[0], s.on("each host"), s.on("the investigator's machine")[0]
	loads := []*load{startLoad(hosts[0]), startLoad(hosts[1])}
	step := func(until string) {
		t.Helper()
		s.follow(runbooks, until)
		for _, l := range loads {
			l.goesOn(t)
		}
	}

	step("Refill the new disk") // and expiry before it, which finds nothing old here
	server.run("rm -r /var/lib/shardwitness")
	step("Re-keying a server after a breach")
	s.rebuildThroughServer3(loads)

	step("Make new keys")
	server.run("mkdir ~/thief; mv /etc/shardwitness/{server,cluster.json} ~/thief; rm -r /var/lib/shardwitness")
	step("A host was taken over")
	server.isRefused("shardwitness status --cluster ~/thief/cluster.json --identity ~/thief/server --timeout 1m")
	// A restart opens an epoch whose key share only the new keys can open.
	loads[0].pause(t)
	hosts[0].stop()
	hosts[0].start("shardwitness-emitter")
	loads[0].resume()
	loads[0].goesOn(t)
	s.rebuildThroughServer3(loads)

	for i, l := range loads {
		l.pause(t)
		hosts[i].stop()
	}
	s.follow(runbooks, "The disks are full") // which TestTheRunbookForFullDisks follows
	hosts[1].isRefused("echo late | shardwitness emit --cluster /etc/shardwitness/cluster.json --identity /var/lib/shardwitness-emitter/identity")
	for _, l := range loads {
		if got := investigator.run(rebuild + l.host.name); got != l.saved.String() {
			t.Errorf("%s saved %d bytes, and %d others were rebuilt", l.host.name, l.saved.Len(), len(got))
		}
	}
}

func (m *machine) isRefused(command string) {
	if out := m.run("! " + command + " 2>&1"); !strings.Contains(out, "the servers refuse this identity") {
		m.site.t.Errorf("%s:\n%s", command, out)
	}
}

// rebuildThroughServer3 shows that its shares and key shares are all there: with
// six others off, nothing can be rebuilt without them.
func (s *site) rebuildThroughServer3(loads []*load) {
	t, servers := s.t, s.on("each server")
	for _, l := range loads {
		l.pause(t)
		l.host.stop() // which also waits for the three slowest servers
	}
	for _, m := range servers[4:] {
		m.powerOff()
	}
	for _, l := range loads {
		// Four servers cannot show that nothing is missing: the verdict is "incomplete".
		got := s.on("the investigator's machine")[0].run(rebuild + l.host.name + " || test $? = 3")
		if got != l.saved.String() {
			t.Fatalf("%s saved %d bytes, and four servers gave %d others", l.host.name, l.saved.Len(), len(got))
		}
	}
	for _, m := range servers[4:] {
		m.start("shardwitness-server")
	}
	s.on("the operator's machine")[0].run("shardwitness status --cluster /etc/shardwitness/cluster.json --identity ~/identity --wait 1h")
	for _, l := range loads {
		l.host.start("shardwitness-emitter")
		l.resume()
		l.goesOn(t)
	}
}

// A load posts entries to a host's emitter without a break. Each post must be
// answered with 200, which means saved.
type load struct {
	host   *machine
	saved  strings.Builder // to be read while paused
	posts  atomic.Int64
	paused atomic.Bool
	ended  chan error
}

func startLoad(host *machine) *load {
	l := &load{host: host, ended: make(chan error, 1)}
	fmt.Fprintln(&l.saved, "hello from", host.name)
	l.resume()
	return l
}

func (l *load) resume() {
	l.paused.Store(false)
	go func() {
		var err error
		for err == nil && !l.paused.Load() {
			err = l.post()
		}
		l.ended <- err
	}()
}

func (l *load) pause(t testing.TB) {
	l.paused.Store(true)
	must(t, <-l.ended)
}

func (l *load) post() error {
	var lines strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&lines, `{"post": %d, "line": %d, "text": %q}`+"\n", l.posts.Load(), i, strings.Repeat(rand.Text(), 1+i%20))
	}
	dial := func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", l.host.runtime+"/http")
	}
	client := http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true, DialContext: dial}}
	response, err := client.Post("http://localhost/", "application/x-ndjson", strings.NewReader(lines.String()))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s: %s", l.host.name, response.Status, body)
	}
	l.saved.WriteString(lines.String())
	l.posts.Add(1)
	return nil
}

// goesOn waits for posts that were both made and saved from now on.
func (l *load) goesOn(t testing.TB) {
	t.Helper()
	want := l.posts.Load() + 3
	must(t, eventually(func() error {
		if len(l.ended) > 0 {
			t.Fatal(<-l.ended)
		}
		if l.posts.Load() < want {
			return fmt.Errorf("%s no longer saves entries", l.host.name)
		}
		return nil
	}))
}

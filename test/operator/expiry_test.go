package operator

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

const (
	atAuthority = " --authority /var/lib/shardwitness-authority "
	onServer    = " --cluster /etc/shardwitness/cluster.json --identity /etc/shardwitness/server "
	askStep     = "shardwitness expire ask" + onServer + "--out /media/exchange/answers "
	signStep    = "shardwitness expire sign" + atAuthority + "/media/exchange/answers --out /media/exchange/cuts "
	publishStep = "shardwitness expire publish" + onServer + "/media/exchange/cuts "
	awaitLevel  = "shardwitness status --cluster /etc/shardwitness/cluster.json --identity ~/identity --wait 1h"

	// skipped stands for an epoch whose number the host has passed over.
	skipped = -1
)

// An oldLife has one epoch for each of its ages, in days. An epoch's one entry is its age.
type oldLife struct {
	host string
	ages []int
}

// plantPast gives a running site lives that began before it did. The real programs cannot be
// told the time, so it stops the servers and writes into their stores.
func (s *site) plantPast(lives []oldLife) {
	t, servers := s.t, s.on("each server")
	dir := filepath.Join(s.on("the authority")[0].root, "var/lib/shardwitness-authority")
	signer, err := authority.Open(dir)
	must(t, err)
	keys, err := identity.Load(dir)
	must(t, err)
	cluster, err := signer.Cluster()
	must(t, err)
	world := &fixture.World{Authority: keys.Link(), Cluster: cluster}

	var stores []*store.Store
	for i, m := range servers {
		m.stop()
		files, err := store.Open(filepath.Join(m.root, "var/lib/shardwitness/store"), store.Options{Owner: store.OwnerOf(cluster.ID(), i)})
		must(t, err)
		stores = append(stores, files)
	}
	requests := make([]identity.Request, len(lives))
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	const livesInACommit = 200
	for first := 0; first < len(lives); first += livesInACommit {
		writers.Go(func() (err error) {
			records := make([][]store.Record, len(stores))
			for i := first; i < min(first+livesInACommit, len(lives)); i++ {
				h := world.Enroll(lives[i].host, 1)
				requests[i] = identity.Request{Role: identity.Host, Name: lives[i].host, Link: trust.PublicKey(h.Key), Root: h.Enrollment.Root}
				sealPast(h, lives[i].ages, records)
			}
			for i, files := range stores {
				err = errors.Join(err, files.Append(records[i]))
			}
			return err
		})
	}
	must(t, writers.Wait())
	_, err = signer.Enroll(requests...)
	must(t, err)

	for i, m := range servers {
		must(t, stores[i].Close())
		m.start("shardwitness-server")
	}
	s.on("the operator's machine")[0].run(awaitLevel)
}

// sealPast adds a life's epochs to each server's records.
func sealPast(h *fixture.Host, ages []int, records [][]store.Record) {
	for _, age := range ages {
		if age == skipped {
			h.Tree.EraseThrough(h.Tree.Next())
			continue
		}
		h.Now = time.Now().AddDate(0, 0, -age).UnixMicro()
		checkpoint := h.Begin()
		batch := h.Batch(chain.Stop, fmt.Append(nil, age))
		for server := range records {
			opening := store.Record{Stream: h.Stream(), Epoch: checkpoint.Epoch, Received: h.Now, Checkpoint: checkpoint}
			share := store.Record{Stream: h.Stream(), Epoch: checkpoint.Epoch, Received: h.Now, Share: fixture.ShareOf(batch, server)}
			records[server] = append(records[server], opening, share)
		}
	}
}

// sightingsFolder is the authority's.
func (s *site) sightingsFolder() string {
	return filepath.Join(s.on("the authority")[0].root, "var/lib/shardwitness-authority", authority.SightingsFolder)
}

// forgetSightings makes the authority that of a cluster which is older than sightings are.
func (s *site) forgetSightings() {
	must(s.t, os.RemoveAll(s.sightingsFolder()))
	must(s.t, os.Remove(filepath.Join(s.sightingsFolder(), "..", authority.SightedFile)))
}

// ageSightings makes the authority's sightings older than the retention, as waiting would.
func (s *site) ageSightings() {
	names, err := filepath.Glob(filepath.Join(s.sightingsFolder(), "2*"))
	must(s.t, err)
	for _, name := range names {
		seen, err := expiry.ParseSighting([]byte(readFile(s.t, name)))
		must(s.t, err)
		seen.Taken = seen.Taken.AddDate(0, 0, -91)
		must(s.t, os.Remove(name))
		must(s.t, os.WriteFile(filepath.Join(s.sightingsFolder(), seen.Taken.Format("20060102T150405Z")), seen.Marshal(), 0o600))
	}
}

// says runs a command, whose output and messages must match each pattern.
func (m *machine) says(command string, patterns ...string) {
	m.site.t.Helper()
	out := m.run("exec 2>&1\n" + command)
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).MatchString(out) {
			m.site.t.Errorf("%s\ndoes not say %q:\n%s", command, pattern, out)
		}
	}
}

func fails(command string) string { return command + "&& exit 9; test $? = 1" }

func TestTheRunbookForExpiry(t *testing.T) {
	t.Parallel()
	s, runbooks := deploy(t, 2), openGuide(t, "runbooks.md")
	servers, server, signer := s.on("each server"), s.on("server 3")[0], s.on("the authority")[0]
	operator, investigator := s.on("the operator's machine")[0], s.on("the investigator's machine")[0]
	s.plantPast([]oldLife{
		{"web-busy", []int{120, 110, 95, 80, 1}},
		{"web-gone", []int{120, 110}},
		{"web-held", []int{120, 110, 95}},
		{"web-torn", []int{120, 115, skipped, 110, 95, 1}},
	})
	load := startLoad(s.on("each host")[0])
	wantOverdue := func(lives int) {
		t.Helper()
		for _, m := range servers {
			m.await(7401, "/metrics", http.StatusOK, fmt.Sprintf("\nshardwitness_server_lives_overdue %d\n", lives))
		}
	}
	wantLeft := func(host, ages string, findings ...string) {
		t.Helper()
		command := rebuild + host + " --report report.json || test $? = 4 -o $? = 5"
		if got := strings.Join(strings.Fields(investigator.run(command)), " "); got != ages {
			t.Errorf("%s has the entries %q, want %q", host, got, ages)
		}
		investigator.says("cat report.json", findings...)
	}
	wantOverdue(4)

	// Answers from before a hold do not count, whether or not the hold is published.
	server.run(askStep)
	signer.run("shardwitness revoke" + atAuthority + "host web-gone")
	signer.says("shardwitness hold"+atAuthority+"case-1 --hosts web-held --yes", "cannot undo a cut")
	signer.says(fails(signStep+"--yes "), "Server 9 is left out: it answers under another cluster file", "nothing was signed")
	signer.run("cp /var/lib/shardwitness-authority/cluster.json /media/exchange/")
	operator.run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")

	server.says(fails(askStep+"--date "+time.Now().AddDate(0, 0, -89).Format(time.RFC3339)+" "), "lies within the retention")
	server.run(askStep)

	// The servers' dates are old, but the authority has never seen these epochs before today.
	signer.says(signStep+"--yes", `^web-busy +1 +as before +no sighting`, "A sighting of .* is noted", "No life can be cut")
	signer.run("rm /media/exchange/cuts")
	s.ageSightings()
	signer.says(fails(signStep),
		`^web-gone +1 +nothing +revoked`,
		`^web-held +1 +as before +a legal hold`,
		`^web-torn +1 +epoch 2, entry 2 +.* is missing; revoke the life`,
		"DELETE, for good, .* from 3 lives", "nothing was signed.*--yes")
	signer.run("test ! -e /media/exchange/cuts")
	wantLeft("web-busy", "120 110 95 80 1")

	s.follow(runbooks, "Replacing a disk")
	wantLeft("web-busy", "95 80 1", `"expired",\s+"life": 1,\s+"first": 1,\s+"last": 2,`)
	wantLeft("web-gone", "", `"expired",\s+"life": 1,\s+"first": 1,\s+"last": 2,`)
	investigator.says("shardwitness hosts --cluster /etc/shardwitness/cluster.json --identity ~/identity", `^web-gone +1 +2 +- +expired`)
	wantLeft("web-held", "120 110 95")
	wantLeft("web-torn", "115 110 95 1")
	wantOverdue(1)
	signer.says(fails("shardwitness hold"+atAuthority+"case-2 --hosts web-busy "), "Cuts are signed up to")

	// Once a life is revoked, nothing more can be saved in its break.
	signer.run("shardwitness revoke" + atAuthority + "host web-torn")
	signer.run("cp /var/lib/shardwitness-authority/cluster.json /media/exchange/")
	operator.run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")

	// With four servers away nothing is cut. With three it is, and they learn of it when they return.
	load.pause(t)
	for _, m := range servers[6:] {
		m.powerOff()
	}
	server.says(fails(askStep), "Server 6 is left out", "fewer than seven")
	servers[6].start("shardwitness-server")
	must(t, eventually(func() error {
		server.run(askStep + "|| true")
		if out := signer.run(signStep + "--by-servers-dates --yes 2>&1 || true"); !strings.Contains(out, "has the cuts") {
			return errors.New(out)
		}
		return nil
	}))
	server.says(publishStep+"&& exit 9; test $? = 3", `7 of ten servers have the cuts of 1 life. The others \(7, 8, 9\)`)
	for _, m := range servers[7:] {
		m.start("shardwitness-server")
	}
	wantOverdue(0)
	wantLeft("web-torn", "95 1")

	load.resume()
	load.goesOn(t)
	load.pause(t)
	load.host.stop()
	if got := investigator.run(rebuild + load.host.name); got != load.saved.String() {
		t.Errorf("%s saved %d bytes, and %d others were rebuilt", load.host.name, load.saved.Len(), len(got))
	}
}

// An authority that has no sightings is of a cluster that is older than they are.
func TestAClusterWithoutSightingsGoesOnExpiring(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	server, signer, operator := s.on("server 3")[0], s.on("the authority")[0], s.on("the operator's machine")[0]
	s.forgetSightings()
	s.plantPast([]oldLife{{"web-old", []int{120, 110, 95, 80, 1}}, {"web-quiet", []int{120, 110, 95}}})
	signer.run("shardwitness hold" + atAuthority + "case-1 --hosts web-quiet --quiet --yes")
	expire := func(flags string, patterns ...string) {
		t.Helper()
		server.run(askStep + flags)
		signer.says(signStep+"--list --yes", patterns...)
	}
	expire("--date "+time.Now().AddDate(0, 0, -100).Format(time.RFC3339), "never had a sighting", `^web-old +1 +epoch 2,`, `^web-quiet +1 +as before +a quiet hold`)

	// The first sighting has no date, and covers nothing that comes later, however old that looks.
	s.plantPast([]oldLife{{"web-later", []int{120, 110, 95}}})
	signer.run("shardwitness release" + atAuthority + "case-1 --yes")
	expire("", `^web-old +1 +epoch 3,`, `^web-quiet +1 +epoch 3,`, `^web-later +1 +as before +no sighting`)

	// A weekly job with the operator's grant would never expire anything.
	ask := "shardwitness expire ask --cluster /etc/shardwitness/cluster.json --identity ~/identity --out answers "
	operator.says(fails(ask), "the grant covers no host")
	operator.run("test ! -e answers")
}

// BenchmarkExpiry times the three commands on ten real servers, for a fleet of which each
// host has two old epochs and a young one. Run it with -benchtime 1x.
func BenchmarkExpiry(b *testing.B) {
	s := deploy(b, 2)
	var lives []oldLife
	for i := range fleet {
		lives = append(lives, oldLife{fmt.Sprint("old-", i), []int{97, 91, 1}})
	}
	s.plantPast(lives)
	s.forgetSightings() // so that the first counts as old
	timed := func(unit string, m *machine, command string) {
		began := time.Now()
		m.says(command, fmt.Sprint(fleet, " lives"))
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	server := s.on("server 3")[0]
	timed("ask-s", server, askStep)

	// Three servers that take connections and say nothing are the worst case.
	for _, m := range s.on("each server")[7:] {
		must(b, m.service.Process.Signal(syscall.SIGSTOP))
	}
	timed("ask-of-seven-s", server, askStep)
	for _, m := range s.on("each server")[7:] {
		must(b, m.service.Process.Signal(syscall.SIGCONT))
	}
	timed("sign-s", s.on("the authority")[0], signStep+"--yes")
	timed("publish-s", server, publishStep)
}

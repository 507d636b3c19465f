package images

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// rekey replaces a stopped server's keys, and the cluster file.
func (r rig) rekey(server int) {
	a, err := authority.Open(r.c.Authority())
	must(r, err)
	id, err := identity.Load(r.c.Identity(server))
	must(r, err)
	request, err := id.Rekey()
	must(r, err)
	next, err := a.Rekey(server, request)
	must(r, err)
	must(r, os.WriteFile(r.c.File(), next.Marshal(), 0o600))
}

// keepsFile gives an image the present cluster file, as if its server had heard of that.
func (r rig) keepsFile(image string) {
	file, err := os.ReadFile(r.c.File())
	must(r, err)
	must(r, os.WriteFile(filepath.Join(dataOf(image), "cluster.json"), file, 0o600))
}

func TestImagesOpenAfterTheirServersWereRekeyed(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 100)
	atOnce, evidence := r.seize(), filepath.Join(t.TempDir(), "evidence")
	var inTurn, afterThree []string
	for _, n := range all {
		inTurn = append(inTurn, r.copyOf(atOnce[n]))
		r.keepsFile(inTurn[n])
		if n == 3 {
			for _, image := range atOnce[3:] {
				afterThree = append(afterThree, r.copyOf(image))
				r.keepsFile(afterThree[len(afterThree)-1])
			}
		}
		r.rekey(n)
	}

	for said, images := range map[string][]string{
		"servers [0 1 2 3 4 5 6 7 8 9]": atOnce,
		"servers [3 4 5 6 7 8 9]":       inTurn,
		"version 4 of the cluster file": slices.Concat(atOnce[:3], afterThree), // three with stolen keys bring back no older one
	} {
		out := r.read(images, "rebuild", "web-1", "--format", "raw", "--evidence", evidence)
		r.expect(out, 0, string(lines(1, 100)))
		r.expect(out, 0, said)
		r.expect(r.run("verify", evidence), 0, "has revoked the key")
	}
}

func TestNoRekeyingLetsImagesPassOverALaterPurge(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1", "db-1")}
	r.emit("web-1", 1, 10)
	r.emit("db-1", 1, 10)
	images := r.seize()
	for _, order := range [][]string{{"revoke", "host", "web-1"}, {"purge", "web-1", "--life", "1", "--from-epoch", "1"}} {
		r.expect(labtest.Run(t, nil, r.c.Programs.Shardwitness(), append(order, "--authority", r.c.Authority(), "--yes")...), 0, "")
	}
	for n := range 3 {
		r.rekey(n)
	}
	if got := r.rebuilt(images, "web-1"); got.Exit != 4 || got.Entries > 0 {
		t.Errorf("with three keys replaced, the images give: %s", got.Stderr)
	}
	r.rekey(3)
	purged := r.read(images, "rebuild", "web-1")
	r.expect(purged, 3, "has purged entries of web-1")
	knownbug.Expect(t, "images are read under their own cluster file, which lacks the later orders", func(t testing.TB) {
		if len(purged.Stdout) > 0 {
			t.Errorf("the images give purged entries:\n%s", purged.Stdout)
		}
	})
	r.expect(r.read(images, "search", "-e", "x"), 3, "has purged entries of web-1")
	r.expect(r.read(images, "rebuild", "db-1"), 0, "intact")
}

func TestImagesDenyNothingOfALaterPeriod(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	began := time.Now()
	r.emit("web-1", 1, 100)
	images := r.seize()
	at := func(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

	whole := r.read(images, "search", "-e", "x")
	_, said, _ := strings.Cut(lastLine(whole), "may lack all that was saved after ")
	if end, _ := time.Parse(time.RFC3339, said); whole.Exit != 0 || end.Before(began.Truncate(time.Second)) || end.After(time.Now()) {
		t.Errorf("exit %d: %s", whole.Exit, whole.Stderr)
	}
	r.expect(r.read(images, "search", "-e", "x", "--since", at(time.Now()), "--patience", "1s"), 3, "a later time is asked about")
	r.expect(r.read(images, "rebuild", "web-1", "--until", at(time.Now().Add(time.Hour)), "--patience", "1s"), 3, "does not testify")
}

func TestARepeatedRebuildOfAllGivesWhatWasSavedSince(t *testing.T) {
	t.Parallel()
	r, dir := rig{t, labtest.Up(t, "web-1", "db-1")}, t.TempDir()
	r.emit("web-1", 1, 10)
	r.emit("db-1", 1, 10)
	rebuildAll := func(out string, exit int, entries, kept, behind uint64, args ...string) {
		t.Helper()
		got := r.run("rebuild", append(args, "--identity", r.c.Investigator(), "--all", "--out", filepath.Join(dir, out))...)
		var summary struct {
			Entries uint64
			Kept    uint64 `json:"kept_from_before"`
			Behind  uint64 `json:"kept_and_behind"`
		}
		text, _ := os.ReadFile(filepath.Join(dir, out, "summary.json"))
		if json.Unmarshal(text, &summary); got.Exit != exit || fmt.Sprint(summary) != fmt.Sprintf("{%d %d %d}", entries, kept, behind) {
			t.Errorf("exit %d, with %+v: %s", got.Exit, summary, got.Stderr)
		}
	}
	began := time.Now()
	rebuildAll("all", 0, 20, 0, 0)
	rebuildAll("first", 0, 10, 0, 0, "--to", "5")
	r.emit("web-1", 11, 20)
	rebuildAll("all", 0, 30, 1, 0)
	rebuildAll("all", 0, 30, 2, 0)
	rebuildAll("first", 0, 10, 2, 0, "--to", "5")

	emit := labtest.Command(t.Context(), r.c.Programs.Shardwitness(), "emit", "--cluster", r.c.File(), "--identity", r.c.Host("web-1"))
	stdin, err := emit.StdinPipe()
	must(t, err)
	must(t, emit.Start())
	defer func() { emit.Process.Kill(); emit.Wait() }()
	save := func(line int) {
		stdin.Write(lines(line, line))
		for deadline := time.Now().Add(time.Minute); r.rebuilt(nil, "web-1").Entries < uint64(line) && time.Now().Before(deadline); {
			time.Sleep(100 * time.Millisecond)
		}
		r.awaitLevel()
	}
	// resumed leaves the folder as a kill would that came just before the summary.
	resumed := func() {
		must(t, os.WriteFile(filepath.Join(dir, "all/unfinished"), []byte(began.Format(time.RFC3339Nano)), 0o600))
	}
	save(21)
	resumed()
	rebuildAll("all", 5, 31, 1, 0)
	save(22)
	resumed()
	rebuildAll("all", 5, 31, 2, 1)
	rebuildAll("all", 5, 32, 1, 0)

	// Neither a stop nor a further run has to bring an entry.
	must(t, errors.Join(stdin.Close(), emit.Wait()))
	r.awaitLevel()
	rebuildAll("all", 0, 32, 1, 0)
	r.emit("db-1", 1, 0)
	rebuildAll("all", 0, 32, 1, 0)
	rebuildAll("all", 0, 32, 2, 0)
}

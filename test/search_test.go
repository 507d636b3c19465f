package test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

type searchRig struct {
	*testing.T
	*cluster.Cluster
}

type searchLine struct {
	Host, Message string
	Seq           int
	Datetime      time.Time
	Context       bool
	AfterStop     bool `json:"sealed_after_stop"`
}

type searchResult struct {
	labtest.Output
	search.Report
	lines []searchLine
}

func (r searchRig) emit(host string, lines ...string) {
	r.Helper()
	if out := labtest.Emit(r.T, r.Cluster, host, strings.NewReader(strings.Join(lines, "\n")+"\n")); out.Exit != 0 {
		r.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}
}

// start returns an emitter that runs until the test ends, and a function that has it save an entry.
func (r searchRig) start(host string) (save func(entry string)) {
	return r.startWithClock(host, time.Now)
}

func (r searchRig) startWithClock(host string, now func() time.Time) (save func(entry string)) {
	e, err := emitter.Open(r.Context(), emitter.Config{ClusterFile: r.File(), Identities: []string{r.Host(host)}, Now: now})
	must(r.T, err)
	r.Cleanup(func() { e.Close(r.Context()) })
	return func(entry string) {
		mark, err := e.Hosts()[0].Append([]byte(entry))
		must(r.T, err)
		_, err = e.Hosts()[0].Wait(r.Context(), mark)
		must(r.T, err)
	}
}

func (r searchRig) search(flags ...string) searchResult {
	r.Helper()
	return r.run(append([]string{"search", "--cluster", r.File(), "--identity", r.Investigator()}, flags...)...)
}

func (r searchRig) run(args ...string) (got searchResult) {
	r.Helper()
	report := filepath.Join(r.TempDir(), "report.json")
	got.Output = labtest.Run(r.T, nil, r.Programs.Shardwitness(), append(args, "--format=jsonl", "--report", report)...)
	for text := range bytes.Lines(got.Stdout) {
		var line searchLine
		must(r.T, json.Unmarshal(text, &line))
		got.lines = append(got.lines, line)
	}
	if text, err := os.ReadFile(report); err == nil {
		must(r.T, json.Unmarshal(text, &got.Report))
	}
	return got
}

// expect checks an exit code, the messages in their order, and each blind spot's host and kind.
func (r searchRig) expect(got searchResult, exit int, messages, spots string) {
	r.Helper()
	var gotMessages, gotSpots []string
	for _, line := range got.lines {
		gotMessages = append(gotMessages, line.Message+map[bool]string{true: " (late)"}[line.AfterStop])
	}
	for _, spot := range got.BlindSpots {
		gotSpots = append(gotSpots, spot.Host+" "+string(spot.Kind))
	}
	gotSpots = slices.Compact(gotSpots)
	if got.Exit != exit || strings.Join(gotMessages, ", ") != messages || strings.Join(gotSpots, ", ") != spots {
		r.Errorf("exit %d, hits %q, blind spots %q; want %d, %q, %q:\n%s", got.Exit, gotMessages, gotSpots, exit, messages, spots, got.Stderr)
	}
}

func stampNow() string { return time.Now().Format(time.RFC3339Nano) }

func TestSearchFindsWhatGrepFindsPastEveryKindOfLiar(t *testing.T) {
	t.Parallel()
	hosts := []string{"a", "b", "c"}
	r := searchRig{t, labtest.Up(t, hosts...)}
	random, dir := rand.New(rand.NewPCG(7, 7)), t.TempDir()
	for _, host := range hosts {
		var lines []string
		for range 3000 {
			line := fmt.Appendf(nil, "%s[%d]: from 10.0.%d.%d ", []string{"sshd", "SSHD", "su", "sudo"}[random.IntN(4)], random.IntN(999), random.IntN(4), random.IntN(256))
			for range random.IntN(200) {
				line = append(line, byte(14+random.IntN(242)))
			}
			lines = append(lines, string(line))
		}
		must(t, os.WriteFile(filepath.Join(dir, host), []byte(strings.Join(lines, "\n")+"\n"), 0o600))
		r.emit(host, lines...)
	}
	var indicators bytes.Buffer
	for range 3000 {
		fmt.Fprintf(&indicators, "10.%d.%d.%d\n", random.IntN(100), random.IntN(4), random.IntN(256))
	}
	must(t, os.WriteFile(filepath.Join(dir, "indicators"), indicators.Bytes(), 0o600))

	questions := [][]string{
		{"-e", "10.0.1.7"},
		{"-w", "-e", "10.0.1.7", "-e", "su"},
		{"-i", "-e", "sshd[12"},
		{"-e", "\xfe\xff", "-e", "~a"},
		{"-w", "-f", filepath.Join(dir, "indicators")},
		{"-E", "-e", `^su(do)?\[[0-9]{2}\]`, "-e", `zz$`},
		{"-C", "3", "-e", "[99"},
	}
	for i, how := range append([]string{""}, hostile.Hows...) {
		must(t, r.Stop(0, 4, 9))
		must(t, r.StartHostile(t.Context(), how, 0, 4, 9))
		question := questions[i%len(questions)]
		var want, got []string
		for _, host := range hosts {
			grep := append([]string{"LC_ALL=C", "grep", "-an", "--no-group-separator", filepath.Join(dir, host)}, question...)
			if !slices.Contains(question, "-E") {
				grep = append(grep, "-F")
			}
			for line := range bytes.Lines(labtest.Run(t, nil, "env", grep...).Stdout) {
				want = append(want, host+string(line[:bytes.IndexAny(line, ":-")+1]))
			}
		}
		result := r.search(question...)
		if !slices.IsSortedFunc(result.lines, func(a, b searchLine) int { return a.Datetime.Compare(b.Datetime) }) {
			t.Errorf("%q: the hits are not in the order of their times", question)
		}
		for _, line := range result.lines {
			got = append(got, fmt.Sprint(line.Host, line.Seq, map[bool]string{false: ":", true: "-"}[line.Context]))
		}
		if result.Exit != 0 || len(result.BlindSpots) > 0 || len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%q past liars that %s: exit %d, and %d lines for grep's %d: %s", question, how, result.Exit, len(got), len(want), result.Stderr)
		}
	}
}

func TestSearchNamesWhatItCouldNotSee(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "db-1", "WEB-1", "web-2")}
	r.emit("db-1", "x before")
	labtest.Emit(t, r.Cluster, "web-2", strings.NewReader("x one\n"+strings.Repeat("x", emitter.MaxEntry+1)))
	inTheStop := stampNow()
	r.emit("db-1", "x backlog")
	r.emit("WEB-1", "y", "x two")

	r.expect(r.search("-e", "x", "--hosts", "web-1"), 0, "x two", "")
	r.expect(r.search("z", "--hosts", "web-1"), 0, "", "")
	r.expect(r.search("--hosts", "web-?"), 5, "x one, y, x two", "web-2 refused")
	r.expect(r.search("--hosts", "web-1", "--source", "std*"), 0, "y, x two", "")
	r.expect(r.search("--hosts", "web-1", "--source", "follow *"), 5, "", "* open-end")
	r.expect(r.search("-e", "x", "--hosts", "db-1", "--until", inTheStop), 5, "x before, x backlog (late)", "db-1 stopped, db-1 open-end")

	inventory := filepath.Join(t.TempDir(), "inventory")
	must(t, os.WriteFile(inventory, []byte("# the web\r\nweb-1\r\nweb-3 # new\r\n"), 0o600))
	r.expect(r.search("-e", "two", "--hosts", "web-1,web-3", "--inventory", inventory), 5, "x two", "web-3 open-end")

	r.expect(r.search("-e", "x", "--hosts", "web-*,mail-*"), 1, "", "")
	r.expect(r.search("-E", "-e", "("), 2, "", "")
	r.expect(r.search("-e", "one\ntwo"), 2, "", "")
	r.expect(r.search("-e", "two\r"), 2, "", "")
	if got := r.search("--source", "std*", "--source", "folow *"); got.Exit != 5 || !bytes.Contains(got.Stderr, []byte(`has a source like "folow *"`)) {
		t.Errorf("a mistyped source passes unnoticed:\n%s", got.Stderr)
	}
	r.expect(r.search("-e", "x", "web-1"), 2, "", "")
	inAnHour := time.Now().UTC().Add(time.Hour).Format(time.DateTime)
	for _, args := range [][]string{{"search", "-e", "x"}, {"rebuild", "db-1"}, {"audit"}} {
		if out := runAsInvestigator(t, r.Cluster, append(args, "--since", inAnHour)...); out.Exit != 2 || !bytes.Contains(out.Stderr, []byte("in the future")) {
			t.Errorf("%s since a time in the future exits with %d: %s", args[0], out.Exit, out.Stderr)
		}
	}

	authority := "--authority=" + r.Authority()
	grant := labtest.Run(t, nil, r.Programs.Shardwitness(), "grant", authority, "--hosts=WEB-1", "--until=2099-01-01", filepath.Join(r.Investigator(), "request.json"))
	if out := labtest.Run(t, bytes.NewReader(grant.Stdout), r.Programs.Shardwitness(), "install", "--cluster", r.File(), "--identity", r.Investigator(), "-"); out.Exit != 0 {
		t.Fatalf("%s%s", grant.Stderr, out.Stderr)
	}
	r.expect(r.search("-e", "x", "--inventory", inventory), 3, "x two", "web-3 unavailable")

	must(t, r.Stop(0, 1, 2, 3))
	r.expect(r.search("-e", "x", "--patience=1s"), 3, "x two", "* unavailable, WEB-1 unavailable")
}

func TestSearchFindsWhatItsUserMeant(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "a")}
	const connect, request = "type=SOCKADDR saddr=020001BBCB0071420000000000000000", "GET /?c=wget%20evil.example"
	r.emit("a", connect, request, "from 203.0.114.66", "a,b")
	list := filepath.Join(t.TempDir(), "list.csv")
	must(t, os.WriteFile(list, []byte("\"203.0.113.0/24\",\r\nevil[.]example,\r\n"), 0o600))
	r.expect(r.search("-w", "-f", list), 0, connect+", "+request, "")

	must(t, os.WriteFile(list, []byte("x\n\na,b\n"), 0o600))
	if got := r.search("-f", list); got.Exit != 1 || !bytes.Contains(got.Stderr, []byte(`line 3, "a,b"`)) {
		t.Errorf("with two columns, the search exits with %d: %s", got.Exit, got.Stderr)
	}
	r.expect(r.search("-F", "-w", "-f", list), 0, "a,b", "")
}

func TestSearchSinceSomeTimeTellsAStoppedHostFromRunningOnes(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "a", "b", "stopped")}
	saveOnA, saveOnB := r.start("a"), r.start("b")
	saveOnA("y")
	saveOnB("y")
	afterBothBegan := stampNow()
	r.emit("stopped", "x stopped")
	afterAllBegan := stampNow()
	time.Sleep(3 * time.Second)
	saveOnA("x early")
	saveOnB("y")
	saveOnA("x just now")

	r.expect(r.search("-e", "x", "--since", "1h", "--hosts", "a,b"), 0, "x early, x just now", "a stopped, b stopped")
	r.expect(r.search("-e", "x", "--since", "1h"), 5, "x stopped, x early, x just now", "a stopped, b stopped, stopped stopped, stopped open-end")
	r.expect(r.search("-e", "x", "--since", afterBothBegan, "--hosts", "a,b"), 0, "x early, x just now", "")
	r.expect(r.search("-e", "x", "--since", afterAllBegan), 5, "x early, x just now", "stopped stopped, stopped open-end")
}

// Both have sealed the same. A search with hits does not wait for more, so it must claim of neither that it has run since.
func TestAHostThatWasJustKilledAndAnIdleOneGetTheSameAnswer(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "killed", "idle")}
	for _, host := range []string{"killed", "idle"} {
		cmd := labtest.Command(t.Context(), r.Programs.Shardwitness(), "emit", "--cluster", r.File(), "--identity", r.Host(host))
		lines, err := cmd.StdinPipe()
		must(t, err)
		must(t, cmd.Start())
		defer cmd.Wait()
		defer cmd.Process.Kill()
		for count := 1; count <= 2; count++ {
			_, err = fmt.Fprintln(lines, "y")
			must(t, err)
			for deadline := time.Now().Add(time.Minute); bytes.Count(labtest.Rebuild(t, r.Cluster, host).Stdout, []byte("\n")) < count; time.Sleep(50 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the emitter saved nothing")
				}
			}
			time.Sleep(2 * time.Second)
		}
		if host == "killed" {
			must(t, cmd.Process.Kill())
		}
		asked := time.Now()
		got := r.search("-e", "y", "--hosts", host, "--since", "1h")
		r.expect(got, 0, "y, y", host+" stopped") // it began inside the window
		if got.QuietestHost != host || !got.Until.Before(asked) || !bytes.Contains(got.Stderr, []byte("nothing shows whether it has run since")) {
			t.Errorf("the search of %s ends at %v: %s", host, got.Until, got.Stderr)
		}
	}
}

func TestAQuietHostHidesNoLossOfAnother(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "quiet", "wiped")}
	saveOnQuiet := r.start("quiet")
	e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: r.File(), Identities: []string{r.Host("wiped")}})
	must(t, err)
	defer e.Close(t.Context())
	log := e.Hosts()[0].Input("follow /var/log/auth.log")
	saveOnWiped := func(entry string) {
		mark, err := log.Append([]byte(entry))
		must(t, err)
		_, err = e.Hosts()[0].Wait(t.Context(), mark)
		must(t, err)
	}
	saveOnQuiet("y")
	saveOnWiped("y")
	since := stampNow()
	time.Sleep(2 * time.Second)
	saveOnQuiet("y")
	saveOnWiped("x")
	log.Report(emitter.SourceCut, 0)
	saveOnWiped("y")
	time.Sleep(2 * time.Second)
	saveOnWiped("y")

	got := r.search("-e", "x", "--since", since)
	r.expect(got, 5, "x", "wiped source")
	if len(got.lines) == 1 && !got.UntilByHost["wiped"].After(got.lines[0].Datetime) {
		t.Errorf("the hosts' windows end at %v, and the hit is of %v", got.UntilByHost, got.lines[0].Datetime)
	}
}

// The search chooses an end of its own, which the second entry passes. The third is back before it.
func TestSearchSinceSomeTimeGivesAllThatFollowsAFastClock(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "a")}
	var lead atomic.Int64
	now := func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	save := r.startWithClock("a", now)
	for i, ahead := range []time.Duration{0, 48 * time.Hour, 0, 5 * time.Second} {
		lead.Store(int64(ahead))
		save(fmt.Sprint("x ", i+1))
	}
	time.Sleep(time.Second) // the chosen end lies a second before the search

	got := r.search("-e", "x", "--since", "1h")
	var numbers []int
	for _, line := range got.lines {
		numbers = append(numbers, line.Seq)
	}
	if got.Exit == 0 || !slices.Equal(numbers, []int{1, 2, 3, 4}) || bytes.Contains(got.Stderr, []byte("not valid")) {
		t.Errorf("exit %d, with the entries %v:\n%s", got.Exit, numbers, got.Stderr)
	}
}

// The first entry is sealed before the window, and claims a time after the end that the search chooses.
func TestSearchSinceSomeTimeGivesWhatAFastClockHasDatedBeforeThat(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "a")}
	var lead atomic.Int64
	now := func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	lead.Store(int64(time.Hour))
	earlier, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: r.File(), Identities: []string{r.Host("a")}, Now: now})
	must(t, err)
	_, err = earlier.Hosts()[0].Append([]byte("x 1"))
	must(t, err)
	must(t, earlier.Close(t.Context()))

	lead.Store(0)
	save := r.startWithClock("a", now)
	save("x 2")
	time.Sleep(12 * time.Second) // so that the servers' dates show those two to be older than the window
	since := time.Now()
	time.Sleep(time.Second)
	for i, ahead := range []time.Duration{0, 48 * time.Hour, 0} {
		lead.Store(int64(ahead))
		save(fmt.Sprint("x ", i+3))
	}
	for range 3 { // The chosen end is the last moment that the host can prove.
		time.Sleep(3 * time.Second)
		save("y")
	}
	time.Sleep(time.Second) // the chosen end lies a second before the search

	got := r.search("-e", "x", "--since", since.Format(time.RFC3339Nano))
	var numbers []int
	for _, line := range got.lines {
		numbers = append(numbers, line.Seq)
	}
	if slices.Sort(numbers); got.Exit == 0 || !slices.Equal(numbers, []int{1, 3, 4, 5}) {
		t.Errorf("exit %d, with the entries %v:\n%s", got.Exit, numbers, got.Stderr)
	}
}

func TestSearchResumesAndItsSlicesMerge(t *testing.T) {
	t.Parallel()
	hosts := strings.Fields("a b c d e f")
	r := searchRig{t, labtest.Up(t, hosts...)}
	for _, host := range hosts {
		r.emit(host, "x "+host, "y")
	}
	const all = "x a, x b, x c, x d, x e, x f"
	first, second := filepath.Join(t.TempDir(), "0"), filepath.Join(t.TempDir(), "1")

	must(t, r.Stop(0, 1, 2, 3))
	if got := r.search("-e", "x", "--slice", "0/2", "--out", first, "--patience=1s"); got.Exit != 3 {
		t.Fatalf("with six servers: exit %d: %s", got.Exit, got.Stderr)
	}
	must(t, r.Up(t.Context()))
	half := r.search("-e", "x", "--slice", "0/2", "--out", first)
	if half.Exit != 0 || half.Kept != 0 || half.Hosts < 2 || half.Hosts == len(hosts) {
		t.Fatalf("exit %d, with %d hosts kept of %d: %s", half.Exit, half.Kept, half.Hosts, half.Stderr)
	}
	if got := r.run("merge-searches", first); got.Exit != 3 || !bytes.Equal(got.Stdout, half.Stdout) || !bytes.Contains(got.Stderr, []byte("missing: 1/2")) {
		t.Errorf("one slice of two: exit %d: %s", got.Exit, got.Stderr)
	}
	r.search("-e", "x", "--slice", "1/2", "--out", second)
	r.expect(r.run("merge-searches", second, first), 0, all, "")
	r.expect(r.run("merge-searches", first, first), 1, "", "")
	r.expect(r.search("-e", "y", "--slice", "0/2", "--out", first), 1, "", "")

	// A power cut has emptied one host's hits.
	hitFiles, err := filepath.Glob(filepath.Join(first, "hosts", "*.hits"))
	must(t, err)
	must(t, os.Truncate(hitFiles[0], 0))
	r.expect(r.run("merge-searches", second, first), 1, "", "")
	if got := r.search("-e", "x", "--slice", "0/2", "--out", first); got.Kept != half.Hosts-1 || !bytes.Equal(got.Stdout, half.Stdout) {
		t.Errorf("%d hosts of %d were kept: %s%s", got.Kept, half.Hosts, got.Stdout, got.Stderr)
	}
	r.expect(r.run("merge-searches", second, first), 0, all, "")

	var estimate search.Estimate
	out := labtest.Run(t, nil, "env", "SHARDWITNESS_CLUSTER="+r.File(), "SHARDWITNESS_IDENTITY="+r.Investigator(), r.Programs.Shardwitness(), "search", "--estimate")
	if err := json.Unmarshal(out.Stdout, &estimate); err != nil || estimate.Hosts != 6 || estimate.Entries != 12 || estimate.Epochs < 6 {
		t.Errorf("the estimate is %s: %s", out.Stdout, out.Stderr)
	}
}

func TestTheSearchesOfSeveralClustersMerge(t *testing.T) {
	t.Parallel()
	east, west := searchRig{t, labtest.Up(t, "a", "moved")}, searchRig{t, labtest.Up(t, "b", "moved")}
	east.emit("moved", "x before")
	west.emit("b", "x b")
	east.emit("a", "x a")
	west.emit("moved", "x after")
	eastDir, westDir, otherDir := t.TempDir(), t.TempDir(), t.TempDir()
	inventory := filepath.Join(t.TempDir(), "hosts")
	must(t, os.WriteFile(inventory, []byte("b\nmoved\n"), 0o600))
	east.search("-e", "x", "--out", eastDir)
	west.search("-e", "x", "--out", westDir, "--inventory", inventory)
	west.search("-e", "y", "--out", otherDir)
	merge := func(dirs ...string) searchResult {
		return east.run(append([]string{"merge-searches", "--cluster", east.File(), "--cluster", west.File()}, dirs...)...)
	}

	both := merge(westDir, eastDir)
	east.expect(both, 0, "x before, x b, x a, x after", "")
	for _, line := range both.lines {
		if both.HitsByHost[line.Host] != 1 {
			t.Errorf("a hit is of %s, and the report has %v", line.Host, both.HitsByHost)
		}
	}
	westName := strings.TrimPrefix(both.lines[1].Host, "b@")
	one := merge(eastDir)
	east.expect(one, 3, "x before, x a", "* unavailable")
	if !bytes.Contains(one.Stderr, []byte("cluster "+westName+" is missing")) {
		t.Errorf("without %s it says: %s", westName, one.Stderr)
	}
	east.expect(merge(eastDir, otherDir), 1, "", "")
	east.expect(merge(eastDir, westDir, westDir), 1, "", "")
	east.expect(east.run("merge-searches", eastDir, westDir), 1, "", "")
	east.expect(east.run("merge-searches", "--cluster", east.File(), eastDir, westDir), 1, "", "")
	east.expect(east.run("merge-searches", "--cluster", east.File(), "--cluster", east.File(), eastDir), 1, "", "")
}

func TestARepeatedSearchFindsWhatWasSavedSince(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "a", "b")}
	r.emit("a", "y")
	r.emit("b", "x b")
	dir := t.TempDir()
	r.expect(r.search("-e", "x", "--out", dir), 0, "x b", "")
	r.emit("a", "x a")
	again := r.search("-e", "x", "--out", dir)
	r.expect(again, 0, "x b, x a (late)", "a stopped")
	if merged := r.run("merge-searches", dir); again.Kept != 1 || merged.Kept != 1 {
		t.Errorf("the search has kept %d hosts, and its folder says %d", again.Kept, merged.Kept)
	}
}

func TestAKilledSearchLeavesNoHitInClear(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "a")}
	r.emit("a", slices.Repeat([]string{strings.Repeat("secret ", 150)}, 5000)...)
	dir := t.TempDir()
	cmd := exec.Command(r.Programs.Shardwitness(), "search", "--cluster", r.File(), "--identity", r.Investigator(), "-e", "secret")
	cmd.Env = append(os.Environ(), "TMPDIR="+dir)
	hits, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	_, err = hits.Read(make([]byte, 1)) // the rest is more than a pipe takes
	must(t, cmp.Or(err, cmd.Process.Kill()))
	cmd.Wait()

	size := 0
	must(t, filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error {
		text, _ := os.ReadFile(path)
		size += len(text)
		if bytes.Contains(text, []byte("secret")) {
			t.Errorf("%s has a hit or the pattern", path)
		}
		return err
	}))
	if size == 0 {
		t.Error("the search had ended before it was killed")
	}
}

func TestARebuildOfAllSinceSomeAgeIsResumedByTheSameCommand(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "a")}
	r.emit("a", "x")
	dir := t.TempDir()
	for _, step := range []struct {
		since string
		exit  int
		said  string
	}{{"1d", 0, "1 entries proven"}, {"1d", 0, "this folder's first run"}, {"2d", 1, "was begun with another"}} {
		out := runAsInvestigator(t, r.Cluster, "rebuild", "--all", "--out", dir, "--since", step.since)
		if out.Exit != step.exit || !bytes.Contains(out.Stderr, []byte(step.said)) {
			t.Errorf("%+v: exit %d: %s", step, out.Exit, out.Stderr)
		}
		time.Sleep(time.Second) // so that the age gives another time
	}
}

func TestSearchTakesTheLongestNameOfAHost(t *testing.T) {
	t.Parallel()
	host := strings.Repeat("h", trust.MaxName)
	r := searchRig{t, labtest.Up(t, host)}
	r.emit(host, "x")
	r.expect(r.search("-e", "x"), 0, "x", "")
}

func TestEveryCommandThatReadsHostsTakesGlobs(t *testing.T) {
	t.Parallel()
	hosts := []string{"WEB-1", "db-1", "mail-1", "web-2"}
	r := searchRig{t, labtest.Up(t, hosts...)}
	for _, host := range hosts {
		r.emit(host, "of "+host)
	}
	expect := func(exit int, want string, args ...string) {
		t.Helper()
		out := runAsInvestigator(t, r.Cluster, args...)
		said := string(out.Stdout) + string(out.Stderr)
		if out.Exit != exit || !strings.Contains(said, want) || strings.Contains(said, "mail-1") {
			t.Errorf("%q exits with %d, and should with %d and %q:\n%s", args, out.Exit, exit, want, said)
		}
	}
	dir := t.TempDir()
	expect(0, "3 hosts intact", "rebuild", "web-*", "db-1", "web-2", "--out", dir)
	if written, _ := filepath.Glob(filepath.Join(dir, "hosts", "[Wdw]*", "entries.jsonl")); len(written) != 3 {
		t.Errorf("the folder has %q", written)
	}
	expect(0, "of db-1", "rebuild", "db-?")
	expect(2, "WEB-1, web-2", "rebuild", "web-*")
	expect(2, "one host", "rebuild", "web-*", "--life", "1", "--out", t.TempDir())
	expect(0, "2 hosts unbroken", "audit", "web-*")
	expect(0, "WEB-1", "hosts", "web-*")
	for _, args := range [][]string{{"rebuild"}, {"rebuild", "db-1", "--out", dir}, {"audit", "web-*"}, {"hosts"}} {
		expect(1, `"wbe-*" matches no host`, append(args, "wbe-*")...)
	}
	must(t, r.Stop(0, 1, 2, 3))
	expect(3, "some may be missing", "audit", "wbe-*", "--patience=1s")
	expect(3, "some may be missing", "rebuild", "db-*", "--patience=1s")
}

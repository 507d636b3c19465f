package emitter_test

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

const victimOf = "SHARDWITNESS_TEST_VICTIM"

func TestMain(m *testing.M) {
	if args := filepath.SplitList(os.Getenv(victimOf)); len(args) > 0 {
		log.Fatal(victim(args[0], args[1], args[2:]))
	}
	os.Exit(m.Run())
}

// victim writes until it is killed, and prints each number that it learns. Each
// entry names its run, so a number that is used twice shows.
func victim(run, cluster string, identities []string) error {
	e, err := emitter.Open(context.Background(), emitter.Config{ClusterFile: cluster, Identities: identities,
		Buffer: 256 << 10, Linger: 2 * time.Millisecond,
		OnSaved: func(s emitter.Saved) {
			if s.Count > 0 && s.First >= s.Host.FirstSeq() {
				fmt.Println(s.Host.Name(), s.First, s.Count)
			}
		}})
	for n := 1; err == nil; n++ {
		for _, h := range e.Hosts() {
			count, _ := strconv.Atoi(string(h.Position("counter")))
			if n == 1 && uint64(count)+1 != h.FirstSeq() {
				return fmt.Errorf("%s resumes after entry %d with number %d", h.Name(), count, h.FirstSeq())
			}
			position := fmt.Append(nil, h.FirstSeq()-1+uint64(n))
			if _, err = h.AppendAt(context.Background(), fmt.Appendf(nil, "%s %s %900s", run, position, ""), "counter", position); n%40 == 0 {
				h.Turn()
			}
		}
		time.Sleep(100 * time.Microsecond)
	}
	return err
}

// P1 and R6, with real processes, a real disk and kill -9.
func TestKillsLoseNothingSavedAndReuseNoNumber(t *testing.T) {
	t.Parallel()
	w := labtest.Up(t, "a", "b")
	savedBy := map[string]map[uint64]string{"a": {}, "b": {}}
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for run := range 24 {
		cmd := labtest.Command(t.Context(), os.Args[0])
		cmd.Env = append(os.Environ(), victimOf+"="+strings.Join([]string{fmt.Sprint(run), w.File(), w.Host("a"), w.Host("b")}, ":"))
		cmd.Stderr = os.Stderr
		out := bufio.NewScanner(must(cmd.StdoutPipe())(t))
		check(t, cmd.Start())
		// A third are killed while they start, and the others some time after a save.
		kill, early := time.Duration(random.Int64N(int64(100*time.Millisecond))), run%3 == 1
		timer := time.AfterFunc(map[bool]time.Duration{true: kill, false: patience}[early], func() { cmd.Process.Kill() })
		for ; out.Scan(); early = true {
			if !early {
				timer.Reset(kill)
			}
			var host string
			var first, count uint64
			must(fmt.Sscan(out.Text(), &host, &first, &count))(t)
			for seq := first; seq < first+count; seq++ {
				if other, twice := savedBy[host][seq]; twice {
					t.Fatalf("runs %s and %d both saved number %d of %s", other, run, seq, host)
				}
				savedBy[host][seq] = fmt.Sprint(run)
			}
		}
		if err := cmd.Wait(); cmd.ProcessState.Exited() || !early {
			t.Fatalf("run %d saved nothing, or ended by itself: %v", run, err)
		}
	}
	real := &world{Cluster: w, t: t, ctx: t.Context()}
	check(t, real.open(real.config("a", "b")).Close(t.Context()))
	for host, saved := range savedBy {
		got, report := real.rebuild(host)
		if report.Verdict != rebuild.Open {
			t.Errorf("%s is %s: %+v", host, report.Verdict, report.Findings)
		}
		for seq, run := range saved {
			if seq > uint64(len(got)) || !strings.HasPrefix(string(got[seq-1]), fmt.Sprint(run, " ", seq, " ")) {
				t.Fatalf("number %d of %s, which run %s saved, is lost or changed", seq, host, run)
			}
		}
	}
}

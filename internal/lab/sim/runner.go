package sim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
)

// A Runner plays many schedules, each in a process of its own. A schedule then
// inherits nothing from the one before, not even the contents of a pool, and a
// panic or a hang in the product is one failure with a seed like any other.
type Runner struct {
	// Command returns the program and the arguments that play one seed. It must write
	// the story to standard error, and a Report as the first line of standard output.
	Command func(seed uint64) []string
	Exact   bool // that program has the runtime that repeats
	Workers int
	// Patience is the processor time that one schedule may take, and the real time for which it may take none.
	Patience time.Duration
}

// A Report is how one schedule went.
type Report struct {
	Result
	Violation *Violation `json:"violation,omitempty"`

	Seed  uint64 `json:"-"`
	Story string `json:"-"` // kept only for a failure
}

// The rules that a schedule breaks if it does not come to its end.
const (
	crashRule = "crash"
	hangRule  = "hang"
)

// Play runs one schedule, and copies its story to story as it goes.
func (r *Runner) Play(ctx context.Context, seed uint64, story io.Writer) Report {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := r.Command(seed)
	child := exec.CommandContext(ctx, command[0], command[1:]...)
	child.Env = append(os.Environ(), r.environment()...)
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGQUIT) } // it then shows its goroutines
	child.WaitDelay = 10 * time.Second
	var output, told bytes.Buffer
	child.Stdout, child.Stderr = &output, io.MultiWriter(&told, story)
	err := child.Start()
	if err == nil {
		go r.watchForHang(ctx, child.Process.Pid, cancel)
		err = child.Wait()
	}

	report := Report{Seed: seed}
	hasReported := json.NewDecoder(bytes.NewReader(output.Bytes())).Decode(&report) == nil
	switch {
	case report.Violation != nil:
	case hasReported && err == nil:
		return report
	case ctx.Err() != nil && r.hasUsedItsTime(child.ProcessState):
		detail := fmt.Sprintf("it took over %v of processor time: the times in its story show whether its clock still ran", r.Patience)
		report.Violation = &Violation{Rule: hangRule, Detail: detail}
	case ctx.Err() != nil || strings.Contains(told.String(), "all goroutines are asleep"):
		report.Violation = &Violation{Rule: hangRule, Detail: "the clock stood still: a goroutine may wait for a sync.Mutex whose holder sleeps"}
	default:
		report.Violation = &Violation{Rule: crashRule, Detail: fmt.Sprintf("%v: %s", err, firstComplaint(told.String()+output.String()))}
	}
	report.Story = told.String()
	if report.Violation.Rule == crashRule {
		report.Story += output.String()
	}
	return report
}

func (r *Runner) hasUsedItsTime(ended *os.ProcessState) bool {
	return ended != nil && ended.UserTime()+ended.SystemTime() > r.Patience
}

// watchForHang calls giveUp if a schedule's process spins or sleeps for too long. Real time
// alone would not tell, since a busy machine can keep a sound schedule waiting for minutes.
func (r *Runner) watchForHang(ctx context.Context, pid int, giveUp func()) {
	var watch hangWatch
	began := time.Now()
	for cluster.Sleep(ctx, r.Patience/looksInPatience) == nil {
		if watch.isHung(cluster.ProcessorTime(pid), r.Patience, waitsForTheMachine(threadStates(pid), time.Since(began))) {
			giveUp()
		}
	}
}

// threadStates returns the kernel's letter for each thread of a process.
func threadStates(pid int) (states string) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // the pattern is sound
	for _, path := range threads {
		status, _ := os.ReadFile(path) // a thread that has ended has no state
		if _, rest, _ := strings.Cut(string(status), "State:\t"); rest != "" {
			states += rest[:1]
		}
	}
	return states
}

// waitsForTheMachine reports whether a thread of a process wants a core, which it is sure to get. A wait for the disk
// may never end, so it counts only while the process is young. That matters only to a very short patience.
func waitsForTheMachine(states string, age time.Duration) bool {
	return strings.Contains(states, "R") || strings.Contains(states, "D") && age < time.Minute
}

const (
	looksInPatience = 10
	// A process that gets less than one part in so many of a core is asleep. Go's runtime never takes nothing.
	asleepBelow = 200
)

// A hangWatch has the processor time that a process had used at each look so far.
type hangWatch struct{ used []time.Duration }

func (w *hangWatch) isHung(used, patience time.Duration, isStarved bool) bool {
	w.used = append(w.used, used)
	if used > patience {
		return true
	}
	if isStarved || len(w.used) <= looksInPatience {
		return false
	}
	usedLately := used - w.used[len(w.used)-1-looksInPatience]
	return usedLately < patience/asleepBelow
}

func (r *Runner) environment() []string {
	// A third of a schedule's time goes into TLS handshakes, and ML-KEM adds to that.
	common := []string{"GOMAXPROCS=1", "GOTRACEBACK=all", "GODEBUG=tlsmlkem=0"}
	if !r.Exact {
		return common
	}
	// With one thread, and no collector that starts by itself, nothing but the program
	// decides which goroutine runs next. The limit is far above what a schedule needs,
	// and is there for one that spins.
	return append(common, "GOGC=off", "GOMEMLIMIT=2GiB")
}

// firstComplaint finds the line with which the runtime gave up.
func firstComplaint(output string) string {
	for line := range strings.Lines(output) {
		for _, start := range []string{"panic:", "fatal error:", "WARNING: DATA RACE"} {
			if strings.HasPrefix(line, start) {
				return strings.TrimSpace(line)
			}
		}
	}
	return "see its story"
}

// PlayAll runs the schedules from first to last. It calls each with their reports,
// in the order of the seeds, until that returns false.
func (r *Runner) PlayAll(first, last uint64, each func(Report) (goOn bool)) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers errgroup.Group
	workers.SetLimit(r.Workers)
	// Workers may run well ahead of a slow schedule, whose report has to come first.
	pending := make(chan chan Report, 64*r.Workers)
	go func() {
		defer close(pending)
		for seed := first; seed <= last && ctx.Err() == nil; seed++ {
			report := make(chan Report, 1)
			pending <- report
			workers.Go(func() error {
				report <- r.Play(ctx, seed, io.Discard)
				return nil
			})
		}
	}()
	for report := range pending {
		if got := <-report; ctx.Err() == nil && !each(got) {
			cancel()
		}
	}
	cancel()
}

// A Summary adds up the reports of many schedules.
type Summary struct {
	Schedules, Failed int
	Faults, Seen      map[string]int
	traces            [sha256.Size]byte
}

// Add takes the next report. The trace depends on their order.
func (s *Summary) Add(report Report) {
	if s.Schedules == 0 {
		s.Faults, s.Seen = map[string]int{}, map[string]int{}
	}
	s.Schedules++
	if report.Violation != nil {
		s.Failed++
	}
	for kind, times := range report.Faults {
		s.Faults[kind] += times
	}
	for what, times := range report.Seen {
		s.Seen[what] += times
	}
	s.traces = sha256.Sum256(fmt.Appendf(s.traces[:], "%d %s", report.Seed, report.Trace))
}

// Coverage says how often each fault struck, and each check was made.
func (s *Summary) Coverage() string {
	var text strings.Builder
	for _, counts := range []map[string]int{s.Faults, s.Seen} {
		for _, what := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(&text, "%10d  %s\n", counts[what], what)
		}
		text.WriteString("\n")
	}
	return text.String()
}

// String returns the summary as one line of JSON.
func (s *Summary) String() string {
	faults := 0
	for _, times := range s.Faults {
		faults += times
	}
	return fmt.Sprintf(`{"schedules": %d, "failed": %d, "faults": %d, "trace": %q}`, s.Schedules, s.Failed, faults, hex.EncodeToString(s.traces[:16]))
}

// ParseSeeds reads a seed, as in "7", or a range of them, as in "1-200".
func ParseSeeds(text string) (first, last uint64, err error) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, firstErr := strconv.ParseUint(from, 10, 63)
	last, lastErr := strconv.ParseUint(to, 10, 63)
	if firstErr != nil || lastErr != nil || first > last {
		return 0, 0, fmt.Errorf("%q is neither a seed nor a range of seeds, such as 1-200", text)
	}
	return first, last, nil
}

package check

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

const maxExamples = 20

// What a violation breaks: a promise, or something that every run is owed.
const (
	PromiseSaved   = "P1"
	PromiseOrder   = "P2"
	PromiseSecret  = "P3"
	PromiseQuorum  = "P5"
	PromiseGenuine = "P6"
	FalseAlarm     = "false-alarm" // a verdict or finding that nothing in the run explains
	Misleading     = "misleading"  // an answer hides that a host was not recording, or that its clock was wrong
	FalseReady     = "false-ready" // a server said that it was ready, and lacked what was saved
	Memory         = "memory"      // a process held more than its limit
	Progress       = "progress"    // a process crashed, or something that had to end did not
)

// Counts are the figures that add up over hosts and machines. An entry that was
// offered is saved, refused, in doubt or never saved.
type Counts struct {
	Offered    uint64 `json:"offered"`
	Saved      uint64 `json:"saved"`
	Refused    uint64 `json:"refused"`
	InDoubt    uint64 `json:"in_doubt"` // not yet saved when its host was killed
	NeverSaved uint64 `json:"never_saved"`
	Rebuilt    uint64 `json:"rebuilt"`
	// Withheld entries were saved and reported as missing, in a rebuild with more faults than P1 allows.
	Withheld   uint64 `json:"withheld"`
	SavedBytes uint64 `json:"saved_bytes"`
	Batches    uint64 `json:"batches"`
	Hosts      uint64 `json:"hosts"`
	Emitters   uint64 `json:"emitters"`
	Processes  uint64 `json:"load_processes"`
}

func (c *Counts) add(d Counts) {
	*c = Counts{c.Offered + d.Offered, c.Saved + d.Saved, c.Refused + d.Refused, c.InDoubt + d.InDoubt,
		c.NeverSaved + d.NeverSaved, c.Rebuilt + d.Rebuilt, c.Withheld + d.Withheld, c.SavedBytes + d.SavedBytes,
		c.Batches + d.Batches, c.Hosts + d.Hosts, c.Emitters + d.Emitters, c.Processes + d.Processes}
}

// A Cost is what servers and relays have used, from the first arrival until they had caught up.
type Cost struct {
	ServerCPU     time.Duration `json:"server_cpu_ns"`
	ServerPeakRSS int64         `json:"server_peak_rss"`
	Stored        int64         `json:"stored_bytes"`
	Written       int64         `json:"written_bytes"`
	RelayCPU      time.Duration `json:"relay_cpu_ns"`
	RelayPeakRSS  int64         `json:"relay_peak_rss"`
}

func (c *Cost) add(d Cost) {
	c.ServerCPU += d.ServerCPU
	c.ServerPeakRSS = max(c.ServerPeakRSS, d.ServerPeakRSS)
	c.Stored += d.Stored
	c.Written += d.Written
	c.RelayCPU += d.RelayCPU
	c.RelayPeakRSS = max(c.RelayPeakRSS, d.RelayPeakRSS)
}

// Later returns the longer of two times to catch up, where -1 is never.
func Later(a, b workload.Seconds) workload.Seconds {
	if a == -1 || b == -1 {
		return -1
	}
	return max(a, b)
}

// A Result is what was found for some of a run's hosts. Results can be merged.
type Result struct {
	Workload *workload.Workload `json:"workload"`
	Counts
	Violations     map[string]uint64 `json:"violations"` // by what they break
	Examples       []string          `json:"examples"`
	Verdicts       map[string]uint64 `json:"verdicts"`
	Findings       map[string]uint64 `json:"findings"`
	WindowVerdicts map[string]uint64 `json:"window_verdicts"`

	// Times to saved.
	BySecond []Histogram `json:"by_second"` // of scheduled arrival
	Quiet    Histogram   `json:"quiet"`
	Urgent   Histogram   `json:"urgent"`

	EmitterCPU     time.Duration   `json:"emitter_cpu_ns"`
	EmitterPeakRSS int64           `json:"emitter_peak_rss"`
	Lag            time.Duration   `json:"lag_ns"`
	Recovery       record.Recovery `json:"recovery,omitzero"`
	RebuildTime    time.Duration   `json:"rebuild_ns"` // of the slowest machine
	RebuildCPU     time.Duration   `json:"rebuild_cpu_ns"`

	// These are known only to whoever runs the servers and the relays.
	Cost     Cost               `json:"cost"`
	CatchUps []workload.Seconds `json:"catch_ups_s,omitempty"` // after each fault

	mu sync.Mutex
}

// NewResult returns the result of nothing.
func NewResult() *Result {
	return &Result{Violations: map[string]uint64{}, Verdicts: map[string]uint64{}, Findings: map[string]uint64{},
		WindowVerdicts: map[string]uint64{}}
}

func (r *Result) adopt(w *workload.Workload) error {
	if r.Workload == nil {
		r.Workload, r.BySecond = w, make([]Histogram, int(math.Ceil(float64(w.Duration))))
	}
	if !bytes.Equal(r.Workload.Marshal(), w.Marshal()) {
		return errors.New("it is of another workload: give each run a folder of its own")
	}
	return nil
}

// Violate counts one violation. It may be called concurrently.
func (r *Result) Violate(promise, format string, args ...any) {
	r.update(func() {
		if r.Violations[promise]++; r.Violations[promise] <= maxExamples/4 {
			r.Examples = append(r.Examples, promise+": "+fmt.Sprintf(format, args...))
		}
	})
}

func (r *Result) update(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// Merge adds the result for other hosts of the same run.
func (r *Result) Merge(other *Result) error {
	if other.Workload == nil {
		return errors.New("not a result of 'swlab check' or 'swlab tend'")
	}
	if err := other.Workload.Check(); err != nil {
		return err
	}
	if err := r.adopt(other.Workload); err != nil {
		return err
	}
	r.add(other.Counts)
	addCounts(r.Violations, other.Violations)
	addCounts(r.Verdicts, other.Verdicts)
	addCounts(r.WindowVerdicts, other.WindowVerdicts)
	addCounts(r.Findings, other.Findings)
	r.Examples = slices.Concat(r.Examples, other.Examples)
	r.Examples = r.Examples[:min(len(r.Examples), maxExamples)]
	for i := range min(len(r.BySecond), len(other.BySecond)) {
		r.BySecond[i].Add(&other.BySecond[i])
	}
	r.Cost.add(other.Cost)
	for i, took := range other.CatchUps {
		if i == len(r.CatchUps) {
			r.CatchUps = append(r.CatchUps, 0)
		}
		r.CatchUps[i] = Later(r.CatchUps[i], took)
	}
	r.Recovery.Add(other.Recovery)
	r.Quiet.Add(&other.Quiet)
	r.Urgent.Add(&other.Urgent)
	r.EmitterCPU, r.RebuildCPU = r.EmitterCPU+other.EmitterCPU, r.RebuildCPU+other.RebuildCPU
	r.EmitterPeakRSS, r.Lag, r.RebuildTime = max(r.EmitterPeakRSS, other.EmitterPeakRSS), max(r.Lag, other.Lag), max(r.RebuildTime, other.RebuildTime)
	return nil
}

// ExpectAllHosts makes it a violation if r, which is to stand for a whole run,
// lacks some of its hosts or has some twice.
func (r *Result) ExpectAllHosts() {
	if r.Hosts != uint64(r.Workload.Hosts) {
		r.Violate(Progress, "%d hosts were checked, and the workload has %d", r.Hosts, r.Workload.Hosts)
	}
}

// ExpectRecovery makes it a violation if the workload says by when the hosts must have recovered,
// and they had not, or have refused anything.
func (r *Result) ExpectRecovery() {
	by := r.Workload.RecoveredBy.Duration()
	if by == 0 {
		return
	}
	if r.Refused > 0 {
		r.Violate(Progress, "%d entries were refused", r.Refused)
	}
	if r.Recovery.BehindUntil >= by {
		r.Violate(Progress, "a host had a backlog at %v, and none may from %v on", r.Recovery.BehindUntil, by)
	}
	if r.Recovery.OffRelaysUntil >= by {
		r.Violate(Progress, "a host was off its relays at %v, and none may be from %v on", r.Recovery.OffRelaysUntil, by)
	}
}

func addCounts(to, from map[string]uint64) {
	for key, n := range from {
		to[key] += n
	}
}

// During returns the times to saved of the entries that were due in the seconds
// that a period touches.
func (r *Result) During(p workload.Period) *Histogram {
	h := new(Histogram)
	for i := int(p.At); i < len(r.BySecond) && (i == int(p.At) || workload.Seconds(i) < p.End()); i++ {
		h.Add(&r.BySecond[i])
	}
	return h
}

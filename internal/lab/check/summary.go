package check

import (
	"math"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// A Summary is the last line of a run. A time of -1 is infinite.
type Summary struct {
	Name string `json:"name"`
	Counts
	Violations uint64            `json:"violations"`
	Broken     map[string]uint64 `json:"violations_by_promise,omitempty"`
	Verdicts   map[string]uint64 `json:"verdicts"`
	Findings   map[string]uint64 `json:"findings,omitempty"`
	// WindowVerdicts are those of the windows of time that the checker asked for.
	WindowVerdicts map[string]uint64 `json:"window_verdicts,omitempty"`
	HostsShared    string            `json:"hosts_shared"`
	Relays         int               `json:"relays"`
	// Shortcuts say where the run was easier or other than a real fleet's.
	Shortcuts []string `json:"shortcuts,omitempty"`
	// FullestLink is what the busiest server was sent in each second, if the run models the links.
	FullestLink []float64 `json:"fullest_link_mb_per_s_at_fleet_size,omitempty"`

	SavedMillis  Quantiles `json:"saved_ms"`
	QuietMillis  float64   `json:"quiet_hosts_p99_ms"`
	UrgentMillis float64   `json:"urgent_p99_ms"`
	BeforeMillis float64   `json:"before_faults_p99_ms,omitzero"`
	Windows      []Window  `json:"fault_windows"`
	Faults       int       `json:"faults_caused,omitzero"` // the load can end before one's turn comes
	Attacks      []Attack  `json:"attacks,omitempty"`
	StolenStored []int     `json:"stolen_hosts_stored,omitempty"` // by server
	Probes       []Probe   `json:"probes,omitempty"`
	LagMillis    float64   `json:"generator_lag_ms"` // it is part of the time to saved

	// These are zero unless the workload says by when the hosts must have recovered.
	BehindUntil    float64 `json:"behind_until_s,omitzero"`
	OffRelaysUntil float64 `json:"off_relays_until_s,omitzero"`
	MostOffRelays  int     `json:"most_off_relays,omitzero"`
	MostDirect     int     `json:"most_direct,omitzero"`

	// These are zero unless the lab ran the servers and the relays.
	StoredPerByte  float64 `json:"stored_bytes_per_byte"`
	WrittenPerByte float64 `json:"written_bytes_per_byte"`
	ServerCPU      float64 `json:"server_cpu_s"`
	ServerPeakRSS  float64 `json:"server_peak_rss_mb"`
	RelayCPU       float64 `json:"relay_cpu_s"`
	RelayPeakRSS   float64 `json:"relay_peak_rss_mb"`

	EmitterCPU     float64 `json:"emitter_cpu_s"`
	EmitterPeakRSS float64 `json:"emitter_peak_rss_mb"`
	RebuiltPerS    float64 `json:"rebuilt_per_s"`
	RebuildCPU     float64 `json:"rebuild_cpu_s"`
}

// Quantiles are in milliseconds.
type Quantiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// A Window is one fault, and the catching up that followed it.
type Window struct {
	workload.Period
	Do            string           `json:"do,omitzero"`
	Millis        float64          `json:"p99_ms"`
	CatchUp       workload.Seconds `json:"catch_up_s"`
	CatchUpMillis float64          `json:"catch_up_p99_ms"`
}

// Summary sums r up, and fills in the windows' times to saved.
func (r *Result) Summary(windows []Window) *Summary {
	all := r.During(workload.Period{For: r.Workload.Duration})
	s := &Summary{
		Name: r.Workload.Name, Counts: r.Counts, Broken: r.Violations, Verdicts: r.Verdicts, Findings: r.Findings,
		WindowVerdicts: r.WindowVerdicts,
		HostsShared:    "within each emitter: ten connections and a spool",
		Relays:         r.Workload.Relays,
		SavedMillis:    Quantiles{all.Millis(0.5), all.Millis(0.99), all.Millis(0.999), all.Millis(1)},
		QuietMillis:    r.Quiet.Millis(0.99),
		UrgentMillis:   r.Urgent.Millis(0.99),
		Windows:        []Window{},
		LagMillis:      Ratio(r.Lag, time.Millisecond),
		EmitterCPU:     Ratio(r.EmitterCPU, time.Second), EmitterPeakRSS: Ratio(r.EmitterPeakRSS, 1e6),
		RebuiltPerS: math.Round(Ratio(float64(r.Rebuilt), r.RebuildTime.Seconds())), RebuildCPU: Ratio(r.RebuildCPU, time.Second),
	}
	s.BehindUntil = Ratio(r.Recovery.BehindUntil, time.Second)
	s.OffRelaysUntil = Ratio(r.Recovery.OffRelaysUntil, time.Second)
	s.MostOffRelays = r.Recovery.MostOffRelays
	s.MostDirect = r.Recovery.MostDirect
	s.StoredPerByte = Ratio(r.Cost.Stored, int64(r.SavedBytes))
	s.WrittenPerByte = Ratio(r.Cost.Written, int64(r.SavedBytes))
	s.ServerCPU = Ratio(r.Cost.ServerCPU, time.Second)
	s.ServerPeakRSS = Ratio(r.Cost.ServerPeakRSS, 1e6)
	s.RelayCPU = Ratio(r.Cost.RelayCPU, time.Second)
	s.RelayPeakRSS = Ratio(r.Cost.RelayPeakRSS, 1e6)
	if r.Emitters == r.Hosts {
		s.HostsShared = "only their processes"
	}
	if r.Workload.SharedChecks {
		s.HostsShared += "; within each process: a cache of checked signatures"
		s.Shortcuts = append(s.Shortcuts, "shared_checks: the emitters of a load process check each server's signature only once")
	}
	if r.Workload.LoadHeap > 0 {
		s.Shortcuts = append(s.Shortcuts, "load_heap_bytes: a load process collects only when its heap is full, and not to wipe dead keys")
	}
	for _, n := range r.Violations {
		s.Violations += n
	}
	calm := r.Workload.Duration
	for _, w := range windows {
		catchingUp := workload.Period{At: w.End(), For: w.CatchUp}
		if w.CatchUp < 0 {
			catchingUp.For = r.Workload.Duration
		}
		w.Millis, w.CatchUpMillis = r.During(w.Period).Millis(0.99), r.During(catchingUp).Millis(0.99)
		s.Windows, calm = append(s.Windows, w), min(calm, w.At)
	}
	if whole := workload.Seconds(int(calm)); len(windows) > 0 && whole > 0 {
		s.BeforeMillis = r.During(workload.Period{For: whole}).Millis(0.99)
	}
	return s
}

// Ratio returns a/b to three decimals, or 0 if b is.
func Ratio[T ~int64 | ~float64](a, b T) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(1000*float64(a)/float64(b)) / 1000
}

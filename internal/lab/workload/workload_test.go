package workload

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func sample(t *testing.T, change func(*Workload)) *Plan {
	w := &Workload{Seed: 1, Hosts: 50, Rate: 20000, Duration: 10, Skew: 0.7, UrgentShare: 0.01, Payload: Payload{Sizes: []Size{{16, 1}, {300, 3}}}}
	change(w)
	if err := w.Check(); err != nil {
		t.Fatal(err)
	}
	return w.Plan()
}

func (p *Plan) each(f func(host int, a Arrival)) {
	for host := range p.Hosts {
		for s := p.Schedule(host); s.At != Never; s.Next() {
			f(host, s.Arrival)
		}
	}
}

func TestArrivalsHaveTheRatesAskedFor(t *testing.T) {
	for _, pattern := range []string{Poisson, Clumped, Synchronized} {
		p := sample(t, func(w *Workload) { w.Arrivals, w.Bursts = pattern, []Burst{{Period{4, 2}, 1, 3}} })
		var all, inBurst, busiest, urgent, small, backToBack, onTheSecond float64
		var last Arrival
		p.each(func(host int, a Arrival) {
			count := func(n *float64, yes bool) {
				if yes {
					*n++
				}
			}
			count(&all, true)
			count(&inBurst, a.At >= 4*time.Second && a.At < 6*time.Second)
			count(&busiest, host == 0)
			count(&urgent, a.Urgent)
			count(&small, a.Size == 16)
			count(&backToBack, a.At == last.At)
			count(&onTheSecond, a.At%time.Second == 0)
			if a.N > 1 && a.At < last.At || a.At >= 10*time.Second {
				t.Fatalf("%s: %v follows %v", pattern, a.At, last.At)
			}
			last = a
		})
		near := func(what string, got, want float64) {
			if math.Abs(got-want) > 0.1*want+3 {
				t.Errorf("%s: %s is %v, want about %v", pattern, what, got, want)
			}
		}
		near("all", all, 280000)
		near("in the burst", inBurst, 120000)
		near("host 0", busiest, 14*p.HostRate(49)*math.Pow(50, 0.7))
		near("urgent", urgent, all/100)
		near("small", small, all/4)
		near("back to back", backToBack, all*map[string]float64{Clumped: 0.95, Synchronized: 1}[pattern])
		near("on the second", onTheSecond, all*map[string]float64{Synchronized: 1}[pattern])
	}
}

func TestEntriesNeverRepeat(t *testing.T) {
	for _, kind := range []string{"random", "text"} {
		p := sample(t, func(w *Workload) { w.Payload.Kind, w.Duration = kind, 1 })
		seen := map[string]bool{}
		var all, packed bytes.Buffer
		p.each(func(host int, a Arrival) {
			entry := p.Entry(nil, host, a)
			if seen[string(entry)] || len(entry) != a.Size || !bytes.Equal(entry, p.Entry(make([]byte, 999), host, a)) {
				t.Fatalf("%s: entry %d of host %d is %q", kind, a.N, host, entry)
			}
			seen[string(entry)] = true
			all.Write(entry)
		})
		z, _ := flate.NewWriter(&packed, flate.BestSpeed)
		z.Write(all.Bytes())
		z.Close()
		if incompressible := packed.Len() > all.Len()*99/100; incompressible != (kind == "random") || !bytes.Contains(all.Bytes(), p.Canary()) {
			t.Errorf("%s: %d bytes pack into %d, or hold no canary", kind, all.Len(), packed.Len())
		}
	}
}

func TestGroupsHoldEachHostOnce(t *testing.T) {
	p := sample(t, func(w *Workload) { w.Faults = []Fault{{Do: Kill, HostShare: 0.2}, {Do: Kill, HostShare: 0.5}} })
	seen, killed := map[int]int{}, map[int]int{}
	for _, g := range p.Groups() {
		for index := range 3 {
			for _, host := range (Slice{index, 3}).Take(g.Hosts) {
				seen[host]++
			}
		}
		for _, fault := range g.Faults {
			killed[fault] += len(g.Hosts)
		}
	}
	for host := range p.Hosts {
		if seen[host] != 1 || killed[0] != 10 || killed[1] != 25 {
			t.Fatalf("host %d is in %d slices, and the faults kill %v", host, seen[host], killed)
		}
	}
}

func TestTheProjectsWorkloadsAreValid(t *testing.T) {
	names, _ := filepath.Glob("../../../workloads/*.json")
	if len(names) == 0 {
		t.Error("no workloads")
	}
	for _, name := range names {
		if _, err := Load(name); err != nil {
			t.Error(err)
		}
	}
	for seed := range int64(500) {
		if err := Random(seed).Check(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func FuzzWorkload(f *testing.F) {
	f.Add(Random(1).Marshal())
	buffer := make([]byte, 2<<20) // a few bytes of a workload may rightly ask for the largest entry
	fuzz.Run(f, func(_ *testing.T, text []byte) {
		if w := new(Workload); json.Unmarshal(text, w) == nil && w.Check() == nil && w.Hosts < 1000 {
			w.Groups()
			p := w.Plan()
			p.Entry(buffer, 0, p.Schedule(0).Arrival)
		}
	})
}

func BenchmarkEntry(b *testing.B) {
	w := &Workload{Hosts: 1, Rate: maxRate, Duration: maxDuration, Payload: Payload{Sizes: []Size{{110, 30}, {240, 40}, {450, 27}, {1650, 3}}}}
	p := w.Plan()
	var buffer []byte
	for s := p.Schedule(0); b.Loop(); s.Next() {
		buffer = p.Entry(buffer, 0, s.Arrival)
	}
}

func TestTheLoudestHostOfTheFleetFitsTheDefaultAllowanceWithoutItsBurst(t *testing.T) {
	fleet, err := Load("../../../workloads/fleet.json")
	if err != nil {
		t.Fatal(err)
	}
	if fleet.MayBeSlowed() {
		t.Errorf("it writes %.0f bytes a second", fleet.Plan().PeakBytesPerSecond())
	}
	fleet.Rate *= 2
	if !fleet.MayBeSlowed() {
		t.Error("the default is over twice what the fleet needs")
	}
}

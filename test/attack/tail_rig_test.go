package attack

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/tail"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A feed is a tail that is started again and again with one cursor, and all that it has delivered.
type feed struct {
	v      *investigator
	config tail.Config

	mu      sync.Mutex
	disk    *faultfs.FS
	runs    [][]fedLine
	isDead  bool          // the present run delivers to nobody
	delay   time.Duration // of each delivery
	current *tail.Tail
	stop    func() error
}

// A fedLine is an entry or a finding.
type fedLine struct {
	chain.Stream
	Seq     uint64
	Text    string
	Finding *rebuild.Finding
}

type fedEncoder struct{}

func (fedEncoder) AppendEntry(lines []byte, e *rebuild.Entry) []byte {
	return fedLine{Stream: chain.Stream{Host: e.Host, Life: e.Life}, Seq: e.Seq, Text: string(e.Data)}.append(lines)
}

func (fedEncoder) AppendFinding(lines []byte, host string, f rebuild.Finding) []byte {
	return fedLine{Stream: chain.Stream{Host: host, Life: f.Life}, Finding: &f}.append(lines)
}

func (l fedLine) append(lines []byte) []byte {
	line, _ := json.Marshal(l)
	return append(append(lines, line...), '\n')
}

// newFeed returns one that begins now.
func (s *site) newFeed(t *testing.T, hosts ...string) *feed {
	return s.newInvestigator(t).newFeed(t, hosts...)
}

func (v *investigator) newFeed(t *testing.T, hosts ...string) *feed {
	f := &feed{v: v, disk: faultfs.New()}
	f.config = tail.Config{Investigator: v.Investigator, Hosts: hosts, Since: time.Now(), CursorDir: "/cursor", To: f,
		NewEncoder: func() tail.Encoder { return fedEncoder{} }, Log: slog.New(slog.DiscardHandler)}
	t.Cleanup(func() {
		if f.stop != nil {
			f.end(t)
		}
		v.Close()
	})
	return f
}

func (f *feed) Deliver(ctx context.Context, lines []byte) error {
	f.mu.Lock()
	delay := f.delay
	f.mu.Unlock()
	select {
	case <-time.After(delay):
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isDead {
		return nil
	}
	for line := range strings.Lines(string(lines)) {
		var l fedLine
		if err := json.Unmarshal([]byte(line), &l); err != nil {
			return err
		}
		f.runs[len(f.runs)-1] = append(f.runs[len(f.runs)-1], l)
	}
	return nil
}

func (f *feed) Secure() error { return nil }

func (f *feed) slowDown(delay time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.delay = delay
}

func (f *feed) open(t *testing.T) *tail.Tail {
	t.Helper()
	f.isDead, f.runs, f.config.Disk = false, append(f.runs, nil), f.disk
	opened, err := tail.Open(f.config)
	check(t, err)
	return opened
}

func (f *feed) start(t *testing.T) *feed {
	t.Helper()
	f.current = f.open(t)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- f.current.Follow(ctx) }()
	f.stop = func() error {
		cancel()
		return errors.Join(<-done, f.current.Close())
	}
	return f
}

// end is a clean one.
func (f *feed) end(t *testing.T) {
	t.Helper()
	stop := f.stop
	f.stop = nil
	check(t, stop())
}

// cutPower leaves only what was delivered and synced by now.
func (f *feed) cutPower(t *testing.T) {
	t.Helper()
	f.mu.Lock()
	f.isDead = true
	left := f.disk.Image(faultfs.LoseAll, 0)
	f.mu.Unlock()
	f.end(t)
	f.disk = left
}

func (f *feed) once(t *testing.T) rebuild.Verdict {
	t.Helper()
	return f.catchUp(t).Verdict()
}

func (f *feed) catchUp(t *testing.T) *tail.Outcome {
	t.Helper()
	opened := f.open(t)
	defer opened.Close()
	outcome, err := opened.CatchUp(patient(t), func(int, int) {})
	check(t, err)
	return outcome
}

func (f *feed) linesByRun() [][]fedLine {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.runs)
}

// String gives all lines in their order, as in "1-5; gap 6-10; 11-15". It leaves out rejected shares.
func (f *feed) String() string {
	var words []string
	var run []rebuild.Entry
	endRun := func() {
		if len(run) > 0 {
			words, run = append(words, ranges(run)), nil
		}
	}
	for _, l := range slices.Concat(f.linesByRun()...) {
		switch {
		case l.Finding == nil:
			run = append(run, rebuild.Entry{Life: l.Life, Seq: l.Seq})
		case l.Finding.Kind != rebuild.RejectedShare:
			endRun()
			words = append(words, fmt.Sprint(l.Finding.Kind, " ", span(l.Life, l.Finding.First, l.Finding.LastMissing())))
		}
	}
	endRun()
	return strings.Join(words, "; ")
}

// hasAfter waits, and then compares all that has been delivered.
func (f *feed) hasAfter(t *testing.T, wait time.Duration, want string) {
	t.Helper()
	time.Sleep(wait)
	if got := f.String(); got != want {
		t.Fatalf("after %v the feed has\n  %s\nand not\n  %s", wait, got, want)
	}
}

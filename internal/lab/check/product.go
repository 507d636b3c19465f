package check

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This is the only file that knows the product. It calls the rebuild under test,
// and copies its answers and the cluster's public keys into the checker's own types.

// A Rebuilder is rebuild.Investigator's Rebuild.
type Rebuilder func(context.Context, rebuild.Request, func(rebuild.Entry) error) (*rebuild.Report, error)

// Config says what to check.
type Config struct {
	Cluster *trust.Cluster
	Records string    // a folder
	Rebuild Rebuilder // nil checks the records alone
	Windows Rebuilder // rebuilds windows of time; nil asks for none
	// Conditions is asked once the records have told the workload.
	Conditions func(*workload.Workload) (Conditions, error)
	Parallel   int // hosts that are rebuilt at once; 0 chooses by the cores
	// AsRound, unless it is nil, readies the rebuilders for many hosts, and returns how many to rebuild at once.
	AsRound func(hosts int) int
}

func (config Config) keys() keys {
	k := keys{name: config.Cluster.Name, authority: config.Cluster.Authority[:]}
	for i, server := range config.Cluster.Servers {
		for _, generation := range server.Keys {
			k.servers[i] = append(k.servers[i], generation.Sign[:])
		}
	}
	return k
}

// ask rebuilds a host from a number on.
func (r Rebuilder) ask(ctx context.Context, host string, from uint64, each func(entry)) (*answer, error) {
	return r.answer(ctx, rebuild.Request{Host: host, From: from}, each)
}

// askWindow rebuilds a host from one time to another.
func (r Rebuilder) askWindow(ctx context.Context, host string, since, until time.Time, each func(entry)) (*answer, error) {
	return r.answer(ctx, rebuild.Request{Host: host, Since: since, Until: until}, each)
}

func (r Rebuilder) answer(ctx context.Context, request rebuild.Request, each func(entry)) (*answer, error) {
	report, err := r(ctx, request, func(e rebuild.Entry) error {
		each(entry{e.Host, e.Life, e.Seq, e.Data})
		return nil
	})
	if err != nil {
		return nil, err
	}
	a := &answer{Verdict: string(report.Verdict), Entries: report.Entries, Abridged: len(report.Omitted) > 0}
	for _, f := range report.Findings {
		a.Findings = append(a.Findings, finding{string(f.Kind), f.Detail, f.First, f.Last, f.Count, f.Since, f.Until, f.Source, string(f.Trouble), string(f.Cause)})
	}
	return a, nil
}

func isUnknownHost(err error) bool { return errors.Is(err, rebuild.ErrUnknownHost) }

// Keeping returns a rebuilder that also writes each host's entries to
// HOST.jsonl in a folder, and its report to HOST.report.json.
func Keeping(inner Rebuilder, dir string) Rebuilder {
	return func(ctx context.Context, request rebuild.Request, each func(rebuild.Entry) error) (*rebuild.Report, error) {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return nil, err
		}
		f, err := os.Create(filepath.Join(dir, request.Host+".jsonl"))
		if err != nil {
			return nil, err
		}
		buffered := bufio.NewWriterSize(f, 64<<10)
		lines := json.NewEncoder(buffered)
		report, err := inner(ctx, request, func(e rebuild.Entry) error {
			line := struct {
				Seq  uint64 `json:"seq"`
				Data []byte `json:"data"`
			}{e.Seq, e.Data}
			return errors.Join(lines.Encode(line), each(e))
		})
		if err := errors.Join(err, buffered.Flush(), f.Close()); err != nil {
			return nil, err
		}
		text, err := json.Marshal(report)
		return report, errors.Join(err, os.WriteFile(filepath.Join(dir, request.Host+".report.json"), text, 0o644))
	}
}

// KeepingDoubts returns a rebuilder that also writes each report with another verdict than intact to a file of
// its own in a folder. The cluster has moved on by the time that anyone reads of a false alarm.
func KeepingDoubts(inner Rebuilder, dir string) Rebuilder {
	return func(ctx context.Context, request rebuild.Request, each func(rebuild.Entry) error) (*rebuild.Report, error) {
		report, err := inner(ctx, request, each)
		if err != nil || report.Verdict == "intact" {
			return report, err
		}
		text, err := json.Marshal(report)
		if err := errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
			return nil, err
		}
		f, err := os.CreateTemp(dir, request.Host+".*.json")
		if err != nil {
			return nil, err
		}
		_, err = f.Write(text)
		return report, errors.Join(err, f.Close())
	}
}

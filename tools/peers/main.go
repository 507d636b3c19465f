// Command peers measures ShardWitness beside the programs that it would replace:
// saving beside NATS JetStream, and verifying beside syslog-ng and journald.
// docs/peers.md explains the tables. It is a module of its own, so that NATS
// stays out of the product's go.mod.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// A bench is what both comparisons share.
type bench struct {
	programs cluster.Programs // this program's folder, which also has nats-server
	dir      string           // temporary
	hostsDir string           // for our hosts' spools; empty if they share the servers' disk
	workload workload.Workload
}

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func run() error {
	file := flag.String("workload", "workloads/steady.json", "the `file` with the entries and their arrivals; its faults are left out")
	duration := flag.Duration("duration", 30*time.Second, "how long each system is loaded")
	entries := flag.Int("entries", 500_000, "how many entries are verified")
	only := flag.String("only", "", "make one comparison: `save or verify`")
	hostsDir := flag.String("hosts-dir", "", "keep our hosts' spools under this `folder`, and not on the servers' disk")
	flag.Parse()
	if flag.NArg() > 0 || *entries < 1 || *only != "" && *only != "save" && *only != "verify" {
		return errors.New("bad arguments: see -help")
	}
	w, err := workload.Load(*file)
	if err != nil {
		return err
	}
	w.Duration, w.Faults, w.Rebuild = workload.Seconds(duration.Seconds()), nil, workload.Rebuild{}
	self, err := os.Executable()
	if err = errors.Join(err, w.Check()); err != nil {
		return err
	}
	b := &bench{programs: cluster.Programs(filepath.Dir(self)), hostsDir: *hostsDir, workload: *w}
	if b.dir, err = os.MkdirTemp("", "peers-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.dir)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if *only != "save" {
		if err := b.compareVerifying(ctx, *entries); err != nil {
			return err
		}
	}
	if *only == "verify" {
		return nil
	}
	return b.compareSaving(ctx)
}

func (b *bench) path(name string) string { return filepath.Join(b.dir, name) }

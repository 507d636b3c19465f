// Command peers measures ShardWitness beside the programs that it would replace:
// saving beside NATS JetStream, and verifying beside syslog-ng and journald.
// README.md explains the tables. It is a module of its own, so that NATS
// stays out of the product's go.mod.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// A bench is what both comparisons share.
type bench struct {
	programs   cluster.Programs // this program's folder
	dir        string           // temporary
	hostsDir   string           // for our hosts' spools; empty if they share the servers' disk
	workload   workload.Workload
	natsServer string

	// As taskset takes them. They are empty unless the highest load is sought.
	serverCores, loadCores string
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
	only := flag.String("only", "", "make one comparison: `save, verify or peak`; the last is made only if you ask for it")
	hostsDir := flag.String("hosts-dir", "", "keep our hosts' spools under this `folder`, and not on the servers' disk")
	natsServer := flag.String("nats-server", "", "the `program` to compare with (default: the one that is built beside this one)")
	serverCores := flag.String("cores", "0-7", "for peak: the `list` of cores for all servers and relays")
	loadCores := flag.String("load-cores", "8-31", "for peak: the `list` of cores for the hosts")
	system := flag.String("system", "", "for peak: try only the systems whose names begin with this `text`")
	hosts := flag.Int("hosts", 0, "for peak: the `number` of hosts to begin with (default: the workload's)")
	flag.Parse()
	if flag.NArg() > 0 || *entries < 1 || !slices.Contains([]string{"", "save", "verify", "peak"}, *only) {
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
	b.natsServer = cmp.Or(*natsServer, filepath.Join(string(b.programs), "nats-server"))
	if b.dir, err = os.MkdirTemp("", "peers-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.dir)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if *only == "peak" {
		b.serverCores = *serverCores
		b.loadCores = *loadCores
		return b.comparePeaks(ctx, *system, cmp.Or(*hosts, w.Hosts))
	}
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

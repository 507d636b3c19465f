package play

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/holdings"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// stolenHosts returns the names of all hosts that the workload's attackers have.
func (r *run) stolenHosts() (names []string) {
	for i, f := range r.workload.Faults {
		names = append(names, workload.StolenNames(workload.StolenPrefix(i), f.StolenHosts)...)
	}
	return names
}

// countStolenStored notes how far the attackers came. They cannot tell, since no receipt comes before seven servers have stored a batch.
func (r *run) countStolenStored(folders []string) error {
	hosts := r.stolenHosts()
	if len(hosts) == 0 {
		return nil
	}
	for n, folder := range folders {
		count, err := holdings.CountStored(r.cluster.Trust.ID(), n, folder, hosts)
		if err != nil {
			return err
		}
		r.stolenStored = append(r.stolenStored, count)
	}
	return nil
}

// attack runs 'swlab attack' for fault i, until its time is over or the load has ended.
func (r *run) attack(loading context.Context, i int, f workload.Fault) error {
	cmd := r.command(loading, r.attackArguments(i, f)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it still reports
	cmd.WaitDelay = attackerStopLimit
	var messages bytes.Buffer
	cmd.Stderr = &messages
	output, err := cmd.Output()
	if !json.Valid(output) {
		if loading.Err() != nil {
			return nil // it was stopped as it started
		}
		return fmt.Errorf("the attacker of fault %d failed: %w\n%s", i, err, &messages)
	}
	usage := cmd.ProcessState.SysUsage().(*syscall.Rusage)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.attacks = append(r.attacks, check.Attack{
		Period: workload.Period{At: f.At, For: min(f.For, seconds((r.now() - f.At).Duration()))},
		CPU:    check.Ratio(time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), time.Second),
		Kinds:  output,
	})
	return nil
}

func (r *run) attackArguments(i int, f workload.Fault) []string {
	args := []string{"attack", r.cluster.Dir, f.How}
	for _, n := range f.TargetRelays {
		args = append(args, r.cluster.RelayAddress(n))
	}
	for _, n := range f.Targets {
		args = append(args, r.cluster.Address(n))
	}
	for _, n := range f.Servers {
		args = append(args, fmt.Sprint("--servers=", n))
	}
	for n := range f.Addresses {
		args = append(args, fmt.Sprintf("--from=127.66.%d.%d", i%256, n+1))
	}
	args = append(args, r.profileFlag(fmt.Sprint("attack-", i))...)
	return append(args,
		fmt.Sprint("--for=", f.For.Duration()), fmt.Sprint("--hosts=", f.StolenHosts), "--host-prefix="+workload.StolenPrefix(i),
		fmt.Sprint("--connections=", f.Connections), fmt.Sprint("--focus=", f.Focus), fmt.Sprint("--rate=", f.Rate),
		fmt.Sprint("--cores=", f.Cores), fmt.Sprint("--behind-proxy=", r.workload.HasFault(workload.Cut)))
}

// robbedHosts returns one stolen host for each kind of each attack. The kinds that
// write take the hosts in turn, so the first few cover them all.
func (r *run) robbedHosts() (names []string) {
	for i, f := range r.workload.Faults {
		kinds := len(strings.Split(f.How, ","))
		names = append(names, workload.StolenNames(workload.StolenPrefix(i), min(kinds, f.StolenHosts))...)
	}
	return names
}

func nextLifeEntries(host string) (lines string) {
	for i := range nextLifeLines {
		lines += fmt.Sprintf("entry %d of the next life of %s\n", i+1, host)
	}
	return lines
}

// beginNextLives does what an operator does after a theft. It gives hosts new keys, with
// which they save some entries. It returns the hosts for which that has worked.
func (r *run) beginNextLives(ctx context.Context) (reborn []string, err error) {
	hosts := r.robbedHosts()
	if len(hosts) == 0 || !r.allCaughtUp {
		return nil, nil
	}
	r.say("enrolling %d stolen hosts again", len(hosts))
	for _, host := range hosts {
		err = errors.Join(err, os.RemoveAll(r.cluster.Host(host)))
	}
	if err := errors.Join(err, r.cluster.Enroll(ctx, hosts...)); err != nil {
		return nil, err
	}
	for _, host := range hosts {
		cmd := r.emitCommand(ctx, host)
		cmd.Stdin = strings.NewReader(nextLifeEntries(host))
		if output, err := cmd.CombinedOutput(); err != nil {
			r.result.Violate(check.Progress, "the next life of %s could not save (%v):\n%s", host, err, output)
			continue
		}
		reborn = append(reborn, host)
	}
	return reborn, ctx.Err()
}

// checkNextLives rebuilds whole hosts. Whatever a thief has made of the first life,
// the second has to come back.
func (r *run) checkNextLives(ctx context.Context, hosts []string) {
	conditions := check.ConditionsOf(r.workload)
	if conditions.Hostile+conditions.Down > disperse.Liars {
		return // those lives are young, and may be on only seven servers
	}
	for _, host := range hosts {
		r.checkNextLife(ctx, host)
	}
}

func (r *run) checkNextLife(ctx context.Context, host string) {
	ctx, cancel := context.WithTimeout(ctx, nextLifePatience)
	defer cancel()
	report := filepath.Join(r.records, host+".report.json")
	cmd := r.rebuildCommand(ctx, host, "--format", "raw", "--report", report)
	want := nextLifeEntries(host)
	entries, messages := &tail{limit: len(want)}, &tail{limit: 3000}
	cmd.Stdout, cmd.Stderr = entries, messages
	err := cmd.Run()
	if string(entries.kept) != want {
		r.result.Violate(check.PromiseSaved, "what %s saved in the life after its theft did not come back (%v):\n%s", host, errors.Join(err, ctx.Err()), messages.kept)
	}
}

// A tail keeps the end of what is written to it.
type tail struct {
	limit int
	kept  []byte
}

func (t *tail) Write(b []byte) (int, error) {
	t.kept = append(t.kept, b...)
	t.kept = t.kept[max(0, len(t.kept)-t.limit):]
	return len(b), nil
}

package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/host/input"
	"github.com/shardwitness/shardwitness/internal/host/setup"
	"github.com/shardwitness/shardwitness/internal/tune/process"
)

type emitOptions struct {
	emitter  emitter.Config
	inputs   input.Config
	identity string
	stdin    bool
	flushOn  []string
	rates    []string
	expect   []string
	timeout  time.Duration
	monitor  *command.Monitor
	messages *command.MessageQueue
	account  account

	awaitsEnrollment bool
	awaited          atomic.Pointer[error]           // why it waits; nil unless it does
	unsavedSince     atomic.Pointer[time.Time]       // see stats
	opened           atomic.Pointer[emitter.Emitter] // of the latest life
}

func newEmitCommand() *cobra.Command {
	o := emitOptions{emitter: emitter.Config{Buffer: emitter.DefaultBuffer}}
	cmd := &cobra.Command{
		Use:   "emit --cluster FILE --identity DIR",
		Short: "Seal this host's log entries and save them on the servers",
		Long: `Seal this host's log entries and save them on the servers. Without another
input, each line of standard input is an entry. An ADDR that is only a port is on
loopback, where any local user can write to it. With unix://PATH instead, each
entry is sealed with its sender's user.

It exits 0 once its input has ended, or on SIGTERM, with everything saved. If
nothing can be saved for --timeout while standard input is waiting for room, or
while it is stopping, it exits 75 and leaves the spool for the next start to save.
It exits 74 if a signal has left some of standard input, a file or a journal
unread, and 65 if it has refused a line of standard input, and saved all others.
In each case its last line gives this run's counts in JSON.`,
		Example: `  my-service | shardwitness emit --cluster cluster.json --identity host
  shardwitness emit --cluster cluster.json --identity host \
      --journal --follow /var/log/nginx/access.log --otlp unix:///run/otlp
  shardwitness emit --config /etc/shardwitness/emit.toml`,
		Args: cobra.NoArgs,
	}
	command.ClusterFlag(cmd, &o.emitter.ClusterFile)
	command.IdentityFlag(cmd, &o.identity)
	configFlag(cmd)
	f := cmd.Flags()
	f.StringVar(&o.emitter.Spool, "spool", "", "the `DIR` where entries wait, encrypted, until they are saved (default: spool in --identity)")
	command.BytesFlag(cmd, &o.emitter.Buffer, "buffer", "how much may wait to be saved before inputs are pushed back")
	f.DurationVar(&o.emitter.Linger, "linger", 0, "how long an entry may wait for others to share its batch (default: 64ms, up to 140ms while the servers are busy, and up to 500ms while saves are that slow)")
	f.StringVar(&o.emitter.Site, "site", "", "use the relays of the site `NAME` first, if the cluster has relays")
	f.DurationVar(&o.timeout, "timeout", 30*time.Second, "when to give up with exit code 75 (0 for never)")
	// Waiting spares a service a loop of failed starts. It is off because a script should fail at once. The
	// packaged unit turns it on. See journal/setting-up-a-host.md.
	f.BoolVar(&o.awaitsEnrollment, "await-enrollment", false, "while the host has no life in which it may write, wait for 'setup host' instead of failing")
	o.inputFlags(cmd)
	o.monitor = command.MonitorFlags(cmd)
	openLog := command.ServiceLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		log := openLog()
		o.messages = log.Queue
		return o.account.exit(o.run(cmd, log.Logger))
	}
	return cmd
}

func (o *emitOptions) inputFlags(cmd *cobra.Command) {
	f, in := cmd.Flags(), &o.inputs
	// This seals a pipe beside the other inputs. It is off because a service has nothing on its standard input. Turn
	// it on when something is piped in as well. The gain was not measured. No journal entry is about this switch; the
	// nearest is journal/inputs.md.
	f.BoolVar(&o.stdin, "stdin", false, "read standard input although there are other inputs")
	// Base64 lets an entry have any bytes, line ends included. It is off because logs are plain lines. Turn it on when
	// the writer encodes its entries. The gain was not measured. No journal entry is about this switch; the nearest is
	// journal/inputs.md.
	f.BoolVar(&in.Base64, "base64", false, "each line of standard input is an entry in base64")
	f.StringArrayVar(&in.Syslog, "syslog", nil, "take syslog at `URL`: tcp://ADDR, udp://ADDR or unix://PATH (repeatable)")
	f.StringArrayVar(&in.RELP, "relp", nil, "take RELP on `ADDR`, answering once saved (repeatable)")
	f.StringArrayVar(&in.OTLP, "otlp", nil, "take OTLP/HTTP logs on `ADDR`, answering once saved (repeatable)")
	f.StringArrayVar(&in.HTTP, "http", nil, "take JSON lines posted to `ADDR`, answering once saved (repeatable)")
	f.StringArrayVar(&in.Follow, "follow", nil, "follow the lines of `FILE` through rotations, or of all that match a quoted pattern (repeatable)")
	f.StringArrayVar(&o.rates, "input-rate", nil,
		"the `[NAME=]BYTES` a second that an input may go on bringing in an outage, if there are several (default 192KiB; repeatable)")
	// This seals all that journald collects. Like every listener and file, it is off until the operator names it,
	// since hosts differ in what they have and what may be read. Turn it on where systemd keeps the logs. The gain was
	// not measured. No journal entry is about this switch; the nearest is journal/inputs.md.
	f.BoolVar(&in.Journal, "journal", false, "follow this machine's systemd journal")
	f.StringVar(&in.JournalDir, "journal-dir", "", "follow the journal files in `DIR` instead")
	f.StringArrayVar(&o.expect, "expect", nil,
		"seal a finding if an input is silent for longer than in `INPUT=DURATION`, such as 'relp :2514=5m'; with INPUT=nothing, retire one that was taken out (repeatable)")
	// A flush shortens the time in which an intruder can still destroy an entry. On the steady workload at 14deeb9,
	// the p99 to saved was 10 to 13 ms with it, against 95 to 96 ms for all entries (journal/baseline.md). It is off
	// because one hostile server then learns the moment of each such event. It also costs the servers commits
	// (journal/server-cost.md). Turn it on for rare entries, such as logins, whose loss would be worse than that leak.
	command.ListFlag(cmd, &o.flushOn, "flush-on",
		"send entries that match `SELECTORS`, such as auth,*.crit, at once; servers and the network then see when they occur")
}

func (o *emitOptions) configureInputs(cmd *cobra.Command, log *slog.Logger) error {
	var err error
	if o.inputs.FlushOn, err = input.ParseRule(o.flushOn); err != nil {
		return command.UsageError("--flush-on: %w", err)
	}
	if o.inputs.Rates, err = parseRates(o.rates); err != nil {
		return err
	}
	if o.inputs.Expect, err = input.ParseExpectations(o.expect); err != nil {
		return command.UsageError("--expect: %w", err)
	}
	if o.timeout < 0 || o.emitter.Linger < 0 {
		return command.UsageError("--timeout and --linger cannot be negative")
	}
	if o.stdin || o.inputs.Base64 || o.inputs.Empty() {
		o.inputs.Stdin = cmd.InOrStdin()
	}
	if o.awaitsEnrollment && o.inputs.Stdin != nil {
		return command.UsageError("--await-enrollment needs other inputs than standard input, which a new life could not read again")
	}
	o.inputs.Linger, o.inputs.Logger = o.emitter.Linger, log
	// The usual spool is named too, since it may be a link to another disk.
	o.inputs.Private = []string{o.identity, o.spoolFolder()}
	return nil
}

func (o *emitOptions) spoolFolder() string {
	return cmp.Or(o.emitter.Spool, filepath.Join(o.identity, "spool"))
}

func (o *emitOptions) run(cmd *cobra.Command, log *slog.Logger) error {
	process.SlackenTimers()
	go process.LimitEmitHeap(cmd.Context())
	if err := o.configureInputs(cmd, log); err != nil {
		return err
	}
	o.monitor.Address = input.Loopback(o.monitor.Address)
	o.monitor.WaitsForPort = true // or any local user could keep the host from recording
	o.registerMetrics(o.monitor.Registry)
	stopMonitor, err := o.monitor.Start(log, o.ready)
	if err != nil {
		return err
	}
	defer stopMonitor()

	if o.awaitsEnrollment {
		return o.emitWheneverEnrolled(cmd.Context(), log, func() error { return o.emitOneLife(cmd, log) })
	}
	err = o.emitOneLife(cmd, log)
	o.noteEnd(log, err)
	return err
}

func (o *emitOptions) ready() error {
	if reason := o.awaited.Load(); reason != nil {
		return *reason
	}
	return emitterReady(o.opened.Load())
}

func (o *emitOptions) emitOneLife(cmd *cobra.Command, log *slog.Logger) error {
	if err := o.checkNumberIsOwn(cmd.Context()); err != nil {
		printCounts(cmd.OutOrStdout(), emitter.HostStats{})
		return err
	}
	inputs, err := input.Open(o.inputs)
	if err != nil {
		return err
	}
	defer inputs.Close()
	o.emitter.Identities, o.emitter.Logger = []string{o.identity}, log
	e, err := emitter.Open(context.WithoutCancel(cmd.Context()), o.emitter)
	if err != nil {
		return err
	}
	if e.Hosts()[0].Err() == nil {
		if err := setup.ForgetEnd(o.identity); err != nil {
			log.Warn("this life goes on, but the note of its end cannot be removed", "error", err)
		}
	}
	earlier := o.opened.Swap(e)
	if earlier == nil {
		go process.EmitThrift.Run(cmd.Context())
	}
	daemon.SdNotify(false, daemon.SdNotifyReady)
	daemon.SdNotify(false, "STATUS=")

	err = o.feed(cmd.Context(), inputs, e)
	s := e.Hosts()[0].Stats()
	o.messages.Flush() // the counts come last, also where both outputs go to one place
	printCounts(cmd.OutOrStdout(), s)
	o.account.givenUp += s.GivenUp
	o.account.weaklyStored += s.WeaklyStored
	o.account.unfitLines = inputs.UnfitLines()
	o.account.stdinUnread = inputs.LeftStdinUnread()
	o.account.filesUnread = inputs.LeftFilesUnread()
	if errors.As(err, new(*emitter.LostError)) {
		o.account.lost = err
	}
	return err
}

// countsPatience is how long a standard output that takes nothing may put off the end of the program.
const countsPatience = 5 * time.Second

// printCounts does not wait for ever. Standard output often goes where the messages go, and a
// supervisor starts no new emitter until this one has exited (R25).
func printCounts(w io.Writer, s emitter.HostStats) {
	counts := fmt.Sprintf(`"accepted": %d, "saved": %d, "refused": %d, "saved_through": %d`, s.Accepted, s.Saved, s.Refused, s.SavedThrough)
	if s.GivenUp > 0 {
		counts += fmt.Sprintf(`, "given_up": %d`, s.GivenUp)
	}
	if s.ExpiredOnServers > 0 {
		counts += fmt.Sprintf(`, "expired_on_servers": %d`, s.ExpiredOnServers)
	}
	if s.WeaklyStored > 0 {
		counts += fmt.Sprintf(`, "weakly_stored": %d`, s.WeaklyStored)
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		fmt.Fprintf(w, "{%s}\n", counts)
	}()
	select {
	case <-written:
	case <-time.After(countsPatience):
	}
}

// feed runs the inputs until they end or ctx does, and then closes e.
func (o *emitOptions) feed(ctx context.Context, inputs *input.Set, e *emitter.Emitter) error {
	stop, stopInputs := context.WithCancel(ctx)
	defer stopInputs()
	abort, giveUp := context.WithCancelCause(context.Background())
	defer giveUp(nil)
	go func() {
		giveUp(o.watch(stop, abort, inputs, e))
		stopInputs()
	}()

	inputErr := inputs.Run(stop, abort, e)
	gaveUp := context.Cause(abort)
	stopInputs()
	closeErr := e.Close(abort)
	if closeErr == emitter.ErrNotAllSaved {
		closeErr = nil // the account says which, and how many
	}
	if closeErr != nil {
		gaveUp = context.Cause(abort)
	}
	if errors.As(closeErr, new(*emitter.LostError)) {
		return errors.Join(closeErr, inputErr)
	}
	if err := e.Err(); err != nil {
		return err
	}
	if gaveUp != nil {
		return errors.Join(gaveUp, inputErr)
	}
	return errors.Join(inputErr, closeErr)
}

// watch returns when waiting for the emitter is no longer any use. An outage
// alone is no reason: while there is room, or clients can be pushed back, it is sat out.
func (o *emitOptions) watch(stop, abort context.Context, inputs *input.Set, e *emitter.Emitter) error {
	lookEvery := max(o.timeout/10, 100*time.Millisecond)
	tick := time.NewTicker(lookEvery)
	defer tick.Stop()
	tryServersAfter := lastChance(o.timeout)
	var triedServersAt time.Time
	var waited time.Duration // for room, by standard input
	for lastRunning, running := time.Now(), stop.Done(); ; {
		select {
		case <-abort.Done():
			return nil
		case <-e.Failed():
			return e.Err()
		case <-running:
			lastRunning, running = time.Now(), nil
			tick.Reset(100 * time.Millisecond)
		case <-tick.C:
		}
		if o.timeout == 0 {
			continue
		}
		if running != nil {
			lastRunning = time.Now()
		}
		s, stopping := e.Stats(), time.Since(lastRunning)
		// A freeze counts as one look, since no server could be tried in it.
		waited = min(inputs.Waiting(), waited+lookEvery)
		waiting := waited
		if waitsForItsAllowance(s) {
			waiting = 0 // under a small allowance, one large entry can take longer than the timeout
		}
		sinceSave := time.Since(s.LastSave)
		isGivingUp := min(max(waiting, stopping), sinceSave, s.OldestUnsaved) >= tryServersAfter
		if isGivingUp && time.Since(triedServersAt) >= o.timeout/lastTriesPerTimeout {
			e.TryServers()
			triedServersAt = time.Now()
		}
		if s.OldestUnsaved < o.timeout {
			stopping -= input.StopTime // so far it may be the inputs that take their time
		}
		if max(waiting, stopping) >= o.timeout && sinceSave >= o.timeout {
			return command.ExitError{Code: exitNotSaved, Err: fmt.Errorf(
				"nothing could be saved for %v (%s): what was accepted is in the spool, and %s",
				o.timeout, whyNotSaved(s), outlook(s))}
		}
	}
}

// waitsForItsAllowance reports whether a host's inputs may be waiting only because it is slowed.
// Servers that put its offers off make its relays seem to fail, so that does not count against them.
func waitsForItsAllowance(s emitter.Stats) bool { return s.Slowed > 0 && hasAWayToSave(s) }

// lastTriesPerTimeout bounds how often a host that is giving up calls the servers that it cannot
// reach. They may return in time, but a whole fleet may be calling them.
const lastTriesPerTimeout = 12

// lastChance returns how much of the timeout may pass before the servers are tried directly,
// in case the relays are at fault (R32): from a sixth to two thirds of it.
//
// The timeout runs only for a host that is stopping or has no room left. So in an outage of the
// servers, the fleet keeps to its turns. If all of it is stopped at once, this spreads its calls.
func lastChance(timeout time.Duration) time.Duration {
	return timeout/6 + rand.N(timeout/2+1)
}

// outlook says what will become of the spool. A checkpoint cannot be wrapped again (R6), and a host that
// has heard no server does not know who has got new keys.
func outlook(s emitter.Stats) string {
	if s.AwaitsSwitch {
		return "the servers take no writes until they have the switch to agreement: have the authority run 'shardwitness switch-to-agreement', publish the cluster file, and start again"
	}
	if s.Rekeyed == 0 {
		return "the next start will save it, provided that seven servers answer and still have the keys to which it is sealed"
	}
	return fmt.Sprintf("%d of the servers got new keys after it was sealed. The next start will save it if seven servers answer that still have the earlier keys. "+
		"If four have lost them, it goes on once those and four others answer. If seven have, give this host new keys", s.Rekeyed)
}

func whyNotSaved(s emitter.Stats) string {
	why := fmt.Sprintf("%d servers are connected, and seven must acknowledge", s.Connected)
	if s.Relays > 0 {
		why = fmt.Sprintf("%d relays and %s", s.Relays, why)
	}
	if s.Slowed > 0 {
		why += "; the host is over its allowance"
	}
	if s.DiskFull {
		why += "; the spool's disk is full"
	}
	return why
}

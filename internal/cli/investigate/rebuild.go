package investigate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/glob"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/tune/process"
	"github.com/shardwitness/shardwitness/rebuild"
)

type rebuildOptions struct {
	images             []string
	cluster, identity  string
	evidence, receipts string
	request            rebuild.Request
	output             outputOptions

	out, inventory    string
	all, keepEvidence bool
	roundOptions
}

func newRebuildCommand() *cobra.Command {
	var o rebuildOptions
	cmd := &cobra.Command{
		Use:   "rebuild HOST | --out DIR (HOST... | --all)",
		Short: "Get a host's entries back from the servers, and prove them",
		Long: `Rebuild writes a host's proven entries to standard output, in order, and nothing
else. Whatever cannot be proven is reported with its sequence numbers. Ranges
are inclusive, and apply to each life of the host. With --life the other lives
are not looked at, and the verdict says nothing of them.

Evidence holds whole epochs with their secrets, so it discloses more than a range
asks for. Rebuild says how much: read that before you hand the file on.

With --out it takes many hosts, globs such as 'web-*', or --all. It writes each host
into a folder of its own, with one summary.json and summary.html.
Run the same command again to resume it, or to bring
it up to date: hosts that are done are kept, unless they were incomplete, absent or
retired, had entries on their way, or have since been purged or saved more. Only a run
that resumes an unfinished one keeps the open hosts of that. The verdict
is that of the worst host. With --slice, several machines share the hosts, each
writing a folder of its own.

` + verdictHelp,
		Example: `  shardwitness rebuild --cluster cluster.json --identity me web-1 > web-1.jsonl
  shardwitness rebuild --cluster cluster.json --identity me web-1 --format raw \
      --since 2027-01-31T09:00:00Z --until 2027-01-31T10:00:00Z \
      --report web-1.html --evidence web-1.evidence
  shardwitness rebuild --cluster cluster.json --identity me --all --out case-42 --keep-evidence`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := o.check(cmd, args); err != nil {
				return err
			}
			return o.run(cmd, args)
		},
	}
	command.ClusterFlag(cmd, &o.cluster)
	command.IdentityFlag(cmd, &o.identity)
	imageFlag(cmd, &o.images)
	flags := cmd.Flags()
	flags.Uint32Var(&o.request.Life, "life", 0, "only life `N` of the host, counting its enrollments from 1")
	flags.Uint64Var(&o.request.From, "from", 0, "the first sequence number `N`")
	flags.Uint64Var(&o.request.To, "to", 0, "the last sequence number `N`")
	command.WindowFlags(cmd, &o.request.Since, &o.request.Until)
	flags.StringVar(&o.evidence, "evidence", "", "write a `FILE` that 'verify' checks offline; it is as confidential as the entries")
	flags.StringVar(&o.receipts, "receipts", "", "the host's receipts.pem `FILE`, to tell a cut tail from an open end")
	// This brings back what a host saved beside a thief's rivals before the switch to agreement. It is off because a thief's
	// file would make his entries valid. Turn it on for a copy that no thief can have written. See journal/bugs/thiefs-receipts-file.md.
	flags.BoolVar(&o.request.TrustReceipts, "trust-receipts", false, "vouch that no thief wrote the receipts, so that they settle forks from before the switch to agreement")
	o.output.flags(cmd)
	flags.StringVar(&o.out, "out", "", "write each host, and a summary, into `DIR`")
	// One run over all hosts shares its questions and what it learns of the servers. It is off because it reads and
	// writes out all that the grant covers. Turn it on when it is not known which hosts matter. Its gain over one
	// command for each host was not measured. See journal/many-hosts-at-once.md.
	flags.BoolVar(&o.all, "all", false, "with --out: take every host that the grant covers")
	// Evidence lets a third party verify each host offline. It is off because it takes more disk, and holds the epoch
	// secrets. Turn it on when the results may have to be shown to others. The gain was not measured. No journal entry
	// is about this switch; the nearest is journal/fleet-tools.md.
	flags.BoolVar(&o.keepEvidence, "keep-evidence", false, "with --out: write each host's evidence")
	inventoryFlag(cmd, &o.inventory)
	o.roundOptions.flags(cmd)
	for _, single := range []string{"evidence", "report", "apart"} {
		cmd.MarkFlagsMutuallyExclusive("out", single)
	}
	return cmd
}

func (o *rebuildOptions) check(cmd *cobra.Command, hosts []string) error {
	// An unset variable in a script must not leave a rebuild without its receipts or its evidence.
	for _, name := range []string{"receipts", "evidence"} {
		if flag := cmd.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return command.UsageError("--%s was given an empty name", name)
		}
	}
	switch req := o.request; {
	case cmd.Flags().Changed("to") && req.To < max(req.From, 1) || !req.Until.IsZero() && req.Until.Before(req.Since):
		return command.UsageError("the range ends before it begins; sequence numbers start at 1")
	case cmd.Flags().Changed("life") && req.Life == 0:
		return command.UsageError("lives start at 1")
	case req.Life != 0 && (len(hosts) != 1 || glob.HasWildcard(hosts[0])):
		return command.UsageError("each host counts its own lives: give --life with one host")
	case req.TrustReceipts && o.receipts == "":
		return command.UsageError("--trust-receipts is about a file: give --receipts")
	case o.all == (len(hosts) > 0):
		return command.UsageError("name a host, or give --all, but not both")
	case o.out == "" && (len(hosts) != 1 || o.keepEvidence):
		return command.UsageError("--all, --keep-evidence and more than one host need a folder: give --out")
	case o.out == "" && o.inventory != "":
		return command.UsageError("--inventory is for the hosts of a folder: give --out")
	case o.out == "" && o.slice != "":
		return command.UsageError("--slice divides the hosts of a folder: give --out")
	}
	return nil
}

func (o *rebuildOptions) run(cmd *cobra.Command, hosts []string) error {
	req := o.request
	round, err := o.round(hosts)
	if err != nil {
		return err
	}
	if err := addInventory(cmd, o.inventory, &round); err != nil {
		return err
	}
	investigator, source, err := connect(cmd, o.cluster, o.identity, o.images, o.out, o.evidence, o.output.report, o.output.apart)
	if err != nil {
		return err
	}
	defer source.Close()
	investigator.Refresh(cmd.Context())
	investigator.Patience = o.patience
	if o.receipts != "" {
		if req.Receipts, err = os.ReadFile(o.receipts); err != nil {
			return fmt.Errorf("reading the receipts: %w", err)
		}
	}
	if o.out != "" {
		round.Investigator = investigator
		return o.many(cmd, round, req)
	}
	req.Host, err = onlyHost(cmd.Context(), investigator, hosts[0])
	if err != nil {
		return err
	}
	return o.one(cmd, investigator, req)
}

// onlyHost returns the host that a name stands for, or the one that a glob matches.
func onlyHost(ctx context.Context, investigator *rebuild.Investigator, typed string) (string, error) {
	if !glob.HasWildcard(typed) {
		return typed, nil
	}
	globs, err := fleet.CompileHosts([]string{typed})
	if err != nil {
		return "", err
	}
	hosts, areAll, err := fleet.ListHosts(ctx, investigator, globs)
	switch {
	case err != nil:
		return "", err
	case len(hosts) > 1:
		return "", command.UsageError("%q matches %s, and more than one host needs a folder: give --out", typed, fleet.FirstHosts(hosts))
	case !areAll:
		return "", command.ExitError{Code: rebuild.Incomplete.ExitCode(), Err: errors.New(sayUnlisted)}
	}
	return hosts[0], nil
}

func (o *rebuildOptions) many(cmd *cobra.Command, round fleet.Round, req rebuild.Request) error {
	process.ShapeRebuildHeap()
	bar := newProgressBar(cmd, "rebuild", "hosts")
	round.Progress = bar.show
	order := fleet.Order{Request: req, Format: o.output.format, Evidence: o.keepEvidence}
	if command.IsRelative(cmd, "since") || command.IsRelative(cmd, "until") {
		order.WindowAsTyped = windowAsTyped(cmd)
	}
	summary, err := round.Rebuild(cmd.Context(), o.out, order)
	if bar.close(); err != nil {
		return err
	}
	if !summary.Since.Equal(req.Since) || !summary.Until.Equal(req.Until) {
		command.Say(cmd, "the window is that of this folder's first run,%s: give another folder for a new one", describeTimes(summary.Since, summary.Until))
	}
	if summary.PurgedSince > 0 {
		command.Say(cmd, "WARNING: %d hosts were purged after an earlier run had rebuilt them. What that run got is now in %s, and may be the only copy.",
			summary.PurgedSince, filepath.Join(o.out, fleet.EarlierDir))
	}
	for _, report := range summary.Reports {
		warnWithheld(cmd, report)
	}
	sayDisclosed(cmd, summary.Reports...)
	if slices.ContainsFunc(summary.Reports, func(r *rebuild.Report) bool { return r.Scope != nil }) {
		command.Say(cmd, "what came and went between two looks at a file or a journal is not covered: each host's report has the gaps in the looking")
	}
	if req.Life != 0 {
		command.Say(cmd, "only life %d was asked for: the verdict says nothing of other lives", req.Life)
	}
	sayNarrowGrant(cmd, round.Investigator)
	command.Say(cmd, "%d entries proven: see %s", summary.Entries, filepath.Join(o.out, fleet.SummaryPage))
	return conclude(cmd, summary)
}

func sayNarrowGrant(cmd *cobra.Command, investigator *rebuild.Investigator) {
	for _, warning := range fleet.GrantWarnings(investigator.Patterns()) {
		command.Say(cmd, "%s", warning)
	}
}

func (o *rebuildOptions) one(cmd *cobra.Command, investigator *rebuild.Investigator, req rebuild.Request) (err error) {
	req.SkipWitnessed = o.output.format == export.Raw && o.output.apart == ""
	read := []string{o.receipts, o.cluster, filepath.Join(o.identity, identity.KeysFile), filepath.Join(o.identity, identity.CredentialFile)}
	if err := checkResultNames([]string{o.output.report, o.output.apart, o.evidence}, read...); err != nil {
		return err
	}
	if err := checkEvidenceName(o.evidence); err != nil {
		return err
	}
	var evidence *resultFile
	if o.evidence != "" {
		if evidence, err = createEvidence(cmd, o.evidence); err != nil {
			return err
		}
		defer evidence.discard()
		req.Evidence = evidence
	}
	return o.output.produce(cmd, func(each func(rebuild.Entry) error, apart func(rebuild.Entry, string)) (*rebuild.Report, error) {
		if req.Apart = apart; !command.IsTerminal(cmd.OutOrStdout()) {
			bar := newProgressBar(cmd, req.Host, "epochs")
			defer bar.close()
			req.Progress = func(p rebuild.Progress) { bar.show(int(p.EpochsDone), int(p.Epochs)) }
		}
		report, err := investigator.Rebuild(cmd.Context(), req, each)
		if err != nil {
			return nil, err
		}
		return report, evidence.keep()
	})
}

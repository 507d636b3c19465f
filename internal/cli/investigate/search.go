package investigate

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/investigate/search/lists"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/tune/process"
	"github.com/shardwitness/shardwitness/rebuild"
)

type searchOptions struct {
	images            []string
	cluster, identity string
	inventory, out    string
	estimate, leads   bool
	index             search.Index
	output            hitsOutput
	patternOptions
	roundOptions
}

func newSearchCommand() *cobra.Command {
	var o searchOptions
	cmd := &cobra.Command{
		Use:   "search [-e TEXT]... [-f FILE]",
		Short: "Find text in the proven entries of many hosts, and say what could not be seen",
		Long: `Search proves every entry of the hosts, as rebuild does, and writes those that
match to standard output, in the order of their times. With no pattern it writes
them all. Patterns are fixed text unless -E is given, and thousands cost little
more than one. Entries are also searched without the escapes of JSON, URLs, nginx
and rsyslog, without colour codes, and with auditd's hexadecimal decoded.
An entry is a hit if it has one pattern or an address of --ip, every text of
--and, and none of --not.

It then names its blind spots: the times in which a host was not recording, and
whatever is missing, expired or outside the grant. Exit code 0 with no hit proves
that nothing which those hosts sealed in the window matches. A host that has
refused or lost entries is open, since those may have matched.

With --since alone, each running host is searched up to its last seal. If nothing
matches, search waits for each one's next seal, which takes up to a minute.
After a stop, search reads on beyond the window, and marks those hits.

For a large search, look at --estimate first, and give --out. The same command
then resumes it. With --slice, several machines share the hosts, and
merge-searches joins their folders.

With --index, which 'shardwitness index' writes, it reads only the hours that have
all words of some pattern, and those that the index lacks. That takes whole words
or addresses, so give -w. An age in --since is then rounded down to the hour.

` + verdictHelp,
		Example: `  shardwitness search -w -e 203.0.113.66 --since 6h --report hits.html
  shardwitness search --ip 203.0.113.0/24 --and sshd --not 'Failed password' --since 24h --count-by host
  shardwitness search -f indicators.txt -i --hosts 'web-*' --since 2027-01-30 --until 2027-01-31 --out case-42
  shardwitness search --hosts db-2 --since '2027-01-31 09:00' --until '2027-01-31 09:05' --format jsonl`,
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd, args) },
	}
	command.ClusterFlag(cmd, &o.cluster)
	command.IdentityFlag(cmd, &o.identity)
	imageFlag(cmd, &o.images)
	flags, q := cmd.Flags(), &o.question
	o.patternFlags(cmd, "search")
	flags.IntVarP(&q.Context, "context", "C", 0, "also write `N` entries of the same host before and after each hit")
	command.WindowFlags(cmd, &q.Since, &q.Until)
	flags.StringVar(&o.inventory, "inventory", "", "a `FILE` of the hosts that ought to have written, one on each line")
	flags.BoolVar(&o.estimate, "estimate", false, "only say roughly what the search would cost")
	flags.StringVar(&o.out, "out", "", "keep the hits in `DIR`, so that the search can be resumed or merged")
	o.indexFlags(cmd)
	o.output.flags(cmd)
	o.roundOptions.flags(cmd)
	cmd.MarkFlagsMutuallyExclusive("count-by", "leads")
	return cmd
}

// readQuestion completes the question from the arguments and the files.
func (o *searchOptions) readQuestion(cmd *cobra.Command, args []string) (err error) {
	q := &o.question
	hasPatterns := len(q.Patterns)+len(o.patternFiles)+len(o.networks)+len(o.and)+len(o.not) > 0
	switch {
	case len(args) > 1 || len(args) == 1 && hasPatterns:
		return command.UsageError("what is %q? Give each pattern with -e, and the hosts with --hosts and commas between them", args[len(args)-1])
	case !q.Until.IsZero() && q.Until.Before(q.Since):
		return command.UsageError("the window ends before it begins")
	case q.Context < 0 || q.Context > search.MaxContext:
		return command.UsageError("-C must be between 0 and %d", search.MaxContext)
	}
	if err := o.addIndex(cmd); err != nil {
		return err
	}
	q.WindowAsTyped = windowAsTyped(cmd)
	if err := o.completePatterns(cmd, args); err != nil {
		return err
	}
	if cmd.Flags().Changed("inventory") {
		q.Inventory, err = readInventory(cmd, o.inventory)
	}
	return err
}

func readInventory(cmd *cobra.Command, name string) ([]string, error) {
	hosts, err := readList(cmd, name, lists.Hosts)
	if err != nil {
		return nil, fmt.Errorf("in the inventory: %w", err)
	}
	return hosts, nil
}

func readList(cmd *cobra.Command, name string, read func(io.Reader) ([]string, error)) ([]string, error) {
	from, err := openInput(cmd, name)
	if err != nil {
		return nil, err
	}
	defer from.Close()
	list, err := read(from)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return list, nil
}

func (o *searchOptions) run(cmd *cobra.Command, args []string) error {
	round, err := o.round(nil)
	if err != nil {
		return err
	}
	if err := o.readQuestion(cmd, args); err != nil {
		return err
	}
	s, err := search.New(o.question)
	if err != nil {
		return command.UsageError("%w", err)
	}
	investigator, source, err := connect(cmd, o.cluster, o.identity, o.images, o.out, o.output.report)
	if err != nil {
		return err
	}
	defer source.Close()
	round.Investigator = investigator
	round.Investigator.Refresh(cmd.Context())
	round.Investigator.Patience = o.patience
	filesBar := &passingBar{cmd: cmd, name: "index", unit: "files"}
	defer filesBar.close()
	o.index.Progress = filesBar.show
	read := append([]string{o.cluster, o.inventory, filepath.Join(o.identity, identity.KeysFile), filepath.Join(o.identity, identity.CredentialFile)}, o.patternFiles...)
	if o.estimate {
		return estimate(cmd, s, round)
	}
	if o.leads {
		return o.writeLeads(cmd, s, round, read)
	}

	isWindowOpenToChance := command.IsRelative(cmd, "since") || command.IsRelative(cmd, "until") || !o.question.Since.IsZero() && o.question.Until.IsZero()
	if o.slice != "" && isWindowOpenToChance {
		command.Say(cmd, "WARNING: each slice will get a window of its own, so they cannot be merged: give --since and --until as dates")
	}
	return o.output.produce(cmd, o.out, read, func(dir string) (*search.Outcome, error) {
		process.ShapeRebuildHeap()
		bar := &passingBar{cmd: cmd, name: "search", unit: "hosts"}
		if o.question.Index == nil { // or else the bar of its files comes first
			bar.show(0, 1)
		}
		defer bar.close()
		round.Progress = bar.show
		s.OnWait = func(hosts int) {
			bar.close()
			command.Say(cmd, "no hit so far: waiting for up to a minute, until %d idle hosts have shown that they are still running; with '--until 2m' there is no wait", hosts)
		}
		if o.out == "" {
			return s.RunOnce(cmd.Context(), round, dir)
		}
		return s.Run(cmd.Context(), round, dir)
	})
}

func estimate(cmd *cobra.Command, s *search.Search, round fleet.Round) error {
	e, err := s.Estimate(cmd.Context(), round)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(cmd.OutOrStdout()).Encode(e); err != nil {
		return err
	}
	const sayCost = "%d hosts have roughly %d entries %s: %.1f GB to fetch and %v of one core's time, if they wrote evenly and entries are of the usual size"
	say := func(e *search.Estimate, where string) {
		command.Say(cmd, sayCost, e.Hosts, e.Entries, where, float64(e.Bytes)/1e9, time.Duration(e.CoreSeconds+1)*time.Second)
	}
	if e.WithoutIndex == nil {
		say(e, "there")
	} else {
		say(e.WithoutIndex, "there")
		say(e, "that the index leaves to be read")
	}
	if e.Unlisted {
		command.Say(cmd, sayUnlisted)
		return exitOn(rebuild.Incomplete)
	}
	return nil
}

func newMergeSearchesCommand() *cobra.Command {
	var output hitsOutput
	var clusterFiles []string
	cmd := &cobra.Command{
		Use:   "merge-searches DIR...",
		Short: "Join the slices or the clusters of one search, and name any that is missing",
		Long: `Merge-searches writes the hits and the blind spots of the folders that
'search --slice I/N --out DIR' has left, as one search would have. It calls no
server, and trusts the folders. A slice that is missing makes it incomplete.

If the fleet has several clusters, search each with --out, and name every one of
them here with --cluster. Hosts are then written as HOST@CLUSTER, and a cluster
that has no folder makes it incomplete.

` + verdictHelp,
		Example: `  shardwitness merge-searches slice-0 slice-1 slice-2 --report hits.html
  shardwitness merge-searches --cluster east.json --cluster west.json east west`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if err := output.checkSparesSearches(dirs...); err != nil {
				return err
			}
			process.ShapeRebuildHeap()
			return output.produce(cmd, "", clusterFiles, func(string) (*search.Outcome, error) { return mergeSearches(clusterFiles, dirs) })
		},
	}
	output.flags(cmd)
	cmd.Flags().StringArrayVar(&clusterFiles, "cluster", nil, "the cluster `FILE` of one of the fleet's several clusters (repeatable)")
	return cmd
}

func mergeSearches(clusterFiles, dirs []string) (*search.Outcome, error) {
	if len(clusterFiles) == 0 {
		return search.Merge(dirs...)
	}
	var clusters []*trust.Cluster
	for _, file := range clusterFiles {
		cluster, err := identity.LoadCluster(file)
		if err != nil {
			return nil, err
		}
		clusters = append(clusters, cluster)
	}
	return search.MergeClusters(clusters, dirs...)
}

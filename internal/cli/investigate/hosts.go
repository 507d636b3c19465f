package investigate

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Looking back reads every header of every host for the period. By default the
// hosts share a fixed amount of that work, so that the list stays quick in a large fleet.
const (
	sharedLookBack  = 100 * time.Hour
	longestLookBack = 24 * time.Hour
	leastLookBack   = 5 * time.Minute
)

type hostsOptions struct {
	images            []string
	cluster, identity string
	silence, lookBack time.Duration
	asJSON            bool
	enrollments       bool
}

// A hostList is what 'hosts --json' writes.
type hostList struct {
	FromImages bool `json:"from_images,omitzero"`
	Complete   bool `json:"complete"`
	// LeftOutUpTo is set if lives that expired by then are no longer listed.
	LeftOutUpTo time.Time `json:"lives_left_out_up_to,omitzero"`
	// LookedBackTo is zero if the hosts' recent past was not looked at.
	LookedBackTo time.Time    `json:"looked_back_to,omitzero"`
	Lives        []listedLife `json:"lives"`
}

type listedLife struct {
	rebuild.Head
	State  census.State `json:"state"`
	Silent bool         `json:"silent"`
	// Findings are the first of its recent stops, crashes and troubles with inputs.
	Findings []rebuild.Finding `json:"findings,omitempty"`
	// Lately sums those up for the whole host, in the row of its last life.
	Lately []string `json:"lately,omitempty"`
}

func newHostsCommand() *cobra.Command {
	var o hostsOptions
	cmd := &cobra.Command{
		Use:   "hosts [HOST...]",
		Short: "List every host and life with its last sealed time, and flag the silent ones",
		Long: `Hosts lists all that the grant covers, or those that match names or globs such as
'web-*'. Each row rests on the host's own signature, so no server can invent one,
and three cannot hide one. The states are:

  running   it has sealed something lately
  silent    it has not, and did not stop cleanly
  stopped   its emitter stopped cleanly; flagged as silent once that is long ago
  ahead     its last time lies in the future, and so shows nothing; flagged as silent
  retired   a registrar or the authority has retired it, and it has sealed no later epoch
  revoked   the authority has revoked it
  replaced  it has a later life that is neither retired nor expired
  purged    the authority has revoked it, and had the servers drop its end
  expired   it was revoked, and all of it has been cut after the retention
  held      it would be expired, but a legal hold has kept it

A host that runs now may have been stopped a while ago. The last column gives the
stops, crashes and troubles with inputs of the period that --look-back sets. By
default that is a day for up to 4 hosts, an hour for 100, and none above 1,200.
To find a rewritten log it opens the epochs around each restart, which the servers log.

It exits with 3 if fewer than seven servers answered, with 1 if no server holds a
host that the grant covers, and otherwise with 0.`,
		RunE: o.run,
	}
	command.ClusterFlag(cmd, &o.cluster)
	command.IdentityFlag(cmd, &o.identity)
	imageFlag(cmd, &o.images)
	silenceFlag(cmd, &o.silence)
	cmd.Flags().DurationVar(&o.lookBack, "look-back", 0, "how far back to look for stops; 0 is not at all (default: by the number of hosts)")
	// JSON can be read by a program. It is off because a person reads the table more easily, so turn it on in scripts.
	// The gain was not measured. No journal entry is about this switch; the nearest is journal/fleet-tools.md.
	cmd.Flags().BoolVar(&o.asJSON, "json", false, "write JSON")
	// The enrollments tell a restored authority of the lives that it has forgotten. This is off because they take the
	// place of the table. Turn it on after such a restore. The gain was not measured. See
	// journal/bug-runbook-recalls-too-little.md.
	cmd.Flags().BoolVar(&o.enrollments, "enrollments", false, "write the lives' enrollments instead, for 'shardwitness recall'")
	cmd.MarkFlagsMutuallyExclusive("json", "enrollments")
	cmd.MarkFlagsMutuallyExclusive("image", "enrollments") // old images would have the authority believe that it has recalled all lives
	return cmd
}

func (o *hostsOptions) run(cmd *cobra.Command, args []string) error {
	globs, err := fleet.CompileHosts(args)
	if err != nil {
		return command.UsageError("%w", err)
	}
	if o.enrollments && len(globs) > 0 {
		return command.UsageError("--enrollments is for all hosts: name none")
	}
	investigator, source, err := connect(cmd, o.cluster, o.identity, o.images)
	if err != nil {
		return err
	}
	defer source.Close()
	investigator.Refresh(cmd.Context())
	// A part of the enrollments would have the authority believe that it has recalled all its lives.
	if o.enrollments && !slices.Contains(investigator.Patterns(), trust.EveryHost) {
		return errors.New("--enrollments needs a grant for all hosts: ask the authority for one with --hosts '*'")
	}
	began := time.Now()
	listed, err := investigator.SomeHosts(cmd.Context(), globs.Matches)
	if err != nil {
		return err
	}
	if listed.Branched {
		command.Say(cmd, "a server has another branch of the cluster file, and does not count as having listed its hosts: see 'shardwitness status'")
	}
	if listed.Complete && len(listed.Heads) == 0 && len(globs) == 0 {
		return fleet.NoHostsError(investigator)
	}
	if o.enrollments {
		return writeCensusEnrollments(cmd, listed)
	}
	list := hostList{Complete: listed.Complete, FromImages: investigator.ReadsImages(), Lives: classify(listed.Heads, began.Add(-o.silence), time.Now().Add(o.silence))}
	list.LeftOutUpTo = investigator.LeftOutUpTo()
	hosts := list.hostNames()
	if err := fleet.CheckEachMatches(globs, hosts, investigator); listed.Complete && err != nil {
		return err
	}
	if !cmd.Flags().Changed("look-back") && !investigator.OnlyWatches() {
		o.lookBack = defaultLookBack(len(hosts))
	}
	if o.lookBack > 0 && len(hosts) > 0 {
		list.LookedBackTo = began.Add(-o.lookBack).UTC().Truncate(time.Second)
		if err := list.addRecentPast(cmd, investigator); err != nil {
			return err
		}
	}
	if o.asJSON {
		err = writeIndented(cmd.OutOrStdout(), list)
	} else {
		err = writeLives(cmd.OutOrStdout(), list.Lives)
	}
	if err != nil {
		return err
	}
	for _, l := range list.Lives {
		if l.EndIsUnsure && !l.Expired {
			command.Say(cmd, "the servers have lost the end of %s, life %d: unless it writes on, revoke it, and close it with 'purge %s --life %d --from-epoch %d'",
				l.Host, l.Life, l.Host, l.Life, l.Epoch+1)
		}
	}
	if !list.LeftOutUpTo.IsZero() {
		command.Say(cmd, "%s", fleet.SayLeftOut(list.LeftOutUpTo))
	}
	if list.LookedBackTo.IsZero() {
		command.Say(cmd, "earlier stops and troubles with inputs were not looked for: use --look-back, or 'shardwitness audit'")
	} else {
		command.Say(cmd, "stops and troubles with inputs were looked for back to %s", list.LookedBackTo.Format(time.RFC3339))
	}
	if !list.Complete {
		command.Say(cmd, sayUnlisted)
		return exitOn(rebuild.Incomplete)
	}
	return nil
}

func writeCensusEnrollments(cmd *cobra.Command, listed *rebuild.Census) error {
	if _, err := cmd.OutOrStdout().Write(listed.Enrollments()); err != nil {
		return err
	}
	if !listed.Complete {
		command.Say(cmd, sayUnlisted)
		return exitOn(rebuild.Incomplete)
	}
	return nil
}

func silenceFlag(cmd *cobra.Command, silence *time.Duration) {
	cmd.Flags().DurationVar(silence, "silent-after", census.DefaultSilence, "how long nothing of a host may come; an idle one sends something every minute")
}

// defaultLookBack returns each host's part of sharedLookBack, or zero if that is too little to tell anything.
func defaultLookBack(hosts int) time.Duration {
	each := sharedLookBack / time.Duration(max(hosts, 1))
	if each < leastLookBack {
		return 0
	}
	return min(each, longestLookBack)
}

func (list *hostList) hostNames() []string {
	var names []string
	for _, l := range list.Lives {
		names = append(names, l.Host)
	}
	return slices.Compact(names)
}

// addRecentPast audits the hosts, and notes when they were not recording (R25).
func (list *hostList) addRecentPast(cmd *cobra.Command, investigator *rebuild.Investigator) error {
	bar := newProgressBar(cmd, "looking back", "hosts")
	round := fleet.Round{Investigator: investigator, Hosts: list.hostNames(), Jobs: fleet.UsualJobs, Progress: bar.show}
	summary, err := round.LookBack(cmd.Context(), list.LookedBackTo)
	bar.close()
	if err != nil {
		return err
	}
	reports := map[string]*rebuild.Report{}
	for _, r := range summary.Reports {
		reports[r.Host] = r
	}
	for i := range list.Lives {
		l := &list.Lives[i]
		r := reports[l.Host]
		if r == nil {
			continue // a server showed a checkpoint of it that was never saved
		}
		for _, f := range r.Findings {
			isInterruption := !f.Since.IsZero() && !f.Ongoing
			if f.Life == l.Life && (isInterruption || f.Kind == rebuild.Source) {
				l.Findings = append(l.Findings, f)
			}
		}
		isLastLife := i+1 == len(list.Lives) || list.Lives[i+1].Host != l.Host
		if isLastLife {
			l.Lately = describeRecentPast(r)
		} else if list.hasCrashedLately(l, r) {
			l.Lately = []string{"crashed, and not recording until its next life"}
		}
	}
	return nil
}

// hasCrashedLately is for a life that another follows. An audit counts only the crashes after which the same life goes on.
func (list *hostList) hasCrashedLately(l *listedLife, r *rebuild.Report) bool {
	isOpen := slices.ContainsFunc(r.Findings, func(f rebuild.Finding) bool {
		return f.Life == l.Life && f.Kind == rebuild.OpenEnd && f.Since.IsZero() && f.First > l.LastSeq
	})
	wasFollowedLately := slices.ContainsFunc(r.Lives, func(next rebuild.Life) bool {
		return next.Life == l.Life+1 && next.Began.After(list.LookedBackTo)
	})
	hasEnded := l.State == census.Replaced || l.State == census.Retired || l.State == census.Revoked
	return hasEnded && isOpen && !l.Stopped && (l.Sealed.After(list.LookedBackTo) || wasFollowedLately)
}

func describeRecentPast(r *rebuild.Report) []string {
	var parts []string
	if r.NotRecording.Stops+r.NotRecording.Crashes > 0 {
		parts = append(parts, fmt.Sprint("not recording for ", r.NotRecording))
	}
	if r.Count(rebuild.Source) > 0 {
		parts = append(parts, "trouble with a source or refused entries, or a pause") // an audit cannot tell which
	}
	// Without this, an empty column would pass for a host that had nothing to report.
	if r.Verdict == rebuild.Damaged || r.Verdict == rebuild.Incomplete {
		parts = append(parts, fmt.Sprintf("%s: see 'audit'", r.Verdict))
	}
	return parts
}

// classify calls a life running if its last sealed time lies between two others.
func classify(heads []rebuild.Head, earliest, latest time.Time) []listedLife {
	lately := census.Period{Earliest: earliest, Latest: latest}
	lives := []listedLife{}
	for i, head := range heads {
		life := describeLife(head)
		life.IsReplaced = isReplaced(head, heads[i+1:])
		lives = append(lives, listedLife{Head: head, State: census.StateOf(life, lately), Silent: census.IsOverdue(life, lately)})
	}
	return lives
}

func describeLife(head rebuild.Head) census.Life {
	return census.Life{
		LastHeard:  head.Sealed,
		IsStopped:  head.Stopped,
		IsPaused:   head.Paused,
		HasLostEnd: head.EndIsUnsure,
		IsRevoked:  head.Revoked,
		IsRetired:  !head.Retired.IsZero(),
		IsExpired:  head.Expired,
		IsHeld:     head.Held,
		IsPurged:   head.PurgedFrom != 0,
	}
}

// isReplaced is given the heads after one.
func isReplaced(head rebuild.Head, after []rebuild.Head) bool {
	for _, later := range after {
		if later.Host != head.Host {
			break
		}
		if census.Replaces(describeLife(later), describeLife(head)) {
			return true
		}
	}
	return false
}

func writeLives(w io.Writer, lives []listedLife) error {
	table := command.NewTable(w)
	fmt.Fprintln(table, "HOST\tLIFE\tLAST ENTRY\tLAST SEALED\tSTATE\tLATELY")
	for _, l := range lives {
		if l.Silent && l.State != census.Silent {
			l.State += ", silent"
		}
		lately := "-"
		if len(l.Lately) > 0 {
			lately = strings.Join(l.Lately, "; ")
		}
		last := fmt.Sprint(l.LastSeq)
		if l.EndIsUnsure {
			last += " or later"
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", l.Host, l.Life, last, stampOrDash(l.Sealed), l.State, lately)
	}
	return table.Flush()
}

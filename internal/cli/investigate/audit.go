package investigate

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/tune/process"
	"github.com/shardwitness/shardwitness/rebuild"
)

type auditOptions struct {
	cluster, identity string
	inventory         string
	since, until      time.Time
	silence           time.Duration
	asJSON            bool
	roundOptions
}

func newAuditCommand() *cobra.Command {
	var o auditOptions
	cmd := &cobra.Command{
		Use:   "audit [HOST...]",
		Short: "Check every host's chain of checkpoints, without reading its entries",
		Long: `Audit checks, for a period, the signed checkpoints and headers of every host that
the grant covers, or of those named, also by globs such as 'web-*'.

It lists the hosts and positions that need a
look: damage, crashes, wrong clocks, troubles with inputs, refused entries, and
every time that the emitter was stopped. The open end of a host that is running is
not listed, and nor is a last stop that is more recent than --silent-after. What has
expired is counted in the last line, and listed only with --since.

It asks for no key shares and no data, and takes four servers' word that they hold
them. So only 'rebuild' finds shares that were spoiled and entries whose tags fail.
Of an uneventful epoch that seven servers outline alike it reads only the checkpoint.
Some cases need receipts or notes, which are encrypted. It opens the few epochs around
each restart, and at both ends of each outage. Of a host that began after
the period, it opens the first epochs. Of a life that crashed and was
revoked, it opens the few epochs around --since. And before it calls a period unbroken,
it rebuilds the few epochs around --since and --until, all from a jump of the clock on,
and the whole period if there are signs of a wrong clock or a backlog at an edge.
It shows none of those entries, and the servers log what it opens.

` + verdictHelp + `
It is that of the worst host. An audit says "unbroken" in place of "intact", since it has
not opened the entries. A period that has ended can be unbroken while hosts run.`,
		Example: `  shardwitness audit --cluster cluster.json --identity me \
      --since 2027-01-30T00:00:00Z --until 2027-01-31T00:00:00Z`,
		RunE: o.run,
	}
	command.ClusterFlag(cmd, &o.cluster)
	command.IdentityFlag(cmd, &o.identity)
	command.WindowFlags(cmd, &o.since, &o.until)
	silenceFlag(cmd, &o.silence)
	inventoryFlag(cmd, &o.inventory)
	o.roundOptions.flags(cmd)
	// JSON can be read by a program. It is off because a person reads the table more easily, so turn it on in scripts.
	// The gain was not measured. No journal entry is about this switch; the nearest is journal/fleet-tools.md.
	cmd.Flags().BoolVar(&o.asJSON, "json", false, "write JSON")
	return cmd
}

func (o *auditOptions) run(cmd *cobra.Command, hosts []string) error {
	if !o.until.IsZero() && o.until.Before(o.since) {
		return command.UsageError("the period ends before it begins")
	}
	round, err := o.round(hosts)
	if err != nil {
		return err
	}
	if err := addInventory(cmd, o.inventory, &round); err != nil {
		return err
	}
	investigator, err := rebuild.Connect(o.cluster, o.identity)
	if err != nil {
		return err
	}
	defer investigator.Close()
	investigator.Refresh(cmd.Context())
	investigator.Patience = o.patience
	process.ShapeRebuildHeap()
	bar := newProgressBar(cmd, "audit", "hosts")
	round.Investigator = investigator
	round.Progress = bar.show
	summary, err := round.Audit(cmd.Context(), o.since, o.until)
	if bar.close(); err != nil {
		return err
	}
	summary.Reports = slices.DeleteFunc(summary.Reports, func(r *rebuild.Report) bool {
		o.addLastStop(r)
		if summary.Excuses(r) {
			r.Findings = slices.DeleteFunc(r.Findings, fleet.SaysOnlyGone)
		}
		r.Findings = slices.DeleteFunc(r.Findings, func(f rebuild.Finding) bool { return !o.needsLook(r, f) })
		return len(r.Findings) == 0
	})
	if o.asJSON {
		err = writeIndented(cmd.OutOrStdout(), summary)
	} else if len(summary.Reports) > 0 {
		err = writeFindings(cmd.OutOrStdout(), summary.Reports)
	}
	if err != nil {
		return err
	}
	command.Say(cmd, "hosts that need a look: %d", len(summary.Reports))
	if summary.Reservations[rebuild.Source] > 0 {
		command.Say(cmd, "in an audit, trouble with a source can also mean that the host refused entries or was paused: a rebuild shows which")
	}
	sayNarrowGrant(cmd, investigator)
	return conclude(cmd, summary)
}

// needsLook leaves out what is routine, and what is about servers rather than the host.
func (o *auditOptions) needsLook(r *rebuild.Report, f rebuild.Finding) bool {
	if f.IsTail() && f.Life == r.CurrentLife().Life {
		return census.IsOverdue(census.Life{LastHeard: f.Time}, census.Lately(r.Rebuilt, o.silence))
	}
	if f.Kind == rebuild.Expired {
		return !o.since.IsZero() // or every host that is older than the retention would be listed
	}
	return isListed(f.Kind)
}

func isListed(kind rebuild.Kind) bool {
	switch kind {
	case rebuild.Clock, rebuild.Stopped, rebuild.Source, rebuild.Refused:
		return true
	}
	return kind.Verdict() != rebuild.Intact
}

// addLastStop lists a host that was stopped a while ago and never started again. A
// rebuild does not call that a finding, but it is how a silenced host looks in a fleet.
func (o *auditOptions) addLastStop(r *rebuild.Report) {
	stop, isStopped := r.StopAtEnd()
	if isStopped && census.IsOverdue(census.Life{LastHeard: stop.Since, IsStopped: true}, census.Lately(r.Rebuilt, o.silence)) {
		r.Findings = append(r.Findings, stop)
	}
}

func writeFindings(w io.Writer, reports []*rebuild.Report) error {
	table := command.NewTable(w)
	fmt.Fprintln(table, "HOST\tFINDING\tAFTER\tWHERE AND WHAT")
	for _, r := range reports {
		for _, f := range r.Findings {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s%s\n", r.Host, f.Kind, stampOrDash(f.Time), placeOf(f), detailOf(f))
		}
		var more uint64
		for kind, n := range r.Omitted {
			if isListed(kind) {
				more += n
			}
		}
		if more > 0 {
			fmt.Fprintf(table, "%s\t-\t-\t%d more findings: 'rebuild --report' writes them all\n", r.Host, more)
		}
	}
	return table.Flush()
}

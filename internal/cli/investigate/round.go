package investigate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/rebuild"
)

const (
	sayUnlisted  = "fewer than seven servers listed their hosts, so some may be missing: see 'shardwitness status', and try again"
	sayGivenUpOn = "the servers %v had cost too much time, and were no longer waited for: if they are only slow, raise --patience and try again"
	saySliceOnly = "only slice %s was asked for: the verdict says nothing of the hosts in the others"
)

// roundOptions are the flags of every command that goes through many hosts.
type roundOptions struct {
	jobs     int
	slice    string
	patience time.Duration
}

func (o *roundOptions) flags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.IntVar(&o.jobs, "jobs", fleet.UsualJobs, "work on at most `N` hosts at a time")
	sliceFlag(cmd, &o.slice)
	patienceFlag(cmd, &o.patience)
}

var errImpatient = command.UsageError("--patience must be at least 1s")

func patienceFlag(cmd *cobra.Command, patience *time.Duration) {
	cmd.Flags().DurationVar(patience, "patience", rebuild.DefaultPatience, "how long to wait for a server whose answer is needed")
}

// round returns the round that the flags ask for. It lacks its investigator and its progress.
func (o *roundOptions) round(hosts []string) (fleet.Round, error) {
	round := fleet.Round{Hosts: hosts, Jobs: o.jobs}
	if o.jobs < 1 || o.jobs > fleet.UsualJobs {
		return round, command.UsageError("--jobs must be between 1 and %d", fleet.UsualJobs)
	}
	if o.patience < time.Second {
		return round, errImpatient
	}
	var err error
	round.Slice, err = parseSlice(o.slice)
	return round, err
}

func sliceFlag(cmd *cobra.Command, slice *string) {
	cmd.Flags().StringVar(slice, "slice", "", "take only part `I/N` of the hosts, with I from 0 to N-1, to share the work among N machines")
}

func parseSlice(typed string) (fleet.Slice, error) {
	if typed == "" {
		return fleet.Slice{}, nil
	}
	slice, err := fleet.ParseSlice(typed)
	if err != nil {
		return slice, command.UsageError("--slice: %v", err)
	}
	return slice, nil
}

// windowAsTyped is the same whenever a command is repeated. Its times are not, if they are ages.
func windowAsTyped(cmd *cobra.Command) string {
	return cmd.Flag("since").Value.String() + "/" + cmd.Flag("until").Value.String()
}

func inventoryFlag(cmd *cobra.Command, name *string) {
	cmd.Flags().StringVar(name, "inventory", "", "a `FILE` of the hosts that ought to exist, one on each line")
}

// addInventory reads the file that --inventory names, if that was given.
func addInventory(cmd *cobra.Command, name string, round *fleet.Round) (err error) {
	if !cmd.Flags().Changed("inventory") {
		return nil
	}
	if name == "" {
		return command.UsageError("--inventory needs the name of a file")
	}
	round.Inventory, err = readInventory(cmd, name)
	return err
}

// conclude sums up a round, and exits with its verdict.
func conclude(cmd *cobra.Command, s *fleet.Summary) error {
	if s.Unlisted {
		command.Say(cmd, sayUnlisted)
	}
	if !s.LeftOutUpTo.IsZero() {
		command.Say(cmd, "%s", fleet.SayLeftOut(s.LeftOutUpTo))
	}
	if len(s.GivenUpOn) > 0 {
		command.Say(cmd, sayGivenUpOn, s.GivenUpOn)
	}
	if s.Slice != (fleet.Slice{}) {
		command.Say(cmd, saySliceOnly, s.Slice)
	}
	if len(s.WithHoles) > 0 {
		command.Say(cmd, "entries or batches are missing that may still be on their way, so run this again later for: %s", fleet.FirstHosts(s.WithHoles))
	}
	for _, caveat := range slices.Sorted(maps.Keys(s.BlindSpots)) {
		command.Say(cmd, "%s: %s", fleet.FirstHosts(s.BlindSpots[caveat]), caveat)
	}
	for _, warning := range s.ReceiptWarnings() {
		command.Say(cmd, "WARNING: %s", warning)
	}
	for _, sentence := range s.Gone.Sentences() {
		command.Say(cmd, "%s", sentence)
	}
	if len(s.Tally) > 0 || s.Unlisted { // no verdict is said of no host
		command.Say(cmd, "%s", summaryLine(s))
	} else if len(s.Unknown) == 0 {
		command.Say(cmd, "there is no host to give a verdict on")
	}
	if len(s.Unknown) == 0 {
		return exitOn(s.Verdict)
	}
	unknown := fmt.Errorf("host %s: %w", strings.Join(s.Unknown, ", "), rebuild.ErrUnknownHost)
	if s.Verdict == rebuild.Damaged { // a mistyped name must not hide another host's damage
		return command.ExitError{Code: s.Verdict.ExitCode(), Err: unknown}
	}
	return unknown
}

// reservationClauses each follow a number of hosts.
var reservationClauses = map[rebuild.Kind]string{
	rebuild.Purged:  "were purged by the authority",
	rebuild.OpenEnd: "have a hole that they may yet fill",
	rebuild.Stopped: "were not always recording",
	rebuild.Source:  "had trouble with a source",
	rebuild.Refused: "refused entries",
	rebuild.Clock:   "have a clock that looks wrong",
	rebuild.Expired: "have entries that expired",
}

// summaryLine is verdictLine for many hosts.
func summaryLine(s *fleet.Summary) string {
	line := fmt.Sprintf("%s: %d hosts %s, %d open, %d incomplete, %d damaged", s.Verdict,
		s.Tally[s.Best()], s.Best(), s.Tally[rebuild.Open], s.Tally[rebuild.Incomplete], s.Tally[rebuild.Damaged])
	for _, gone := range []rebuild.Verdict{rebuild.Retired, rebuild.Absent} {
		if s.Tally[gone] > 0 {
			line += fmt.Sprintf(", %d %s", s.Tally[gone], gone)
		}
	}
	var clauses []string
	for _, kind := range slices.Sorted(maps.Keys(s.Reservations)) {
		clause := cmp.Or(reservationClauses[kind], "have a finding of the kind "+string(kind))
		if held := len(s.BlindSpots[rebuild.HeldCaveat]); kind == rebuild.Expired && held > 0 {
			clause += fmt.Sprintf(" (a legal hold may have kept those of %d)", held)
		}
		hosts := s.Reservations[kind]
		if kind == rebuild.Clock && s.MaybePaused > 0 {
			clauses = append(clauses, fmt.Sprint(s.MaybePaused, " had their clock put ahead or their machine paused"))
			hosts -= s.MaybePaused
		}
		if hosts > 0 {
			clauses = append(clauses, fmt.Sprint(hosts, " ", clause))
		}
	}
	if len(s.Unknown) > 0 {
		clauses = append(clauses, fmt.Sprint(len(s.Unknown), " that were named are unknown"))
	}
	if len(s.ReceiptWarnings()) > 0 {
		clauses = append(clauses, "some receipts were left out")
	}
	if s.Kept > 0 {
		clauses = append(clauses, fmt.Sprint(s.Kept, " were kept from an earlier run"))
	}
	if s.KeptBehind > 0 {
		clauses = append(clauses, fleet.SayKeptBehind(s.KeptBehind))
	}
	if len(clauses) == 0 {
		return line
	}
	return line + ", but " + strings.Join(clauses, ", and ")
}

package operate

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newExpireSignCommand() *cobra.Command {
	var out string
	var listCuts, byServersDates bool
	cmd := &cobra.Command{
		Use:   "sign ANSWERS",
		Short: "Check the servers' answers, and sign the cuts",
		Long: `Check the answers that 'shardwitness expire ask' wrote, by this machine's clock
and the authority's own cluster file. Sign a cut for each life on which seven
servers agree, and write the cuts to a file for 'shardwitness expire publish'.

The authority also notes how far each life has come by now. That is a sighting,
and no life is cut beyond one that is older than the retention. So take these
steps every week from the start, although there is nothing to cut at first.

The command lists the lives that it cannot cut up to the date, and why. A life
whose chain of epochs is broken is cut past the break only once it is revoked,
since its host could otherwise still save entries there. A host that is in use
goes on in a new life.

It also retires each life that has been silent for a day since a registrar's
notice, or that is revoked, once the cluster file lists a registrar.

The command shows the effect, and asks before it signs. Once the servers have
erased for a cut, not even a legal hold can take it back.`,
		Example: "  shardwitness expire sign --authority /media/vault/authority answers --out cuts",
		Args:    cobra.ExactArgs(1),
	}
	outFileFlag(cmd, &out, "write the cuts to this `FILE`")
	// The list shows what each life will lose. It is off because a fleet has a cut for nearly every life, which would
	// bury the summary. Turn it on to check particular hosts before signing. The gain was not measured. No journal
	// entry is about this switch; the nearest is journal/expiry.md.
	cmd.Flags().BoolVar(&listCuts, "list", false, "list each cut too")
	// This frees disks that cannot wait for a sighting to grow old, after weeks without any. It is off because servers whose
	// clocks were behind then have young entries cut. Turn it on only if you know that none was. See journal/sightings.md.
	cmd.Flags().BoolVar(&byServersDates, "by-servers-dates", false, "do without sightings, and trust that no server's clock was ever behind")
	confirm := command.ConfirmationFlag(cmd)
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		file, err := command.ReadInput(cmd, args[0])
		if err != nil {
			return err
		}
		file, err = recallSealedHolds(cmd, a, file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		waits, file, err := expiry.SplitWaits(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if waits.Servers() != 0 && len(file) == 0 {
			return signOnlyClearance(cmd, a, waits, confirm.Ask, out)
		}
		ends, file, err := retiring.SplitAnswers(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		answers, err := expiry.ParseAnswers(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		age := authority.BySightings
		if byServersDates {
			age = authority.ByServersDates
		}
		now := time.Now()
		plan, err := a.PlanCuts(answers, age, now)
		if err != nil {
			return fmt.Errorf("nothing was signed: %w", err)
		}
		cluster := plan.Cluster
		if err := checkPlan(cmd, plan); err != nil {
			return fmt.Errorf("nothing was signed: %w", err)
		}
		if err := sayIfByDatesAlone(cmd, a, age); err != nil {
			return err
		}
		if err := recordSighting(cmd, a, answers.Sighted, now); err != nil {
			return err
		}
		if err := a.CheckMayDelete(cluster); err != nil {
			if len(plan.Cuts) > 0 {
				return fmt.Errorf("nothing was signed: %w", err)
			}
			waits = expiry.Waits{} // they go on waiting, and lives can still be retired
		}

		if err := writePlan(cmd.OutOrStdout(), plan, listCuts); err != nil {
			return err
		}
		if len(plan.Unsighted) > 0 {
			command.Say(cmd, "The servers call some of %s old, but this authority has no sighting that shows it. Either the servers' clocks were behind, "+
				"or the weekly steps were left out. If you are sure of the second, and the disks cannot wait, add --by-servers-dates.", countLives(len(plan.Unsighted)))
		}
		retirements := retiring.NewPlan(cluster, ends, now)
		if err := sayRetirements(cmd, retirements); err != nil {
			return err
		}
		if len(plan.Cuts)+len(retirements.Orders) == 0 && waits.Servers() == 0 {
			command.Say(cmd, "No life can be cut at %s, so nothing was signed.", command.Day(plan.Date))
			return writeWithSealedHolds(a, plan, out, expiry.MarshalCuts(cluster.Digest(), nil))
		}
		if err := sayEffect(cmd, a, plan, now); err != nil {
			return err
		}
		sayWhatIsCleared(cmd, waits)
		if err := confirm.Ask(); err != nil {
			return err
		}
		clearance, err := a.SignClearance(waits, now)
		if err != nil {
			return err
		}
		cuts, err := a.SignCuts(plan, now)
		if err != nil {
			return err
		}
		orders, err := a.SignOrders(retirements.Orders)
		if err != nil {
			return err
		}
		signed := slices.Concat(clearance.Marshal(), retiring.MarshalOrders(orders), expiry.MarshalCuts(cluster.Digest(), cuts))
		if err := writeWithSealedHolds(a, plan, out, signed); err != nil {
			return err
		}
		command.Say(cmd, "%s has the cuts. Nothing is deleted until a server has them: run 'shardwitness expire publish'.", out)
		return nil
	})
}

func sayIfByDatesAlone(cmd *cobra.Command, a *authority.Authority, age authority.Age) error {
	hasBegun, err := a.HasBegunSightings()
	switch {
	case err != nil:
		return err
	case !hasBegun:
		command.Say(cmd, "This authority has never had a sighting, so all that the servers hold today goes by their dates alone. "+
			"That is right just after an upgrade. If it did have some, restore a newer backup of its folder instead.")
	case age == authority.ByServersDates:
		command.Say(cmd, "These cuts go by the servers' dates alone. If their clocks were ever behind, young entries will be deleted.")
	}
	return nil
}

// recordSighting needs no confirmation, since it signs nothing. The answers may be nil.
func recordSighting(cmd *cobra.Command, a *authority.Authority, answers *expiry.Answers, now time.Time) error {
	if answers == nil {
		command.Say(cmd, "The answers do not say how far each life has come by now, so no sighting was noted.")
		return nil
	}
	sighting, err := a.RecordSighting(answers, now)
	if sighting != nil && err == nil {
		command.Say(cmd, "A sighting of %s is noted, for later cuts.", countLives(len(sighting.Cuts)))
	}
	return err
}

// checkPlan names the bad answers, and refuses a plan that is not what the operator expects.
func checkPlan(cmd *cobra.Command, plan *expiry.Plan) error {
	leftOut := sayFaults(cmd, &plan.Faults)
	isAnyAgreed := len(plan.Cuts)+len(plan.Unsighted)+len(plan.QuietlyHeld) > 0
	if !isAnyAgreed && len(leftOut) > disperse.Liars {
		return errors.New("fewer than seven answers are good. Publish this authority's cluster file, and ask the servers again")
	}
	return nil
}

// writePlan lists the lives that are not cut up to the date, and on request the cuts.
func writePlan(w io.Writer, plan *expiry.Plan, listCuts bool) error {
	rows := map[chain.Stream]string{}
	for _, obstacle := range plan.Obstacles {
		rows[obstacle.Stream] = describeObstacle(obstacle.Stop)
	}
	for _, life := range plan.Unsighted {
		rows[life] = "no sighting of it is old enough"
	}
	for _, life := range plan.QuietlyHeld {
		rows[life] = "a quiet hold keeps all of it"
	}

	cutTo := map[chain.Stream]string{}
	for _, cut := range plan.Cuts {
		life := chain.StreamOf(&cut)
		cutTo[life] = fmt.Sprintf("epoch %d, entry %d", cut.Epoch, cut.FirstSeq)
		switch {
		case cut.PassedOver:
			rows[life] = "revoked, so what is missing is passed over"
		case cut.Epoch == trust.WholeLife:
			cutTo[life] = "nothing"
			rows[life] = "revoked, and all of it is old"
		case listCuts && rows[life] == "":
			rows[life] = "cut up to the date"
		}
	}
	if len(rows) == 0 {
		return nil
	}

	table := command.NewTable(w)
	fmt.Fprint(table, "HOST\tLIFE\tKEPT FROM\tWHY\n")
	for _, life := range slices.SortedFunc(maps.Keys(rows), chain.Stream.Compare) {
		kept, isCut := cutTo[life]
		if !isCut {
			kept = "as before"
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", life.Host, life.Life, kept, rows[life])
	}
	return table.Flush()
}

func describeObstacle(stop expiry.Stop) string {
	switch stop {
	case expiry.AtHold:
		return "a legal hold keeps the rest"
	case expiry.AtMissing:
		return "an epoch, or a part of one, is missing; revoke the life to cut further"
	case expiry.AtLate:
		return "an old epoch was added to after the date"
	case expiry.AtClaim:
		return "an old epoch claims a time after the date"
	case expiry.NotCaughtUp:
		return "four servers or more have not caught up with it"
	}
	return "no seven servers would sign for the same checkpoint"
}

func sayEffect(cmd *cobra.Command, a *authority.Authority, plan *expiry.Plan, now time.Time) error {
	if len(plan.Cuts) == 0 {
		return nil
	}
	holds, err := a.Holds()
	if err != nil {
		return err
	}
	var whole int
	for _, cut := range plan.Cuts {
		if cut.Epoch == trust.WholeLife {
			whole++
		}
	}
	command.Say(cmd, "By this machine's clock it is %s. The retention is %d days.", command.Day(now), plan.Cluster.RetentionDays)
	command.Say(cmd, "The servers will DELETE, for good, what they received before %s from %s.", command.Day(plan.Date), countLives(len(plan.Cuts)))
	if whole > 0 {
		command.Say(cmd, "Nothing will be left of %s.", countLives(whole))
	}
	if len(holds) == 0 {
		command.Say(cmd, "No legal hold keeps any of it, and a later one cannot undo this.")
		return nil
	}
	command.Say(cmd, "Only these legal holds keep some of it, and a later one cannot undo this:")
	for _, hold := range holds {
		command.Say(cmd, "  %s", command.DescribeOwnHold(hold))
	}
	return nil
}

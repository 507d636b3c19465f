package operate

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has what retirements add to each of the three steps of expiry (R50).

// askForEnds returns what goes at the front of the file of answers.
func askForEnds(cmd *cobra.Command, client *wire.Client, patience time.Duration) []byte {
	if !client.Cluster().HasRegistrars() {
		return nil
	}
	answers, faults := cutting.AskEnds(cmd.Context(), client, patience)
	if leftOut := sayFaults(cmd, &faults); len(leftOut) > disperse.Liars {
		command.Say(cmd, "Fewer than seven servers have said which lives have ended. Unless you ask again, none is retired this week.")
		return nil
	}
	plan := retiring.NewPlan(client.Cluster(), answers, time.Now())
	command.Say(cmd, "Seven servers agree on retiring %s. %s must wait.", countLives(len(plan.Orders)), countLives(len(plan.Waiting)))
	return answers.Marshal()
}

// sayRetirements shows what the authority is about to confirm.
func sayRetirements(cmd *cobra.Command, plan *retiring.Plan) error {
	sayFaults(cmd, &plan.Faults)
	if len(plan.Waiting) > 0 {
		command.Say(cmd, "%s cannot be retired yet: that takes seven servers, and a notice that is a day old.", countLives(len(plan.Waiting)))
	}
	if len(plan.Orders) == 0 {
		return nil
	}
	table := command.NewTable(cmd.OutOrStdout())
	fmt.Fprint(table, "RETIRED\tLIFE\tLAST EPOCH\tSINCE\n")
	for _, order := range plan.Orders {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", order.Host, order.Life, order.Epoch, order.Date.Format(time.RFC3339))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	command.Say(cmd, "The servers will REFUSE, for good, all further writes of %s. Compare the list with your inventory: "+
		"a stolen registrar can put a host on it that is only down.", countLives(len(plan.Orders)))
	return nil
}

// publishRetirements publishes those of the week's orders that stop no life which has written since the servers were asked.
func publishRetirements(cmd *cobra.Command, client *wire.Client, orders []trust.Retirement, cuts []trust.Cut, patience time.Duration) error {
	ofClosedLives, others := splitByClosedLives(orders, client.Cluster(), cuts)
	recheck := recheckOrders(cmd, client, others, patience)
	for _, order := range recheck.Refuted {
		command.Say(cmd, "%s has written again, so it is not retired, and its order is left out. Delete the file once the rest is published.", order.LifeName())
	}
	for _, order := range recheck.Unknown {
		command.Say(cmd, "Fewer than seven servers say that %s is still silent, so its order is left out.", order.LifeName())
	}
	published := slices.Concat(ofClosedLives, recheck.Proven)
	if len(published) > 0 {
		if _, err := publishOrders(cmd, client, published, patience); err != nil {
			return err
		}
	}
	if len(recheck.Unknown) == 0 {
		return nil
	}
	err := fmt.Errorf("%s could not be retired: see 'shardwitness status', and publish again with a server's identity", countLives(len(recheck.Unknown)))
	if len(published) == 0 {
		return err
	}
	return command.ExitError{Code: exitPartial, Err: err}
}

// splitByClosedLives sets apart the orders for lives that are revoked by their numbers, or cut whole.
// Those lives cannot write in any case, and servers say nothing of where a purged or expired one ends.
func splitByClosedLives(orders []trust.Retirement, cluster *trust.Cluster, cuts []trust.Cut) (ofClosedLives, others []trust.Retirement) {
	isCutWhole := map[chain.Stream]bool{}
	for _, cut := range cuts {
		isCutWhole[chain.StreamOf(&cut)] = cut.Epoch == trust.WholeLife
	}
	for _, order := range orders {
		if isCutWhole[chain.RetiredStream(&order)] || cluster.IsLifeRevoked(order.LifeName()) {
			ofClosedLives = append(ofClosedLives, order)
		} else {
			others = append(others, order)
		}
	}
	return ofClosedLives, others
}

func recheckOrders(cmd *cobra.Command, client *wire.Client, orders []trust.Retirement, patience time.Duration) retiring.Recheck {
	if len(orders) == 0 {
		return retiring.Recheck{}
	}
	var lives []chain.Stream
	for _, order := range orders {
		lives = append(lives, chain.RetiredStream(&order))
	}
	answers, faults := cutting.AskEndsOf(cmd.Context(), client, lives, patience)
	recheck := retiring.NewRecheck(orders, answers)
	if len(recheck.Unknown) > 0 {
		sayFaults(cmd, &faults)
	}
	return recheck
}

// publishStops asks nothing beforehand, since a thief must be stopped at once.
func publishStops(cmd *cobra.Command, client *wire.Client, orders []trust.Retirement, patience time.Duration) error {
	takers, publishErr := publishOrders(cmd, client, orders, patience)
	var lives []trust.LifeName
	for _, order := range orders {
		lives = append(lives, order.LifeName())
	}
	return worseOf(cmd, checkOrdersMatch(cmd, client, takers, lives, patience), publishErr)
}

func publishOrders(cmd *cobra.Command, client *wire.Client, orders []trust.Retirement, patience time.Duration) (takers disperse.Set, err error) {
	faults := cutting.PublishOrders(cmd.Context(), client, orders, patience)
	return faultless(&faults), reportTaken(cmd, sayFaults(cmd, &faults), "the orders", "the orders for "+countLives(len(orders)))
}

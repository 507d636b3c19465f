package operate

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/cutting"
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

// publishOrders has no conditions, since an order deletes nothing, and a thief must be stopped at once.
func publishOrders(cmd *cobra.Command, client *wire.Client, orders []trust.Retirement, patience time.Duration) error {
	if len(orders) == 0 {
		return nil
	}
	client.Refresh(cmd.Context())
	faults := cutting.PublishOrders(cmd.Context(), client, orders, patience)
	lacking := sayFaults(cmd, &faults)
	switch len(lacking) {
	case 0:
		command.Say(cmd, "All ten servers have the orders for %s.", countLives(len(orders)))
		return nil
	case disperse.Servers:
		return errors.New("no server has taken all of the orders")
	}
	return command.ExitError{Code: exitPartial, Err: fmt.Errorf("%d of ten servers have the orders for %s. The others (%s) get them from their peers: "+
		"publish again to be sure", disperse.Servers-len(lacking), countLives(len(orders)), strings.Join(lacking, ", "))}
}

package authority

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newDelegateCommand() *cobra.Command {
	var delegation authority.Delegation
	var days uint16
	cmd := &cobra.Command{
		Use:   "delegate REQUEST",
		Short: "Let a registrar enroll, reinstall and retire some hosts",
		Long: `List a registrar in the cluster file, and print its grant, which opens no entries.
Repeat this to renew a registrar, to change its rate, or to give it more hosts.

Upgrade every server, relay, host and investigator first: an earlier release
refuses a cluster file that lists a registrar. The authority itself never begins
a life of these hosts again, since it cannot know their numbers. Those that it
has enrolled go on.

Whoever steals a registrar's key can begin false lives at its rate, and can make
a host that is down look retired. The key cannot read, stop or delete anything.`,
		Example: "  shardwitness delegate --authority /media/vault/authority --hosts 'web-*' --days 90 provisioning.json > provisioning.pem",
		Args:    cobra.ExactArgs(1),
	}
	command.ListFlag(cmd, &delegation.Hosts, "hosts", "the `NAMES` of the hosts, in which * stands for any characters")
	cmd.MarkFlagRequired("hosts")
	command.TimeFlag(cmd, &delegation.Until, "until", "when the registrar ends")
	cmd.Flags().Uint16Var(&days, "days", 0, "how long the registrar lasts from now")
	cmd.MarkFlagsOneRequired("until", "days")
	cmd.MarkFlagsMutuallyExclusive("until", "days")
	cmd.Flags().Uint32Var(&delegation.LivesADay, "lives-a-day", 1000, "how many lives it may begin within any 24 hours")
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		request, err := command.ReadRequest(cmd, args[0])
		if err != nil {
			return err
		}
		before, err := a.Cluster()
		if err != nil {
			return err
		}
		if delegation.Until.IsZero() {
			delegation.Until = time.Now().AddDate(0, 0, int(days))
		}
		warnIfPast(cmd, delegation.Until)
		if listed := before.RegistrarOf(request.Link); listed != nil && !cmd.Flags().Changed("lives-a-day") {
			delegation.LivesADay = listed.LivesADay
		}
		after, grant, err := a.Delegate(request, delegation)
		if err != nil {
			return err
		}
		command.Say(cmd, "%s may enroll and retire %s until %s, and begin %d lives a day.",
			grant.Holder, command.ListHosts(grant.Hosts), grant.NotAfter.Format(time.RFC3339), delegation.LivesADay)
		sayAmended(cmd, a, before, after)
		_, err = cmd.OutOrStdout().Write(identity.EncodeGrant(grant))
		return err
	})
}

func newStopCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "stop HOST/LIFE...",
		Short: "Stop lives from writing, without a change of the cluster file",
		Long: `Sign an order that stops each of these lives for good, and write the orders to a
file for 'shardwitness expire publish'. What a life wrote before stays valid.
'shardwitness hosts' shows the lives' numbers.

Use this for a stolen host, or for the lives that a stolen registrar has begun.
Unlike 'revoke', it takes no room in the cluster file, and hosts are sent nothing.
It needs a cluster file that lists a registrar.`,
		Example: "  shardwitness stop --authority /media/vault/authority web-7/2 --out orders",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringVar(&out, "out", "", "write the orders to this `FILE`")
	cmd.MarkFlagRequired("out")
	confirmation := command.ConfirmationFlag(cmd)
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		lives := make([]trust.LifeName, len(args))
		for i, arg := range args {
			if err := lives[i].UnmarshalText([]byte(arg)); err != nil {
				return command.UsageError("%v", err)
			}
		}
		orders, err := a.Stop(lives, time.Now())
		if err != nil {
			return err
		}
		if err := checkOverwritesNoOtherOrders(out, lives); err != nil {
			return err
		}
		command.Say(cmd, "This STOPS %s for good.", command.ListHosts(args))
		if err := confirmation.Ask(); err != nil {
			return err
		}
		if err := durable.WriteFile(durable.OS, out, retiring.MarshalOrders(orders)); err != nil {
			return err
		}
		command.Say(cmd, "%s has the orders. Nothing is stopped until the servers have them: run 'shardwitness expire publish'.", out)
		return nil
	})
}

// checkOverwritesNoOtherOrders protects orders that may not be published yet, of which the authority keeps no copy.
func checkOverwritesNoOtherOrders(name string, lives []trust.LifeName) error {
	file, _ := durable.ReadFile(durable.OS, name) // usually there is none
	earlier, _, _ := retiring.SplitOrders(file)   // nobody could publish a damaged one
	for _, order := range earlier {
		if !slices.Contains(lives, order.LifeName()) {
			return fmt.Errorf("%s has an order for %s: remove it once that is published, or choose another name", name, order.LifeName())
		}
	}
	return nil
}

package operate

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// expirePatience is how long a server may be silent while it is asked, or is given cuts.
const expirePatience = 15 * time.Second

func newExpireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "expire",
		Short: "Have the servers delete what is older than the retention",
		Long: `No server deletes anything until the authority has signed a cut. About once a
week, take three steps:

  expire ask       on a server: collect the ten servers' signed answers
  expire sign      at the authority: check them, and sign the cuts
  expire publish   on a server: hand the cuts to all ten

If a step is left out or fails, nothing is deleted. Each can be repeated.
The same steps confirm the retirements of which a registrar has given notice.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return command.UsageError("name a step: ask, sign or publish") },
	}
	cmd.AddCommand(newExpireAskCommand(), newExpireSignCommand(), newExpirePublishCommand())
	return cmd
}

func newExpireAskCommand() *cobra.Command {
	var s survey
	var date time.Time
	var out string
	var onlyErasing bool
	cmd := &cobra.Command{
		Use:   "ask",
		Short: "Ask the servers how far each life may be cut",
		Long: `Ask the servers how far each life is older than a date and not on hold, and
how far each has come by now. Write their signed answers to a file for
'shardwitness expire sign'. Asking changes nothing on the servers.

Publish the authority's newest cluster file first: it counts only answers that
name that file. A server's identity sees every host, and an investigator's those
that the grant covers. An identity that sees none is an error.

A server that fails is named and left out. The exit code is 1 if fewer than seven
are left, and no file is written then.

A server that cannot hear all its peers hides what is cut or purged, and erases it
only after the next round of these steps. With --only-erasing, that round cuts
nothing more, and works with any number of servers.`,
		Example: "  shardwitness expire ask --cluster cluster.json --identity /etc/shardwitness/server --out answers",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := s.connect()
			if err != nil {
				return err
			}
			defer client.Close()
			isByGrant, err := checkGrantForAsking(cmd, s.identity)
			if err != nil {
				return err
			}
			given := client.Cluster()
			client.Refresh(cmd.Context())
			if onlyErasing {
				return askOnlyForWaits(cmd, client, out, s.timeout)
			}
			if date.IsZero() {
				date = expiry.LatestDate(given, time.Now())
			}
			if err := expiry.CheckDate(date, given, time.Now()); err != nil {
				return err
			}

			asked, err := cutting.Ask(cmd.Context(), client, date, s.timeout)
			s.warnIfStale(cmd, given, asked.Cluster)
			sayFaults(cmd, &asked.Faults)
			if err != nil {
				return err
			}
			if asked.Lives == 0 && isByGrant {
				return errors.New("the grant covers no host that the servers hold, so nothing would ever expire: use a server's identity")
			}
			asked.Answers.Sighted, err = askForSighting(cmd, client, s.timeout)
			if err != nil {
				return err
			}
			// The servers may have shown a newer cluster file, with a longer retention.
			if err := expiry.CheckDate(date, asked.Cluster, time.Now()); err != nil {
				return err
			}
			holds, err := askForSealedHolds(cmd, client, &asked.Faults, s.timeout)
			if err != nil {
				return err
			}
			waits := askForWaits(cmd, client, &asked.Faults, s.timeout)
			file := slices.Concat(holds, waits.Marshal(), askForEnds(cmd, client, s.timeout), asked.Answers.Marshal())
			if err := durable.WriteFile(durable.OS, out, file); err != nil {
				return err
			}
			// Only the authority has the sightings and the quiet holds, which can add to the cuts and take from them.
			command.Say(cmd, "The servers have answered about %s, for the date %s.", countLives(asked.Lives), command.Day(date))
			command.Say(cmd, "Take %s to the authority, and run 'shardwitness expire sign'. That decides which lives are cut, and shows it before it signs.", out)
			return nil
		},
	}
	addExpireFlags(cmd, &s)
	cmd.Flags().Lookup("identity").Usage = "the `DIR` of a server or an investigator"
	command.TimeFlag(cmd, &date, "date", "keep all that came after this (default as late as the retention allows)")
	// This frees room at once after an expiry or a purge with a server away, and needs no ready server. It is off
	// because it cuts nothing, and the weekly steps do the same. See journal/bugs/hold-on-three-servers.md.
	cmd.Flags().BoolVar(&onlyErasing, "only-erasing", false, "ask only what the servers have hidden and not yet erased")
	cmd.MarkFlagsMutuallyExclusive("only-erasing", "date")
	outFileFlag(cmd, &out, "write the answers to this `FILE`")
	return cmd
}

// checkGrantForAsking reports whether an identity is an investigator's, and says what its grant leaves out.
func checkGrantForAsking(cmd *cobra.Command, dir string) (isByGrant bool, err error) {
	id, err := identity.Load(dir)
	switch {
	case err != nil || id.Grant == nil:
		return false, err
	case len(id.Grant.Hosts) == 0:
		return true, errors.New("the grant covers no host, so nothing would ever expire: use a server's identity")
	case !slices.Contains(id.Grant.Hosts, "*"):
		command.Say(cmd, "The grant covers only %s. No other host will expire by these answers.", command.Printable(command.ListHosts(id.Grant.Hosts)))
	}
	return true, nil
}

// askForSighting returns nil if too few servers answer. Servers of an earlier release refuse the
// question, and the cuts that they have consented to are as good without it.
func askForSighting(cmd *cobra.Command, client *wire.Client, patience time.Duration) (*expiry.Answers, error) {
	asked, err := cutting.Ask(cmd.Context(), client, expiry.SightingDate, patience)
	if errors.Is(err, cutting.ErrTooFew) {
		sayFaults(cmd, &asked.Faults)
		command.Say(cmd, "Fewer than seven servers have said how far each life has come by now. Unless you ask again, this week's entries will be kept a week longer.")
		return nil, nil
	}
	return asked.Answers, err
}

func newExpirePublishCommand() *cobra.Command {
	var s survey
	cmd := &cobra.Command{
		Use:   "publish CUTS",
		Short: "Hand signed cuts to the servers",
		Long: `Hand the cuts that 'shardwitness expire sign' wrote to all ten servers. Each
syncs them, and then deletes what lies below. That cannot be undone. This also
publishes orders of retirement, and the file that 'shardwitness stop' writes.

No cut is sent unless seven servers are ready, and none shows a cluster file
that the authority lacked when it signed. Such a file may have a new hold.
No retirement is sent unless seven servers say that its life is still silent.

The exit code is 0 if all ten have them, 3 if only some do, and 1 if none does.
A server that was missed gets them from its peers. The code is 4 if an order of
'stop' names a life that has never written, and so may be misspelt.`,
		Example: "  shardwitness expire publish --cluster cluster.json --identity /etc/shardwitness/server cuts",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := command.ReadInput(cmd, args[0])
			if err != nil {
				return err
			}
			client, err := s.connect()
			if err != nil {
				return err
			}
			defer client.Close()
			holds, file, err := expiry.SplitSealedHolds(client.Cluster(), file)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			clearance, file, err := expiry.SplitClearance(file)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			orders, file, err := retiring.SplitOrders(file)
			var signedUnder trust.Digest
			var cuts []trust.Cut
			isFromStop := len(orders) > 0 && len(file) == 0
			if err == nil && !isFromStop {
				signedUnder, cuts, err = expiry.ParseCuts(file)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			if len(cuts)+len(orders)+len(holds) == 0 && clearance == nil {
				command.Say(cmd, "%s has no cuts, so there is nothing to publish.", args[0])
				return nil
			}
			if len(orders)+len(holds) > 0 || clearance != nil {
				client.Refresh(cmd.Context())
			}
			if isFromStop {
				return publishStops(cmd, client, orders, s.timeout)
			}
			holdsErr := publishSealedHolds(cmd, client, holds, s.timeout)
			clearanceErr := publishClearance(cmd, client, clearance, s.timeout)
			ordersErr := worseOf(cmd, publishRetirements(cmd, client, orders, cuts, s.timeout), clearanceErr)
			cutsErr := s.publishCuts(cmd, client, signedUnder, cuts)
			return worseWithHolds(cmd, worseOf(cmd, cutsErr, ordersErr), holdsErr)
		},
	}
	addExpireFlags(cmd, &s)
	return cmd
}

func (s *survey) publishCuts(cmd *cobra.Command, client *wire.Client, signedUnder trust.Digest, cuts []trust.Cut) error {
	if len(cuts) == 0 {
		return nil
	}
	known, answers, err := s.run(cmd)
	if err != nil {
		return err
	}
	if err := checkCutsAreCurrent(signedUnder, known, answers); err != nil {
		return fmt.Errorf("nothing was published: %w", err)
	}

	client.Adopt(known.Own) // a server may have moved since the given file
	faults := cutting.Publish(cmd.Context(), client, cuts, s.timeout)
	lacking := sayFaults(cmd, &faults)
	sayIfErasingWaits(cmd, client, &faults, s.timeout)
	return reportTaken(cmd, lacking, "the cuts", "the cuts of "+countLives(len(cuts)))
}

// reportTaken ends the publishing of orders that spread among the servers, given the servers that lack them.
func reportTaken(cmd *cobra.Command, lacking []string, inShort, inFull string) error {
	switch len(lacking) {
	case 0:
		command.Say(cmd, "All ten servers have %s.", inFull)
		return nil
	case disperse.Servers:
		return fmt.Errorf("no server has taken all of %s", inShort)
	}
	return command.ExitError{Code: exitPartial, Err: fmt.Errorf("%d of ten servers have %s. The others (%s) get them from their peers: "+
		"publish again to be sure", disperse.Servers-len(lacking), inFull, strings.Join(lacking, ", "))}
}

// checkCutsAreCurrent refuses cuts if the authority has signed a cluster file that it did not
// have when it signed them. That file may hold what they delete. Servers that have it refuse
// them, but one that lacks it would not, and liars could then spread them.
//
// If seven servers have such a file, any seven include an honest one that has had it. That one
// may have come back with an old disk, so it counts only once it has caught up (R16).
func checkCutsAreCurrent(signedUnder trust.Digest, known trust.Known, answers []answer) error {
	for _, file := range known.All() {
		if file.Digest() != signedUnder {
			return fmt.Errorf("the cuts were signed under the cluster file %s, but there is also %s, which may have a legal hold that they ignore. "+
				"Delete the file of cuts. %s. Then begin again with 'shardwitness expire ask'",
				signedUnder.Short(), command.DescribeFile(file), adviceOnBranches)
		}
	}
	witnesses := 0
	for _, a := range answers {
		if a.err == nil && a.State == chain.Ready && a.ClusterDigest == signedUnder {
			witnesses++
		}
	}
	if witnesses < disperse.Quorum {
		return fmt.Errorf("only %d servers are ready and have the cluster file of these cuts, and it takes seven to rule out a new legal hold: "+
			"see 'shardwitness status'", witnesses)
	}
	return nil
}

func addExpireFlags(cmd *cobra.Command, s *survey) {
	s.addFlags(cmd, expirePatience)
	cmd.Flags().Lookup("timeout").Usage = "how long a server may be silent, or lag behind seven others"
}

func outFileFlag(cmd *cobra.Command, file *string, usage string) {
	cmd.Flags().StringVar(file, "out", "", usage)
	cmd.MarkFlagRequired("out")
	cmd.PreRunE = func(*cobra.Command, []string) error { return checkOverwritesNoStop(*file) }
}

// checkOverwritesNoStop protects the file of 'stop', which may not be published yet. The authority
// keeps no copy of its orders, whereas next week's steps make a lost file of cuts again.
func checkOverwritesNoStop(name string) error {
	file, _ := durable.ReadFile(durable.OS, name) // there may be none
	orders, cuts, _ := retiring.SplitOrders(file) // nobody could publish a damaged one
	if len(orders) > 0 && len(cuts) == 0 {
		return fmt.Errorf("%s has an order that stops %s: remove it once that is published, or choose another name", name, orders[0].LifeName())
	}
	return nil
}

// sayFaults names the servers that were left out, and returns their numbers.
func sayFaults(cmd *cobra.Command, faults *expiry.Faults) []string {
	return sayEachFault(cmd, faults, "is left out")
}

func sayEachFault(cmd *cobra.Command, faults *expiry.Faults, outcome string) (servers []string) {
	for server, fault := range faults {
		if fault == nil {
			continue
		}
		reason := strings.TrimPrefix(fault.Error(), fmt.Sprintf("server %d: ", server))
		command.Say(cmd, "Server %d %s: %s", server, outcome, command.Printable(reason))
		servers = append(servers, strconv.Itoa(server))
	}
	return servers
}

func countLives(n int) string {
	if n == 1 {
		return "1 life"
	}
	return fmt.Sprintf("%d lives", n)
}

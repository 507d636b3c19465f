package operate

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// checkPurges says why the purges of a file that some servers have just taken may free no room (R33).
func checkPurges(cmd *cobra.Command, client *wire.Client, takers disperse.Set, patience time.Duration) error {
	purges := client.Cluster().Purges
	if len(purges) == 0 {
		return nil
	}
	holds, faults := cutting.AskSealedHolds(cmd.Context(), client, takers, patience)
	if at := slices.IndexFunc(purges, holds.PredatePurge); at >= 0 {
		return command.ExitError{Code: exitPartial, Err: fmt.Errorf("the purge of %s is NOT CARRIED OUT, since the servers have a quiet hold that its signer may not have known. "+
			"Put the authority's sealed-holds beside the cluster file, and publish again. If that does not help, the authority has forgotten the hold, "+
			"and gets it back with the next expiry", command.DescribePurge(purges[at]))}
	}
	if takers == disperse.Everyone {
		return nil
	}
	waits, _ := cutting.AskWaits(cmd.Context(), client, takers&faultless(&faults), patience) // only for the message
	for _, wait := range waits {
		if wait.Purges != (trust.Digest{}) {
			command.Say(cmd, "A purge frees no more room until all ten servers are heard, since one might have a legal hold. "+
				"To free it now, take the three steps of expiry with 'expire ask --only-erasing'.")
			break
		}
	}
	return nil
}

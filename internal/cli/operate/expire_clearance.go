package operate

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has what the three steps of expiry do for servers that cannot hear all their peers, and so erase nothing (R33).

// askOnlyForWaits needs no server to be ready, since one may need the room to catch up.
func askOnlyForWaits(cmd *cobra.Command, client *wire.Client, out string, patience time.Duration) error {
	waits, faults := cutting.AskWaits(cmd.Context(), client, disperse.Everyone, patience)
	if len(sayFaults(cmd, &faults)) == disperse.Servers {
		return errors.New("no server has answered")
	}
	if waits.Servers() == 0 {
		return errors.New("no server that has answered is waiting to erase, so no file was written")
	}
	holds, _ := cutting.AskSealedHolds(cmd.Context(), client, faultless(&faults), patience) // each server goes by its own as well
	if err := durable.WriteFile(durable.OS, out, slices.Concat(holds.Marshal(), waits.Marshal())); err != nil {
		return err
	}
	command.Say(cmd, "Erasing waits on %d of ten servers. Take %s to the authority, and run 'shardwitness expire sign'.", waits.Servers().Len(), out)
	return nil
}

// askForWaits passes over the servers that have been silent already.
func askForWaits(cmd *cobra.Command, client *wire.Client, faults *expiry.Faults, patience time.Duration) expiry.Waits {
	var asked disperse.Set
	for server, fault := range faults {
		if _, hasRefused := errors.AsType[*wire.Error](fault); fault == nil || hasRefused {
			asked = asked.With(server)
		}
	}
	waits, _ := cutting.AskWaits(cmd.Context(), client, asked, patience) // the next expiry asks again
	return waits
}

// signOnlyClearance is for the file of askOnlyForWaits.
func signOnlyClearance(cmd *cobra.Command, a *authority.Authority, waits expiry.Waits, confirm func() error, out string) error {
	sayWhatIsCleared(cmd, waits)
	if err := confirm(); err != nil {
		return err
	}
	clearance, err := a.SignClearance(waits, time.Now())
	if err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	}
	holds, err := a.SealedHolds()
	if err != nil {
		return err
	}
	file := slices.Concat(holds.Marshal(), clearance.Marshal(), expiry.MarshalCuts(clearance.ClusterFile, nil))
	if err := durable.WriteFile(durable.OS, out, file); err != nil {
		return err
	}
	command.Say(cmd, "%s has the clearance: run 'shardwitness expire publish'.", out)
	return nil
}

func sayWhatIsCleared(cmd *cobra.Command, waits expiry.Waits) {
	if waiting := waits.Servers().Len(); waiting > 0 {
		command.Say(cmd, "On %d of ten servers, earlier cuts or purges have only hidden their entries, since an unheard peer might have a legal hold. "+
			"This clears them to ERASE those, apart from what this authority's holds cover.", waiting)
	}
}

// publishClearance comes after the sealed holds that it names, and before new cuts, which change the servers' waits.
func publishClearance(cmd *cobra.Command, client *wire.Client, clearance *expiry.Clearance, patience time.Duration) error {
	if clearance == nil {
		return nil
	}
	if err := checkClearanceIsCurrent(clearance, client.Known()); err != nil {
		return err
	}
	faults := cutting.PublishClearance(cmd.Context(), client, clearance, patience)
	lacking := sayFaults(cmd, &faults)
	if len(lacking) > 0 {
		return command.ExitError{Code: exitPartial, Err: fmt.Errorf("some servers (%s) lack the clearance to erase: publish again", strings.Join(lacking, ", "))}
	}
	waits, _ := cutting.AskWaits(cmd.Context(), client, clearance.Waits.Servers(), patience) // only for the message
	if waiting := waits.Servers().Len(); waiting > 0 {
		command.Say(cmd, "Erasing still waits on %d of ten servers, for orders that are not in this clearance: 'expire ask --only-erasing' begins a new one.", waiting)
	} else {
		command.Say(cmd, "The servers that were waiting are now erasing.")
	}
	return nil
}

// checkClearanceIsCurrent refuses a clearance that may be older than a hold which the publisher can see. The servers may lack that hold.
func checkClearanceIsCurrent(clearance *expiry.Clearance, known trust.Known) error {
	for _, file := range known.All() {
		if file.Digest() != clearance.ClusterFile && len(file.Holds) > 0 {
			return fmt.Errorf("the clearance to erase was not published: it was signed under the cluster file %s, but there is also %s, which has a legal hold. "+
				"Publish the authority's newest, and begin again with 'shardwitness expire ask'", clearance.ClusterFile.Short(), command.DescribeFile(file))
		}
	}
	return nil
}

// sayIfErasingWaits is for cuts that have just been published.
func sayIfErasingWaits(cmd *cobra.Command, client *wire.Client, faults *expiry.Faults, patience time.Duration) {
	waits := askForWaits(cmd, client, faults, patience)
	if waiting := waits.Servers().Len(); waiting > 0 {
		command.Say(cmd, "On %d of ten servers, what has expired is hidden but not yet erased, since an unheard peer might have a legal hold. "+
			"It goes once all ten are heard, or with the next expiry. To erase it now, repeat the three steps with 'expire ask --only-erasing'.", waiting)
	}
}

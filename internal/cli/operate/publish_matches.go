package operate

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file keeps a misspelt order from passing for one that has stopped a thief. The
// authority checks the names of its own hosts, but only the servers know a registrar's.

// exitUnmatched is the exit code for an order that is published, and matches no life.
const exitUnmatched = 4

// uncheckedFile is in the publisher's identity folder. It has the digest of a cluster file,
// and the version that the servers had before that file was first published.
const uncheckedFile = "unchecked-orders"

// ordersToCheck returns the lives that a file revokes by its last change, or by one that the servers lacked
// when this identity first published it. So a repeat checks the same orders, although the servers now have them.
//
// It comes before the file is sent, since the command may then be interrupted. A note that cannot be kept delays no revocation.
func ordersToCheck(cmd *cobra.Command, identityDir string, given *trust.Cluster, before []answer) []trust.LifeName {
	name, digest := filepath.Join(identityDir, uncheckedFile), given.Digest()
	lastOld := min(versionInForce(before), given.Version-1)
	note, _ := durable.ReadFile(durable.OS, name) // there may be none
	var notedFile string
	var notedVersion uint32
	if _, err := fmt.Sscan(string(note), &notedFile, &notedVersion); err == nil && notedFile == digest.String() {
		return revokedAfter(given, min(lastOld, notedVersion))
	}

	lives := revokedAfter(given, lastOld)
	// Without answers every old order would count as new, and a repeat would fail for slips that were dealt with long ago.
	isWorthNoting := len(before) > 0 && len(lives) > len(revokedAfter(given, given.Version-1))
	if isWorthNoting {
		if err := durable.WriteFile(durable.OS, name, fmt.Appendf(nil, "%s %d\n", digest, lastOld)); err != nil {
			command.Say(cmd, "A repeat of this command will not check the names in all new revocations again: %v.", err)
		}
	}
	return lives
}

// revokedAfter returns the registrars' lives that a file revokes since a version. The number zero stands for a whole host.
func revokedAfter(given *trust.Cluster, lastOld uint32) (lives []trust.LifeName) {
	for _, order := range given.Revocations {
		if order.Since <= lastOld {
			continue
		}
		lives = append(lives, order.Lives...)
		for _, host := range order.Hosts {
			lives = append(lives, trust.LifeName{Host: host})
		}
	}
	return slices.DeleteFunc(lives, func(life trust.LifeName) bool {
		// A purge names an enrollment, so its life is real, although the servers may have nothing left of it.
		purgesIt := func(order trust.Purge) bool { return life.Life == 0 || order.Life == life.Life }
		isPurged := slices.ContainsFunc(given.PurgesOf(life.Host), purgesIt)
		return life.Host == trust.EveryHost || !given.IsDelegated(life.Host) || isPurged
	})
}

// versionInForce returns the middle one of the servers' versions. Of seven, that lies between two honest ones.
func versionInForce(answers []answer) uint32 {
	if len(answers) == 0 {
		return 0
	}
	var versions []uint32
	for _, a := range answers {
		versions = append(versions, a.ClusterVersion)
	}
	slices.Sort(versions)
	return versions[len(versions)/2]
}

// checkOrdersMatch fails if the servers that have taken the orders for some lives do not know all of those.
func checkOrdersMatch(cmd *cobra.Command, client *wire.Client, takers disperse.Set, lives []trust.LifeName, patience time.Duration) error {
	unmatched, err := cutting.FindUnmatched(cmd.Context(), client, takers, lives, patience)
	if len(unmatched) == 0 {
		return nil
	}
	if err != nil {
		for _, life := range unmatched {
			command.Say(cmd, "Too few servers have said whether they know %s: check the spelling with 'shardwitness hosts'.", describeOrdered(life))
		}
		return nil
	}
	for _, life := range unmatched {
		command.Say(cmd, "The order for %s matches no life that has written.", describeOrdered(life))
	}
	return command.ExitError{Code: exitUnmatched, Err: errors.New("not every order has stopped a host, and the one that was meant may still be writing: " +
		"check the names and numbers with 'shardwitness hosts'")}
}

func describeOrdered(life trust.LifeName) string {
	if life.Life == 0 {
		return life.Host
	}
	return fmt.Sprintf("life %d of %s", life.Life, life.Host)
}

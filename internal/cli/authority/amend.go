package authority

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// amending makes cmd one of the commands that sign a new version of the cluster file.
func amending(cmd *cobra.Command, amend func(a *authority.Authority, args []string) (*trust.Cluster, error)) *cobra.Command {
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		before, err := a.Cluster()
		if err != nil {
			return err
		}
		c, err := amend(a, args)
		if err != nil {
			return err
		}
		sayAmended(cmd, a, before, c)
		return nil
	})
}

func sayAmended(cmd *cobra.Command, a *authority.Authority, before, after *trust.Cluster) {
	if after.Digest() == before.Digest() {
		command.Say(cmd, "The cluster file had this already, so nothing was signed.")
	}
	if len(after.Marshal()) > trust.MaxClusterSize {
		command.Say(cmd, "The cluster file has over 4 MiB. Release 73d2b7d9 and earlier ones refuse it, and a machine whose own is over 2 MiB shorter needs a copy by hand.")
	}
	command.Say(cmd, "%s is at version %d. Nothing changes until the servers have it: run 'shardwitness publish'.", a.ClusterPath(), after.Version)
}

func newRevokeCommand() *cobra.Command {
	var hosts authority.HostRevocation
	cmd := &cobra.Command{
		Use:   "revoke host|investigator|relay|registrar|key NAME...",
		Short: "Stop a host from writing, an investigator from reading, or a relay from carrying",
		Long: `Revoke the keys of a host, an investigator or a relay, for good. What the host
wrote before stays valid. To return under the same name, a host or a relay makes
new keys.
Servers hang up on a revoked relay, and its hosts move to others.

Without --life, this stops every life that the host has had so far, even one
that this authority has forgotten because it was restored from a backup. The
name '*' does that for every host, and asks first. It takes next to no room in
the cluster file, where a list of names takes some 40 bytes for each. In a file
that is nearly full, it takes the place of the earlier orders, and so makes room.

An investigator's name is revoked with every key that was granted under it, also
a forgotten one, and is never granted anything again. 'revoke key' takes a single
key, such as that of a lost laptop. 'shardwitness show' on the authority lists them.

A revoked registrar begins no more lives, and its notices are void. The lives
that it has begun go on: end the false ones with 'shardwitness stop'.
A restored authority revokes no registrar and no relay before 'shardwitness join'.

An emitter that carries several hosts holds the keys of them all, and goes on
with those that are not revoked. If that machine was taken over, name them all.`,
		Example: `  shardwitness revoke --authority /media/vault/authority host web-1 --life 1
  shardwitness revoke --authority /media/vault/authority investigator alice
  shardwitness revoke --authority /media/vault/authority relay relay-a`,
		Args: cobra.MinimumNArgs(2),
	}
	cmd.Flags().Uint32Var(&hosts.Life, "life", 0, "revoke only this life of the host (default all so far)")
	// This lets a restored authority revoke a name that its register has lost. It is off so that a misspelt name is
	// refused, and not taken for a revocation. Turn it on only after a restore, for a name that you have checked. The
	// gain was not measured. No journal entry is about this switch; the nearest is journal/lives.md.
	cmd.Flags().BoolVar(&hosts.Forgotten, "forgotten", false, "revoke a host, a life, an investigator or a key although it is not in the register")
	confirmation := command.ConfirmationFlag(cmd)
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		kind, names := args[0], args[1:]
		switch kind {
		case string(identity.Host):
			hosts.Hosts = names
			if slices.Contains(names, trust.EveryHost) {
				command.Say(cmd, "This STOPS EVERY HOST for good. Each will need new keys and a new life.")
				if err := confirmation.Ask(); err != nil {
					return nil, err
				}
			}
			return a.RevokeHosts(hosts)
		case string(identity.Investigator):
			if hosts.Life != 0 {
				return nil, command.UsageError("--life is for hosts")
			}
			return a.RevokeInvestigators(names, hosts.Forgotten)
		case string(identity.Relay):
			return a.RevokeRelays(names...)
		case "registrar":
			return a.RevokeRegistrars(names...)
		case "key":
			return revokeKeys(a, names, hosts.Forgotten)
		}
		return nil, command.UsageError("only a host, an investigator, a registrar or a relay can be revoked; for a server, see 'shardwitness rekey'")
	})
}

func revokeKeys(a *authority.Authority, texts []string, isForgotten bool) (*trust.Cluster, error) {
	keys := make([]trust.Key, len(texts))
	for i, text := range texts {
		if err := keys[i].UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("bad key %q: give all its 64 hexadecimal digits", text)
		}
	}
	if !isForgotten {
		if err := a.CheckKeysAreKnown(keys); err != nil {
			return nil, err
		}
	}
	return a.Revoke(keys...)
}

func newRekeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rekey INDEX REQUEST",
		Short: "Put a server's new keys in force",
		Long: `Replace the keys of one server with those that 'keygen --rekey' made on it.
Whoever stole the old keys can then no longer pose as that server, but can still
open its key shares of earlier epochs. A request that another server has made is
refused. One from a new folder, without the old keys, cannot show whose it is.
A request may be a week old by this machine's clock, or a day ahead, and no more.`,
		Example: "  shardwitness rekey --authority /media/vault/authority 3 witness-3.json",
		Args:    cobra.ExactArgs(2),
	}
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		index, err := parseNumber(args[0], "INDEX")
		if err != nil {
			return nil, err
		}
		request, err := command.ReadRequest(cmd, args[1])
		if err != nil {
			return nil, err
		}
		return a.Rekey(index, request)
	})
}

func newMoveCommand() *cobra.Command {
	var site string
	cmd := &cobra.Command{
		Use:     "move INDEX ADDRESS",
		Short:   "Change a server's address or site",
		Example: "  shardwitness move --authority /media/vault/authority 3 witness-3.example.org:7400 --site dublin",
		Args:    cobra.ExactArgs(2),
	}
	cmd.Flags().StringVar(&site, "site", "", "the server's new site")
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		index, err := parseNumber(args[0], "INDEX")
		if err != nil {
			return nil, err
		}
		c, err := a.Move(index, args[1], site)
		if err == nil && site != "" {
			warnOfSites(cmd, c)
		}
		return c, err
	})
}

func parseNumber(s, what string) (int, error) {
	n, err := strconv.ParseUint(s, 10, 31)
	if err != nil {
		return 0, command.UsageError("%s must be a whole number, not %q", what, s)
	}
	return int(n), nil
}

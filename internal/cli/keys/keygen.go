package keys

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var roles = []string{
	string(identity.Authority), string(identity.Server), string(identity.Relay), string(identity.Host), string(identity.Investigator), registrarRole,
}

// registrarRole makes an investigator's keys. It is the cluster file that makes those a registrar's.
const registrarRole = "registrar"

func newKeygenCommand() *cobra.Command {
	var dir, clusterFile, backup string
	var again bool
	var passphrase *command.Passphrase
	cmd := &cobra.Command{
		Use:   "keygen ROLE NAME",
		Short: "Make keys for an authority, a server, a relay, a host, an investigator or a registrar",
		Long: `Make private keys in a new folder, and print their public half: the request
that the authority needs. Run this on the machine that will use the keys, and
never copy a host's folder. An authority's name becomes its cluster's, and on a
terminal it asks for a passphrase.

Keys are never replaced. Repeated for the same role and name, this prints the
same request again. For new keys, use an empty folder.`,
		Example: `  shardwitness keygen authority acme --identity /media/vault/authority
  shardwitness keygen server witness-0 --identity /etc/shardwitness/server > witness-0.json
  shardwitness keygen host web-1 --identity /var/lib/shardwitness-emitter/identity > web-1.json`,
		Args: cobra.ExactArgs(2),
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(args) > 0 {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return roles, cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			role, name := identity.Role(args[0]), args[1]
			if role == registrarRole {
				role = identity.Investigator
			}
			var request identity.Request
			switch {
			case !slices.Contains(roles, args[0]):
				return command.UsageError("unknown role %q: use authority, server, relay, host, investigator or registrar", role)
			case again && role != identity.Server:
				return command.UsageError("--rekey is for servers: any other %s makes new keys in a new folder", role)
			case backup != "" && role != identity.Server:
				return command.UsageError("--add-keys is for servers: any other %s has only one set of keys", role)
			case role == identity.Authority:
				request, err = makeAuthority(cmd, dir, name, passphrase)
			case cmd.Flags().Changed("passphrase-file"):
				return command.UsageError("only an authority's key can have a passphrase")
			case backup != "":
				return takeInServerKeys(cmd, dir, name, backup)
			case again:
				request, err = addServerKeys(dir, name)
			case role == identity.Host:
				var cluster *trust.Cluster
				if cluster, err = loadClusterIfAny(cmd, clusterFile); err != nil {
					return err
				}
				yieldEmptyFolder(dir)
				err = asOwnerOf(dir, func() (err error) {
					request, err = makeKeysOnce(cmd, dir, role, name, cluster)
					return err
				})
			default:
				request, err = makeKeysOnce(cmd, dir, role, name, nil)
			}
			if err != nil {
				return err
			}
			if role == identity.Authority || role == identity.Server {
				command.Say(cmd, "Back up %s now: it cannot be made again.", filepath.Join(dir, identity.KeysFile))
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(request)
		},
	}
	command.IdentityFlag(cmd, &dir)
	passphrase = command.PassphraseFlag(cmd)
	cmd.Flags().StringVar(&clusterFile, "cluster", os.Getenv("SHARDWITNESS_CLUSTER"),
		"the current cluster `FILE`, which a registrar's host needs once it was revoked, or $SHARDWITNESS_CLUSTER")
	cmd.MarkFlagFilename("cluster", "json")
	// New keys shut a thief of the old ones out of later epochs. This is off so that a repeated keygen changes no key.
	// Turn it on to re-key a server, as docs/runbooks.md describes. The gain was not measured. No journal entry is
	// about this switch; the nearest is journal/bug-rekey-under-the-wrong-number.md.
	cmd.Flags().BoolVar(&again, "rekey", false, "add new keys to a server's folder; the old ones stay, to open what is stored")
	cmd.Flags().StringVar(&backup, "add-keys", "", "add the keys in this `DIR`, such as a backup, to those in a server's folder, and make no new ones")
	cmd.MarkFlagDirname("add-keys")
	cmd.MarkFlagsMutuallyExclusive("rekey", "add-keys")
	return cmd
}

// loadClusterIfAny returns an empty one for a host that makes its keys before it has the file.
func loadClusterIfAny(cmd *cobra.Command, file string) (*trust.Cluster, error) {
	if _, err := os.Stat(file); err != nil && !cmd.Flags().Changed("cluster") {
		return new(trust.Cluster), nil
	}
	return identity.LoadCluster(file)
}

// makeKeysOnce can be repeated, since the shell has emptied the request's file before it runs.
func makeKeysOnce(cmd *cobra.Command, dir string, role identity.Role, name string, cluster *trust.Cluster) (identity.Request, error) {
	id, err := identity.Load(dir)
	isRepeated := err == nil && id.Role == role && id.Name == name
	if !isRepeated && role == identity.Host {
		_, request, err := identity.CreateHost(dir, name, cluster)
		return request, err
	}
	if !isRepeated {
		_, request, err := identity.Create(dir, role, name)
		return request, err
	}
	request, err := id.Request()
	if err != nil {
		return identity.Request{}, fmt.Errorf("%s already holds keys, and %w: choose an empty folder", dir, err)
	}
	command.Say(cmd, "%s already holds the keys of %s, so no new ones were made. For new keys, use an empty folder.", dir, name)
	return request, nil
}

func loadNamed(dir, name string) (*identity.Identity, error) {
	id, err := identity.Load(dir)
	if err == nil && id.Name != name {
		return nil, fmt.Errorf("%s holds the keys of %s, not of %s", dir, id.Name, name)
	}
	return id, err
}

func addServerKeys(dir, name string) (identity.Request, error) {
	id, err := loadNamed(dir, name)
	if err != nil {
		return identity.Request{}, err
	}
	return id.Rekey()
}

func takeInServerKeys(cmd *cobra.Command, dir, name, backup string) error {
	id, err := loadNamed(dir, name)
	if err != nil {
		return err
	}
	other, err := loadNamed(backup, name)
	if err != nil {
		return err
	}
	added, err := id.AddKeysOf(other)
	if err != nil {
		return err
	}
	command.Say(cmd, "Sets of keys in %s: %d, of which %d are new to it. A server reads them when it starts.", dir, len(id.Keys), added)
	return nil
}

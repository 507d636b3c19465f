package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func newInstallCommand() *cobra.Command {
	var clusterFile, dir string
	cmd := &cobra.Command{
		Use:   "install CREDENTIALS",
		Short: "Store a host's enrollment or an investigator's grant beside its keys",
		Long: `Pick the enrollment or grant for this machine's keys out of a file ("-" is
standard input), check it against the cluster file, and store it.`,
		Example: "  shardwitness install --cluster cluster.json --identity /var/lib/shardwitness-emitter/identity web-1.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, id, err := loadClusterAndIdentity(clusterFile, dir)
			if err != nil {
				return err
			}
			if id.Role != identity.Host && id.Role != identity.Investigator {
				return fmt.Errorf("%s holds the keys of %s %s, which needs no credential", dir, id.Role, id.Name)
			}
			file, err := readInput(cmd, args[0])
			if err != nil {
				return err
			}
			if err := id.Adopt(file); err != nil {
				return err
			}
			if _, err := credentialsOf(c, id); err != nil {
				return err
			}
			if err := asOwnerOf(dir, func() error { return id.Install(file) }); err != nil {
				return err
			}
			say(cmd, "Installed the credential of %s %s.", id.Role, id.Name)
			return nil
		},
	}
	clusterFlag(cmd, &clusterFile)
	identityFlag(cmd, &dir)
	return cmd
}

func loadClusterAndIdentity(clusterFile, dir string) (*trust.Cluster, *identity.Identity, error) {
	c, err := identity.LoadCluster(clusterFile)
	if err != nil {
		return nil, nil, err
	}
	id, err := identity.Load(dir)
	return c, id, err
}

// credentialsOf returns what id presents to the servers, whatever its role, or
// why c would have them refuse it.
func credentialsOf(c *trust.Cluster, id *identity.Identity) (*wire.Credentials, error) {
	if err := id.Expect(id.Role); err != nil {
		return nil, err
	}
	switch id.Role {
	case identity.Host:
		return wire.AsEmitter(id.Link(), id.Enrollment), checkCredential(c, id.Enrollment)
	case identity.Investigator:
		return wire.AsInvestigator(id.Link(), id.Grant), checkCredential(c, id.Grant)
	case identity.Server:
		for _, g := range slices.Backward(id.Keys) {
			if c.IndexOf(trust.PublicKey(g.Sign)) >= 0 {
				return wire.AsServer(g.Sign), nil
			}
		}
		return nil, fmt.Errorf("the keys in %s are not in force for any server of cluster %s: check that the identity and the cluster file belong together", id.Dir, c.Name)
	case identity.Relay:
		return nil, fmt.Errorf("%s holds a relay's key, with which nothing can be asked: use the identity of a server, a host or an investigator", id.Dir)
	}
	return nil, fmt.Errorf("%s holds the authority's key, which stays offline: use the identity of a server, a host or an investigator", id.Dir)
}

type credential interface {
	Verify(*trust.Cluster) error
	InForce(*trust.Cluster, time.Time) error
}

func checkCredential(c *trust.Cluster, credential credential) error {
	if err := credential.Verify(c); err != nil {
		return err
	}
	return credential.InForce(c, time.Now())
}

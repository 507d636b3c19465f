package command

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// WithAuthority adds --authority to cmd, and has it run with that folder open.
func WithAuthority(cmd *cobra.Command, run func(a *authority.Authority, args []string) error) *cobra.Command {
	var dir string
	DirFlag(cmd, &dir, "authority", "the authority's `DIR`")
	passphrase := PassphraseFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		id, err := passphrase.Unlock(dir)
		if err != nil {
			return err
		}
		a, err := authority.Of(id)
		if err != nil {
			return err
		}
		return run(a, args)
	}
	return cmd
}

// LoadClusterAndIdentity reads what --cluster and --identity name.
func LoadClusterAndIdentity(clusterFile, dir string) (*trust.Cluster, *identity.Identity, error) {
	c, err := identity.LoadCluster(clusterFile)
	if err != nil {
		return nil, nil, err
	}
	id, err := identity.Load(dir)
	return c, id, err
}

// CredentialsOf returns what id presents to the servers, whatever its role, or
// why c would have them refuse it.
func CredentialsOf(c *trust.Cluster, id *identity.Identity) (*wire.Credentials, error) {
	if err := id.Expect(id.Role); err != nil {
		return nil, err
	}
	switch id.Role {
	case identity.Host:
		return wire.AsEmitter(id.Link(), id.Enrollment), CheckCredential(c, id.Enrollment)
	case identity.Investigator:
		return wire.AsInvestigator(id.Link(), id.Grant), CheckCredential(c, id.Grant)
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

type Credential interface {
	Verify(*trust.Cluster) error
	InForce(*trust.Cluster, time.Time) error
}

// CheckCredential returns why c would have the servers refuse a credential now, if it would.
func CheckCredential(c *trust.Cluster, credential Credential) error {
	if err := credential.Verify(c); err != nil {
		return err
	}
	return credential.InForce(c, time.Now())
}

package keys

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newShowCommand() *cobra.Command {
	var passphrase *command.Passphrase
	cmd := &cobra.Command{
		Use:   "show FILE|DIR",
		Short: "Describe a cluster file, an identity, or all that an authority has signed",
		Long: `Check and describe a cluster file, or describe an identity's folder. Nothing
private is printed. Anyone can sign a cluster file of their own: compare the
authority's key with one that reached you by another way.`,
		Example: "  shardwitness show cluster.json\n  shardwitness show /media/vault/authority",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			show := showCluster
			if info, err := os.Stat(args[0]); err == nil && info.IsDir() {
				show = func(w io.Writer, dir string) error { return showIdentity(w, dir, passphrase) }
			}
			table := command.NewTable(cmd.OutOrStdout())
			if err := show(table, args[0]); err != nil {
				return err
			}
			return table.Flush()
		},
	}
	passphrase = command.PassphraseFlag(cmd)
	return cmd
}

func showCluster(w io.Writer, file string) error {
	c, err := identity.LoadCluster(file)
	if err != nil {
		return err
	}
	fmt.Fprintf(w, "cluster\t%s\nid\t%x\nauthority\t%s\nversion\t%d\ndigest\t%s\nretention\t%d days\n",
		c.Name, c.ID(), c.Authority, c.Version, c.Digest(), c.RetentionDays)
	if c.Agreement {
		fmt.Fprint(w, "agreement\ton\n")
	} else {
		fmt.Fprint(w, "agreement\toff, until the authority runs 'shardwitness switch-to-agreement'\n")
	}
	for _, key := range c.Revoked {
		fmt.Fprintf(w, "revoked\t%s\n", key)
	}
	for _, holder := range c.RevokedHolders {
		fmt.Fprintf(w, "revoked\tinvestigator %s\n", holder)
	}
	for _, order := range c.Revocations {
		for _, life := range order.Lives {
			fmt.Fprintf(w, "revoked\t%s, life %d, since version %d\n", life.Host, life.Life, order.Since)
		}
		for _, host := range order.Hosts {
			if host == trust.EveryHost {
				host = "every host"
			}
			fmt.Fprintf(w, "revoked\t%s, every life until then, since version %d\n", host, order.Since)
		}
	}
	for _, r := range c.Registrars {
		end := "until " + command.TimeOr(r.Until, "")
		if r.IsRevoked(c) {
			end = "revoked"
		}
		fmt.Fprintf(w, "registrar\t%s: %s, %d lives a day, %s, key %s\n", r.Name, command.ListHosts(r.Hosts), r.LivesADay, end, r.Key)
	}
	for _, h := range c.Holds {
		fmt.Fprintf(w, "hold\t%s\n", command.DescribeHold(h))
	}
	for _, allowance := range c.Allowances {
		fmt.Fprintf(w, "allowance\t%s: %s\n", allowance.Hosts, command.DescribeAllowance(allowance))
	}
	for _, order := range c.Purges {
		fmt.Fprintf(w, "purge\t%s\n", command.DescribePurge(order))
	}
	fmt.Fprint(w, "\nSERVER\tADDRESS\tSITE\tKEY\tSINCE VERSION\n")
	for i, s := range c.Servers {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%d\n", i, command.Printable(s.Address), s.Site, s.Current().Sign, s.Current().Since)
	}
	if len(c.Relays) > 0 {
		fmt.Fprint(w, "\nRELAY\tADDRESS\tSITE\tKEY\tUSE\n")
	}
	for _, r := range c.Relays {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", r.Name, r.Address, r.Site, r.Key, command.UseOf(r))
	}
	return nil
}

func showIdentity(w io.Writer, dir string, passphrase *command.Passphrase) error {
	id, err := passphrase.Unlock(dir)
	if err != nil {
		return err
	}
	if hasDamagedUnwrapKey(id) {
		return fmt.Errorf("the unwrap key in %s is not the one in the %s beside it: one of the two files is damaged", dir, identity.RequestFile)
	}
	fmt.Fprintf(w, "%s\t%s\nkey\t%s\n", id.Role, id.Name, trust.PublicKey(id.Link()))
	for _, g := range id.Keys[:len(id.Keys)-1] {
		fmt.Fprintf(w, "earlier key\t%s\n", trust.PublicKey(g.Sign))
	}
	switch e, g := id.Enrollment, id.Grant; {
	case e != nil:
		fmt.Fprintf(w, "cluster id\t%x\nlife\t%d\nenrollment\t%s\nuntil\t%s\n", e.Cluster, e.Life, e.Digest(), command.TimeOr(e.NotAfter, "revoked"))
	case g != nil:
		fmt.Fprintf(w, "cluster id\t%x\nhosts\t%s\nuntil\t%s\n", g.Cluster, command.Printable(command.ListHosts(g.Hosts)), command.TimeOr(g.NotAfter, "revoked"))
		if g.NoEntries {
			fmt.Fprint(w, "entries\tnone\n")
		} else if !g.Since.IsZero() {
			fmt.Fprintf(w, "entries\tsince %s\n", command.TimeOr(g.Since, ""))
		}
		if !g.Until.IsZero() {
			fmt.Fprintf(w, "entries\tuntil %s\n", command.TimeOr(g.Until, ""))
		}
	case id.Role == identity.Authority:
		return showRegister(w, id)
	case id.Role == identity.Host || id.Role == identity.Investigator:
		fmt.Fprint(w, "credential\tnone yet\n")
	}
	return nil
}

// hasDamagedUnwrapKey goes by a server's request, if it still has that. The file of keys has no checksum.
func hasDamagedUnwrapKey(id *identity.Identity) bool {
	request, err := id.Request()
	unwrap := id.Keys[len(id.Keys)-1].Unwrap
	return err == nil && unwrap != nil && trust.Key(unwrap.PublicKey().Bytes()) != request.Unwrap
}

func showRegister(w io.Writer, id *identity.Identity) error {
	a, err := authority.Of(id)
	if err != nil {
		return err
	}
	if _, err := os.Stat(a.ClusterPath()); os.IsNotExist(err) {
		fmt.Fprint(w, "cluster file\tnone yet\n")
		return nil
	}
	c, err := a.Cluster()
	if err != nil {
		return err
	}
	records, err := a.Records()
	if err != nil {
		return err
	}
	holds, err := a.Holds()
	if err != nil {
		return err
	}
	fmt.Fprintf(w, "cluster file\tversion %d\n", c.Version)
	for _, hold := range holds {
		fmt.Fprintf(w, "hold\t%s\n", command.DescribeOwnHold(hold))
	}
	fmt.Fprint(w, "\nROLE\tNAME\tLIFE\tREVOKED\tKEY\n")
	for _, r := range records {
		life, revoked := "-", "no"
		if r.Role == identity.Host {
			life = fmt.Sprint(r.Life)
		}
		if r.IsRevoked(c) {
			revoked = "yes"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", r.Role, r.Name, life, revoked, r.Link)
	}
	return nil
}

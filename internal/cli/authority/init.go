package authority

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newInitCommand() *cobra.Command {
	var days uint32
	cmd := &cobra.Command{
		Use:   "init SERVERS",
		Short: "Sign the first cluster file",
		Long: `Sign the first cluster file, and keep it in the authority's folder.

SERVERS is a text file with a line for each of the ten servers, from server 0
on: its address, its site, and the file with its request, relative to SERVERS.

  witness-0.example.net:7400  frankfurt  witness-0.json`,
		Example: "  shardwitness init --authority /media/vault/authority servers.txt",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().Uint32Var(&days, "retention-days", 90, "how long servers keep what they receive")
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		servers, err := readMachines(cmd, args[0])
		if err != nil {
			return err
		}
		c, err := a.NewCluster(servers, days)
		if err != nil {
			return err
		}
		warnOfSites(cmd, c)
		command.Say(cmd, "Signed %s. It is public: copy it to every server, host and investigator.", a.ClusterPath())
		command.Say(cmd, "Take the steps of 'shardwitness expire' every week from the start. Nothing expires until a retention after the first time.")
		return nil
	})
}

// readMachines reads a list of servers, or of relays.
func readMachines(cmd *cobra.Command, name string) ([]authority.ServerSpec, error) {
	text, err := command.ReadInput(cmd, name)
	if err != nil {
		return nil, err
	}
	var servers []authority.ServerSpec
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		} else if len(fields) != 3 {
			return nil, fmt.Errorf("%s, line %d: write an address, a site and a request file", name, i+1)
		}
		file := fields[2]
		if !filepath.IsAbs(file) {
			file = filepath.Join(filepath.Dir(name), file)
		}
		request, err := command.ReadRequest(cmd, file)
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", name, i+1, err)
		}
		servers = append(servers, authority.ServerSpec{Request: request, Address: fields[0], Site: fields[1]})
	}
	return servers, nil
}

// warnOfSites names each site that holds more servers than the cluster can lose. Oslo and oslo are one site.
func warnOfSites(cmd *cobra.Command, c *trust.Cluster) {
	sizes := map[string]int{}
	for _, s := range c.Servers {
		sizes[strings.ToLower(s.Site)]++
	}
	for _, s := range c.Servers {
		site := strings.ToLower(s.Site)
		if n := sizes[site]; n >= disperse.Needed {
			command.Say(cmd, "Warning: site %s has %d servers. Losing it stops writes, and whoever seizes it can read every entry.\n"+
				"Three sites always leave one such site, so put one of its servers in a fourth: 3, 3, 3 and 1 are enough.", s.Site, n)
		}
		delete(sizes, site)
	}
}

package labcli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
)

func newUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "up DIR",
		Short:   "Start ten servers on loopback, and return when they are ready",
		Long:    "Start ten servers on loopback, and return when they are ready. A cluster that\nis already in DIR is started again, with its data.",
		Example: "  swlab up lab --host web-1 --host web-2 --relays 3",
		Args:    cobra.ExactArgs(1),
	}
	hosts := cmd.Flags().StringArray("host", nil, "enroll a host with this `name`")
	relays := cmd.Flags().Int("relays", 0, "also start `N` relays, r0 and so on")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *relays < 0 || *relays > cluster.MaxRelays {
			return fmt.Errorf("--relays takes 0 to %d", cluster.MaxRelays)
		}
		c, err := openOrCreate(args[0])
		if err != nil {
			return err
		}
		c.Detached = true
		added, err := c.EnsureRelays(*relays)
		if err != nil {
			return err
		}
		if err := c.Enroll(cmd.Context(), slices.Compact(slices.Sorted(slices.Values(*hosts)))...); err != nil {
			return err
		}
		if err := c.Up(cmd.Context()); err != nil {
			return errors.Join(err, c.Down())
		}
		if len(added) > 0 {
			// Some servers may have been running already.
			if err := c.Publish(cmd.Context()); err != nil {
				return errors.Join(err, c.Down())
			}
		}
		cmd.PrintErrf("Ten servers are ready. The cluster file is %s\n", c.File())
		return nil
	}
	return cmd
}

func openOrCreate(dir string) (*cluster.Cluster, error) {
	if _, err := os.Stat(filepath.Join(dir, "cluster.json")); err == nil {
		return cluster.Open(dir)
	}
	return cluster.Create(dir, nil)
}

func newStopCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "stop DIR N...",
		Short: "Kill servers (0 to 9) or relays (r0, r1...) with SIGKILL",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			c, servers, relays, err := openMachines(args[0], args[1:])
			if err != nil {
				return err
			}
			return errors.Join(c.Stop(servers...), c.StopRelays(relays...))
		},
	}
}

func newStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "start DIR N...",
		Short:   "Start servers or relays, honest or hostile, and return once they listen",
		Example: "  swlab start lab 0 5 9 --hostile mixed\n  swlab start lab r0 --hostile seven",
		Args:    cobra.MinimumNArgs(2),
	}
	how := cmd.Flags().String("hostile", "", "`how` they lie. Servers: edit, drop, reorder, invent, truncate, ack-and-drop, bad-key, garbage, slow or mixed.\n"+
		"Relays: drop, delay, seven, forge, hide-rekey, repack, replay or mixed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, servers, relays, err := openMachines(args[0], args[1:])
		if err != nil {
			return err
		}
		c.Detached = true
		return errors.Join(c.StartHostile(cmd.Context(), *how, servers...), c.StartRelays(cmd.Context(), *how, relays...))
	}
	return cmd
}

func newDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "down DIR",
		Short: "Stop all servers and relays, and leave their folders",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			c, err := cluster.Open(args[0])
			if err != nil {
				return err
			}
			return c.Down()
		},
	}
}

func newWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait DIR N...",
		Short: "Wait until servers are ready and behind in nothing, and print since when",
		Args:  cobra.MinimumNArgs(2),
	}
	steady := cmd.Flags().Duration("steady", 0, "they must stay so for this long")
	// The wait then ends although a thief has left epochs that nobody can repair. It is off because, with honest
	// hosts, such epochs are a bug. Turn it on after an attack with a host's keys. The gain was not measured. See
	// journal/bugs/test-waits-behind-its-attackers.md.
	thief := cmd.Flags().Bool("thief", false, "a stolen host has been at work, so do not wait for epochs that cannot be repaired")
	timeout := cmd.Flags().Duration("timeout", 10*time.Minute, "give up after this long")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, servers, relays, err := openMachines(args[0], args[1:])
		if err != nil {
			return err
		}
		if len(relays) > 0 {
			return errors.New("a relay has nothing to catch up with: name only servers")
		}
		c.WantWhole = !*thief
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		var group errgroup.Group
		for _, n := range servers {
			group.Go(func() error {
				since, err := c.ReadySince(ctx, n, *steady)
				if err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "server %d is ready since %s\n", n, since.Format("15:04:05.0"))
				}
				return err
			})
		}
		return group.Wait()
	}
	return cmd
}

// openMachines reads the arguments DIR N..., where a relay's number has an r before it.
func openMachines(dir string, names []string) (c *cluster.Cluster, servers, relays []int, err error) {
	c, err = cluster.Open(dir)
	if err != nil {
		return nil, nil, nil, err
	}
	for _, arg := range slices.Compact(slices.Sorted(slices.Values(names))) {
		digits, isRelay := strings.CutPrefix(arg, "r")
		n, err := strconv.Atoi(digits)
		switch {
		case err == nil && isRelay && c.HasRelay(n):
			relays = append(relays, n)
		case err == nil && !isRelay && slices.Contains(cluster.All(), n):
			servers = append(servers, n)
		default:
			return nil, nil, nil, fmt.Errorf("%q is no server or relay of this cluster: servers are numbered 0 to 9, and relays r0, r1 and so on", arg)
		}
	}
	return c, servers, relays, nil
}

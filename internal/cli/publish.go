package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func newPublishCommand() *cobra.Command {
	s := survey{publish: true}
	cmd := &cobra.Command{
		Use:   "publish",
		Short: "Hand a newer cluster file to the servers",
		Long: `Hand a cluster file to all ten servers, which check its signature, put it in
force, and pass it on to their peers and to the emitters.

The exit code is 0 if all ten now have it, 3 if only some do, and 1 if none does.`,
		Example: "  shardwitness publish --cluster cluster.json --identity ~/operator",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, answers, err := s.run(cmd)
			if err != nil {
				return err
			}
			have := 0
			for i, a := range answers {
				switch {
				case a.err != nil:
					say(cmd, "%s", printable(a.err.Error()))
				case a.ClusterVersion < c.Version:
					say(cmd, "server %d: still has version %d", i, a.ClusterVersion)
				default:
					have++
				}
			}
			switch have {
			case len(answers):
				say(cmd, "All ten servers have version %d.", c.Version)
				return nil
			case 0:
				return errors.New("no server has taken the cluster file")
			}
			return ExitError{exitPartial, fmt.Errorf("%d of ten servers have version %d; the others get it from their peers once they are back", have, c.Version)}
		},
	}
	s.addFlags(cmd, 10*time.Second)
	return cmd
}

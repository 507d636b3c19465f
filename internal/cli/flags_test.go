package cli

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardwitness/shardwitness/internal/cli/command"
)

// Every flag of every command either adds up its values, or refuses a second one before the command runs.
// Only a few, which say nothing of what is held, deleted or rebuilt, may be overridden.
func TestNoFlagDropsAValueThatItWasGiven(t *testing.T) {
	overridable := []string{"cluster", "timeout", "wait", "patience", "linger", "remote-after", "silent-after"}
	// Two values for the types, and the flags, that do not take 1 and 2.
	pairs := map[string][2]string{
		"bool":         {"true", "false"},
		"duration":     {"1s", "2s"},
		"TIME":         {"2027-01-01T00:00:00Z", "2027-01-02T00:00:00Z"},
		"servers-have": {strings.Repeat("0", 16), strings.Repeat("1", 16)},
		"enrollment":   {strings.Repeat("0", 64), strings.Repeat("1", 64)},
	}
	checked := 0
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
		if cmd != cmd.Root() && (cmd.PersistentPreRun != nil || cmd.PersistentPreRunE != nil) {
			t.Errorf("%s has a hook that takes the place of the check", cmd.CommandPath())
		}
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			if _, addsUp := flag.Value.(pflag.SliceValue); addsUp || slices.Contains(overridable, flag.Name) {
				return
			}
			values := cmp.Or(pairs[flag.Name], pairs[flag.Value.Type()], [2]string{"1", "2"})
			if choice, isChoice := flag.Value.(command.ChoiceValue); isChoice {
				values = [2]string(choice.Choices)
			}
			args := strings.Fields(cmd.CommandPath())[1:]
			args = append(args, "--"+flag.Name+"="+values[0], "--"+flag.Name+"="+values[1])
			var operands []string
			for cmd.ValidateArgs(operands) != nil && len(operands) < 4 {
				operands = append(operands, "1")
			}
			var said strings.Builder
			exit := Run(t.Context(), append(args, operands...), strings.NewReader(""), io.Discard, &said)
			if exit != command.ExitUsage || !strings.Contains(said.String(), "--"+flag.Name+" takes one value") {
				t.Errorf("%s: exit %d: %s", args, exit, said.String())
			}
			checked++
		})
	}
	visit(newRootCommand())
	if checked < 80 {
		t.Errorf("only %d flags were found", checked)
	}
}

func TestNoListInAFlagLosesALine(t *testing.T) {
	lists := 0
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			list, isList := flag.Value.(pflag.SliceValue)
			if !isList {
				return
			}
			lists++
			err := flag.Value.Set("first\nsecond")
			if got := strings.Join(list.GetSlice(), "\n"); err == nil && got != "first\nsecond" {
				t.Errorf("%s --%s has %q", cmd.CommandPath(), flag.Name, got)
			}
		})
	}
	visit(newRootCommand())
	if lists < 20 {
		t.Errorf("only %d lists were found", lists)
	}
}

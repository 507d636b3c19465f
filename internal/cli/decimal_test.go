package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestNoFlagReadsALeadingZeroAsOctal(t *testing.T) {
	checked := 0
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			if !strings.Contains(flag.Value.Type(), "int") {
				return
			}
			checked++
			for typed, want := range map[string]string{"0100": "100", "09": "9", "00": "0"} {
				if err := flag.Value.Set(typed); err != nil || flag.Value.String() != want {
					t.Errorf("%s --%s %s gives %s (%v)", cmd.CommandPath(), flag.Name, typed, flag.Value, err)
				}
			}
			for _, typed := range []string{"0_100", "0x10", "0b1", ""} {
				if flag.Value.Set(typed) == nil {
					t.Errorf("%s --%s takes %q as %s", cmd.CommandPath(), flag.Name, typed, flag.Value)
				}
			}
		})
	}
	visit(newRootCommand())
	if checked < 9 {
		t.Errorf("only %d flags were found", checked)
	}
}

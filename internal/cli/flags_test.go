package cli

import (
	"cmp"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func TestSizes(t *testing.T) {
	for text, want := range map[string]bytesValue{
		"0": 0, "1048576": 1 << 20, "64MiB": 64 << 20, "2GB": 2e9, "": -1, "-1": -1, "MiB": -1, "1.5GiB": -1, "9999999TiB": -1,
	} {
		got := bytesValue(-1)
		if err := got.Set(text); got != want || (err != nil) != (want < 0) {
			t.Errorf("%q gives %d, %v", text, got, err)
		}
	}
}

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
			if choice, isChoice := flag.Value.(choiceValue); isChoice {
				values = [2]string(choice.choices)
			}
			args := strings.Fields(cmd.CommandPath())[1:]
			args = append(args, "--"+flag.Name+"="+values[0], "--"+flag.Name+"="+values[1])
			var operands []string
			for cmd.ValidateArgs(operands) != nil && len(operands) < 4 {
				operands = append(operands, "1")
			}
			var said strings.Builder
			exit := Run(t.Context(), append(args, operands...), strings.NewReader(""), io.Discard, &said)
			if exit != exitUsage || !strings.Contains(said.String(), "--"+flag.Name+" takes one value") {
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

func FuzzParseRequests(f *testing.F) {
	f.Add([]byte(`{"role":"host","name":"a","link":"00000000000000000000000000000000000000000000000000000000000000ff"} {}`))
	fuzz.Run(f, func(t *testing.T, b []byte) {
		requests, err := parseRequests(b)
		if err != nil {
			return
		}
		b = nil
		for _, r := range requests {
			line, _ := json.Marshal(r)
			b = append(b, line...)
		}
		if again, err := parseRequests(b); err != nil || !slices.Equal(again, requests) {
			t.Errorf("%v came back as %v, %v", requests, again, err)
		}
	})
}

// Requests come from hosts, and one may be stolen. Each brace used to cost the authority's machine a decoder.
func TestAFileOfBracesCostsLittleToRefuse(t *testing.T) {
	const request = `{"role":"host","name":"a","link":"00000000000000000000000000000000000000000000000000000000000000ff"}`
	for _, junk := range []string{"{", "{}", "{}x", `{"name":`} {
		file := []byte(strings.Repeat(junk, 1<<16) + request)
		var requests []identity.Request
		var unreadable []error
		allocated := fuzz.AllocatedBy(func() { requests, unreadable = parseEachRequest(file) })
		if len(requests) != 1 || len(unreadable) != 1 || allocated > 32*uint64(len(file)) {
			t.Errorf("%s: %d requests, %d refusals, and %d bytes allocated for %d", junk, len(requests), len(unreadable), allocated, len(file))
		}
	}
}

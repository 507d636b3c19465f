package command

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// isOverridable reports whether a flag's last value wins, so that a script can put its own after a
// wrapper's. None of these flags says what is held, deleted or rebuilt.
func isOverridable(flag *pflag.Flag) bool {
	switch flag.Name {
	case "cluster", "timeout", "wait", "patience", "linger", "remote-after", "silent-after":
		return true
	}
	return false
}

// RefuseRepeatedFlags fails if a flag that takes one value was given two. The last would win
// without a word, and "hold --hosts a --hosts b" would let a's entries expire.
// It goes by the command line, so it covers every flag of every command.
func RefuseRepeatedFlags(cmd *cobra.Command, args []string) error {
	if cmd.DisableFlagParsing {
		return nil
	}
	flags := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(cmd.Flags())
	given := map[string]string{}
	return flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		_, addsUp := flag.Value.(pflag.SliceValue)
		earlier, isRepeated := given[flag.Name]
		if isRepeated && !addsUp && !isOverridable(flag) && earlier != value {
			return fmt.Errorf("--%s takes one value, and was given %q and %q: choose one, or run the command for each", flag.Name, earlier, value)
		}
		given[flag.Name] = value
		return nil
	})
}

// ClusterFlag adds the required --cluster.
func ClusterFlag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "cluster", "", "the signed cluster `FILE`")
	cmd.MarkFlagRequired("cluster")
	cmd.MarkFlagFilename("cluster", "json")
}

// IdentityFlag adds the required --identity.
func IdentityFlag(cmd *cobra.Command, dir *string) {
	DirFlag(cmd, dir, "identity", "the `DIR` with this machine's keys")
}

// DirFlag adds a required flag that names a folder.
func DirFlag(cmd *cobra.Command, dir *string, name, usage string) {
	cmd.Flags().StringVar(dir, name, "", usage)
	cmd.MarkFlagRequired(name)
	cmd.MarkFlagDirname(name)
}

// ChoiceFlag adds a flag that takes one of a few words. The first is the default.
func ChoiceFlag(cmd *cobra.Command, value *string, name, usage string, choices ...string) {
	*value = choices[0]
	cmd.Flags().Var(ChoiceValue{value, choices}, name, usage)
	cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp))
}

type ChoiceValue struct {
	value   *string
	Choices []string
}

func (v ChoiceValue) String() string { return *v.value }
func (v ChoiceValue) Type() string   { return strings.Join(v.Choices, "|") }

func (v ChoiceValue) Set(s string) error {
	for _, choice := range v.Choices {
		if s == choice {
			*v.value = s
			return nil
		}
	}
	return fmt.Errorf("use one of: %s", strings.Join(v.Choices, ", "))
}

// TimeFlag adds a flag that takes an RFC 3339 time, and is zero if left out.
func TimeFlag(cmd *cobra.Command, t *time.Time, name, usage string) {
	cmd.Flags().Var((*timeValue)(t), name, usage)
}

type timeValue time.Time

func (*timeValue) Type() string { return "TIME" }

func (v *timeValue) String() string {
	if time.Time(*v).IsZero() {
		return ""
	}
	return time.Time(*v).Format(time.RFC3339Nano)
}

func (v *timeValue) Set(s string) error {
	t, err := time.Parse(time.RFC3339, s)
	if err != nil {
		return errors.New("use RFC 3339, as in 2027-01-31T09:00:00Z")
	}
	if t.IsZero() {
		return errors.New("that time stands for none: give another, or leave the flag out")
	}
	*v = timeValue(t)
	return nil
}

// BytesFlag adds a flag that takes a size, such as 1048576 or 64MiB. The
// default is what n holds.
func BytesFlag(cmd *cobra.Command, n *int64, name, usage string) {
	cmd.Flags().Var((*bytesValue)(n), name, usage)
}

// ParseBytes reads a size as BytesFlag does.
func ParseBytes(s string) (n int64, err error) {
	err = (*bytesValue)(&n).Set(s)
	return n, err
}

type bytesValue int64

var ByteUnits = map[string]int64{
	"": 1, "B": 1, "kB": 1e3, "MB": 1e6, "GB": 1e9, "TB": 1e12,
	"KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30, "TiB": 1 << 40,
}

func (*bytesValue) Type() string     { return "BYTES" }
func (v *bytesValue) String() string { return strconv.FormatInt(int64(*v), 10) }

func (v *bytesValue) Set(s string) error {
	suffix := strings.TrimLeft(s, "0123456789")
	n, err := strconv.ParseInt(strings.TrimSuffix(s, suffix), 10, 64)
	unit := ByteUnits[suffix]
	if err != nil || unit == 0 || n > math.MaxInt64/unit {
		return errors.New("use a number of bytes, or one with a unit, as in 64MiB")
	}
	*v = bytesValue(n * unit)
	return nil
}

// LogFlags adds --log-format and --log-level. Call the result once they are parsed.
func LogFlags(cmd *cobra.Command) func() *slog.Logger {
	var format, level string
	ChoiceFlag(cmd, &format, "log-format", "how to write messages", "text", "json")
	ChoiceFlag(cmd, &level, "log-level", "the least important messages to write", "info", "debug", "warn", "error")
	return func() *slog.Logger {
		var least slog.Level
		least.UnmarshalText([]byte(level)) // choiceFlag admits only levels
		options := &slog.HandlerOptions{Level: least}
		if format == "json" {
			return slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options))
		}
		return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options))
	}
}

// Say writes a line for the person at the terminal.
func Say(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...)
}

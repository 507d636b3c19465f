package command

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"os"
	"strconv"
	"strings"
	"unicode"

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

// requiredFlag adds a flag that may be left out only if a variable of the environment stands in for it.
func requiredFlag(cmd *cobra.Command, value *string, name, variable, usage string) {
	cmd.Flags().StringVar(value, name, os.Getenv(variable), usage+", or $"+variable)
	if *value == "" {
		cmd.MarkFlagRequired(name)
	}
}

// ClusterFlag adds the required --cluster.
func ClusterFlag(cmd *cobra.Command, file *string) {
	requiredFlag(cmd, file, "cluster", "SHARDWITNESS_CLUSTER", "the signed cluster `FILE`")
	cmd.MarkFlagFilename("cluster", "json")
}

// IdentityFlag adds the required --identity.
func IdentityFlag(cmd *cobra.Command, dir *string) {
	IdentityFlagFor(cmd, dir, "the `DIR` with this machine's keys")
}

// IdentityFlagFor is IdentityFlag for a command that has more to say of it.
func IdentityFlagFor(cmd *cobra.Command, dir *string, usage string) {
	requiredFlag(cmd, dir, "identity", "SHARDWITNESS_IDENTITY", usage)
	cmd.MarkFlagDirname("identity")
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

// ListFlag adds a flag that takes names, with commas or line ends between them, and that may be repeated.
// Every such flag is one of these, since pflag's own lists drop all but the first line of "$(cat names.txt)".
func ListFlag(cmd *cobra.Command, list *[]string, name, usage string) {
	cmd.Flags().Var((*listValue)(list), name, usage)
}

// A listValue is a pflag.SliceValue.
type listValue []string

func (*listValue) Type() string         { return "LIST" }
func (v *listValue) String() string     { return strings.Join(*v, ",") }
func (v *listValue) GetSlice() []string { return *v }

// Set takes off what editors and spreadsheets put around a name. Whoever reads the list refuses any name that is none.
func (v *listValue) Set(s string) error {
	isBetweenNames := func(r rune) bool { return r == ',' || r == '\r' || r == '\n' }
	isAroundAName := func(r rune) bool { return unicode.IsSpace(r) || r == '"' || r == '\uFEFF' }
	before := len(*v)
	for cell := range strings.FieldsFuncSeq(s, isBetweenNames) {
		if name := strings.TrimFunc(cell, isAroundAName); name != "" {
			*v = append(*v, name)
		}
	}
	if len(*v) == before && strings.Contains(s, ",") {
		return errors.New("it has only commas, and no name")
	}
	return nil
}

func (v *listValue) Append(name string) error {
	*v = append(*v, name)
	return nil
}

func (v *listValue) Replace(names []string) error {
	*v = names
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
	// As Kubernetes writes them.
	"Ki": 1 << 10, "Mi": 1 << 20, "Gi": 1 << 30, "Ti": 1 << 40,
	// As GNU's tools read them.
	"k": 1 << 10, "K": 1 << 10, "M": 1 << 20, "G": 1 << 30, "T": 1 << 40, "KB": 1e3,
}

func (*bytesValue) Type() string     { return "BYTES" }
func (v *bytesValue) String() string { return strconv.FormatInt(int64(*v), 10) }

func (v *bytesValue) Set(s string) error {
	suffix := strings.TrimLeft(s, "0123456789.")
	size, isNumber := new(big.Rat).SetString(strings.TrimSuffix(s, suffix))
	unit := ByteUnits[strings.TrimSpace(suffix)]
	if !isNumber || unit == 0 || unit == 1 && !size.IsInt() {
		return errors.New("use a number of bytes, or one with a unit, as in 64MiB or 1.5GB")
	}
	size.Mul(size, big.NewRat(unit, 1))
	whole := new(big.Int).Quo(size.Num(), size.Denom())
	if !whole.IsInt64() {
		return errors.New("that size is too large")
	}
	*v = bytesValue(whole.Int64())
	return nil
}

// LogFlags adds --log-format and --log-level. Call the result once they are parsed.
func LogFlags(cmd *cobra.Command) func() *slog.Logger {
	logTo := logFlags(cmd)
	return func() *slog.Logger { return logTo(cmd.ErrOrStderr()) }
}

func logFlags(cmd *cobra.Command) func(io.Writer) *slog.Logger {
	var format, level string
	ChoiceFlag(cmd, &format, "log-format", "how to write messages", "text", "json")
	ChoiceFlag(cmd, &level, "log-level", "the least important messages to write", "info", "debug", "warn", "error")
	return func(w io.Writer) *slog.Logger {
		var least slog.Level
		least.UnmarshalText([]byte(level)) // choiceFlag admits only levels
		options := &slog.HandlerOptions{Level: least}
		if format == "json" {
			return slog.New(slog.NewJSONHandler(w, options))
		}
		return slog.New(slog.NewTextHandler(w, options))
	}
}

// Say writes a line for the person at the terminal.
func Say(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...)
}

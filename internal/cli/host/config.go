package host

import (
	"fmt"
	"maps"
	"slices"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardwitness/shardwitness/internal/cli/command"
)

// configFlag adds --config, a file that gives a command's other flags.
func configFlag(cmd *cobra.Command) {
	file := cmd.Flags().String("config", "", "a TOML `FILE` whose keys are the names of these flags; a flag on the command line wins")
	cmd.MarkFlagFilename("config", "toml")
	// This runs before cobra looks for the required flags.
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if *file == "" {
			return nil
		}
		if err := applyConfig(cmd.Flags(), *file); err != nil {
			return command.UsageError("--config %s: %w", *file, err)
		}
		return nil
	}
}

func applyConfig(flags *pflag.FlagSet, file string) error {
	var settings map[string]any
	if _, err := toml.DecodeFile(file, &settings); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		flag := flags.Lookup(name)
		if flag == nil || name == "config" {
			return fmt.Errorf("there is no setting %q: the keys are the names of the flags, without the dashes in front", name)
		}
		if flag.Changed {
			continue
		}
		values, isList := settings[name].([]any)
		if !isList {
			values = []any{settings[name]}
		} else if _, repeatable := flag.Value.(pflag.SliceValue); !repeatable {
			return fmt.Errorf("%s takes one value, not a list", name)
		}
		for _, value := range values {
			switch value.(type) {
			case map[string]any, []map[string]any:
				return fmt.Errorf("%s takes a value, not a table", name)
			case []any:
				return fmt.Errorf("%s takes one list, not a list of lists", name)
			}
			if err := flags.Set(name, fmt.Sprint(value)); err != nil {
				return err
			}
		}
	}
	return nil
}

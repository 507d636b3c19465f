package investigate

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/rebuild"
)

// isResumed reports whether an earlier tail has left something in a cursor's folder.
func isResumed(cursor string) bool {
	files, _ := os.ReadDir(cursor) // a tail that cannot read it fails by itself
	return len(files) > 0
}

// doubtSources ends a tail that has caught up. A --source that has met no entry may be mistyped, so exit code 0 would
// claim too much. A resumed tail has seen only the latest entries, among which a quiet source is often missing.
func doubtSources(cmd *cobra.Command, picker *search.Search, isResumed bool) error {
	unmet := picker.SourcesUnmet()
	if len(unmet) == 0 {
		return nil
	}
	command.Say(cmd, "no entry of this run has a source like %.200q: 'shardwitness search --count-by source' shows theirs", unmet)
	if isResumed {
		return nil
	}
	return exitOn(rebuild.Open)
}

//go:build integration

package test

import (
	"encoding/json"
	"strings"
	"testing"
)

// R25.
func TestAStopSealsWhatTheJournalHadAtTheSignal(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){"burst": func(r *emitRig) {
		j := newJournald(r, true)
		j.log(0, 1)
		j.start("--journal")
		j.untilRead()
		j.stopAfter(func() { j.log(0, 500) })
		entries, _ := j.rebuilt(0)
		var messages []string
		for _, entry := range entries {
			var record struct{ Message any }
			must(j, json.Unmarshal([]byte(entry), &record))
			if text, _ := record.Message.(string); strings.HasPrefix(text, "entry ") {
				messages = append(messages, text)
			}
		}
		j.same(messages, j.logged)
	}})
}

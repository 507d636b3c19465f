package host

import (
	"errors"
	"strings"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/host/input"
)

// parseRates reads the values of --input-rate, each of which is BYTES or NAME=BYTES.
func parseRates(values []string) (input.Rates, error) {
	rates := input.Rates{}
	for _, value := range values {
		name, size := "", value
		if i := strings.LastIndexByte(value, '='); i >= 0 {
			name, size = strings.TrimSpace(value[:i]), value[i+1:]
		}
		rate, err := command.ParseBytes(strings.TrimSuffix(strings.TrimSpace(size), "/s"))
		if err == nil && rate == 0 {
			err = errors.New("a rate must be above zero")
		}
		if err != nil {
			return nil, command.UsageError("--input-rate %s: %w", value, err)
		}
		rates[name] = rate
	}
	return rates, nil
}

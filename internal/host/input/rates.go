package input

import (
	"fmt"
	"maps"
	"slices"
)

// Rates has the bytes a second that are declared for inputs, by the names that findings use (R27).
// The empty name stands for all others.
type Rates map[string]int64

// checkRates finds a name that is mistyped, which would otherwise show only in the next outage.
func (s *Set) checkRates() error {
	inputs := slices.Sorted(maps.Keys(s.adapters))
	for name := range s.config.Rates {
		isMeant := func(input string) bool { return slices.Contains(s.namesOf(input), name) }
		if name != "" && !slices.ContainsFunc(inputs, isMeant) {
			return fmt.Errorf("--input-rate: no input is named %q: use one of %q", name, inputs)
		}
	}
	return nil
}

// of returns zero for an input that has the default.
func (r Rates) of(names []string) int64 {
	for _, name := range names {
		if rate, isNamed := r[name]; isNamed {
			return rate
		}
	}
	return r[""]
}

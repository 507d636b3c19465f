package input

import (
	"fmt"
	"maps"
	"slices"
)

// Rates has the bytes a second that are declared for inputs, by the names that findings use (R27).
// The empty name stands for all others.
type Rates map[string]int64

// check finds a name that is mistyped, which would otherwise show only in the next outage.
func (r Rates) check(adapters map[string]adapter) error {
	for name := range r {
		if name != "" && adapters[name] == nil {
			return fmt.Errorf("--input-rate: no input is named %q: use one of %q", name, slices.Sorted(maps.Keys(adapters)))
		}
	}
	return nil
}

// of returns zero for an input that has the default.
func (r Rates) of(name string) int64 {
	if rate, isNamed := r[name]; isNamed {
		return rate
	}
	return r[""]
}

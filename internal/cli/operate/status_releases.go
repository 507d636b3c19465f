package operate

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// describeReleases has a line for each version that some servers claim to run.
func (c clusterStatus) describeReleases() string {
	servers := map[string][]string{}
	for _, s := range c.Servers {
		if s.Release != "" {
			servers[s.Release] = append(servers[s.Release], strconv.Itoa(s.Index))
		}
	}
	var lines strings.Builder
	for _, release := range slices.Sorted(maps.Keys(servers)) {
		fmt.Fprintf(&lines, "Servers that run release %q: %s.\n", release, strings.Join(servers[release], " "))
	}
	return lines.String()
}

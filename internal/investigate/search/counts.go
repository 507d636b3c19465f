package search

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/export"
)

// What hits can be counted by.
const (
	ByHost   = "host"
	BySource = "source"
	ByHour   = "hour"
)

// Counts has the number of hits of each host, source or hour.
type Counts struct {
	by   string
	hits map[string]uint64
}

// NewCounts takes ByHost, BySource or ByHour.
func NewCounts(by string) *Counts { return &Counts{by: by, hits: map[string]uint64{}} }

// Add counts a hit, unless it is only context.
func (c *Counts) Add(h *Hit) error {
	if h.IsContext {
		return nil
	}
	key := h.Host
	switch c.by {
	case BySource:
		key = h.Source
	case ByHour:
		key = h.Time.UTC().Truncate(time.Hour).Format(time.RFC3339)
	}
	c.hits[key]++
	if len(c.hits) > mostCounts {
		return fmt.Errorf("the hits have over %d different values of %s: narrow the search", mostCounts, c.by)
	}
	return nil
}

// Write writes a line for each value, as text or in JSON. Hours are in their order, and otherwise the most hits come first.
func (c *Counts) Write(w io.Writer, asJSON bool) error {
	keys := slices.SortedFunc(maps.Keys(c.hits), strings.Compare)
	if c.by != ByHour {
		slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(c.hits[b], c.hits[a]) })
	}
	for _, key := range keys {
		var err error
		if asJSON {
			err = json.NewEncoder(w).Encode(map[string]any{c.by: key, "hits": c.hits[key]})
		} else {
			_, err = fmt.Fprintf(w, "%d\t%s\n", c.hits[key], export.AppendReadable(nil, []byte(key)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

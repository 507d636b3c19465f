package input

import (
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// folders shares listings among the followers. A thousand logs in one folder would otherwise
// each list all of it every second.
type folders struct {
	mu       sync.Mutex
	listings map[string]folderListing
	sweptAt  time.Time
}

type folderListing struct {
	names    []string // sorted
	of       os.FileInfo
	listedAt time.Time
}

// namesWith returns the names in a folder that begin with a prefix, in their order. They must not be changed.
func (c *folders) namesWith(folder, prefix string) ([]string, error) {
	names, err := c.names(folder)
	first, _ := slices.BinarySearch(names, prefix)
	end := first
	for end < len(names) && strings.HasPrefix(names[end], prefix) {
		end++
	}
	return names[first:end], err
}

func (c *folders) names(folder string) ([]string, error) {
	now := time.Now()
	info, err := os.Stat(folder)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	known := c.listings[folder]
	c.mu.Unlock()
	if known.isStillTrue(info, now) {
		return known.names, nil
	}

	entries, err := os.ReadDir(folder)
	found := folderListing{of: info, listedAt: now}
	for _, entry := range entries {
		found.names = append(found.names, entry.Name())
	}
	if err == nil {
		c.keep(folder, found)
	}
	return found.names, err
}

// isStillTrue takes what the folder is like now. Its time is coarse, so a change just after another may leave it as it was.
func (l folderListing) isStillTrue(info os.FileInfo, now time.Time) bool {
	if now.Sub(l.listedAt) >= lookEvery || !os.SameFile(l.of, info) || !l.of.ModTime().Equal(info.ModTime()) {
		return false
	}
	step := fileTimeLag
	if hasWholeSeconds := info.ModTime().Nanosecond() == 0; hasWholeSeconds {
		step = 2 * time.Second
	}
	return l.listedAt.Sub(info.ModTime()) > step
}

func (c *folders) keep(folder string, found folderListing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if found.listedAt.Sub(c.sweptAt) > time.Minute { // folders come and go
		c.listings, c.sweptAt = map[string]folderListing{}, found.listedAt
	}
	c.listings[folder] = found
}

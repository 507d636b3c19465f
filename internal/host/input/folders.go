package input

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/descriptors"
)

// folders shares listings among the followers. A thousand logs in one folder would otherwise
// each list all of it every second.
type folders struct {
	mu       sync.Mutex
	listings map[string]folderListing
	indexes  map[string]sharedIndex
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

	entries, err := descriptors.ReadDir(folder)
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
		c.indexes = nil
	}
	c.listings[folder] = found
}

// changeTimeOf returns one that moves when a name comes or goes in a folder, or zero if that is not there.
func changeTimeOf(folder string) int64 {
	info, err := os.Stat(folder)
	if err != nil || !info.IsDir() {
		return 0
	}
	return info.Sys().(*syscall.Stat_t).Ctim.Nano() // tar and rsync put the other time back
}

// A folderIndex says what the files of a folder are called.
type folderIndex struct {
	paths map[fileID]string
	names int
}

// A sharedIndex is made once for all the followers that search a folder while it stays as it is.
type sharedIndex struct {
	changed int64
	get     func() folderIndex
}

// index also reports whether the folder has stood still, so that no file can have been missed.
func (c *folders) index(folder string) (_ folderIndex, isWhole bool) {
	changed := changeTimeOf(folder)
	if hasJustChanged := time.Since(time.Unix(0, changed)).Abs() <= fileTimeLag; hasJustChanged {
		return indexOf(folder), false
	}
	c.mu.Lock()
	if c.indexes == nil {
		c.indexes = map[string]sharedIndex{}
	}
	shared, isKnown := c.indexes[folder]
	if !isKnown || shared.changed != changed {
		shared = sharedIndex{changed, sync.OnceValue(func() folderIndex { return indexOf(folder) })}
		c.indexes[folder] = shared
	}
	c.mu.Unlock()
	found := shared.get()
	return found, changeTimeOf(folder) == changed
}

func indexOf(folder string) folderIndex {
	entries, _ := descriptors.ReadDir(folder)
	found := folderIndex{paths: map[fileID]string{}, names: len(entries)}
	for _, entry := range entries[:min(len(entries), mostSearchedNames)] {
		if !entry.Type().IsRegular() {
			continue
		}
		if v, isRegular := versionAt(filepath.Join(folder, entry.Name())); isRegular {
			found.paths[v.fileID] = v.path
		}
	}
	return found
}

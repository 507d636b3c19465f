package input

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// surveys finds the followed files of a folder, for order.go. All followers that ask
// while a folder is being surveyed share its next survey, since a thousand logs may begin at once.
type surveys struct {
	mu     sync.Mutex
	latest map[string]*survey // by folder, until it is done
}

type survey struct {
	hasBegun bool // under surveys.mu
	done     chan struct{}
	files    []version
}

// of returns a folder's followed files, oldest first, as they are at some time during the call. They must not be changed.
func (s *surveys) of(folder string, n logName) []version {
	s.mu.Lock()
	before := s.latest[folder]
	if before != nil && !before.hasBegun {
		s.mu.Unlock()
		<-before.done
		return before.files
	}
	if s.latest == nil {
		s.latest = map[string]*survey{}
	}
	own := &survey{done: make(chan struct{})}
	s.latest[folder] = own
	s.mu.Unlock()

	if before != nil {
		<-before.done
	}
	s.mu.Lock()
	own.hasBegun = true
	s.mu.Unlock()
	own.files = n.followedFilesIn(folder)
	close(own.done)

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest[folder] == own {
		delete(s.latest, folder)
	}
	return own.files
}

// followedFilesIn reads a folder again if it has changed meanwhile, since a rotation can hide a file from one reading.
func (n logName) followedFilesIn(folder string) (files []version) {
	for range mostReadingsOfAFolder {
		files = nil
		changed := changeTimeOf(folder)
		names, _ := n.folders.names(folder) // a pattern that cannot list it says so
		for _, name := range names {
			path := filepath.Join(folder, name)
			if !n.given.finds(path) || len(files) == mostSearchedNames {
				continue
			}
			if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
				files = append(files, versionFrom(path, info))
			}
		}
		if changeTimeOf(folder) == changed {
			break
		}
	}
	slices.SortFunc(files, func(a, b version) int { return cmp.Compare(a.born, b.born) })
	return files
}

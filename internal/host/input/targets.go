package input

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// targets is where the followers tell each other which files their paths lead to.
//
// A log may be followed by a link of another name. Only the link's target shows that the follower
// of web has to leave web-2 alone. Each follower resolves its own path and no other, so that a
// file system that hangs holds up only the followers that are on it.
type targets struct {
	mu         sync.Mutex
	byPath     map[string]string // only of the paths that have led through a link
	starting   int               // followers that have yet to resolve their paths for the first time
	allStarted chan struct{}
}

func newTargets(followers int) *targets {
	return &targets{byPath: map[string]string{}, starting: followers, allStarted: make(chan struct{})}
}

// update resolves a follower's path. One that leads nowhere, as in a rotation, keeps its last target.
//
// So does one whose links the follower would refuse. A user could otherwise point a link
// of his at another's log, and have its rotated files read by nobody.
func (t *targets) update(path string) {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return
	}
	info, err := os.Stat(target)
	if err != nil || !info.Mode().IsRegular() || checkLinks(path, info) != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if target == path {
		delete(t.byPath, path)
	} else {
		t.byPath[path] = target
	}
}

// awaitOthers is called once by each follower, after its first update and before it lists its folder.
func (t *targets) awaitOthers(stop context.Context) {
	t.mu.Lock()
	t.starting--
	if t.starting == 0 {
		close(t.allStarted)
	}
	t.mu.Unlock()
	select {
	case <-t.allStarted:
	case <-stop.Done():
	case <-time.After(longestWaitForTargets):
	}
}

// longerThan returns the other followers' targets whose names begin with that of path.
//
// It leaves out the target of path itself: a link may lead to the newest of its own rotated files.
func (t *targets) longerThan(path string) (longer []string) {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, target := range t.byPath {
		if target != t.byPath[path] && hasLongerName(target, path) {
			longer = append(longer, target)
		}
	}
	return longer
}

// hasLongerName reports whether the last name in other is that in path with something added.
func hasLongerName(other, path string) bool {
	rest, hasPrefix := strings.CutPrefix(filepath.Base(other), filepath.Base(path))
	return hasPrefix && rest != ""
}

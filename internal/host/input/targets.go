package input

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// A log whose name is a link has its files come and go where that leads. So that folder is watched too, also
// while the link leads to no file, and a visit to the target's name counts as one to the link's (R25).

// A targetWatch is part of the visits.
type targetWatch struct {
	link, target string
	isOutdated   bool // the link has been replaced since, which is a visit of its own
}

// targetKey stands for the folder of a link's target among the watched ones. No path has a NUL.
func targetKey(link string) string { return link + "\x00" }

// targetOf returns the path that a link leads to, whether or not a file has that. It returns nothing for what is no link.
func targetOf(link string) (target string) {
	const mostLinks = 40 // as in the kernel
	for range mostLinks {
		next, err := os.Readlink(link)
		if err != nil {
			break
		}
		if !filepath.IsAbs(next) {
			next = filepath.Join(realPath(filepath.Dir(link)), next)
		}
		link, target = next, filepath.Clean(next)
	}
	return target
}

// watchTarget has the folder watched that a link leads into at present.
func (v *visits) watchTarget(link string) error {
	target, key := targetOf(link), targetKey(link)
	if target == "" || v.given.covers(target) { // the follower of that path accounts for its visits
		v.unwatch(key)
		return nil
	}
	v.mu.Lock()
	v.read()
	before := v.targets[key]
	v.mu.Unlock()
	if before.target != target {
		v.unwatch(key)
	}

	v.mu.Lock()
	v.targets[key] = targetWatch{link: link, target: target}
	v.mu.Unlock()
	return v.watch(filepath.Dir(target), key)
}

// pathOf returns the path that a report is about. The caller holds v.mu.
func (v *visits) pathOf(key, name string) (path string, isWanted bool) {
	watch, isOfTarget := v.targets[key]
	if !isOfTarget {
		path = filepath.Join(key, name)
		if replaced, isLink := v.targets[targetKey(path)]; isLink {
			replaced.isOutdated = true
			v.targets[targetKey(path)] = replaced
		}
		return path, true
	}
	return watch.link, !watch.isOutdated && name == filepath.Base(watch.target)
}

func isLink(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode()&os.ModeSymlink != 0
}

// danglingLinks returns those of some paths that lead to no file.
func danglingLinks(paths []string) (links []string) {
	for _, path := range paths {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && isLink(path) {
			links = append(links, path)
		}
	}
	return links
}

// withoutPresentLogs leaves out the paths at which a member has just seen a file, to save a call for each.
func (p *pattern) withoutPresentLogs(paths []string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		return p.members[path] != nil && p.members[path].hasLog.Load()
	})
}

// watchTargets watches those of the dangling links that have no member, and ends the watches of links that have gone.
func (p *pattern) watchTargets(dangling []string) {
	before := p.dangling
	p.dangling = map[string]bool{}
	for _, link := range dangling {
		if !p.lacksMember(link) || len(p.dangling) == mostMembers {
			continue
		}
		p.dangling[link] = true
		p.watch.watchTarget(p.visits, link, p.out)
	}
	for link := range before {
		if !p.dangling[link] && !p.hasMember(link) {
			p.visits.unwatch(targetKey(link))
		}
	}
}

package input

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Only root can give a link away. So each path is walked, and judged as if its links had the owners that are
// meant. Under root they do have them, and a follower then has to agree.
func TestWhoseLinksAreFollowed(t *testing.T) {
	const root, daemon, intruder, emitterUser = 0, 1000, 1001, 1002
	isRoot := os.Geteuid() == root
	dir := t.TempDir()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	log := filepath.Join(dir, "pods/0.log")
	must(os.Mkdir(filepath.Dir(log), 0o700))
	must(os.WriteFile(log, nil, 0o600))
	type identity struct{ device, inode uint64 }
	owners := map[identity]uint32{} // the rest are root's
	give := func(path string, owner int) {
		var stat unix.Stat_t
		must(unix.Lstat(path, &stat))
		owners[identity{stat.Dev, stat.Ino}] = uint32(owner)
		if isRoot {
			must(os.Lchown(path, owner, owner))
		}
	}
	give(log, daemon)
	link := func(name, target string, owner int) string {
		path := filepath.Join(dir, name)
		must(os.Symlink(target, path))
		give(path, owner)
		return path
	}
	judge := func(path string, user uint32) error {
		end, links, err := walk(path)
		must(err)
		for i, link := range links {
			links[i].Uid = owners[identity{link.Dev, link.Ino}]
		}
		return checkOwners(path, links, owners[identity{end.Dev, end.Ino}], user)
	}
	for name, c := range map[string]struct {
		path       string
		isFollowed bool
	}{
		"none":                         {log, true},
		"root's":                       {link("container.log", log, root), true},
		"the writer's":                 {link("pods/current", "../pods/./0.log", daemon), true},
		"root's, to the writer's":      {link("chain", "pods/current", root), true},
		"root's, to a folder":          {link("logs", "pods/", root) + "/0.log", true},
		"the kernel's":                 {fmt.Sprint("/proc/", os.Getpid(), "/root", log), true},
		"another's":                    {link("planted", log, intruder), false},
		"another's, to a folder":       {link("folder", "pods", intruder) + "/0.log", false},
		"another's, to root's":         {link("ahead", "container.log", intruder), false},
		"root's, to another's":         {link("behind", "planted", root), false},
		"another's, behind a kernel's": {fmt.Sprint("/proc/self/root", dir, "/planted"), false},
	} {
		expect := func(err error) {
			isRefused := err != nil && strings.Contains(err.Error(), fmt.Sprint("a link of user ", intruder))
			if c.isFollowed && err != nil || !c.isFollowed && !isRefused {
				t.Errorf("%s: %v", name, err)
			}
		}
		expect(judge(c.path, emitterUser))
		if !isRoot {
			continue
		}
		f := newFollowing(&Config{Follow: []string{c.path}}).newFollower(c.path, maxOpenFiles)
		all, err := f.versions()
		must(err)
		file, err := f.open(all[0])
		file.Close()
		f.Close()
		expect(err)

		// Or the intruder's link could keep another follower from its file.
		f = newFollowing(new(Config)).newFollower(c.path, maxOpenFiles)
		f.reserve(nil)
		if isReserved := f.owners.count() > 0; isReserved != c.isFollowed {
			t.Errorf("%s: reserved is %v", name, isReserved)
		}
	}

	own := link("own", log, emitterUser)
	if err := judge(own, emitterUser); err != nil {
		t.Errorf("the emitter's own: %v", err)
	}
	if judge(own, root) == nil {
		t.Error("an emitter that runs as root follows that user's link too")
	}
}

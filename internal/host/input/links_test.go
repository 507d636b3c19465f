package input

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestWhoseLinksAreFollowed(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can make the links of several users")
	}
	const root, daemon, intruder = 0, 1000, 1001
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
	must(os.Chown(log, daemon, daemon))
	link := func(name, target string, owner int) string {
		path := filepath.Join(dir, name)
		must(os.Symlink(target, path))
		must(os.Lchown(path, owner, owner))
		return path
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
		f := &follower{logName: logName{path: c.path}}
		all, err := logName{path: c.path}.versions()
		must(err)
		file, err := f.open(all[0])
		file.Close()
		isRefused := err != nil && strings.Contains(err.Error(), fmt.Sprint("a link of user ", intruder))
		if c.isFollowed && err != nil || !c.isFollowed && !isRefused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

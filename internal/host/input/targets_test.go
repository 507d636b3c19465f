package input

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestWhichNamesAreLeftToTheFollowerOfALink(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(t.TempDir())
	for _, name := range []string{"logs/web-2", "logs/web-3", "elsewhere/web-2"} {
		must(os.MkdirAll(filepath.Dir(name), 0o700))
		must(os.WriteFile(name, nil, 0o600))
	}
	web := logName{path: filepath.Join(realPath("logs"), "web"), targets: newTargets(2)}
	other := filepath.Join(realPath("."), "other")
	point := func(link, target string) {
		os.Remove(link)
		must(os.Symlink(target, link))
		web.targets.update(link)
	}
	expect := func(when, name string, want bool) {
		t.Helper()
		if _, got := web.suffixOf(name); got != want {
			t.Errorf("%s: that %s is of web is %v", when, name, got)
		}
	}

	point(other, "logs/web-2")
	expect("a link to web-2", "web-2", false)
	expect("a link to web-2", "web-2.1", false)
	expect("a link to web-2", "web-20270131", true)
	point(other, "missing")
	expect("a link that leads nowhere at present", "web-2.1", false)
	point(other, "logs/web-3")
	expect("a link that was moved on", "web-2", true)
	point(web.path, "web-3")
	expect("web's own target", "web-3", true)

	point(other, "elsewhere/web-2")
	must(os.Rename("elsewhere", "moved"))
	must(os.Symlink("logs", "elsewhere"))
	expect("a target whose folder has become a link", "web-2", true)
}

func TestAFollowerThatHangsDoesNotKeepTheOthersFromStarting(t *testing.T) {
	started := make(chan struct{})
	go func() {
		newTargets(2).awaitOthers(t.Context())
		close(started)
	}()
	select {
	case <-started:
	case <-time.After(time.Minute):
		t.Fatal("it is still waiting")
	}
}

package input

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/host/descriptors"
)

// It is not parallel, since it takes all the loans of the process.
func TestAFollowerOpensNothingWithoutALoan(t *testing.T) {
	folder, all := t.TempDir(), newFollowing(new(Config))
	path := filepath.Join(folder, "app.log")
	check(t, os.WriteFile(path, []byte("line\n"), 0o600))
	v, _ := versionAt(path)
	f := all.newFollower(path, minOpenFiles)
	f.written = newWrittenFiles()
	defer f.written.close()

	inotify, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	check(t, err)
	defer unix.Close(inotify)
	_, err = unix.InotifyAddWatch(inotify, folder, unix.IN_OPEN)
	check(t, err)

	var loans []func()
	for range descriptors.Loans() {
		loans = append(loans, descriptors.Borrow())
	}
	var calls sync.WaitGroup
	ways := map[string]func(){
		"open":    func() { file, _ := f.open(v); file.Close() },
		"try":     func() { f.tryOpen(v) },
		"peek":    func() { f.peek(v, func(*os.File) {}) },
		"listing": func() { all.folders.names(folder) },
		"index":   func() { indexOf(folder) },
		"reports": func() { (&writtenFolder{path: folder}).awaitReports() },
	}
	ended := make(chan string, len(ways))
	for name, way := range ways {
		calls.Go(func() {
			way()
			ended <- name
		})
	}
	time.Sleep(200 * time.Millisecond)
	for len(ended) > 0 {
		t.Errorf("%s has not waited for a loan", <-ended)
	}
	for _, name := range eventsOf(inotify, make([]byte, 4096)) {
		t.Errorf("%s was opened", filepath.Join(folder, string(name)))
	}

	// One loan is enough for all, or two followers could wait for each other.
	loans[0]()
	calls.Wait()
	for _, giveBack := range loans[1:] {
		giveBack()
	}
}

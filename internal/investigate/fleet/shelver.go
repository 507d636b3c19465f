package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A shelver moves the hosts that are written from partialDir to hostsDir, in the
// background. It syncs the files of many hosts at once, so that they share the disk's flushes, and no rebuild
// waits for that. To sync the whole file system instead would wait for whatever other programs have written there.
//
// A crash before the sync leaves a host in partialDir, where the next round deletes it. A
// crash after it leaves the host whole, in either place.
type shelver struct {
	folder *folder
	disk   durable.FS

	mu      sync.Mutex
	written []string
	idle    chan struct{} // closed once nothing is left to move; nil if that is so now
	err     error
}

// add has a host moved. It returns the error that stopped the shelver, if one has.
func (s *shelver) add(host string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return s.err
	}
	s.written = append(s.written, host)
	if s.idle == nil {
		s.idle = make(chan struct{})
		go s.work()
	}
	return nil
}

// wait returns once every host that was added is in its place.
func (s *shelver) wait() error {
	s.mu.Lock()
	idle := s.idle
	s.mu.Unlock()
	if idle != nil {
		<-idle
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

func (s *shelver) work() {
	for hosts := s.next(nil); len(hosts) > 0; {
		err := s.shelve(hosts)
		hosts = s.next(err)
	}
}

// next takes the outcome of the last group, and returns the next group, or none.
func (s *shelver) next(err error) (hosts []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = err
	if err == nil {
		hosts = s.written
	}
	s.written = nil
	if len(hosts) == 0 {
		close(s.idle)
		s.idle = nil
	}
	return hosts
}

func (s *shelver) shelve(hosts []string) error {
	var syncing errgroup.Group
	syncing.SetLimit(hostsSyncedAtOnce)
	for _, host := range hosts {
		syncing.Go(func() error { return s.syncFolder(s.folder.path(partialDir, host)) })
	}
	if err := syncing.Wait(); err != nil {
		return err
	}
	for _, host := range hosts {
		if err := s.setAside(host); err != nil {
			return err
		}
		if err := s.disk.Rename(s.folder.path(partialDir, host), s.folder.path(hostsDir, host)); err != nil {
			return err
		}
	}
	return nil
}

// syncFolder syncs the files in a folder, and their names.
func (s *shelver) syncFolder(dir string) error {
	names, err := s.disk.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		file, err := s.disk.Open(filepath.Join(dir, name), durable.Write)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return s.disk.SyncDir(dir)
}

// setAside keeps an earlier attempt, since the servers may have lost some of it by now.
func (s *shelver) setAside(host string) error {
	f := s.folder
	_, err := os.Lstat(f.path(hostsDir, host))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := s.disk.MkdirAll(f.path(EarlierDir)); err != nil {
		return err
	}
	return s.disk.Rename(f.path(hostsDir, host), f.path(EarlierDir, datedName(host, time.Now())))
}

// datedName names an earlier attempt. If the host's name leaves no room for the date,
// its end gives way to a hash. The report inside has all of it.
func datedName(host string, now time.Time) string {
	const longestFileName = 255
	suffix := "@" + now.UTC().Format("20060102T150405.000000Z")
	if len(host)+len(suffix) > longestFileName {
		suffix = fmt.Sprintf("~%016x%s", scatter(host), suffix)
		host = host[:longestFileName-len(suffix)]
	}
	return host + suffix
}

package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A shelver moves the hosts that are written from partialDir to hostsDir, in the
// background. One sync covers all that were written while the last one ran, so the number of
// syncs does not grow with the hosts, and no rebuild waits for one.
//
// A crash before the sync leaves a host in partialDir, where the next round deletes it. A
// crash after it leaves the host whole, in either place.
type shelver struct {
	folder *folder
	syncer *durable.Syncer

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
	if err := s.syncer.Sync(); err != nil {
		return err
	}
	for _, host := range hosts {
		if err := s.setAside(host); err != nil {
			return err
		}
		if err := durable.OS.Rename(s.folder.path(partialDir, host), s.folder.path(hostsDir, host)); err != nil {
			return err
		}
	}
	return nil
}

// setAside keeps an earlier attempt, since the servers may have lost some of it by now.
func (s *shelver) setAside(host string) error {
	f := s.folder
	_, err := os.Lstat(f.path(hostsDir, host))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := durable.OS.MkdirAll(f.path(EarlierDir)); err != nil {
		return err
	}
	return durable.OS.Rename(f.path(hostsDir, host), f.path(EarlierDir, datedName(host, time.Now())))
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

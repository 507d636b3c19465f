package load

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

const (
	threadsForSyncs = 64

	// With spools in memory, a thread is about a third busy with so many hosts, or so many entries a second.
	hostsPerThread = 250
	ratePerThread  = 5000
	leastThreads   = 2
)

// setThreads sizes Go's scheduler for whole emitters, unless the environment has.
//
// A thread that waits for a sync keeps its place in the scheduler for a while. With only one place for each
// core, one host's sync would hold up other hosts, which it cannot in a real fleet. With spools in memory nothing
// waits, and idle places only cost processor time: each event wakes one, which then searches all the others.
// But few threads get little of an overloaded machine, so only a run that economizes on processors anyway does with those.
func (l *loader) setThreads() {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	threads := max(threadsForSyncs, runtime.NumCPU())
	if l.Workload.SharedChecks && isInMemory(l.Cluster.Host(workload.HostName(l.Hosts[0]))) {
		wanted := max(len(l.Hosts)/hostsPerThread, int(l.rate()/ratePerThread))
		threads = min(leastThreads+wanted, runtime.NumCPU())
	}
	runtime.GOMAXPROCS(threads)
}

func isInMemory(dir string) bool {
	var fs unix.Statfs_t
	err := unix.Statfs(dir, &fs)
	return err == nil && fs.Type == unix.TMPFS_MAGIC
}

package fleet

// Bounds on the findings that a summary keeps of one host. The rest are counted.
const (
	maxDeciding = 100 // also of stops, and of troubles with inputs
	maxRemarks  = 3   // of each other kind
)

// fileBuffer is the least that is written to one of a host's files at a time.
const fileBuffer = 16 << 10

// hostsSyncedAtOnce bounds the threads that wait for the disk.
const hostsSyncedAtOnce = 128

// UsualJobs is how many hosts a round works on at a time. It takes so many to wait for a server
// that is seconds behind, and lose little by it. Most of them are usually just waiting to begin.
const UsualJobs = 4096

// firstRetries is how many unfinished hosts are tried again, to see whether that is of any use.
const firstRetries = 8

// HostsNamed is how many hosts one message names.
const HostsNamed = 20

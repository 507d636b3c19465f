package fleet

// Bounds on the findings that a summary keeps of one host. The rest are counted.
const (
	maxDeciding = 100 // also of stops, and of troubles with inputs
	maxRemarks  = 3   // of each other kind
)

// fileBuffer is the least that is written to one of a host's files at a time.
const fileBuffer = 16 << 10

// UsualJobs is how many hosts a round works on at a time. It takes so many to fill the
// questions to the servers. Hosts with much data wait for memory, so fewer of those run at once.
const UsualJobs = 4096

// Hosts begin in groups, so many of which make up the jobs.
const groupsInJobs = 8

// firstRetries is how many unfinished hosts are tried again, to see whether that is of any use.
const firstRetries = 8

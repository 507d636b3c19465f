package fleet

// Bounds on the findings that a summary keeps of one host. The rest are counted.
const (
	maxDeciding = 100 // also of stops, and of troubles with inputs
	maxRemarks  = 3   // of each other kind
)

// fileBuffer is how much is written to one of a host's files at a time.
const fileBuffer = 64 << 10

package cluster

import (
	"encoding/json"
	"os"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// Trouble is what is wrong with a server's machine. The zero value is nothing.
type Trouble struct {
	ClockOffset time.Duration `json:"clock_offset_ns"`
	// ClockStoppedAt, unless it is zero, is what the clock shows, in microseconds.
	ClockStoppedAt int64 `json:"clock_stopped_at_us"`
	DiskFull       bool  `json:"disk_full"`
	// SyncDelay is added to each sync of a file.
	SyncDelay time.Duration `json:"sync_delay_ns"`
}

// SetTrouble sets the clock of server n wrong, or fills its disk. From the first call
// on, the server is started as 'swlab troubled'. So to reach a running server, there
// must have been a call before it started, perhaps with no trouble.
func (c *Cluster) SetTrouble(n int, t Trouble) error {
	text, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return durable.WriteFile(durable.OS, c.serverPath(n, "trouble"), text)
}

// EndTrouble has server n started as the product's own program again, from its next start on.
func (c *Cluster) EndTrouble(n int) error { return os.Remove(c.serverPath(n, "trouble")) }

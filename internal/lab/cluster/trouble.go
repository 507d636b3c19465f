package cluster

import (
	"encoding/json"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// Trouble is what is wrong with a server's machine. The zero value is nothing.
type Trouble struct {
	ClockOffset time.Duration `json:"clock_offset_ns"`
	DiskFull    bool          `json:"disk_full"`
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

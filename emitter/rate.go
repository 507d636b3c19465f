package emitter

import "github.com/shardwitness/shardwitness/internal/host/batching"

// DefaultInputRate is the bytes a second of an input for which none is declared, unless
// the servers have lately kept up with more of it.
const DefaultInputRate = batching.DefaultInputRate

// DeclareRate sets the bytes a second that in may bring however far behind its host is, as in an
// outage. An entry counts for 29 bytes more than its length.
//
// An input may be faster for as long as no more than 5 MiB of its excess is unsaved. Beyond that
// it is pushed back, so that the host's other inputs do not wait behind a flood (R27). A host's only
// input is never held to its rate.
func (in *Input) DeclareRate(bytesPerSecond int64) { in.inner().DeclareRate(bytesPerSecond) }

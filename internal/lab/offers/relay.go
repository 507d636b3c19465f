package offers

import "github.com/shardwitness/shardwitness/internal/wire"

// BatchIn returns the batch that a host's frame offers a relay, as a hedge or not. It returns nil for any other frame.
func BatchIn(frame wire.Frame) *wire.RelayBatch {
	var hedge wire.Hedge
	if frame.Decode(&hedge) != nil && frame.Decode(&hedge.Batch) != nil {
		return nil
	}
	return &hedge.Batch
}

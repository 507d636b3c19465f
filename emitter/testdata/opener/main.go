// Opener tries to open an emitter, for a test of what it is told meanwhile.
package main

import (
	"context"

	"github.com/shardwitness/shardwitness/emitter"
)

func main() {
	emitter.Open(context.Background(), emitter.Config{ClusterFile: "missing", Identities: []string{"missing"}})
}

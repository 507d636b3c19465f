// Command swlab runs test clusters, load and attacks against ShardWitness.
package main

import (
	"os"

	"github.com/shardwitness/shardwitness/internal/lab/labcli"
)

func main() { os.Exit(labcli.Main()) }

// Command shardwitness writes, stores and rebuilds logs that stay trustworthy
// when three of ten servers are taken over.
package main

import (
	"os"

	"github.com/shardwitness/shardwitness/internal/cli"
)

func main() { os.Exit(cli.Main()) }

//go:build !linux

package investigate

import (
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file stands in for system_linux.go. A result has a hidden name while it is written.

// modeForSync has to allow writing on Windows.
const modeForSync = durable.Write

func commandsOfThisSystem() []*cobra.Command { return nil }
func widenPipe(io.Writer)                    {}
func createNameless(string) *os.File         { return nil }
func giveName(*os.File, string) error        { return errors.ErrUnsupported }
func syncFileSystemOf(string) error          { return errors.ErrUnsupported }

func openImages(*cobra.Command, string, [][]string) (*rebuild.Investigator, io.Closer, error) {
	return nil, nil, errors.New("--image uses the server's own code, which runs only on Linux")
}

func duplicate(*os.File, string) (*os.File, error) {
	return nil, errors.New("the entries or the warnings are being written there")
}

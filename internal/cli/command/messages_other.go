//go:build !linux

package command

import "io"

// hasLostItsReader matters only to a server, which runs only on Linux.
func hasLostItsReader(io.Writer) bool { return false }

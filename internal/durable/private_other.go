//go:build !windows

package durable

import "os"

// OpenPrivate is os.OpenFile. If it creates the file, only its user may read it.
func OpenPrivate(name string, flag int) (*os.File, error) { return os.OpenFile(name, flag, 0o600) }

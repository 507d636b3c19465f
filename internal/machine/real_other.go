//go:build !linux

package machine

import (
	"errors"
	"io"
	"time"
)

// Only hosts and servers call these, and they run on Linux.

// ProcessorTime implements Machine.
func (Real) ProcessorTime() time.Duration { return 0 }

// LockFile implements Machine.
func (Real) LockFile(string) (io.Closer, error) { return nil, errors.ErrUnsupported }

package durable

import (
	"errors"
	"syscall"
)

// IsShortage reports whether the process has run out of something, which is no reason to doubt a file.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

package command

import (
	"fmt"
)

// The exit codes that all commands share.
const (
	ExitFailure = 1
	ExitUsage   = 2
)

// An ExitError ends the program with a code of the command's own. Err, if
// there is one, is printed.
type ExitError struct {
	Code int
	Err  error
}

func (e ExitError) Error() string {
	if e.Err == nil {
		return fmt.Sprintf("exit code %d", e.Code)
	}
	return e.Err.Error()
}

func (e ExitError) Unwrap() error { return e.Err }

// UsageError is for bad usage that only the command itself can see.
func UsageError(format string, args ...any) error {
	return ExitError{Code: ExitUsage, Err: fmt.Errorf(format, args...)}
}

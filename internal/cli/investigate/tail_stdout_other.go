//go:build !linux

package investigate

import (
	"context"
	"os"
)

// awaitEmptyPipe cannot look into a pipe here. A line counts as delivered once it is in one.
func awaitEmptyPipe(context.Context, *os.File) error { return nil }

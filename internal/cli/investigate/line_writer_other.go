//go:build !linux

package investigate

import "os"

// lookIntoPipe cannot do so here. A line counts as delivered once it is in one.
func lookIntoPipe(*os.File) (unread int, lacksReader bool, err error) { return 0, false, nil }

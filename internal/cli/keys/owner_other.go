//go:build !linux

package keys

// Only on Linux does root set up an identity for a service's user.

func asOwnerOf(_ string, write func() error) error { return write() }

func yieldEmptyFolder(string) {}

//go:build !amd64

package prefetch

func lines(_, _ uintptr) {}

func ownLines(_, _ uintptr) {}

// Package prefetch asks the processor to load memory that will be wanted soon.
// It changes no result. With tens of thousands of streams, each record's state
// has left the caches by the time that the next record comes, and waiting for
// it cost a server more than all its hashing.
package prefetch

import "unsafe"

// Value starts to load *p.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// ToRead starts to load s.
func ToRead[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// ToWrite starts to load s, and to take it from the caches of other processors.
func ToWrite[T any](s []T) {
	if len(s) > 0 {
		ownLines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

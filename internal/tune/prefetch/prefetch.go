// Package prefetch asks the processor to load memory that will be wanted soon.
// It changes no result. With tens of thousands of streams, each record's state
// has left the caches by the time that the next record comes, and waiting for
// it cost a server more than all its hashing.
package prefetch

import "unsafe"

// Value starts to load *p.
func Value[T any](p *T) { lines(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Front starts to load the first fields of *p, which make up a Part. Value(&p.field) would not do:
// the compiler checks p for nil by reading through it, and so waits for the very memory.
func Front[Part, T any](p *T) { Hint[Part](HintAt(p)).Load() }

// ToRead starts to load s.
func ToRead[T any](s []T) {
	if len(s) > 0 {
		lines(uintptr(unsafe.Pointer(&s[0])), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// ToWrite starts to load s, and to take it from the caches of other processors.
func ToWrite[T any](s []T) {
	if len(s) > 0 {
		ownLines(uintptr(unsafe.Pointer(&s[0])), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// String starts to load the bytes of s.
func String(s string) {
	if len(s) > 0 {
		lines(uintptr(unsafe.Pointer(unsafe.StringData(s))), uintptr(len(s)))
	}
}

// A Hint says where a value once was. It cannot be read through, and keeps nothing alive.
// So it needs no lock, and one that is out of date only wastes a load.
type Hint[T any] uintptr

// HintAt returns a Hint for *p, or zero for nil.
func HintAt[T any](p *T) Hint[T] { return Hint[T](unsafe.Pointer(p)) }

// Load starts to load the value, unless the Hint is zero.
func (h Hint[T]) Load() {
	if h != 0 {
		var p *T
		lines(uintptr(h), unsafe.Sizeof(*p))
	}
}

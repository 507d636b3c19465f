// Package fuzz runs the project's fuzz targets, and fails those that allocate
// out of proportion to their input.
//
// A decoder can be correct and never panic, and still let a stranger take a
// server down, by turning each byte that he sends into hundreds. Go's fuzzer does
// not notice that, so every Fuzz function calls Run in place of testing.F.Fuzz.
package fuzz

import (
	"fmt"
	"reflect"
	"runtime"
	"testing"
)

// The usual limit. It covers the target's own checks too, which mostly encode
// again what was decoded.
const (
	usualPerByte = 32
	usualFixed   = 32 << 10
)

// A Limit is what one call of a target may allocate in all, garbage included.
// A field that is zero has its usual value. A target that needs more says why.
type Limit struct {
	PerByte uint64 // for each byte in its slices and strings
	Fixed   uint64 // whatever the input
}

// Run is testing.F.Fuzz with the usual limit.
func Run(f *testing.F, target any) {
	Limit{}.Run(f, target)
}

// Run is testing.F.Fuzz with the limit l. The target may be called twice for one input.
func (l Limit) Run(f *testing.F, target any) {
	function := reflect.ValueOf(target)
	limited := reflect.MakeFunc(function.Type(), func(args []reflect.Value) []reflect.Value {
		err := l.check(inputSize(args), func() { function.Call(args) })
		if err != nil {
			t := args[0].Interface().(*testing.T)
			t.Fatal(err)
		}
		return nil
	})
	f.Fuzz(limited.Interface())
}

// check returns an error if call allocates more than l allows for an input of the given size.
func (l Limit) check(size uint64, call func()) error {
	if l.PerByte == 0 {
		l.PerByte = usualPerByte
	}
	if l.Fixed == 0 {
		l.Fixed = usualFixed
	}
	allowed := l.Fixed + l.PerByte*size
	if AllocatedBy(call) <= allowed {
		return nil
	}

	// The count is of the whole process, so it may include a table that is built
	// only once, or the fuzzer's own work. A second call leaves those out. Two
	// collections first empty the pools, or a decoder could hide its excess there.
	runtime.GC()
	runtime.GC()
	allocated := AllocatedBy(call)
	if allocated <= allowed {
		return nil
	}
	return fmt.Errorf("an input of %d bytes allocated %d; the limit is %d, and %d for each byte", size, allocated, l.Fixed, l.PerByte)
}

// AllocatedBy returns the bytes that the whole process allocates during call.
func AllocatedBy(call func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	call()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func inputSize(args []reflect.Value) uint64 {
	var size int
	for _, arg := range args {
		if arg.Kind() == reflect.Slice || arg.Kind() == reflect.String {
			size += arg.Len()
		}
	}
	return uint64(size)
}

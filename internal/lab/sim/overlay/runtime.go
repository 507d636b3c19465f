package overlay

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// fitsGo is the release of Go whose runtime the changes below were worked out for.
const fitsGo = "go1.26"

// A change replaces some text in a file of the standard library. The text must
// occur exactly so many times, or the library is not the one that we know.
type change struct {
	file     string
	times    int
	old, new string
}

// Each of these takes away one thing that makes two runs of a bubble differ.
var changes = []change{
	// The runtime draws its hash keys, and the seeds of all threads, from one source.
	{"runtime/rand.go", 1, "\tglobalRand.state.Init(*seed)\n", "\tclear(seed[:])\n\tglobalRand.state.Init(*seed)\n"},

	// A goroutine may run on any thread, and each has a generator of its own. In a
	// bubble, maps and math/rand take theirs from one that the simulator seeds.
	{"runtime/rand.go", 1, "func rand() uint64 {\n", "func rand() uint64 {\n\tif getg().bubble != nil {\n\t\treturn bubbleRand()\n\t}\n"},
	{"runtime/rand.go", 1, "// mrandinit initializes", seededGenerator + "// mrandinit initializes"},

	// So do the choice among the ready cases of a select, and that among timers which are due together.
	{"runtime/select.go", 1, "j := cheaprandn(uint32(norder + 1))", "j := randn(uint32(norder + 1))"},
	{"runtime/time.go", 1, "t.rand = cheaprand()", "t.rand = uint32(bubbleRand())"},

	// A select goes through its channels in the order of their addresses, and starts their timers
	// in that order. That decides which of them draws which number, and how the heap of timers is
	// laid out. Channels are now in the order in which they were made.
	{"runtime/chan.go", 1, "type hchan struct {\n", "var channelsMade atomic.Uintptr\n\ntype hchan struct {\n"},
	{"runtime/chan.go", 1, "\tlock mutex\n", "\tlock mutex\n\n\tserial uintptr\n"},
	{"runtime/chan.go", 1, "\tc.dataqsiz = uint(size)\n", "\tc.dataqsiz = uint(size)\n\tc.serial = channelsMade.Add(1)\n"},
	{"runtime/select.go", 1, "return uintptr(unsafe.Pointer(c))\n", "return c.serial\n"},

	// The monitor thread preempts goroutines, and takes the processor from one that is
	// in a system call, by the real clock.
	{"runtime/proc.go", 1, "func retake(now int64) uint32 {\n", "func retake(now int64) uint32 {\n\tif bubblesSeeded {\n\t\treturn 0\n\t}\n"},

	// Every 61st goroutine comes from the global queue, and the runtime's own count among them.
	{"runtime/proc.go", 1, "if pp.schedtick%61 == 0 &&", "if !bubblesSeeded && pp.schedtick%61 == 0 &&"},

	// A full run queue sheds half of its goroutines to the global one, and the runtime's
	// own goroutines decide when it is full. It is now too long to fill.
	{"runtime/runtime2.go", 1, "[256]guintptr", "[16384]guintptr"},
	{"runtime/proc.go", 1, "batch *[256]guintptr", "batch *[16384]guintptr"},

	// A mutex changes whom it wakes once someone has waited for a real millisecond.
	{"runtime/sema.go", 1, "func internal_sync_nanotime() int64 {\n", "func internal_sync_nanotime() int64 {\n\tif bubble := getg().bubble; bubble != nil {\n\t\treturn bubble.now\n\t}\n"},

	// The order of a map with pointers for keys depends on where its keys happen to
	// lie in memory. Such keys now all have one hash. A table of equal hashes can never
	// be split, so tables may grow as large as the runtime can count, which is far larger
	// than any such map in a schedule.
	{"internal/runtime/maps/map.go", 5, "typ.Hasher(", "hashWithoutAddresses(typ, "},
	{"internal/runtime/maps/runtime.go", 3, "typ.Hasher(", "hashWithoutAddresses(typ, "},
	{"internal/runtime/maps/runtime_fast64.go", 4, "typ.Hasher(", "hashWithoutAddresses(typ, "},
	{"internal/runtime/maps/table.go", 4, "typ.Hasher(", "hashWithoutAddresses(typ, "},
	{"internal/runtime/maps/table.go", 1, "const maxTableCapacity = 1024\n", "const maxTableCapacity = 8192\n" + addressFreeHash},
}

const seededGenerator = `var (
	bubblesSeeded bool
	bubbleState   uint64
)

// SeedBubbles makes all that follows repeatable, on one processor.
func SeedBubbles(seed uint64) { bubblesSeeded, bubbleState = true, seed }

// bubbleRand is SplitMix64.
//
//go:nosplit
func bubbleRand() uint64 {
	bubbleState += 0x9e3779b97f4a7c15
	z := bubbleState
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

`

const addressFreeHash = `
func hashWithoutAddresses(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	if typ.Key.Pointers() && holdsAddress(typ.Key) {
		return 0
	}
	return typ.Hasher(key, seed)
}

func holdsAddress(t *abi.Type) bool {
	switch t.Kind() {
	case abi.Pointer, abi.UnsafePointer, abi.Chan, abi.Interface:
		return true
	case abi.Array:
		return holdsAddress(t.Elem())
	case abi.Struct:
		for _, field := range t.StructType().Fields {
			if holdsAddress(field.Typ) {
				return true
			}
		}
	}
	return false
}
`

// Runtime returns the files of the installed standard library that have to change
// for a bubble to repeat bit for bit.
func Runtime() (Files, error) {
	output, err := exec.Command("go", "env", "GOVERSION", "GOROOT", "GOMODCACHE").Output()
	if err != nil {
		return nil, fmt.Errorf("asking go for its version: %w", err)
	}
	env := strings.Split(string(output), "\n")
	version, root, moduleCache := env[0], env[1], env[2]
	if version != fitsGo && !strings.HasPrefix(version, fitsGo+".") {
		return nil, fmt.Errorf("exact replay is worked out for %s, and this is %s: go through the changes in internal/lab/sim/overlay/runtime.go, then raise fitsGo", fitsGo, version)
	}
	if strings.HasPrefix(root, moduleCache+string(filepath.Separator)) {
		return nil, fmt.Errorf("go has downloaded %s into its module cache, where it allows no overlay: install that version", version)
	}
	return apply(filepath.Join(root, "src"), slices.Concat(changes, signatureChanges))
}

func apply(source string, changes []change) (Files, error) {
	files := Files{}
	for _, c := range changes {
		path := filepath.Join(source, c.file)
		contents, err := files.Read(path)
		if err != nil {
			return nil, err
		}
		if found := strings.Count(contents, c.old); found != c.times {
			return nil, fmt.Errorf("%s has %q %d times, where exact replay expects it %d times: adapt internal/lab/sim/overlay/runtime.go to this version of Go", path, c.old, found, c.times)
		}
		files[path] = strings.ReplaceAll(contents, c.old, c.new)
	}
	return files, nil
}

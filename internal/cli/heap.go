package cli

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugeHeap asks for huge pages under the first size bytes of the heap, or
// under a quarter of the machine's memory if that is less. A heap that is read all
// over otherwise waits for page tables, above all in a virtual machine.
//
// Go has no setting for this. But advice stays with the addresses, and the heap
// uses those of a dead object again, so it is given to one that is never touched.
func adviseHugeHeap(size int) {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	size = int(min(uint64(size), uint64(machine.Totalram)*uint64(machine.Unit)/4))
	// Where addresses are rationed, the runtime would die of being refused.
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // only advice
	debug.FreeOSMemory()
}

//go:build !linux

package process

// adviseHugeHeap does nothing, since only Linux takes such advice.
func adviseHugeHeap(int) {}

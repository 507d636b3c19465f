package crc

import (
	"crypto/rand"
	"hash/crc32"
	"testing"
)

func TestEveryLengthAndPlaceGivesTheLibrarysChecksum(t *testing.T) {
	data := make([]byte, 1<<20)
	rand.Read(data)
	check := func(before uint32, at, size int) {
		b := data[at:][:size]
		if Checksum(before, b) != crc32.Update(before, castagnoli, b) {
			t.Fatalf("wrong checksum of %d bytes at %d, after %x", size, at, before)
		}
	}
	for size := range 2000 {
		for _, at := range []int{0, 1, size % 64, 63, 64} {
			check(0, at, size)
			check(crc32.ChecksumIEEE(data[:size]), at, size)
		}
	}
	check(0, 0, len(data))
	check(^uint32(0), 3, len(data)-3)
}

func BenchmarkChecksum(b *testing.B) {
	data := make([]byte, 2000)
	rand.Read(data)
	for i := 0; b.Loop(); i++ {
		Checksum(0, data[100:400+i*7919%800])
	}
}

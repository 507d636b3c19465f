package lanes

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"unsafe"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

// Neighbouring lanes get different lengths, and each lane is used again and again.
func TestEveryHeadAndLengthGivesSHA256(t *testing.T) {
	t.Run("with AVX-512", func(t *testing.T) {
		if !hasWide {
			t.Skip("this processor lacks it")
		}
		hashEveryHeadAndLength(t)
	})
	t.Run("without", func(t *testing.T) {
		defer func(had bool) { hasWide = had }(hasWide)
		hasWide = false
		hashEveryHeadAndLength(t)
	})
}

func hashEveryHeadAndLength(t *testing.T) {
	data := make([]byte, 1000)
	rand.Read(data)
	h := Get()
	defer h.Close()
	for head := range MaxHead + 1 {
		sums := make([][32]byte, 601)
		size := func(i int) int { return i * 173 % len(sums) }
		for i := range sums {
			if n := head + size(i); n <= MaxShort && (head+i)%2 == 0 {
				copy(h.AddShort(&sums[i], n), slices.Concat(data[800:][:head], data[:size(i)]))
			} else {
				h.Add(&sums[i], data[800:][:head], data[:size(i)])
			}
		}
		h.Flush()
		for i := range sums {
			if sums[i] != sha256.Sum256(slices.Concat(data[800:][:head], data[:size(i)])) {
				t.Fatalf("wrong for a head of %d bytes and a body of %d", head, size(i))
			}
		}
	}
}

func FuzzAgreesWithSum256(f *testing.F) {
	f.Add(make([]byte, 5000), []byte("abc"), uint8(81))
	fuzz.Run(f, func(t *testing.T, a, b []byte, head uint8) {
		var sums [2][32]byte
		h := Get()
		for i, m := range [][]byte{a, b} {
			n := min(int(head), MaxHead, len(m))
			h.Add(&sums[i], m[:n], m[n:])
		}
		if h.Close(); sums != [2][32]byte{sha256.Sum256(a), sha256.Sum256(b)} {
			t.Fatal("the sums differ")
		}
	})
}

// Each byte of cuts makes one message, so lanes end and begin in every order.
func FuzzManyAgreeWithSum256(f *testing.F) {
	f.Add(bytes.Repeat([]byte("lanes"), 999), []byte("\x00\x01\xff\x07 more than sixteen messages \x80\x02"))
	// Each cut takes a sum, and a new Hasher grows to its full size.
	fuzz.Limit{PerByte: 64, Fixed: 4 * hasherSize}.Run(f, func(t *testing.T, data, cuts []byte) {
		messageOf := func(cut byte) []byte { return data[len(data)*int(cut)/255:] }
		sums := make([][32]byte, len(cuts))
		h := Get()
		for i, cut := range cuts {
			m := messageOf(cut)
			n := min(i, MaxHead, len(m))
			h.Add(&sums[i], m[:n], m[n:])
		}
		h.Close()
		for i, cut := range cuts {
			if sums[i] != sha256.Sum256(messageOf(cut)) {
				t.Fatalf("sum %d differs", i)
			}
		}
	})
}

const hasherSize = uint64(unsafe.Sizeof(message{})) * Collected

// BenchmarkTen hashes ten messages of the size of a node, a small share and a large one.
func BenchmarkTen(b *testing.B) {
	for _, size := range []int{65, 449, 16385} {
		data, sums := make([]byte, size), make([][32]byte, 10)
		b.Run(fmt.Sprint(size, " in turn"), func(b *testing.B) {
			for b.Loop() {
				for i := range sums {
					sums[i] = sha256.Sum256(data)
				}
			}
		})
		b.Run(fmt.Sprint(size, " side by side"), func(b *testing.B) {
			for b.Loop() {
				h := Get()
				for i := range sums {
					h.Add(&sums[i], data[:1], data[1:])
				}
				h.Close()
			}
		})
	}
}

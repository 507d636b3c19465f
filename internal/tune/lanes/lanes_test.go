package lanes

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

// Neighbouring lanes get different lengths, and each lane is used again and again.
func TestEveryHeadAndLengthGivesSHA256(t *testing.T) {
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

package lanes

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

// eachWay calls f with the library's compression, and with the assembly if this processor can run that.
func eachWay(f func(way string)) {
	defer chosenWay.Store(int32(inTurns))
	for way, name := range []string{"in turns", "in pairs"}[:bestWay()+1] {
		chosenWay.Store(int32(way))
		f(name)
	}
}

func TestEveryHeadAndLengthGivesSHA256(t *testing.T) {
	eachWay(func(way string) { t.Run(way, checkEveryHeadAndLength) })
}

// Neighbouring lanes get different lengths, and each lane is used again and again.
func checkEveryHeadAndLength(t *testing.T) {
	data := make([]byte, 1500)
	rand.Read(data)
	h := Get()
	defer h.Close()
	for head := range MaxHead + 1 {
		sums := make([][32]byte, 1201)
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

// Any number of messages may end in any order, and leave a long or a short one without a partner.
func TestEveryNumberOfUnevenMessagesGivesSHA256(t *testing.T) {
	data := make([]byte, 1<<17)
	rand.Read(data)
	eachWay(func(way string) {
		random := mathrand.New(mathrand.NewPCG(1, 2))
		for round := range 1000 {
			messages := make([][]byte, round%(mostMessages+20))
			sums := make([][32]byte, len(messages))
			h := Get()
			for i := range messages {
				size := random.IntN(1 << random.IntN(17))
				messages[i] = data[random.IntN(1<<16):][:size]
				head := random.IntN(min(size, MaxHead) + 1)
				h.Add(&sums[i], messages[i][:head], messages[i][head:])
			}
			h.Close()
			for i, message := range messages {
				if sums[i] != sha256.Sum256(message) {
					t.Fatalf("%s, message %d of %d, which has %d bytes, has a wrong sum", way, i, len(messages), len(message))
				}
			}
		}
	})
}

func FuzzAgreesWithSum256(f *testing.F) {
	f.Add(make([]byte, 5000), []byte("abc"), uint8(81))
	fuzz.Run(f, func(t *testing.T, a, b []byte, head uint8) {
		eachWay(func(way string) {
			var sums [10][2][32]byte
			h := Get()
			for i := range sums {
				for j, m := range [][]byte{a, b} {
					n := min(int(head), MaxHead, len(m))
					h.Add(&sums[i][j], m[:n], m[n:])
				}
			}
			h.Close()
			for _, both := range sums {
				if both != [2][32]byte{sha256.Sum256(a), sha256.Sum256(b)} {
					t.Fatalf("%s, the sums differ", way)
				}
			}
		})
	})
}

// BenchmarkTen hashes as many messages as a batch has shares.
func BenchmarkTen(b *testing.B) { benchmarkSizes(b, 10) }

// BenchmarkParcel hashes as many as a parcel has.
func BenchmarkParcel(b *testing.B) { benchmarkSizes(b, 64) }

// benchmarkSizes hashes messages of the size of a node, a small share and a large one.
func benchmarkSizes(b *testing.B, count int) {
	for _, size := range []int{65, 449, 16385} {
		data, sums := make([]byte, size), make([][32]byte, count)
		b.Run(fmt.Sprint(size, " one by one"), func(b *testing.B) {
			for b.Loop() {
				for i := range sums {
					sums[i] = sha256.Sum256(data)
				}
			}
		})
		eachWay(func(way string) {
			b.Run(fmt.Sprint(size, " ", way), func(b *testing.B) {
				for b.Loop() {
					h := Get()
					for i := range sums {
						h.Add(&sums[i], data[:1], data[1:])
					}
					h.Close()
				}
			})
		})
	}
}

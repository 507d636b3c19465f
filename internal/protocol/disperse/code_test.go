package disperse

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
)

func someCodeword(size int) *Codeword {
	ciphertext := make([]byte, size)
	rand.Read(ciphertext)
	return Encode(ciphertext)
}

func sharesOf(c *Codeword, from Set) *[Servers][]byte {
	var shares [Servers][]byte
	for i := range from.All() {
		shares[i] = slices.Clone(c.Share(i))
	}
	return &shares
}

func multiply(a, b byte) (product byte) {
	for ; b != 0; b >>= 1 {
		product ^= a * (b & 1)
		a = a<<1 ^ a>>7*0x1d
	}
	return product
}

// The library's choice of field and matrix is part of our format.
func TestSharesAreThoseOfTheSpecification(t *testing.T) {
	matrix := [Servers][Needed]byte{{1}, {0, 1}, {0, 0, 1}, {0, 0, 0, 1},
		{0x47, 0xa7, 0x7a, 0xba}, {0xa7, 0x47, 0xba, 0x7a}, {0x7a, 0xba, 0x47, 0xa7},
		{0xba, 0x7a, 0xa7, 0x47}, {0xad, 0x9d, 0xdd, 0x98}, {0x9d, 0xad, 0x98, 0xdd}}
	for _, size := range []int{Unit, 3 * Unit, 257 * Unit} {
		c := someCodeword(size)
		for server, row := range matrix {
			want := make([]byte, size/Needed)
			for i, b := range c.Ciphertext() {
				want[i%len(want)] ^= multiply(row[i/len(want)], b)
			}
			if !bytes.Equal(c.Share(server), want) {
				t.Fatalf("size %d: share %d differs", size, server)
			}
			if root, ok := RootOf(server, want, c.AppendPath(nil, server)); !ok || root != c.Root() {
				t.Fatalf("size %d: the path of share %d fails", size, server)
			}
		}
	}
}

func TestFourGoodSharesAreEnoughAndTheRestAreNamed(t *testing.T) {
	c := someCodeword(Unit)
	for good := range Everyone + 1 {
		for _, damage := range []string{"missing", "flipped", "short"} {
			if damage != "missing" && good.Len() != Needed && good != 0b111 {
				continue // a full search for every set would take too long
			}
			shares, want := sharesOf(c, Everyone), Everyone&^good
			for i := range want.All() {
				switch damage {
				case "missing":
					shares[i], want = nil, 0
				case "flipped":
					shares[i][i]++
				case "short":
					shares[i] = shares[i][1:]
				}
			}
			got, wrong := Recover(nil, c.Root(), Unit, shares, 0)
			if (got != nil) != (good.Len() >= Needed) {
				t.Fatalf("%010b good, the rest %s: recovered is %v", good, damage, got != nil)
			}
			if got != nil && (!bytes.Equal(got.Ciphertext(), c.Ciphertext()) || wrong != want) {
				t.Fatalf("%010b good, the rest %s: wrong bytes, or blames %010b", good, damage, wrong)
			}
		}
	}
}

func TestSharesOfAnotherCodewordDoNotOutvote(t *testing.T) {
	truth, lie := someCodeword(Unit), someCodeword(Unit)
	shares := sharesOf(lie, Everyone)
	for i := 6; i < Servers; i++ {
		shares[i] = truth.Share(i)
	}
	got, wrong := Recover(nil, truth.Root(), Unit, shares, 0b1111000000)
	if got == nil || !bytes.Equal(got.Ciphertext(), truth.Ciphertext()) || wrong != 0b111111 {
		t.Fatalf("six agreeing liars won, or %010b were blamed", wrong)
	}
}

// Otherwise a thief could have two investigators rebuild two different batches.
func TestSharesThatAreNotOneCodewordGiveNothing(t *testing.T) {
	a, b := someCodeword(Unit), someCodeword(Unit)
	for _, fromB := range []Set{1, 1 << 9, 0b1111100000} {
		shares, leaves := sharesOf(a, Everyone), new([Servers]merkle.Hash)
		for i := range shares {
			if fromB.Has(i) {
				shares[i] = b.Share(i)
			}
			leaves[i] = Leaf(shares[i])
		}
		if got, _ := Recover(nil, RootOver(leaves, Unit), Unit, shares, 0); got != nil {
			t.Fatalf("a mixture (%010b) was recovered", fromB)
		}
	}
}

func TestFoursComeOnceEachWithSuspectsLast(t *testing.T) {
	const suspects = 0b0000010011
	seen, last := map[Set]bool{}, 0
	for four := range Everyone.Fours(suspects) {
		n := (four & suspects).Len()
		if seen[four] || four.Len() != Needed || n < last {
			t.Fatalf("%010b is out of place", four)
		}
		seen[four], last = true, n
	}
	if len(seen) != 210 {
		t.Fatalf("%d sets, want 210", len(seen))
	}
}

func FuzzRecover(f *testing.F) {
	c := Encode(bytes.Repeat([]byte("fuzzing"), Unit)[:Unit])
	f.Add(Unit, uint16(0b1011), c.Share(0))
	f.Add(0, uint16(Everyone), []byte{})
	// A search inverts a matrix for each four shares, of which there are up to 210.
	fuzz.Limit{Fixed: 1 << 20}.Run(f, func(t *testing.T, size int, liars uint16, lie []byte) {
		shares := sharesOf(c, 0b1010101011)
		for i := range (Set(liars) & Everyone).All() {
			shares[i] = lie
		}
		if got, _ := Recover(nil, c.Root(), size, shares, Set(liars>>6)); got != nil && !bytes.Equal(got.Ciphertext(), c.Ciphertext()) {
			t.Fatal("recovered something else")
		}
	})
}

func BenchmarkEncode4kB(b *testing.B) {
	ciphertext := make([]byte, 4096, Expanded(4096))
	for b.Loop() {
		Encode(ciphertext)
	}
}

func BenchmarkRecover4kB(b *testing.B) {
	c, scratch := someCodeword(4096), make([]byte, Expanded(4096))
	spoilt := sharesOf(c, 0b1111111)
	for i := range Liars {
		spoilt[i][0]++
	}
	run := func(name string, shares *[Servers][]byte, suspects Set) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Recover(scratch, c.Root(), 4096, shares, suspects)
			}
		})
	}
	run("four good", sharesOf(c, 0b1111000), 0)
	run("three unknown liars", spoilt, 0)
	run("three known liars", spoilt, 0b111)
}

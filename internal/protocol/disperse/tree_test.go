package disperse

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
)

// documentedNode follows docs/formats/README.md.
func documentedNode(c *Codeword, n int) merkle.Hash {
	for server := range Servers {
		if n == 10+(server+3*len(c.Ciphertext())/256)%10 {
			return sha256.Sum256(slices.Concat([]byte{0}, c.Share(server)))
		}
	}
	left, right := documentedNode(c, 2*n), documentedNode(c, 2*n+1)
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func TestAPathLeadsToTheDocumentedRootOnlyForItsOwnServer(t *testing.T) {
	for size := Unit; size <= 21*Unit; size += Unit {
		c := someCodeword(size)
		leaves := c.Leaves()
		if c.Root() != documentedNode(c, 1) || c.Root() != RootOver(&leaves, size) {
			t.Fatalf("size %d: wrong root", size)
		}
		for server := range Servers {
			path := c.AppendPath(nil, server)
			for taker := range Servers {
				root, fits := RootOf(taker, c.Share(server), path)
				isTaken := fits && root == c.Root()
				if isTaken != (taker == server) {
					t.Fatalf("size %d: server %d takes the share of server %d: %v", size, taker, server, isTaken)
				}
			}
		}
	}
}

func TestNoServerHasLongPathsForMoreThanTwoOfFourNeighbouringSizes(t *testing.T) {
	for server := range Servers {
		for first := 1; first <= Servers; first++ {
			hashes := 0
			for units := first; units < first+4; units++ {
				hashes += PathLen(server, units*Unit)
			}
			if hashes > 2*3+2*4 {
				t.Errorf("server %d has %d hashes for the four sizes from %d units on", server, hashes, first)
			}
		}
	}
}

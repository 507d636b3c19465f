package segment

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

func TestSectionsHaveEachIndexOnceAndShareNoStream(t *testing.T) {
	t.Parallel()
	const id = 1 << 63
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var b []byte
		var clusters, want []frame.Extent
		host, chaptersOfAHost := 0, 1+random.IntN(40)
		for range 1 + random.IntN(50) {
			start := len(b)
			for range 1 + random.IntN(4) {
				if random.IntN(chaptersOfAHost) == 0 {
					host++
				}
				run := Piece{Epoch: uint32(1+len(want)) << ChapterBits, Span: chain.Span{Indexes: chain.Only(1), FirstSeq: 1, NextSeq: 2}, Extents: []frame.Extent{{}}}
				x := Index{Stream: chain.Stream{Host: fmt.Sprintf("host-%03d", host), Life: 1}, Pieces: []Piece{run}}
				at := len(b)
				b = x.AppendFrame(b, id)
				want = append(want, frame.Extent{Offset: int64(at), Length: int64(len(b) - at)})
			}
			clusters = append(clusters, frame.Extent{Offset: int64(start), Length: int64(len(b) - start)})
		}

		file := File{ID: id, Read: func(buf []byte, offset int64) ([]byte, error) { return buf[:copy(buf, b[offset:])], nil }}
		sections, err := file.Divide(clusters, 8)
		var got []frame.Extent
		sectionOf := map[chain.Stream]int{}
		for i, section := range sections {
			err = errors.Join(err, section.EachIndex(func(x *Index, at frame.Extent) error {
				if other, isKnown := sectionOf[x.Stream]; isKnown && other != i {
					t.Errorf("%v is in two sections", x.Stream)
				}
				got, sectionOf[x.Stream] = append(got, at), i
				return nil
			}))
		}
		if err != nil || !slices.Equal(got, want) || len(sections) != max(1, min(8, len(clusters)/leastClusters)) {
			t.Fatalf("%d sections of %d clusters gave %d indexes of %d: %v", len(sections), len(clusters), len(got), len(want), err)
		}
	}
}

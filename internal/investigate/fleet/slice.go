package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

// A Slice is one of several parts into which the hosts are divided, so that several
// machines can share a round. The zero Slice has every host.
type Slice struct {
	Index uint64 `json:"index"` // from 0
	Of    uint64 `json:"of"`
}

// ParseSlice reads a slice in the form I/N.
func ParseSlice(text string) (Slice, error) {
	indexText, ofText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	of, ofErr := strconv.ParseUint(ofText, 10, 32)
	if indexErr != nil || ofErr != nil || index >= of {
		return Slice{}, fmt.Errorf("%q is not a slice: write I/N, with I from 0 to N-1, as in 0/4", text)
	}
	return Slice{Index: index, Of: of}, nil
}

func (s Slice) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Of) }

// Has reports whether a host belongs to the slice.
//
// That depends on the name alone. Each machine takes its own census, and two of them can
// differ by a host that is new or was never saved. If hosts were dealt out by their
// places in the list, such a difference would make others fall between the slices.
func (s Slice) Has(host string) bool {
	if s.Of == 0 {
		return true
	}
	return scatter(host)%s.Of == s.Index
}

// scatter returns a number that depends only on a name, and is unrelated to those of similar names.
func scatter(host string) uint64 {
	hash := sha256.Sum256([]byte(host))
	return binary.BigEndian.Uint64(hash[:])
}

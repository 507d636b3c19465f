package catalogue

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble knows a table only by its number and its size. A catalogue that is made again, or put back from an older copy, would use
// numbers again. A table from a backup could then take the place of one with other contents, and nothing would tell.
// So each opening skips a random stretch of numbers, as the store does with its logs.

const mostNumbersSkipped = 1 << 36

// skippingFiles list one more temporary file than there is. Pebble goes on after its number, and removes it.
type skippingFiles struct {
	vfs.FS
	invented string
}

func skipNumbers(files vfs.FS, dir string) vfs.FS {
	names, _ := files.List(dir) // Pebble finds out whatever is wrong with the folder
	var highest uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, ".sst"), 10, 63); err == nil {
			highest = max(highest, number)
		}
	}
	return skippingFiles{FS: files, invented: fmt.Sprintf("temporary.%06d.dbtmp", highest+rand.Uint64N(mostNumbersSkipped))}
}

func (f skippingFiles) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return append(names, f.invented), err
}

func (f skippingFiles) Remove(name string) error {
	if f.PathBase(name) == f.invented {
		return nil
	}
	return f.FS.Remove(name)
}

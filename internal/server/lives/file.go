// Package lives keeps what a server knows of the beginnings and the ends of lives, besides
// their records: those that registrars have lately begun (R49), and retirements (R50).
package lives

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const fileMagic = "shardwitness/2 kept retirements\n"

// A File holds retirements of one kind, at most one for each life. Readers take no lock.
//
// It is written anew at each change. That is affordable because it does not grow with the years:
// a notice goes when its order comes, and an order when its life is cut whole.
type File struct {
	kept     *durable.KeptFile
	held     atomic.Pointer[List]
	updating gate.Lock
}

// A List is what a File held at some time. It is never changed.
type List struct {
	All []trust.Retirement // in the order of their lives
	// Digest is the same on two servers if neither has anything that the other would take.
	Digest trust.Digest
}

func newList(all []trust.Retirement) *List {
	sum := sha256.New()
	var b []byte
	for i := range all {
		b = codec.Bytes(b[:0], all[i].Host)
		b = codec.U32(b, all[i].Life)
		b = codec.U32(b, all[i].Epoch)
		b = codec.I64(b, all[i].Date.Unix())
		sum.Write(b)
	}
	return &List{All: all, Digest: trust.Digest(sum.Sum(nil))}
}

// place returns the index of the first retirement that is not before a life.
func (l *List) place(life trust.LifeName) (index int, isFound bool) {
	compare := func(r trust.Retirement, life trust.LifeName) int { return r.LifeName().Compare(life) }
	return slices.BinarySearchFunc(l.All, life, compare)
}

// Of returns a life's retirement, or nil.
func (l *List) Of(life trust.LifeName) *trust.Retirement {
	index, isFound := l.place(life)
	if !isFound {
		return nil
	}
	return &l.All[index]
}

// OfHost returns the retirements of all lives of a host.
func (l *List) OfHost(host string) []trust.Retirement {
	first, _ := l.place(trust.LifeName{Host: host})
	end, _ := l.place(trust.LifeName{Host: host, Life: math.MaxUint32})
	return l.All[first:end]
}

// Open reads a file, which need not exist. After an error the File is empty, and can be used.
func Open(disk durable.FS, name string) (*File, error) {
	f := &File{kept: durable.NewKeptFile(disk, name)}
	f.held.Store(newList(nil))
	file, err := f.kept.Read()
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	if err != nil {
		return f, err
	}
	body, _ := bytes.CutPrefix(file, []byte(fileMagic))
	list := newList(trust.ReadRetirements(codec.NewReader(body), math.MaxInt32))
	if !bytes.Equal(list.marshal(), file) {
		return f, fmt.Errorf("%s is damaged", name)
	}
	f.held.Store(list)
	f.kept.Expect(list.marshal)
	return f, nil
}

func (l *List) marshal() []byte {
	b := trust.AppendRetirements([]byte(fileMagic), l.All)
	sum := sha256.Sum256(b)
	return append(b, sum[:]...)
}

// List returns what f holds now.
func (f *File) List() *List { return f.held.Load() }

// Update drops the retirements that are no longer wanted, and takes in those of some others that
// outrank what is left. The caller has checked their signatures.
//
// The change holds in memory even if it cannot be synced, since a full disk must not
// keep a thief from being stopped. Restore then tries the disk again.
func (f *File) Update(more []trust.Retirement, isWanted func(*trust.Retirement) bool) error {
	f.updating.Lock()
	defer f.updating.Unlock()
	before := f.List().All
	candidates := slices.Concat(before, more)
	slices.SortStableFunc(candidates, func(a, b trust.Retirement) int { return a.LifeName().Compare(b.LifeName()) })

	after := make([]trust.Retirement, 0, len(candidates))
	for i := range candidates {
		next, last := &candidates[i], len(after)-1
		switch {
		case !isWanted(next):
		case last < 0 || after[last].LifeName() != next.LifeName():
			after = append(after, *next)
		case next.Outranks(&after[last]):
			after[last] = *next
		}
	}
	if slices.Equal(before, after) {
		return f.Restore()
	}
	list := newList(after)
	f.held.Store(list)
	return f.kept.Write(list.marshal)
}

// Restore writes the file again unless the disk has all that f holds.
func (f *File) Restore() error { return f.kept.Restore() }

// IsSaved reports whether the last write has succeeded.
func (f *File) IsSaved() bool { return f.kept.IsSaved() }

// Merged yields two sorted lists as one.
func Merged(a, b []trust.Retirement) iter.Seq[*trust.Retirement] {
	return func(yield func(*trust.Retirement) bool) {
		next, other := a, b
		for len(next)+len(other) > 0 {
			if len(next) == 0 || len(other) > 0 && other[0].Compare(&next[0]) < 0 {
				next, other = other, next
			}
			if !yield(&next[0]) {
				return
			}
			next = next[1:]
		}
	}
}

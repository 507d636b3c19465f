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
	disk durable.FS
	name string
	held atomic.Pointer[List]

	writing   gate.Lock
	isUnsaved bool // the disk lacks the last change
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
	all, err := read(disk, name)
	f := &File{disk: disk, name: name}
	f.held.Store(newList(all))
	return f, err
}

func read(disk durable.FS, name string) ([]trust.Retirement, error) {
	file, err := durable.ReadFile(disk, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	body, _ := bytes.CutPrefix(file, []byte(fileMagic))
	all := trust.ReadRetirements(codec.NewReader(body), math.MaxInt32)
	if !bytes.Equal(encode(all), file) {
		return nil, fmt.Errorf("%s is damaged", name)
	}
	return all, nil
}

func encode(all []trust.Retirement) []byte {
	b := trust.AppendRetirements([]byte(fileMagic), all)
	sum := sha256.Sum256(b)
	return append(b, sum[:]...)
}

// List returns what f holds now.
func (f *File) List() *List { return f.held.Load() }

// Update drops the retirements that are no longer wanted, and takes in those of some others that
// outrank what is left. The caller has checked their signatures.
//
// The change holds in memory even if it cannot be synced, since a full disk must not
// keep a thief from being stopped. Each later call then tries the disk again.
func (f *File) Update(more []trust.Retirement, isWanted func(*trust.Retirement) bool) error {
	f.writing.Lock()
	defer f.writing.Unlock()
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
	if !slices.Equal(before, after) {
		f.held.Store(newList(after))
		f.isUnsaved = true
	}
	if !f.isUnsaved {
		return nil
	}
	err := durable.WriteFile(f.disk, f.name, encode(after))
	f.isUnsaved = err != nil
	return err
}

// IsSaved reports whether the disk has all that f holds.
func (f *File) IsSaved() bool {
	f.writing.Lock()
	defer f.writing.Unlock()
	return !f.isUnsaved
}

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

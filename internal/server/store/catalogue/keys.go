package catalogue

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// The first byte of a key.
const (
	keyChapter   = 'a'
	keyContents  = 'c'
	keyPack      = 'd'
	keySegment   = 'f'
	keyStream    = 'h'
	keyMerged    = 'm'
	keyFresh     = 'n'
	keyPunchable = 'p'
)

// scan calls each for the keys from lower up to upper, until it returns false.
func (c *Catalogue) scan(lower, upper []byte, each func(key, value *codec.Reader) bool) error {
	it, err := c.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		key, value := codec.NewReader(it.Key()[len(lower)-suffixOf(lower):]), codec.NewReader(it.Value())
		more := each(key, value)
		if err = errors.Join(key.Err(), value.Err()); !more {
			break
		}
	}
	return errors.Join(err, it.Close())
}

// scanAll calls each for all keys of one kind.
func (c *Catalogue) scanAll(kind byte, each func(key, value *codec.Reader)) error {
	return c.scan([]byte{kind}, []byte{kind + 1}, func(key, value *codec.Reader) bool {
		each(key, value)
		return true
	})
}

const chapterSize = 4 // in a key

// suffixOf returns how much of a lower bound varies among the keys in range.
func suffixOf(lower []byte) int {
	if lower[0] == keyFresh || lower[0] == keyMerged || lower[0] == keyChapter {
		return chapterSize
	}
	return 0
}

// rowPrefix keeps streams in the order that segments have them, which makes
// listing one cheap. No name contains a zero.
func rowPrefix(b []byte, tier byte, st chain.Stream, chapter uint32) []byte {
	return codec.U32(codec.U32(append(append(append(b, tier), st.Host...), 0), st.Life), chapter)
}

func rowKey(b []byte, tier byte, st chain.Stream, chapter uint32, id uint64) []byte {
	return codec.U64(rowPrefix(b, tier, st, chapter), id)
}

func segmentKey(id uint64) []byte { return codec.U64([]byte{keySegment}, id) }

func contentsKey(id uint64) []byte { return codec.U64([]byte{keyContents}, id) }

func packKey(id uint64) []byte { return codec.U64([]byte{keyPack}, id) }

// packsMarkKey is written with each pack. A release that knows no packs would deny what those segments hold.
// But it takes this for the key of a segment, finds that damaged, and makes the catalogue again.
func packsMarkKey() []byte { return []byte{keySegment} }

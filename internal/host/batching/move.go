package batching

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A Move says how far a source has been read. It goes into one batch with what was read, so a kill
// keeps both or neither.
type Move struct {
	spool.Source
	// Bookmark is sealed in that batch, unless it is zero. It is never spooled in the clear.
	Bookmark chain.Bookmark
}

func moveTo(source string, position []byte) *Move {
	return &Move{Source: spool.Source{Name: source, Position: position}}
}

// AppendMoving is AppendAt, for a position that may have a bookmark.
func (s Source) AppendMoving(ctx context.Context, entry []byte, at *Move) (Mark, error) {
	return s.in.appendWait(ctx, s.origin, entry, attached{move: at})
}

// Move records a position without an entry, and seals a count of the entries that its source has had
// to pass over on the way there. It does not wait: if the disk is full it returns ErrBackpressure.
func (h *Host) Move(at *Move, refused uint64) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.move(at, refused)
}

// move is Move for a caller that holds h.mu.
func (h *Host) move(at *Move, refused uint64) error {
	if err := cmp.Or(h.writable(), h.checkSource(at)); err != nil {
		return err
	}
	forNotes, err := h.notesBeforePosition(h.inputs...) // the source may be that of any input
	if err != nil {
		return err
	}
	promised := h.promiseRoom(roomForPosition(at)+forNotes, chain.More)
	if !promised {
		return ErrBackpressure
	}
	h.refused.Add(refused)
	h.open.refusedAt += refused
	h.moveSourceWithNotes(at)
	if h.open.hasMostBookmarks() {
		h.cut(h.e.config.Now(), chain.More, false)
	} else {
		h.startLinger()
	}
	return nil
}

// addBookmark keeps the last of each file, and all that a start has found.
func (b *openBatch) addBookmark(mark chain.Bookmark) {
	if mark == (chain.Bookmark{}) {
		return
	}
	i := slices.IndexFunc(b.bookmarks, func(other chain.Bookmark) bool { return other.File == mark.File && other.Resumed == "" })
	if i < 0 || mark.Resumed != "" {
		b.bookmarks = append(b.bookmarks, mark)
	} else {
		b.bookmarks[i] = mark
	}
}

func (b *openBatch) hasMostBookmarks() bool { return len(b.bookmarks) == chain.MaxBookmarks }

// standingBookmarks has the last bookmark of each source. Each epoch seals them again, so that a rebuild
// need not go far back for the one to which it compares what a start has found (R38).
type standingBookmarks struct {
	bySource map[string]chain.Bookmark
	epoch    uint32
	owed     []string // the sources whose bookmarks are still to be sealed again
}

func (s *standingBookmarks) take(at *Move) {
	if at.Bookmark == (chain.Bookmark{}) {
		delete(s.bySource, at.Name)
		return
	}
	if s.bySource == nil {
		s.bySource = map[string]chain.Bookmark{}
	}
	s.bySource[at.Name] = chain.Bookmark{File: at.Bookmark.File, Lines: at.Bookmark.Lines, Digest: at.Bookmark.Digest}
}

// loadBookmarks adds as many of those that are owed as the open batch and the disk have room for.
// The caller holds h.mu, and is about to cut the batch.
func (h *Host) loadBookmarks() (needsAnotherBatch bool) {
	s := &h.bookmarks
	if epoch := h.epoch.checkpoint.Epoch; s.epoch != epoch && len(s.owed) == 0 {
		s.epoch, s.owed = epoch, slices.Sorted(maps.Keys(s.bySource))
	}
	for ; len(s.owed) > 0 && !h.open.hasMostBookmarks(); s.owed = s.owed[1:] {
		mark := s.bySource[s.owed[0]]
		promised := !h.stopping && h.promiseRoom(int64(mark.Size()), chain.More) // the closing room is not for these
		if !promised {
			return false
		}
		h.open.addBookmark(mark)
	}
	return len(s.owed) > 0
}

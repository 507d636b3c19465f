package verdict

import (
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

const sayRewritten = "a followed file was rewritten while the emitter was down, and was read on from its old position: its new lines before that are missing here"

const sayUncompared = "a followed file may have been rewritten while the emitter was down: what had been read of it was sealed before this period, so ask for an earlier start, or run 'audit'"

const sayBookmarkExpired = "a followed file may have been rewritten while the emitter was down: what had been read of it has expired, so nothing can tell"

// bookmarksAlwaysKept is of how many files, those that were read last, a fold knows the bookmarks.
const bookmarksAlwaysKept = 1 << 15

// bookmarks has the last of each file, for between one and two times bookmarksAlwaysKept files.
type bookmarks struct{ recent, older map[uint64]textRead }

type textRead struct{ lines, digest uint64 }

// take reports whether a start has found other text than was read, after the same number of lines.
// If the numbers differ, a batch in between was not seen, and the digests say nothing.
func (all *bookmarks) take(mark chain.Bookmark) (wasRewritten, isKnown bool) {
	last, isKnown := all.recent[mark.File]
	if !isKnown {
		last, isKnown = all.older[mark.File]
		if all.recent == nil || len(all.recent) == bookmarksAlwaysKept {
			all.older, all.recent = all.recent, map[uint64]textRead{}
		}
	}
	all.recent[mark.File] = textRead{mark.Lines, mark.Digest}
	return mark.Resumed != "" && isKnown && last.lines == mark.Lines && last.digest != mark.Digest, isKnown
}

// takeBookmarks reports the followed files that were rewritten while the host was down, or that the window cannot clear of that (R38).
func (l *lifeFold) takeBookmarks(b *proof.Batch, isInside bool) {
	for _, mark := range b.Contents.Notes.Later.Bookmarks {
		wasRewritten, isKnown := l.bookmarks.take(mark)
		beginsAtACut := l.cut.FirstKept() > 1 && l.record.firstEpoch <= l.cut.FirstKept()
		if mark.Resumed != "" && isInside && !isKnown && (beginsAtACut || !l.record.span.FromStart) {
			detail := sayBookmarkExpired
			if !beginsAtACut {
				detail, l.outcome.uncompared = sayUncompared, TimeOf(b.MaxTime)
			}
			finding := l.findingFrom(Source, b.FirstSeq, detail)
			finding.Source, finding.Trouble, finding.Cause = mark.Resumed, SourceCut, Unchecked
			l.outcome.findings.addSource(finding)
		}
		if wasRewritten && isInside {
			finding := l.findingFrom(Source, b.FirstSeq, sayRewritten)
			finding.Source, finding.Trouble = mark.Resumed, SourceCut
			l.outcome.findings.addSource(finding)
		}
	}
}

// LacksBookmarkSince reports whether a start at or after some time has found a file, and the bookmark
// to compare that with lies before all that was read. A rotated file gets none while it stands still.
func (f *Fold) LacksBookmarkSince(since time.Time) bool {
	last := f.outcome.uncompared
	return !last.IsZero() && !last.Before(since)
}

// IsOfARewrittenFile reports whether f comes from a comparison of bookmarks, or from one that no wider window could make.
func (f *Finding) IsOfARewrittenFile() bool {
	return strings.HasPrefix(f.Detail, sayRewritten) || strings.HasPrefix(f.Detail, sayBookmarkExpired)
}

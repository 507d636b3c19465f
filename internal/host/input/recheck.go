package input

import (
	"bytes"
	"context"
	"hash/crc32"
	"math"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A place's two samples show nearly every rewriting at once. But a program may begin its log anew with the same
// banner, and come to the same line at the same offset. So a follower also sums up all the text that it reads.
// Whenever a file has grown it reads that text again, slowly, and compares the sums (R25).

// A textSum is a checksum of some lines, whatever pieces they came in. It leaves out NULs, so that holes
// need not be read, and the part of a line that makes it too long for an entry.
type textSum struct {
	sum    uint32
	inLine int64 // bytes since the last newline
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// add takes a piece of one line, with the newline if it ends the line.
func (s *textSum) add(piece []byte) {
	counted := piece[:min(int64(len(piece)), max(chain.MaxEntry+1-s.inLine, 0))]
	for len(counted) > 0 {
		text, rest, _ := bytes.Cut(counted, []byte{0})
		s.sum = crc32.Update(s.sum, castagnoli, text)
		counted = bytes.TrimLeft(rest, "\x00")
	}
	s.inLine += int64(len(piece))
	if bytes.HasSuffix(piece, newline) {
		s.inLine = 0
	}
}

// A recheck is a second reading of a file, up to where the first had got when it began.
type recheck struct {
	goal   place
	size   int64 // of the file then
	offset int64
	found  textSum
}

func (c *recheck) isOver() bool { return c.offset >= c.goal.offset }

// setChecked is for a file whose text has just been summed up.
func (l *logFile) setChecked() {
	l.check = recheck{goal: l.at, size: l.size, offset: l.at.offset, found: l.at.text}
}

// isChecked reports whether all that was read of l was found in it again since it last grew.
func (l *logFile) isChecked() bool {
	hasNothingToCheck := l.file == nil || l.isCopy || l.at.offset == l.at.start || l.at.lacksSum
	return hasNothingToCheck || l.check.isOver() && l.check.goal == l.at && l.check.size == l.size
}

// readAgain takes l's recheck up to so many bytes further, or begins one. It returns what is left of those.
func (l *logFile) readAgain(ctx context.Context, most int64) (left int64, err error) {
	c := &l.check
	if c.isOver() {
		*c = recheck{goal: l.at, size: l.size, offset: l.at.start}
	}
	step := min(most, c.goal.offset-c.offset)
	c.offset, _, err = passLines(ctx, l.file, c.offset, math.MaxInt64, c.offset+step, &c.found)
	return most - step, err
}

func (l *logFile) hasFailedItsCheck() bool {
	return l.check.isOver() && l.check.found.sum != l.check.goal.text.sum
}

// recheckFiles spends what the time since its last call has earned. A file that has other text is started over at its turn.
func (f *follower) recheckFiles(now time.Time) {
	rate := max(recheckRate*len(f.files)/max(f.owners.count(), len(f.files), 1), leastRecheckRate)
	earned := int64(min(now.Sub(f.recheckedAt), lookEvery).Seconds() * float64(rate))
	f.recheckedAt = now
	for _, l := range f.files {
		if l.isChecked() {
			continue
		}
		// After an error, the next call tries again.
		if l.hurriedBytes > 0 && !l.isDue || l.isSpent(now) { // no later run could finish the check
			left, _ := l.readAgain(f.out.abort, hurriedRecheck)
			l.hurriedBytes -= hurriedRecheck - left
		} else {
			earned, _ = l.readAgain(f.out.abort, earned)
		}
		if l.hasFailedItsCheck() {
			l.longest, l.isDue = math.MaxInt64, true // see checkText
		}
	}
}

// sumUpLate is for a file that the start has not read since it was at rest, and that has grown after all.
// It does what the start does for other files, unless ctx ends first.
func (f *follower) sumUpLate(ctx context.Context, l *logFile) error {
	_, err := l.readAgain(ctx, math.MaxInt64)
	if l.check.isOver() {
		l.at.text, l.at.lacksSum = l.check.found, false
		l.setChecked()
		l.resumeAt(l.positionAt(l.at, false), f.name())
	}
	return err
}

package wal

import (
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// LastCommitAt returns where the last commit of a log begins, be it whole or torn.
func LastCommitAt(b []byte, id uint64) (start int) {
	for at := 0; at < len(b); {
		kind, _, size := frame.Parse(b[at:], id)
		switch {
		case size == 0:
			at += frame.SkipDamage(b[at:], id)
		case kind == frame.Commit:
			at = int(frame.AlignUp(int64(at + size)))
			if at < len(b) {
				start = at
			}
		default:
			at += size
		}
	}
	return start
}

// Scan calls record for each sound record of a log, and commit with the time of each closing
// frame. It reports whether it has met nothing else.
func Scan(b []byte, id uint64, record func(*Entry), commit func(written int64)) (isSound bool) {
	at := ScanSound(b, 0, id, record, commit)
	isSound = at >= len(b)
	for at < len(b) {
		at += frame.SkipDamage(b[at:], id)
		at += ScanSound(b[at:], int64(at), id, record, commit)
	}
	return isSound
}

// ScanSound is Scan for the bytes of a log from some offset on, up to the first frame that is damaged or
// cut short. It returns how many it has passed. Those include all zeros of the last commit, even if b lacks some.
func ScanSound(b []byte, offset int64, id uint64, record func(*Entry), commit func(written int64)) (at int) {
	var entry Entry
	for at < len(b) {
		kind, fields, size := frame.Parse(b[at:], id)
		place := frame.Extent{Offset: offset + int64(at), Length: int64(size)}
		if kind == frame.Commit {
			commit(codec.NewReader(fields).I64())
			at = int(frame.AlignUp(place.End()) - offset)
			continue
		}
		var err error
		entry, err = parseEntry(kind, fields)
		if err != nil {
			break
		}
		entry.At = place
		record(&entry)
		at += size
	}
	return at
}

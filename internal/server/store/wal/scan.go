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
	isSound = true
	var entry Entry
	for at := 0; at < len(b); {
		kind, fields, size := frame.Parse(b[at:], id)
		if kind == frame.Commit {
			commit(codec.NewReader(fields).I64())
			at = int(frame.AlignUp(int64(at + size)))
			continue
		}
		var err error
		entry, err = parseEntry(kind, fields, frame.Extent{Offset: int64(at), Length: int64(size)})
		if err != nil {
			isSound = false
			at += frame.SkipDamage(b[at:], id)
			continue
		}
		record(&entry)
		at += size
	}
	return isSound
}

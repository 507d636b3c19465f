package repair

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/codec"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/durable"
)

// The progress file is a list of snapshots, oldest first, and their SHA-256.
// Without the file, or with an old one, more is compared and nothing is missed.
const (
	snapshotSize = 8 + 8*disperse.Servers
	saveEvery    = 10 * time.Second
)

// A snapshot says that by a time on this server's clock, everything that each
// peer had listed before its mark was durable here. Older ones are kept for
// when the disk loses something and can only say when it was written.
type snapshot struct {
	time  int64
	marks [disperse.Servers]int64
}

func (r *Repairer) loadMarks() {
	b, err := durable.ReadFile(r.FS, r.Progress)
	n := len(b) - sha256.Size
	if err != nil || n <= 0 || n%snapshotSize != 0 || sha256.Sum256(b[:n]) != [sha256.Size]byte(b[n:]) {
		return
	}
	for in := codec.NewReader(b[:n]); in.Len() > 0; {
		s := snapshot{time: in.I64()}
		for i := range s.marks {
			s.marks[i] = in.I64()
			r.followers[i].mark = s.marks[i]
		}
		r.snapshots = append(r.snapshots, s)
	}
}

func (r *Repairer) saveMarks() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	var newest snapshot
	r.mu.Lock()
	for i := range r.followers {
		newest.marks[i] = r.followers[i].safe()
	}
	r.mu.Unlock()
	if err := r.Holder.Sync(); err != nil {
		return err
	}
	newest.time = r.Now().UnixMicro()
	r.snapshots = append(thin(r.snapshots, newest.time), newest)

	var b []byte
	for _, s := range r.snapshots {
		b = codec.I64(b, s.time)
		for _, mark := range s.marks {
			b = codec.I64(b, mark)
		}
	}
	sum := sha256.Sum256(b)
	err := durable.WriteFile(r.FS, r.Progress, append(b, sum[:]...))
	if err != nil {
		r.Logger.Warn("cannot save the progress of repair", "error", err)
	}
	return err
}

// thin keeps snapshots about as far apart as they are old: a few dozen a year.
func thin(all []snapshot, now int64) (kept []snapshot) {
	all = slices.DeleteFunc(all, func(s snapshot) bool { return s.time >= now })
	for i, s := range all {
		if len(kept) == 0 || i == len(all)-1 || all[i+1].time-kept[len(kept)-1].time > now-all[i+1].time {
			kept = append(kept, s)
		}
	}
	return kept
}

// rewind takes the marks back to what they were before a time.
func (r *Repairer) rewind(before int64) error {
	r.saving.Lock()
	r.snapshots = slices.DeleteFunc(r.snapshots, func(s snapshot) bool { return s.time >= before })
	var to snapshot
	if n := len(r.snapshots); n > 0 {
		to = r.snapshots[n-1]
	}
	r.mu.Lock()
	for i := range r.followers {
		f := &r.followers[i]
		f.mark = min(f.mark, to.marks[i])
		f.rewinds++
	}
	r.doubted = time.Now()
	r.mu.Unlock()
	r.saving.Unlock()
	return r.saveMarks()
}

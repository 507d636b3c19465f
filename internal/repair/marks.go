package repair

import (
	"crypto/sha256"
	"time"

	"github.com/shardwitness/shardwitness/internal/codec"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/durable"
)

// The progress file is ten marks of eight bytes and their SHA-256. A mark is
// saved only after all before it is durable here. Without the file, or with an
// old one, more is compared and nothing is missed.
const (
	marksSize = 8 * disperse.Servers
	saveEvery = 10 * time.Second
)

func (r *Repairer) loadMarks() {
	b, err := durable.ReadFile(r.FS, r.Progress)
	if err != nil || len(b) != marksSize+sha256.Size || sha256.Sum256(b[:marksSize]) != [sha256.Size]byte(b[marksSize:]) {
		return
	}
	in := codec.NewReader(b)
	for i := range r.followers {
		r.followers[i].mark = in.I64()
	}
}

func (r *Repairer) saveMarks() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	var b []byte
	r.mu.Lock()
	for i := range r.followers {
		b = codec.I64(b, r.followers[i].safe())
	}
	r.mu.Unlock()
	sum := sha256.Sum256(b)
	err := durable.WriteFile(r.FS, r.Progress, append(b, sum[:]...))
	if err != nil {
		r.Logger.Warn("cannot save the progress of repair", "error", err)
	}
	return err
}

// rewind makes every follower compare everything again.
func (r *Repairer) rewind() error {
	r.mu.Lock()
	for i := range r.followers {
		f := &r.followers[i]
		f.mark = 0
		f.rewinds++
	}
	r.doubted = time.Now()
	r.mu.Unlock()
	return r.saveMarks()
}

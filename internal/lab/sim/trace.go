package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"sync"
	"time"
)

// A trace is a hash of all that happens: each packet, each sync and each line of
// the story, with its time. Two runs with one trace did the very same.
type trace struct {
	began    time.Time
	story    io.Writer // gets what a person would want to know
	tellsAll bool      // the story also gets all that is hashed

	mu   sync.Mutex
	hash hash.Hash
}

func newTrace(story io.Writer, tellsAll bool) *trace {
	return &trace{began: time.Now(), story: story, tellsAll: tellsAll, hash: sha256.New()}
}

// add records that something happened on a computer.
func (t *trace) add(where string, what []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	head := binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(time.Since(t.began)))
	head = binary.BigEndian.AppendUint32(head, uint32(len(what)))
	t.hash.Write(append(head, where...))
	t.hash.Write(what)
	if t.tellsAll && where != "" {
		fmt.Fprintf(t.story, "%v %s %q\n", time.Since(t.began), where, what)
	}
}

// tell adds a line to the story, and to the hash.
func (t *trace) tell(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	t.add("", []byte(line))
	t.Write([]byte(line + "\n"))
}

// Write adds a line to the story alone. The product's logs come this way, so
// that asking for them does not change the hash.
func (t *trace) Write(line []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Fprintf(t.story, "%10.3f  %s", time.Since(t.began).Seconds(), line)
	return len(line), nil
}

func (t *trace) sum() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return hex.EncodeToString(t.hash.Sum(nil)[:8])
}

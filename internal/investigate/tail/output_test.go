package tail

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

var web = chain.Stream{Host: "web", Life: 1}

// A countingFile is a receiver that counts bytes, and keeps only those that were secured through a power cut.
type countingFile struct {
	written, secured, room uint64
	delay                  time.Duration
}

var errFull = errors.New("no room")

func (f *countingFile) Deliver(_ context.Context, lines []byte) error {
	time.Sleep(f.delay)
	if f.written+uint64(len(lines)) > f.room {
		return errFull
	}
	f.written += uint64(len(lines))
	return nil
}

func (f *countingFile) Secure() error {
	f.secured = f.written
	return nil
}

func cursorOn(disk *faultfs.FS) *cursor {
	return &cursor{disk: disk, dir: "/", known: map[chain.Stream]cursorLife{}, head: cursorHead{Format: cursorFormat, Since: time.Unix(1, 0)}}
}

// Each entry is one byte here. The receiver fails after some, and the disk at each of its steps in turn.
func TestTheCursorIsNeverAheadOfTheReceiver(t *testing.T) {
	for step := range 40 {
		synctest.Test(t, func(t *testing.T) {
			disk := faultfs.New()
			disk.Fail(faultfs.Fault{Step: step + 1})
			file := &countingFile{room: 10, delay: saveEvery / 3}
			o := newOutput(file, cursorOn(disk))
			var sent uint64
			err := o.during(t.Context(), func(ctx context.Context) (err error) {
				for ; err == nil; sent++ {
					time.Sleep(file.delay)
					err = o.send(ctx, &chunk{lines: []byte{'\n'}, marks: []reached{{web, verdict.Mark{Epoch: 1, Next: sent + 2}}}})
				}
				return err
			})
			if err == nil {
				t.Fatal("a failure has passed unnoticed")
			}

			left := cursorOn(disk.Image(faultfs.LoseAll, 0))
			loadErr := left.load()
			told := max(left.known[web].Next, 1) - 1
			if told > file.secured || disk.Failed() == "" && told != file.written {
				t.Errorf("step %d: the cursor has %d (%v), and the receiver %+v", step, told, loadErr, file)
			}
		})
	}
}

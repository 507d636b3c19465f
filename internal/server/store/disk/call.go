package disk

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A disk hangs once a call has waited for so many ticks. A process that is paused or starved misses
// its ticks, and so does not blame the disk. A drive may take 7 s to give up on a sector.
const (
	tick        = time.Second
	ticksToHang = 10
)

// call runs work on the disk, and stops waiting for it if the disk hangs. The work may then finish at any
// later time, so it must share no memory and no open file with the caller. Until it has, all calls to that mount fail
// at once, which bounds the threads that a disk can hold.
func call[Result any](d *Disk, work func() (Result, error)) (none Result, _ error) {
	m := d.mount.Load()
	if m.hangs() {
		return none, ErrHung
	}
	var result Result
	var err error
	done := make(chan struct{})
	d.start(func() {
		defer close(done)
		result, err = work()
	})

	ticks := time.NewTicker(tick)
	defer ticks.Stop()
	for range ticksToHang {
		select {
		case <-done:
			return result, err
		case <-ticks.C:
		}
	}
	m.abandoned.Add(1)
	go func() {
		<-done
		m.abandoned.Add(-1)
	}()
	return none, ErrHung
}

func (d *Disk) start(work func()) {
	if d.fs == durable.OS {
		goApart(work)
	} else {
		go work() // a simulated disk may use any descriptor
	}
}

// do is call for work without a result.
func (d *Disk) do(work func() error) error {
	_, err := call(d, func() (struct{}, error) { return struct{}{}, work() })
	return err
}

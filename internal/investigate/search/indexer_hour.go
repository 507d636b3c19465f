//go:build linux

package search

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/search/index"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An hourWriter proves one hour of many hosts side by side, and stores their cells.
type hourWriter struct {
	*Indexer
	hour     time.Time
	heldKeys atomic.Int64  // of the hosts that are being read
	bytes    atomic.Uint64 // of the files

	mu       sync.Mutex
	cells    []index.Cell // of the next file
	pairs    int          // in those
	done     map[string]bool
	verdicts map[string]rebuild.Verdict
	entries  uint64
}

var errNoRoomForKeys = errors.New("the host has more words than fit into memory")

func (w *hourWriter) visit(ctx context.Context, host string) (*rebuild.Report, error) {
	var keys index.Keys
	var counter hourCounter
	booked, lacksKeys := 0, false
	defer func() { w.heldKeys.Add(int64(-booked)) }()
	request := rebuild.Request{Host: host, Since: w.hour, Until: lastMomentBefore(w.hour.Add(time.Hour)), SkipWitnessed: true}
	report, doubtsClock, err := w.Round.Investigator.RebuildPart(ctx, request, func(e rebuild.Entry) error {
		counter.take(&e)
		if !keys.AddEntry(e.Data) {
			lacksKeys = true
		}
		for booked < keys.Held() {
			booked += keysBookedAtOnce
			if w.heldKeys.Add(keysBookedAtOnce) > roomForKeys {
				return errNoRoomForKeys
			}
		}
		return nil
	})
	if errors.Is(err, errNoRoomForKeys) {
		w.Log.Warn("this host's hour is left to scans, for want of memory: give --slice to several indexers", "host", host, "hour", w.hour)
		return nil, nil
	}
	if err != nil {
		return nil, err
	}

	var cell *index.Cell
	if report.Verdict == rebuild.Intact && !doubtsClock && !lacksKeys {
		cell = &index.Cell{Host: host, Summary: encodeSummary(counter.summary(report)), Keys: slices.Clone(keys.Sorted())}
	}
	return report, w.store(ctx, w.add(report, cell))
}

func encodeSummary(s *hourSummary) []byte {
	encoded, err := json.Marshal(s)
	if err != nil || len(encoded) > index.MaxSummary {
		return encodeSummary(&hourSummary{MustBeRead: true})
	}
	return encoded
}

// add takes a host's report, and its cell if it has one. It returns the cells of a file once that is full.
func (w *hourWriter) add(report *rebuild.Report, cell *index.Cell) []index.Cell {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.verdicts[report.Host] = report.Verdict
	if cell == nil {
		return nil
	}
	w.done[cell.Host] = true
	w.entries += report.Entries
	w.cells = append(w.cells, *cell)
	w.pairs += len(cell.Keys)
	if len(w.cells) < index.MaxCells && w.pairs < pairsInAFile {
		return nil
	}
	return w.takeCells()
}

func (w *hourWriter) takeCells() []index.Cell {
	cells := w.cells
	w.cells, w.pairs = nil, 0
	return cells
}

// store writes a file, and then has its ticket saved. A crash between the two leaves a file that nothing opens.
func (w *hourWriter) store(ctx context.Context, cells []index.Cell) error {
	if len(cells) == 0 {
		return nil
	}
	file, lock, err := index.Encode(cells)
	if err != nil {
		return err
	}
	ticket := index.NewTicket(w.hour, lock)
	if err := durable.WriteFile(w.Disk, filepath.Join(w.Dir, ticket.File), file); err != nil {
		return err
	}
	w.bytes.Add(uint64(len(file)))
	entry, err := json.Marshal(ticket)
	if err != nil {
		return err
	}
	return w.awaitEmitter(ctx, func(ctx context.Context) error { return w.save(ctx, entry) })
}

func (w *hourWriter) save(ctx context.Context, entry []byte) error {
	stream := w.Emitter.Hosts()[0]
	mark, err := stream.AppendWait(ctx, entry)
	if err != nil {
		return err
	}
	stream.Flush()
	_, err = stream.Wait(ctx, mark)
	if errors.Is(err, emitter.ErrNotAllSaved) {
		return nil // this ticket is saved, and each earlier one has had its own wait
	}
	return err
}

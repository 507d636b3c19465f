package search

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file decides what becomes of the results that an earlier run has left in a folder.
//
// A result is kept only if what it claims is still true. One that is replaced loses no hit,
// since an expiry or a purge may have made the folder's copy the last one.

const (
	sayEarlierRelease = "an earlier release has searched this host, and may have missed hits or blind spots: repeat that search"
	sayNotRenewed     = "this host's result is that of an earlier run, since too few servers have answered: try again when more are up"
)

// canKeep reports whether an earlier result can stand for a new search of its host.
func (r *run) canKeep(ctx context.Context, earlier *hostResult) (bool, error) {
	o := &r.folder.order
	if earlier == nil || !earlier.IsFinal || earlier.Rules != currentRules {
		return false, nil
	}
	// Whoever repeats a finished search without an end asks about the time since then too.
	isStoppedUntilNow := earlier.LastStop != nil && o.Until.IsZero()
	if earlier.Pass != o.Pass && !o.wasAskedToEnd() && !isStoppedUntilNow {
		return false, nil
	}
	if earlier.Pass != o.Pass && earlier.AwaitsSenders {
		return false, nil
	}

	present, err := r.investigator.AuditHeaders(ctx, earlier.Host, time.Now(), time.Time{})
	if errors.Is(err, rebuild.ErrUnknownHost) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return earlier.agreesWith(present), nil
}

// agreesWith reports whether the host has had no new purge or life, has refuted no retirement, and has not been started again after its last stop.
func (h *hostResult) agreesWith(present *rebuild.Report) bool {
	if present.Count(rebuild.Unavailable) > 0 || len(present.Lives) == 0 {
		return false
	}
	// Earlier releases noted no premises. A final result of a host's only life rests on none.
	needsPremises := h.Premises != nil || len(present.Lives) > 1
	if needsPremises && !h.Premises.HoldIn(present) {
		return false
	}
	isSameOrder := func(a, b rebuild.PurgeOrder) bool { return a.Life == b.Life && a.FromEpoch == b.FromEpoch }
	if !slices.EqualFunc(h.Purges, present.Purges, isSameOrder) {
		return false
	}
	return h.LastStop == nil || slices.Equal(h.Ends, endsOf(present))
}

// A lifeEnd says how far one life had got.
type lifeEnd struct {
	Life      uint32 `json:"life"`
	Next      uint64 `json:"next"`
	StoppedAt int64  `json:"stopped_at"` // in microseconds
}

func endsOf(report *rebuild.Report) (ends []lifeEnd) {
	for _, life := range report.Lives {
		ends = append(ends, lifeEnd{Life: life.Life, Next: life.Next, StoppedAt: life.StoppedAt.UnixMicro()})
	}
	return ends
}

// markNotRenewed is for an earlier result that had to be replaced, and could not be.
func (h *hostResult) markNotRenewed(o *order) {
	if !h.LacksServers {
		h.addDoubt(rebuild.Unavailable, sayNotRenewed, o)
		h.LacksServers = true
	}
}

// setAside writes the hits of an earlier result into EarlierDir as lines of JSON, unless the finished file newer begins with them.
func (f *folder) setAside(ctx context.Context, earlier *hostResult, newer *hitsFile) error {
	if earlier == nil || earlier.Hits == 0 || f.isTemporary() {
		return nil
	}
	if isRepeated, err := newer.beginsWith(earlier); isRepeated || err != nil {
		return err
	}
	dir := filepath.Join(f.dir, EarlierDir)
	if err := durable.OS.MkdirAll(dir); err != nil {
		return err
	}
	name := filepath.Base(hostPath(f.dir, earlier.Host, fmt.Sprintf("-%08x.jsonl", earlier.HitsSum)))
	file, err := durable.OpenPrivate(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	var encoder Encoder
	err = merge(ctx, []strand{earlier.strand()}, sealedTime, func(hit *Hit) error {
		_, err := out.Write(encoder.AppendJSON(out.AvailableBuffer(), hit))
		return err
	})
	return cmp.Or(err, out.Flush(), file.Sync(), file.Close(), durable.OS.SyncDir(dir))
}

// beginsWith reports whether a finished file has all the hits of a result, before any others.
func (f *hitsFile) beginsWith(earlier *hostResult) (bool, error) {
	if f.file == nil {
		return false, nil
	}
	info, err := os.Stat(earlier.hitsPath)
	if err != nil {
		return false, err
	}
	file, err := os.Open(f.path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	sum := crc32.New(castagnoli)
	length, err := io.Copy(sum, io.LimitReader(file, info.Size()))
	return length == info.Size() && sum.Sum32() == earlier.HitsSum, err
}

// countSetAside returns how many files all runs have put into EarlierDir.
func (f *folder) countSetAside() (int, error) {
	files, err := os.ReadDir(filepath.Join(f.dir, EarlierDir))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return len(files), err
}

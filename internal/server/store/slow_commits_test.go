package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

func TestALargeMergeRestsAfterASlowCommitWhileItCanAffordTo(t *testing.T) {
	t.Parallel()
	const slow, roomy = 20 * time.Millisecond, 1 << 40
	for name, c := range map[string]struct {
		commit   time.Duration
		size     int64
		segments int
		room     int64
		rest     time.Duration
	}{
		"a slow commit":          {slow, 1 << 30, 2, roomy, restForSlowCommit * slow},
		"one that hangs":         {time.Minute, 1 << 30, 2, roomy, longestMergeRest},
		"a quick one":            {2 * time.Millisecond, 1 << 30, 2, roomy, 0},
		"a small merge":          {slow, 1 << 20, 2, roomy, 0},
		"segments have piled up": {slow, 1 << 30, mostWaitingSegments, roomy, 0},
		"the disk is filling":    {slow, 1 << 30, 2, 3 << 30, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var delay atomic.Int64
			disk := watchedDisk{FS: faultfs.New(), hook: func(name string, isWrite bool, _ int64) error {
				if strings.HasSuffix(name, logExt) && isWrite {
					time.Sleep(time.Duration(delay.Swap(0)))
				}
				return nil
			}}
			s := open(t, "/store", Options{FS: disk, manual: true})
			delay.Store(int64(c.commit))
			must(t, s.Append(newHost(0).epochs(1, 1)))

			var segments []*file
			for range c.segments {
				segments = append(segments, &file{Info: segment.Info{Size: c.size}})
			}
			defer s.view.Store(s.view.Swap(&view{segments: segments}))
			s.free.Store(s.reserve() + c.room)
			began := time.Now()
			must(t, s.sparingSlowCommits(segments[:2], s.unpaced())(ioChunk, 0))
			if rest := time.Since(began); rest != c.rest {
				t.Errorf("%s: it rests for %v", name, rest)
			}
		})
	}
}

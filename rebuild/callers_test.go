package rebuild

import (
	"bytes"
	"errors"
	"io"
	"math"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestAFailedReadIsNotCalledTampering(t *testing.T) {
	s := host(t).epoch(chain.Stop)
	good := s.run(t, chain.Whole, nil).evidence.Bytes()
	for _, at := range []int{0, 3, len(evidenceLine), len(evidenceLine) + 10, len(good) / 2, len(good)} {
		failing := io.MultiReader(bytes.NewReader(good[:at]), iotest.ErrReader(syscall.EIO))
		_, err := verify(t.Context(), s.World.Cluster, failing, func(Entry) error { return nil }, nil)
		if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrEvidence) {
			t.Errorf("a read that fails after %d bytes gives: %v", at, err)
		}
	}
}

func TestTheFarthestTimesLeaveNothingOut(t *testing.T) {
	for _, seconds := range []int64{1 << 44, 1 << 62, math.MaxInt64} {
		req := Request{Since: time.Unix(-seconds, 0), Until: time.Unix(seconds, 0)}
		if window, err := req.window(); err != nil || window != chain.Whole {
			t.Errorf("%d seconds to either side give %+v, %v", seconds, window, err)
		}
	}
}

//go:build integration

package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestALifesLastHeadersAreMadeAgainAndGoWithTheirSegment(t *testing.T) {
	t.Parallel()
	remote, dir, h := startS3(t), t.TempDir(), newHost(0)
	s := open(t, dir, remote.options())
	history(t, s, h)
	must(t, s.moveSegments())
	readWithoutTheStore := func() (headers []chain.Share, err error) {
		remote.state.Store(unreadable)
		defer remote.state.Store(up)
		err = s.ReadHeaders(h.stream, h.epoch, chain.Everything, func(b Block) (err error) {
			headers, err = chain.ParseRun(headers, b.Bytes)
			return err
		})
		return headers, err
	}

	path := s.pathOf(s.view.Load().segments[9], headersExt)
	for _, harm := range []func(){func() { flip(t, path, middle) }, func() { must(t, os.Remove(path)) }} {
		harm()
		if _, err := readWithoutTheStore(); !errors.Is(err, ErrRemote) {
			t.Fatal("without a sound copy, the read gives", err)
		}
		must(t, s.tendLastHeaders())
		if headers, err := readWithoutTheStore(); err != nil || len(headers) != 2 || headers[1].SignedHeader != h.last {
			t.Fatalf("it gives %d headers (%v)", len(headers), err)
		}
	}

	must(t, errors.Join(s.AddCuts(cutOf(h, trust.WholeLife, 0)), s.expire()))
	if left, _ := filepath.Glob(filepath.Join(dir, segmentDir, "*"+headersExt)); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
}

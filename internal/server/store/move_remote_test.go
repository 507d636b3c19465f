//go:build integration

package store

import (
	"errors"
	"net/http"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestLargeSegmentsAreMergedOnTheirWayToTheRemoteStore(t *testing.T) {
	t.Parallel()
	remote, dir, m, hosts := startS3(t), t.TempDir(), model{}, threeHosts()
	options := withLargeSegments(remote.options())
	s := open(t, dir, options)
	m.writeLargeSegments(t, s, hosts, 6)

	remote.state.Store(spoiling)
	if err := s.moveSegments(); !errors.Is(err, ErrRemote) || s.Stats().RemoteBytes > 0 {
		t.Fatal("an object that does not read back gives", err)
	}
	remote.state.Store(up)
	refuseParts := func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.Method == http.MethodPut
	}
	remote.first.Store(&refuseParts)
	if err := s.moveSegments(); !errors.Is(err, ErrRemote) || s.Stats().RemoteBytes > 0 {
		t.Fatal("a refused upload gives", err)
	}
	remote.first.Store(nil)
	must(t, s.moveSegments())
	if m.check(t, s); s.Stats().Segments != 2 || s.Stats().RemoteBytes == 0 || s.Stats().Merged > 0 {
		t.Errorf("%+v", s.Stats())
	}

	remote.state.Store(unreadable)
	for _, h := range hosts {
		var headers []chain.Share
		must(t, s.ReadHeaders(h.stream, h.epoch, chain.Everything, func(b Block) (err error) {
			headers, err = chain.ParseRun(headers, b.Bytes)
			return err
		}))
		if len(headers) != 16 || headers[15].SignedHeader != h.last {
			t.Errorf("without the remote store it gives %d headers", len(headers))
		}
	}
	remote.state.Store(up)
	must(t, s.Close())
	m.check(t, open(t, dir, options))
}

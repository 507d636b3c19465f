//go:build integration

package server_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// withRefusingStore gives server 0 a remote store, which refuses all requests whose path has the returned text.
func (b *bench) withRefusingStore() *atomic.Pointer[string] {
	return b.withFailingStore(http.StatusForbidden)
}

func (b *bench) withFailingStore(status int) *atomic.Pointer[string] {
	bucket, _ := b.startS3()
	address, err := url.Parse(bucket)
	b.must(err)
	next := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: address.Scheme, Host: address.Host})
	var refused atomic.Pointer[string]
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if text := refused.Load(); text != nil && strings.Contains(r.URL.Path, *text) {
			w.WriteHeader(status)
			return
		}
		next.ServeHTTP(w, r)
	}))
	b.t.Cleanup(proxy.Close)
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.Remote = store.Remote{URL: proxy.URL + address.Path, AccessKey: "tester", SecretKey: "not-a-secret", After: time.Millisecond}
		}
	}
	return &refused
}

// awaitObjects waits until server 0 has moved so many segments, and returns their names without an ending.
func (b *bench) awaitObjects(count int) (stems []string) {
	find := func(ending string) []string {
		paths, _ := filepath.Glob(filepath.Join(b.data(0), "store", "segments", "*"+ending))
		return paths
	}
	b.eventually("the segments have moved", func() bool { return len(find(".remote")) == count && len(find(".unwanted")) == 0 })
	for _, path := range find(".remote") {
		stems = append(stems, strings.TrimSuffix(filepath.Base(path), ".remote"))
	}
	return stems
}

func TestACrashedHostsLastBatchesGetReceiptsWhileTheRemoteStoreIsDown(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	items := append(epoch(h, 3, chain.Turn), epoch(h, 3, chain.More)...)
	rival := clone(h).Batch(chain.More, []byte("rival"))
	items = append(items, h.Batch(chain.More, []byte("last")))
	b.plant(all, items...)
	refused := b.withRefusingStore()
	b.start(all...)
	b.awaitObjects(1)
	b.stop(0)
	refused.Store(new("/"))
	b.start(0)
	b.eventually("it has heard its peers", func() bool { return b.servers[0].Status().State != chain.Starting })

	l := b.dial(h, 0)
	l.takes(items...)
	l.refuses(wire.CodeRival, rival)
	l.takes(epoch(h, 1, chain.Stop)...)
}

func TestAnOldBatchGetsAReceiptWhileTheRemoteStoreIsDown(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	old := epoch(h, 1, chain.Turn)
	items := slices.Clone(old)
	for range 20 {
		items = append(items, epoch(h, 1, chain.Turn)...)
	}
	b.plant(all, items...)
	refused := b.withRefusingStore()
	b.start(all...)
	b.awaitObjects(1)
	b.stop(0)
	refused.Store(new("/"))
	b.start(0)
	b.eventually("it has heard its peers", func() bool { return b.servers[0].Status().State != chain.Starting })

	l := b.dial(h, 0)
	knownbug.Expect(t, "the stored signature of an old batch is only in the bucket", func(t testing.TB) {
		for _, item := range old {
			if refusal := l.offer(item); refusal != nil {
				t.Fatalf("it is refused: %s", refusal.Reason.Text)
			}
		}
	})
}

func TestAnObjectThatIsRefusedHidesNoOtherAndIsNotDenied(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	var items []any
	for range 3 {
		one := epoch(h, 1, chain.Turn)
		b.plant(all, one...)
		items = append(items, one...)
	}
	refused := b.withRefusingStore()
	b.start(all...)
	objects := b.awaitObjects(3)
	b.level(0)
	refused.Store(&objects[1])

	if missing := b.missing(0, h.Stream(), items); missing != 2 {
		t.Errorf("the server withholds %d records, and the object has 2", missing)
	}
	client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	told := wire.Mark{State: chain.Ready}
	question := &wire.Fetch{Stream: h.Stream(), Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Headers, Assumed: told.State}
	b.must(client.Ask(t.Context(), 0, question, func(f wire.Frame) error {
		if f.Kind == wire.KindMark {
			return f.Decode(&told)
		}
		return nil
	}))
	if told.State != chain.Starting {
		t.Errorf("its answer lacks an epoch, and counts as %v", told.State)
	}
}

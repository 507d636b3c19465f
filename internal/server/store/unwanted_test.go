//go:build integration

package store

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

func TestADataFolderFromTheMiddleOfAMoveDeletesNoObject(t *testing.T) {
	t.Parallel()
	r, remote, snapshot := newRack(t), startS3(t), t.TempDir()
	r.write(1)
	r.options.Remote, r.options.catalogueOnDisk = remote.remote, false
	r.restart()
	takeSnapshot := sync.OnceValue(func() error { return os.CopyFS(snapshot, os.DirFS(r.dir)) })
	remote.intercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPut {
			takeSnapshot()
		}
		return false
	})
	must(t, errors.Join(r.store.verifySegments(), r.store.verifyOn(r.store.view.Load().segments[0].disk.Load())))
	must(t, errors.Join(r.store.moveSegments(), takeSnapshot()))
	r.expectObjects(0, 0, 0)

	r.dir = snapshot
	r.restart()
	must(t, errors.Join(r.store.moveSegments(), r.store.verifySegments(), r.store.checkObjects()))
	r.tend()
	r.model.check(t, r.store)
}

func TestALossEndsTheProofThatAnObjectMayGo(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), startS3(t).options())
	m := history(t, s, newHost(0))
	must(t, s.moveSegments())
	must(t, s.merge(s.view.Load().segments[:1], s.unpaced()))
	must(t, os.Remove(s.path(s.view.Load().segments[0])))
	look(t, s)
	must(t, errors.Join(s.tidySegments(), s.removeUnwanted(), s.checkObjects(), s.settleObjects()))
	m.check(t, s)
}

func TestARestartLeavesNoExpiredObjectAndNoUploadBehind(t *testing.T) {
	t.Parallel()
	remote, dir, h := startS3(t), t.TempDir(), newHost(0)
	s := open(t, dir, remote.options())
	m := history(t, s, h)
	must(t, errors.Join(s.moveSegments(), s.AddCuts(cutOf(h, 11, 89*day)), s.expire()))
	cutOff := s.newFile(1, 1, 1)
	_, err := s.bucket.client.NewMultipartUpload(t.Context(), s.bucket.name, s.bucket.key(cutOff.object()), minio.PutObjectOptions{})
	must(t, errors.Join(err, os.WriteFile(s.pathOf(cutOff, unwantedExt), nil, 0o600), s.Close()))

	s = open(t, dir, remote.options())
	must(t, errors.Join(s.checkObjects(), s.settleObjects(), s.expire(), s.moveSegments()))
	if left := len(remote.segments("server")); left != 9 {
		t.Errorf("%d objects are left of ten, of which one has expired", left)
	}
	for upload := range s.bucket.client.ListIncompleteUploads(t.Context(), s.bucket.name, "", true) {
		t.Errorf("the upload of %s is left (%v)", upload.Key, upload.Err)
	}
	wantCut(t, s, m, h.stream, 11)
}

func TestAMaintenancePageOfAnyKindIsNoDamage(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	s := open(t, t.TempDir(), remote.options())
	m := history(t, s, newHost(0))
	must(t, s.moveSegments())

	for name, text := range map[string]string{"page.json": `{"status":"down"}`, "page.xml": "<status>down</status>", "empty": ""} {
		for _, knowsRanges := range []bool{false, true} {
			remote.intercept(func(w http.ResponseWriter, r *http.Request) bool {
				if !knowsRanges {
					r.Header.Del("Range")
				}
				http.ServeContent(w, r, name, time.Now(), strings.NewReader(text))
				return true
			})
			if err := s.checkObjects(); !errors.Is(err, ErrRemote) {
				t.Errorf("with %s, the check gives %v", name, err)
			}
			must(t, s.scrub(nil, s.unpaced()))
			if s.Losses() > 0 {
				t.Fatalf("%s passes for a loss", name)
			}
		}
	}
	remote.first.Store(nil)
	must(t, s.checkObjects())
	m.check(t, s)
}

func TestASmallPurgeLeavesNothingInTheBucket(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	records := h.epochs(20, 5)
	must(t, s.Append(records))
	settle(t, s)
	must(t, s.moveSegments())
	s.SetPolicy(purging(h.stream, 20))
	must(t, errors.Join(s.freePurged(), s.moveSegments()))

	object, err := os.ReadFile(remote.segments("server")[0])
	must(t, err)
	knownbug.Expect(t, "a remote segment is rewritten only once a quarter of it is purged", func(t testing.TB) {
		if bytes.Contains(object, records[len(records)-1].Share.Data) {
			t.Error("the bucket still has a purged share")
		}
	})
}

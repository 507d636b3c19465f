package store

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// The mock answers as MinIO does for an object that is older than its bucket's versioning. It names no
// version in a HEAD, and lists a key without its leading slash.
func TestRemovingAnObjectReachesAVersionThatTheStoreDoesNotName(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"a/b", "/a//b/"} {
		var isRemoved atomic.Bool
		mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch query := r.URL.Query(); {
			case r.Method == http.MethodHead:
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			case r.Method == http.MethodDelete:
				isRemoved.Store(query.Get("versionId") == "null")
				w.WriteHeader(http.StatusNoContent)
			case query.Has("versions") && query.Get("prefix") != "a/b/old":
				fmt.Fprint(w, "<ListVersionsResult></ListVersionsResult>")
			case query.Has("versions"):
				fmt.Fprint(w, "<ListVersionsResult><Version><Key>a/b/old</Key><VersionId>null</VersionId></Version></ListVersionsResult>")
			case query.Has("uploads"):
				fmt.Fprint(w, "<ListMultipartUploadsResult></ListMultipartUploadsResult>")
			}
		}))
		defer mock.Close()
		b, err := openBucket(Remote{URL: mock.URL + "/logs/" + prefix, AccessKey: "tester", SecretKey: "not-a-secret"})
		must(t, err)
		must(t, b.remove(t.Context(), "old"))
		if !isRemoved.Load() {
			t.Errorf("under the prefix %q, the version stays", prefix)
		}
	}
}

package store

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A partTaker answers uploads in the place of a store, with no network.
type partTaker struct {
	mu    sync.Mutex
	parts map[int][]byte // 0 is an object that came whole
}

func (p *partTaker) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	switch {
	case r.Method == http.MethodPut:
		body, err := io.ReadAll(r.Body)
		if err != nil || r.Header.Get("Content-Md5") != md5Of(body) {
			return nil, fmt.Errorf("a part has no right checksum: %v", err)
		}
		number, _ := strconv.Atoi(r.URL.Query().Get("partNumber"))
		p.mu.Lock()
		defer p.mu.Unlock()
		p.parts[number] = body
	case r.URL.Query().Has("uploads"):
		answer.WriteString("<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	default:
		answer.WriteString("<CompleteMultipartUploadResult><Bucket>logs</Bucket></CompleteMultipartUploadResult>")
	}
	return answer.Result(), nil
}

func TestAnObjectGoesInPartsWhateverTheStoreIsCalled(t *testing.T) {
	t.Parallel()
	object := make([]byte, 2*partSize+1)
	rand.NewChaCha8([32]byte{}).Read(object)
	for _, host := range []string{"storage.googleapis.com", "store.example"} {
		for _, size := range []int{1, partSize, len(object)} {
			taker := &partTaker{parts: map[int][]byte{}}
			b, err := openBucket(Remote{URL: "https://" + host + "/logs"})
			must(t, err)
			keys := credentials.NewStaticV4("tester", "not-a-secret", "")
			client, err := minio.NewCore(host, &minio.Options{Creds: keys, Secure: true, Region: "us-east-1", Transport: taker})
			must(t, err)
			b.client = *client

			place := bucketPlace{ctx: t.Context(), bucket: b}
			must(t, place.put(new(file), bytes.NewBuffer(object[:size]), int64(size)+100))
			var joined []byte
			for number := range len(taker.parts) + 1 {
				joined = append(joined, taker.parts[number]...)
				if len(taker.parts[number]) > partSize {
					t.Errorf("%s gets %d bytes at once", host, len(taker.parts[number]))
				}
			}
			if !bytes.Equal(joined, object[:size]) {
				t.Errorf("%s gets %d bytes of %d", host, len(joined), size)
			}
		}
	}
}

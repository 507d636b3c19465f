package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// The client's own PutObject goes by the store's name. For Google's it sends no parts, so it holds all of an object in
// memory, and refuses one of unknown size. Here every store gets the same requests.

// mostParts leaves room below the 10,000 that an object may have.
const mostParts = 9000

// put stores all that a reader gives, which is about size bytes at most.
func (b *bucket) put(ctx context.Context, name string, from io.Reader, size int64) error {
	first, err := nextPart(from, make([]byte, max(partSize, size/mostParts)))
	if err != nil {
		return err
	}
	if len(first) == cap(first) {
		return b.putInParts(ctx, b.key(name), first, from)
	}
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	_, err = b.client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(first), int64(len(first)), md5Of(first), "", minio.PutObjectOptions{})
	return remoteError(err)
}

// nextPart fills buf, unless the reader ends.
func nextPart(from io.Reader, buf []byte) ([]byte, error) {
	n, err := io.ReadFull(from, buf)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = nil
	}
	return buf[:n], err
}

// md5Of is sent with each request, since a bucket with Object Lock takes nothing without a checksum.
func md5Of(part []byte) string {
	sum := md5.Sum(part)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (b *bucket) putInParts(ctx context.Context, key string, first []byte, rest io.Reader) error {
	beginning, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	upload, err := b.client.NewMultipartUpload(beginning, b.name, key, minio.PutObjectOptions{})
	if err != nil {
		return remoteError(err)
	}
	parts, err := b.sendParts(ctx, key, upload, first, rest)
	if err != nil {
		ending, cancel := context.WithTimeout(ctx, b.timeout)
		defer cancel()
		_ = b.client.AbortMultipartUpload(ending, b.name, key, upload) // the object's note has that tried again
		return err
	}
	// Some stores copy all parts when they join them.
	joining, cancel := context.WithTimeout(ctx, b.timeout*time.Duration(len(parts)))
	defer cancel()
	_, err = b.client.CompleteMultipartUpload(joining, b.name, key, upload, parts, minio.PutObjectOptions{})
	return remoteError(err)
}

// sendParts has partsAtOnce in memory at most, each as long as the first.
func (b *bucket) sendParts(ctx context.Context, key, upload string, first []byte, rest io.Reader) (parts []minio.CompletePart, err error) {
	buffers := make(chan []byte, partsAtOnce)
	for range partsAtOnce - 1 {
		buffers <- nil // made when it is needed
	}
	var sent []*minio.CompletePart
	sending, ctx := errgroup.WithContext(ctx)
	for next := first; len(next) > 0 && err == nil; {
		part, done := next, &minio.CompletePart{PartNumber: len(sent) + 1}
		sent = append(sent, done)
		sending.Go(func() (err error) {
			defer func() { buffers <- part[:len(first)] }()
			done.ETag, err = b.sendPart(ctx, key, upload, done.PartNumber, part)
			return err
		})
		buf := <-buffers
		if buf == nil {
			buf = make([]byte, len(first))
		}
		if err = remoteError(context.Cause(ctx)); err == nil {
			next, err = nextPart(rest, buf)
		}
	}
	err = cmp.Or(sending.Wait(), err)
	for _, part := range sent {
		parts = append(parts, *part)
	}
	return parts, err
}

// sendPart has the time of all parts that share the link with it.
func (b *bucket) sendPart(ctx context.Context, key, upload string, number int, part []byte) (etag string, err error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeout*partsAtOnce)
	defer cancel()
	options := minio.PutObjectPartOptions{Md5Base64: md5Of(part)}
	stored, err := b.client.PutObjectPart(ctx, b.name, key, upload, number, bytes.NewReader(part), int64(len(part)), options)
	return stored.ETag, remoteError(err)
}

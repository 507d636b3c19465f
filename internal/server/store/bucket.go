package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"
)

// ErrRemote means that the remote store gave no usable answer. That says
// nothing about what it holds.
var ErrRemote = errors.New("the remote store failed")

// errNoObject means that the remote store has answered, and lacks an object or the bucket.
var errNoObject = fmt.Errorf("%w: an object is missing", ErrRemote)

// errRefused means that the remote store has answered a read with an error that may concern only that object,
// as if it is archived.
var errRefused = fmt.Errorf("%w: it refuses an object", ErrRemote)

// isRefusal leaves out the answers with which a store asks for patience.
func isRefusal(err error) bool {
	status := minio.ToErrorResponse(err).StatusCode
	return status >= http.StatusBadRequest && status <= http.StatusInternalServerError && status != http.StatusTooManyRequests
}

// codeOf returns the code of an error that is the store's own, or else "". Such an answer has the
// store's error document, or the id that it gives each request.
//
// The client makes up a code for any other answer, such as a proxy's 404 page. To believe that
// would call the whole bucket lost, and have repair fetch all of it again.
func codeOf(err error) string {
	response := minio.ToErrorResponse(err)
	if response.XMLName.Local != "Error" && response.RequestID == "" {
		return ""
	}
	return response.Code
}

func isNoObject(err error) bool {
	code := codeOf(err)
	return code == minio.NoSuchKey || code == minio.NoSuchBucket
}

// errNotTheObject is for a proxy that gives its own page in the place of every object.
var errNotTheObject = fmt.Errorf("%w: the answer has another length than the object, and may be a proxy's page", ErrRemote)

// Remote configures an S3-compatible store for old segments. It belongs to one server.
type Remote struct {
	URL                  string // http(s)://HOST/BUCKET[/PREFIX]; empty keeps everything local
	Region               string // by default that in an address of Amazon's, or else us-east-1
	AccessKey, SecretKey string // if empty, from AWS's usual variables or credentials file

	After   time.Duration // a segment moves once it is this old (7 days)
	Timeout time.Duration // for one request (30 s); an upload gets as long for each part

	Moves     int   // segments that move at once (1); each takes 64 MiB of memory, and adds 16 to the scrub's
	ScrubRate int64 // bytes a second; by default the bucket is scrubbed with the data folder, in 30 days
}

// One connection to a cloud's store carries under 100 MB/s, and a server at full load must move 240 MB/s
// there and read it back. So several parts go side by side, and a move takes 64 MiB of memory for them.
const (
	partSize    = 8 << 20
	partsAtOnce = 8
)

type bucket struct {
	versionID string // see inVersion

	client       minio.Core
	name, prefix string
	timeout      time.Duration
	moves        int

	checkpointReads chan struct{} // has an item for each that Store.Checkpoints has under way
}

func openBucket(r Remote) (*bucket, error) {
	u, err := url.Parse(r.URL)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || strings.Trim(u.Path, "/") == "" {
		return nil, errors.New("bad remote store: give it as https://HOST/BUCKET or https://HOST/BUCKET/PREFIX")
	}
	keys := credentials.NewStaticV4(r.AccessKey, r.SecretKey, "")
	if r.AccessKey == "" {
		keys = credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	}
	client, err := minio.NewCore(u.Host, &minio.Options{Creds: keys, Secure: u.Scheme == "https",
		Region: regionOf(r, u), MaxRetries: 2})
	if err != nil {
		return nil, fmt.Errorf("bad remote store: %w", err)
	}
	b := &bucket{client: *client, timeout: cmp.Or(r.Timeout, 30*time.Second), moves: max(r.Moves, 1)}
	b.checkpointReads = make(chan struct{}, remoteCheckpointsAtOnce)
	b.name, b.prefix, _ = strings.Cut(strings.Trim(u.Path, "/"), "/")
	return b, nil
}

// regionOf matters beyond the signature: for Amazon, the client calls the host of this region, whatever the URL says.
func regionOf(r Remote, u *url.URL) string {
	return cmp.Or(r.Region, s3utils.GetRegionFromURL(*u), "us-east-1")
}

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

// folder returns what all keys begin with.
func (b *bucket) folder() string {
	if b.prefix == "" {
		return ""
	}
	return b.key("") + "/"
}

// remoteError hides the cause from errors.Is: a connection's EOF is not a file's.
func remoteError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %v", ErrRemote, err)
}

// readAt returns fewer bytes than buf holds only if the store says that there are no more.
// The size is the one that the object should have.
func (b *bucket) readAt(ctx context.Context, name string, size int64, buf []byte, offset int64) ([]byte, error) {
	parts := slices.Collect(slices.Chunk(buf, partSize))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(partsAtOnce)
	for i := range parts {
		reads.Go(func() (err error) {
			parts[i], err = b.readPart(ctx, name, size, parts[i], offset+int64(i)*partSize)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for i, part := range parts {
		if len(part) < partSize {
			return buf[:i*partSize+len(part)], nil
		}
	}
	return buf, nil
}

// readPart is readAt in one request.
func (b *bucket) readPart(ctx context.Context, name string, size int64, buf []byte, offset int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	o := minio.GetObjectOptions{VersionID: b.versionID}
	o.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buf))-1))
	body, info, header, err := b.client.GetObject(ctx, b.name, b.key(name), o)
	switch {
	case codeOf(err) == minio.InvalidRange:
		return nil, nil
	case isNoObject(err):
		return nil, errNoObject
	case isRefusal(err):
		return nil, fmt.Errorf("%w: %v", errRefused, err)
	case err != nil:
		return nil, remoteError(err)
	}
	defer body.Close()
	first, last, total := int64(0), info.Size-1, info.Size
	if sent := header.Get("Content-Range"); sent != "" {
		if _, err := fmt.Sscanf(sent, "bytes %d-%d/%d", &first, &last, &total); err != nil {
			return nil, errOtherRange
		}
	}
	if err := b.confirmSize(ctx, name, size, total); err != nil {
		return nil, err
	}
	length := min(int64(len(buf)), total-offset)
	if first != offset || length < 0 {
		return nil, errOtherRange
	}
	n, err := io.ReadFull(body, buf[:length])
	return buf[:n], remoteError(err)
}

var errOtherRange = remoteError(errors.New("it sent another range than was asked for"))

// confirmSize fails unless an answer that gives an object some size is about that object.
//
// Any web server can answer a read, and its bytes would pass for damage. But only the store can list
// the object. So an answer with an unexpected size counts only if the listing has that size too.
func (b *bucket) confirmSize(ctx context.Context, name string, expected, answered int64) error {
	if answered == expected {
		return nil
	}
	for object := range b.listUnder(ctx, minio.ListObjectsOptions{Prefix: b.key(name)}) {
		if object.Err != nil {
			return fmt.Errorf("%w: %v", errNotTheObject, object.Err)
		}
		if path.Base(object.Key) == name && object.Size == answered {
			return nil
		}
	}
	return errNotTheObject
}

// An objectInfo is what the remote store says of an object. It is zero for one that is missing.
type objectInfo struct {
	size int64
	// version differs for an object that was overwritten, and for a copy in another place.
	version version
	// isArchived says that the store will not give the object out, unless it has been restored.
	isArchived bool
}

func (b *bucket) infoOf(object minio.ObjectInfo) objectInfo {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", b.client.EndpointURL().Host, b.name, b.prefix, object.ETag))
	return objectInfo{
		size:       object.Size,
		version:    version{Mounted: int64(binary.BigEndian.Uint64(sum[:]))},
		isArchived: object.StorageClass == "GLACIER" || object.StorageClass == "DEEP_ARCHIVE",
	}
}

// errBucketInHostName is for a store that has taken a listing for the read of an object.
var errBucketInHostName = remoteError(errors.New("it takes the URL's host for the bucket: give --remote as https://HOST/BUCKET/PREFIX, not as https://BUCKET.HOST/PREFIX"))

// list calls each for every object under the prefix. A missing bucket has none.
func (b *bucket) list(ctx context.Context, each func(name string, found objectInfo)) error {
	// The time limit begins again with each object, and so is one for each page.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := time.AfterFunc(b.timeout, cancel)
	defer limit.Stop()
	for object := range b.listUnder(ctx, minio.ListObjectsOptions{Prefix: b.folder(), MaxKeys: objectsPerPage}) {
		switch code := codeOf(object.Err); {
		case code == minio.NoSuchBucket:
			return nil
		case code == minio.NoSuchKey:
			return errBucketInHostName
		case object.Err != nil:
			return remoteError(object.Err)
		}
		each(path.Base(object.Key), b.infoOf(object))
		limit.Reset(b.timeout)
	}
	return remoteError(ctx.Err())
}

// stat asks for one object by its name. The size is the one that it should have.
func (b *bucket) stat(ctx context.Context, name string, size int64) (objectInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	info, err := b.client.StatObject(ctx, b.name, b.key(name), minio.StatObjectOptions{})
	if err == nil {
		return b.infoOf(info), b.confirmSize(ctx, name, size, info.Size)
	}
	if isNoObject(err) {
		return objectInfo{}, nil
	}
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		// This answer never has a document, and some stores give no ids. Only a read shows whose it is.
		_, readErr := b.readAt(ctx, name, size, make([]byte, 1), 0)
		if errors.Is(readErr, errNoObject) {
			return objectInfo{}, nil
		}
	}
	return objectInfo{}, remoteError(err)
}

// endUpload drops the parts of an upload that was cut off, and leaves a finished object alone.
func (b *bucket) endUpload(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	return remoteError(b.client.RemoveIncompleteUpload(ctx, b.name, b.key(name)))
}

// errVersionStays means that an object is hidden, and that the store has refused to remove a version of it.
var errVersionStays = fmt.Errorf("%w: it keeps a version of an object that was removed", ErrRemote)

// removeNewest is for a damaged object, which may have been written over a sound one. That then shows as a stray,
// even if it was deleted in between.
func (b *bucket) removeNewest(ctx context.Context, name string) error {
	if err := b.removeShownVersion(ctx, name); err != nil {
		return err
	}
	objects, err := b.listVersions(ctx, b.key(name), func(listed string) bool { return listed == name })
	if err == nil {
		err = b.reveal(ctx, name, objects[name])
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNotRevealed, err)
	}
	return nil
}

// errNotRevealed must not have removeNewest repeated, which could then meet a sound version.
var errNotRevealed = errors.New("an earlier version may stay hidden until the daily search")

func (b *bucket) removeShownVersion(ctx context.Context, name string) error {
	brief, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	info, err := b.client.StatObject(brief, b.name, b.key(name), minio.StatObjectOptions{})
	isMissing := minio.ToErrorResponse(err).StatusCode == http.StatusNotFound
	switch {
	case isMissing || isRefusedForGood(err):
		return nil // whatever is there shows as a stray too
	case err != nil:
		return remoteError(err)
	case info.VersionID == "":
		return b.remove(ctx, name)
	}
	return b.removeVersion(brief, b.key(name), info.VersionID)
}

func (b *bucket) removeVersion(ctx context.Context, key, id string) error {
	err := b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{VersionID: id})
	if codeOf(err) != "" {
		return fmt.Errorf("%w: %s: %v", errVersionStays, key, err)
	}
	return remoteError(err)
}

// remove also drops the parts of an upload that was cut off, and all versions of the object.
// A bucket that keeps versions would otherwise only hide what has expired or was purged.
func (b *bucket) remove(ctx context.Context, name string) error {
	if err := b.endUpload(ctx, name); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	key := b.key(name)
	info, err := b.client.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
	isMissing := minio.ToErrorResponse(err).StatusCode == http.StatusNotFound
	if err != nil && !isMissing && !isRefusedForGood(err) {
		return remoteError(err)
	}
	if !info.IsDeleteMarker {
		if err := b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{}); err != nil {
			return remoteError(err)
		}
	}
	if !info.IsDeleteMarker && info.VersionID == "" {
		// An object that is older than its bucket's versioning names no version. Only its marker shows that there is one.
		info, _ = b.client.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
	}
	return b.removeVersions(ctx, key, info.VersionID != "" || info.IsDeleteMarker)
}

// isRefusedForGood tells a store that lacks a feature, or withholds a right, from one that is having a bad minute.
func isRefusedForGood(err error) bool {
	return slices.Contains([]string{minio.NotImplemented, minio.AccessDenied, minio.MethodNotAllowed}, codeOf(err))
}

// removeVersions leaves the markers that hide an object until the last, or its data would show again.
//
// isVersioned is false if the store has not said so. An earlier try may yet have hidden the object, so
// the versions are listed all the same, but a store that has none may refuse that.
func (b *bucket) removeVersions(ctx context.Context, key string, isVersioned bool) error {
	var data, markers []string
	for version := range b.listUnder(ctx, minio.ListObjectsOptions{Prefix: key, WithVersions: true}) {
		switch {
		case version.Err != nil && !isVersioned && isRefusedForGood(version.Err):
			return nil
		case version.Err != nil:
			return remoteError(version.Err)
		case path.Base(version.Key) != path.Base(key):
		case version.IsDeleteMarker:
			markers = append(markers, version.VersionID)
		default:
			data = append(data, version.VersionID)
		}
	}
	for _, id := range append(data, markers...) {
		if err := b.removeVersion(ctx, key, id); err != nil {
			return err
		}
	}
	return remoteError(ctx.Err())
}

// listUnder allows for a doubled slash in the URL, which gives each key a leading one. Amazon keeps
// that. MinIO drops it from the keys, and then lists nothing under a prefix that has it.
func (b *bucket) listUnder(ctx context.Context, o minio.ListObjectsOptions) iter.Seq[minio.ObjectInfo] {
	return func(yield func(minio.ObjectInfo) bool) {
		isEmpty := true
		for object := range b.client.Client.ListObjectsIter(ctx, b.name, o) {
			isEmpty = false
			if !yield(object) {
				return
			}
		}
		if isEmpty && strings.HasPrefix(o.Prefix, "/") {
			o.Prefix = o.Prefix[1:]
			b.listUnder(ctx, o)(yield)
		}
	}
}

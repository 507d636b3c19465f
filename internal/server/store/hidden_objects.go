package store

import (
	"context"
	"path"
	"time"

	"github.com/minio/minio-go/v7"
)

// Under Object Lock an unwanted object is first hidden by a marker, and is removed when its lock has ended.
// A restart in between forgets it. But a marker does not prove that its object may go: anyone who may
// delete can place one, and then the version is what the lock is there to save. So such an object is
// shown again, and is settled like any other stray.

// revealHiddenStrays takes the markers off this server's objects of which the data folder knows nothing.
func (i *importer) revealHiddenStrays() error {
	s := i.store
	isStray := func(name string) bool {
		f, ext := s.parseOwnName(name)
		if f == nil || ext != segmentExt {
			return false
		}
		f.remote = true
		return !s.view.Load().hasID(f.id) && !i.isSeenTo(f)
	}
	objects, err := s.bucket.listVersions(s.ctx, s.bucket.folder(), isStray)
	if err != nil {
		return err
	}
	for name, versions := range objects {
		if err := s.bucket.reveal(s.ctx, name, versions); err != nil {
			return err
		}
	}
	return nil
}

// objectVersions are those of one name.
type objectVersions struct {
	isHidden bool
	markers  []string
	newest   string // with data
}

// listVersions returns none if the store has no versions, or will not say.
func (b *bucket) listVersions(ctx context.Context, prefix string, isWanted func(name string) bool) (map[string]objectVersions, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := time.AfterFunc(b.timeout, cancel) // as in list
	defer limit.Stop()
	objects := map[string]objectVersions{}
	for version := range b.listUnder(ctx, minio.ListObjectsOptions{Prefix: prefix, WithVersions: true, MaxKeys: objectsPerPage}) {
		if isRefusedForGood(version.Err) || isNoObject(version.Err) {
			return nil, nil
		}
		if version.Err != nil {
			return nil, remoteError(version.Err)
		}
		limit.Reset(b.timeout)
		name := path.Base(version.Key)
		found, isListed := objects[name]
		if !isListed && (len(objects) >= mostUnknownObjects || !isWanted(name)) {
			continue
		}
		if version.IsDeleteMarker {
			found.markers = append(found.markers, version.VersionID)
			found.isHidden = found.isHidden || version.IsLatest
		} else if found.newest == "" {
			found.newest = version.VersionID
		}
		objects[name] = found
	}
	return objects, remoteError(ctx.Err())
}

// reveal leaves an object hidden that the store refuses to give, since that could never be settled.
func (b *bucket) reveal(ctx context.Context, name string, versions objectVersions) error {
	if !versions.isHidden || versions.newest == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	firstByte := minio.GetObjectOptions{VersionID: versions.newest}
	firstByte.Set("Range", "bytes=0-0")
	body, _, _, err := b.client.GetObject(ctx, b.name, b.key(name), firstByte)
	if isRefusal(err) {
		return nil
	}
	if err != nil {
		return remoteError(err)
	}
	body.Close()
	for _, id := range versions.markers {
		if err := b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{VersionID: id}); err != nil {
			return remoteError(err)
		}
	}
	return nil
}

// earlierVersions returns the ids of those with some size that a later one has overwritten.
func (b *bucket) earlierVersions(ctx context.Context, name string, size int64) (ids []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	for version := range b.listUnder(ctx, minio.ListObjectsOptions{Prefix: b.key(name), WithVersions: true}) {
		if isRefusedForGood(version.Err) || isNoObject(version.Err) {
			return nil, nil
		}
		if version.Err != nil {
			return nil, remoteError(version.Err)
		}
		if path.Base(version.Key) == name && !version.IsLatest && version.Size == size {
			ids = append(ids, version.VersionID)
		}
	}
	return ids, nil
}

// inVersion returns a bucket whose reads ask for one version. An empty id stands for the newest.
func (b *bucket) inVersion(id string) *bucket {
	pinned := *b
	pinned.versionID = id
	return &pinned
}

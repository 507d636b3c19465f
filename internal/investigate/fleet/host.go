package fleet

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/rebuild"
)

// What a host's folder holds, besides its entries.
const (
	reportFile   = "report.json"
	evidenceFile = "evidence"
	apartFile    = "apart.jsonl"
)

func (f *folder) entriesFile() string { return "entries." + f.Format }

// host returns the report of a host, once its folder is in place.
func (f *folder) host(ctx context.Context, name string) (*rebuild.Report, error) {
	final, partial := f.path(hostsDir, name), f.path(partialDir, name)
	if before := f.load(final, name); before != nil && !unfinished(before) {
		f.kept.Add(1)
		return before, nil
	}
	report, err := f.write(ctx, partial, name)
	if err == nil {
		err = f.setAside(name)
	}
	if err != nil {
		return nil, err
	}
	return report, durable.OS.Rename(partial, final)
}

// setAside keeps an earlier attempt, since the servers may have lost some of it by now.
func (f *folder) setAside(host string) error {
	if _, err := os.Lstat(f.path(hostsDir, host)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := durable.OS.MkdirAll(f.path(earlierDir)); err != nil {
		return err
	}
	return durable.OS.Rename(f.path(hostsDir, host), f.path(earlierDir, host+"@"+time.Now().UTC().Format("20060102T150405.000000Z")))
}

// unfinished reports whether more servers could add to a report, even a damaged one.
func unfinished(r *rebuild.Report) bool {
	return slices.ContainsFunc(r.Findings, func(f rebuild.Finding) bool { return f.Kind == rebuild.Unavailable })
}

// load returns the report in a host's folder, if the files are still those that it describes.
func (f *folder) load(dir, host string) *rebuild.Report {
	var r rebuild.Report
	text, err := os.ReadFile(filepath.Join(dir, reportFile))
	if err != nil || json.Unmarshal(text, &r) != nil || r.Host != host || r.Output == nil ||
		!hashesTo(filepath.Join(dir, f.entriesFile()), r.Output.SHA256) ||
		f.Evidence && !hashesTo(filepath.Join(dir, evidenceFile), r.EvidenceSHA256) {
		return nil
	}
	return &r
}

func hashesTo(name, want string) bool {
	file, err := os.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return err == nil && hex.EncodeToString(hash.Sum(nil)) == want
}

// write rebuilds a host into a new folder, and syncs it.
func (f *folder) write(ctx context.Context, dir, host string) (*rebuild.Report, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files := &files{dir: dir}
	defer files.close()
	req := f.Request
	req.Host, req.Receipts = host, nil
	for _, saved := range f.receipts[host] {
		req.Receipts = append(req.Receipts, saved.PEM()...)
	}
	if f.Evidence {
		req.Evidence = files.create(evidenceFile)
	}
	var apart io.Writer
	req.Apart = func(e rebuild.Entry, why string) {
		if apart == nil {
			apart = files.create(apartFile)
		}
		apart.Write(export.AppendApart(nil, e, why)) // sync reports a failure
	}
	out := export.NewWriter(files.create(f.entriesFile()), export.Options{Format: f.Format, Hash: true, Among: f.investigator.Among})
	report, err := f.investigator.Rebuild(ctx, req, out.Add)
	output, closing := out.Close()
	if err = cmp.Or(files.err, err, closing); err != nil {
		return nil, fmt.Errorf("rebuilding %s: %w", host, err)
	}
	report.Output = output
	files.create(reportFile).Write(encode(report))
	return report, files.sync()
}

// files are written together. The first failure is kept for sync to return.
type files struct {
	dir     string
	open    []durable.File
	buffers []*bufio.Writer
	err     error
}

func (s *files) create(name string) io.Writer {
	file, err := durable.OS.Open(filepath.Join(s.dir, name), durable.Create)
	if err != nil {
		s.err = cmp.Or(s.err, err)
		return io.Discard
	}
	buffer := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), 64<<10)
	s.open, s.buffers = append(s.open, file), append(s.buffers, buffer)
	return buffer
}

func (s *files) sync() error {
	for i, file := range s.open {
		s.err = cmp.Or(s.err, s.buffers[i].Flush(), file.Sync())
	}
	return cmp.Or(s.err, durable.OS.SyncDir(s.dir))
}

func (s *files) close() {
	for _, file := range s.open {
		file.Close()
	}
}

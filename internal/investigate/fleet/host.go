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
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/rebuild"
)

// What a host's folder holds, besides its entries.
const (
	reportFile   = "report.json"
	evidenceFile = "evidence"
	apartFile    = "apart.jsonl"
)

const sayUnconfirmed = "this host was kept from an earlier run, and fewer than seven servers answered whether it has been purged since, or has saved more: try again when more are up"

func (f *folder) entriesFile() string { return "entries." + f.Format }

// rebuildHost returns the report of a host, once its folder is written.
func (f *folder) rebuildHost(ctx context.Context, host string) (*rebuild.Report, error) {
	final := f.path(hostsDir, host)
	before := f.load(final, host)
	// That a host did not exist rests on its retirement, which any later epoch refutes.
	needsRebuilding := before == nil || unfinished(before) || before.AwaitsItsHost() || before.Verdict.IsGone()
	if !needsRebuilding {
		present, isSure, err := f.presentOf(ctx, host)
		if err != nil {
			return nil, err
		}
		// Too few servers show no retirement, which does not refute one.
		isRefuted := isSure && f.Request.Life == 0 && !PremisesOf(before).HoldIn(present)
		hasGoneOn := isSure && f.hasGoneOn(before, present)
		isStale := hasGoneOn && !f.mayResumeFrom(before)
		if f.wasPurgedSince(before, present.Purges) {
			f.purgedSince.Add(1)
		} else if !isRefuted && !isStale {
			if !isSure {
				markUnconfirmed(before)
			}
			if hasGoneOn {
				f.keptBehind.Add(1)
			}
			f.kept.Add(1)
			return before, nil
		}
	}

	report, err := f.write(ctx, host)
	if err != nil {
		return nil, err
	}
	return report, f.shelver.add(host)
}

// rebuildAgain is for a host that this round has left unfinished. It returns nil, and leaves
// the first attempt in its place, unless the second is finished.
func (f *folder) rebuildAgain(ctx context.Context, host string) (*rebuild.Report, error) {
	report, err := f.write(ctx, host)
	if err != nil || unfinished(report) {
		return nil, err
	}
	return report, f.shelver.add(host)
}

// presentOf returns a report with the lives and purges of a host that the servers know of. isSure says that seven have
// answered, so that three liars cannot have hidden one.
//
// The investigator's own cluster file may be old. An audit from now on is the least that
// has the servers show theirs, and it lists all of a host's orders and where each life ends.
func (f *folder) presentOf(ctx context.Context, host string) (present *rebuild.Report, isSure bool, err error) {
	now := time.Now().Truncate(time.Second)
	present, err = f.investigator.AuditHeaders(ctx, host, now, time.Time{})
	if errors.Is(err, rebuild.ErrUnknownHost) {
		return new(rebuild.Report), true, nil // seven say so, and a purged host is known by its order
	}
	if err != nil {
		return nil, false, fmt.Errorf("asking whether %s was purged: %w", host, err)
	}
	heard := 0
	for _, server := range present.Servers {
		if server.State == chain.Ready.String() || server.State == chain.CatchingUp.String() {
			heard++
		}
	}
	return present, quorum.HeardEnough(heard), nil
}

// markUnconfirmed changes a kept report for this round's summary. The host's folder stays as it
// is, since a rebuild from too few servers would put less in its place.
func markUnconfirmed(kept *rebuild.Report) {
	kept.Findings = append(kept.Findings, rebuild.Finding{Kind: rebuild.Unavailable, Detail: sayUnconfirmed})
	kept.Verdict = kept.Verdict.Worse(rebuild.Incomplete)
}

// wasPurgedSince reports whether one of some orders is missing from an earlier report. To keep
// that report would call a host intact that a rebuild calls damaged (R27).
func (f *folder) wasPurgedSince(before *rebuild.Report, orders []rebuild.PurgeOrder) bool {
	for _, order := range orders {
		isAskedFor := f.Request.Life == 0 || f.Request.Life == order.Life
		wasKnown := slices.ContainsFunc(before.Purges, func(known rebuild.PurgeOrder) bool {
			return known.Life == order.Life && known.FromEpoch <= order.FromEpoch
		})
		if isAskedFor && !wasKnown {
			return true
		}
	}
	return false
}

// unfinished reports whether more servers could add to a report, even a damaged one.
func unfinished(r *rebuild.Report) bool {
	return slices.ContainsFunc(r.Findings, func(f rebuild.Finding) bool { return f.Kind == rebuild.Unavailable })
}

// load returns the report in a host's folder, if the files are still those that it describes.
func (f *folder) load(dir, host string) *rebuild.Report {
	text, err := os.ReadFile(filepath.Join(dir, reportFile))
	if err != nil {
		return nil
	}
	var r rebuild.Report
	if err := json.Unmarshal(text, &r); err != nil {
		return nil
	}
	if r.Host != host || r.Output == nil {
		return nil
	}
	if !hashesTo(filepath.Join(dir, f.entriesFile()), r.Output.SHA256) {
		return nil
	}
	if f.Evidence && !hashesTo(filepath.Join(dir, evidenceFile), r.EvidenceSHA256) {
		return nil
	}
	if r.Apart > 0 && !hashesTo(filepath.Join(dir, apartFile), r.ApartSHA256) {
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

// write rebuilds a host into a new folder under partialDir.
func (f *folder) write(ctx context.Context, host string) (*rebuild.Report, error) {
	files := &files{dir: f.path(partialDir, host)}
	defer files.close()
	req := f.Request
	req.Host = host
	req.Receipts = f.receipts.fileOf(host)
	req.SkipFalseReceipts = true
	req.SkipWitnessed = f.Format == export.Raw
	if f.Evidence {
		req.Evidence = files.create(evidenceFile)
	}
	var apart io.Writer
	apartHash := sha256.New()
	req.Apart = func(e rebuild.Entry, why string) {
		if apart == nil {
			apart = io.MultiWriter(apartHash, files.create(apartFile))
		}
		e.FindWitnessed()
		apart.Write(export.AppendApart(nil, e, why)) // flush reports a failure
	}
	options := export.Options{Format: f.Format, Hash: true, Among: f.investigator.Among, Room: f.room}
	out := export.NewWriter(files.create(f.entriesFile()), options)
	closeOutput := sync.OnceValues(out.Close)
	req.Drain = func() { closeOutput() }
	report, err := f.investigator.Rebuild(ctx, req, out.Add)
	output, closeErr := closeOutput()
	err = cmp.Or(err, closeErr)
	if err != nil {
		return nil, fmt.Errorf("rebuilding %s: %w", host, err)
	}
	report.Output = output
	if apart != nil {
		report.ApartSHA256 = hex.EncodeToString(apartHash.Sum(nil))
	}
	files.create(reportFile).Write(encode(report))
	return report, files.flush()
}

// files are written together. The first failure is kept for flush to return.
//
// Thousands of hosts wait for their turn at a time. So nothing is opened before it is written to.
type files struct {
	dir     string
	created []*lateFile
}

func (s *files) create(name string) io.Writer {
	file := &lateFile{name: filepath.Join(s.dir, name)}
	s.created = append(s.created, file)
	return file
}

// flush writes what is buffered, and closes the files. Some file systems report a failure only then.
func (s *files) flush() (err error) {
	for _, f := range s.created {
		if f.open() != nil {
			err = cmp.Or(err, f.err)
			continue
		}
		err = cmp.Or(err, f.buffer.Flush(), f.file.Close())
	}
	s.created = nil
	return err
}

func (s *files) close() {
	for _, f := range s.created {
		if f.file != nil {
			f.file.Close()
		}
	}
}

// A lateFile is opened by its first write. It is for one goroutine at a time.
type lateFile struct {
	name   string
	file   durable.File
	buffer *bufio.Writer
	err    error // of the opening
}

func (f *lateFile) open() error {
	if f.file != nil || f.err != nil {
		return f.err
	}
	f.err = os.MkdirAll(filepath.Dir(f.name), 0o700)
	if f.err != nil {
		return f.err
	}
	file, err := durable.OS.Open(f.name, durable.Create)
	if err != nil {
		f.err = err
		return err
	}
	f.file = file
	f.buffer = bufio.NewWriterSize(io.NewOffsetWriter(file, 0), fileBuffer)
	return nil
}

func (f *lateFile) Write(b []byte) (int, error) {
	if err := f.open(); err != nil {
		return 0, err
	}
	return f.buffer.Write(b)
}

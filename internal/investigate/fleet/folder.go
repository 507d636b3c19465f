package fleet

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/report"
	"github.com/shardwitness/shardwitness/rebuild"
)

// What a folder holds. A host is written under partialDir and moved to hostsDir
// once it is whole and synced, so a crash leaves it either done or not begun.
const (
	SummaryPage = "summary.html"
	EarlierDir  = "earlier"
	summaryFile = "summary.json"
	orderFile   = "order.json"
	resumeFile  = "unfinished"
	hostsDir    = "hosts"
	partialDir  = "partial"
)

const sayUnlisted = "fewer than seven servers listed their hosts, so there may be more: try again when more are up"

// An Order says what to write of each host.
type Order struct {
	Request  rebuild.Request // its ranges, and the receipts of any number of hosts
	Format   string
	Evidence bool
	// WindowAsTyped is set if the window has an age, such as "1d", which gives other times at each run.
	WindowAsTyped string
}

// A folder is where a round writes its hosts.
type folder struct {
	Order
	dir          string
	investigator *rebuild.Investigator
	receipts     *joinedReceipts
	slice        Slice
	shelver      *shelver
	room         *export.Room
	kept         atomic.Int64 // hosts that an earlier round had finished
	keptBehind   atomic.Int64 // those of them that have saved more since
	begun        time.Time    // when the round began that this one is, or resumes
	purgedSince  atomic.Int64 // the same, but they were purged afterwards
}

// Rebuild writes each host into dir, and then the summary. It resumes where an
// earlier round with the same order ended, however it ended.
func (r Round) Rebuild(ctx context.Context, dir string, order Order) (*Summary, error) {
	receipts, err := readReceipts(order.Request.Receipts, r.Investigator)
	if err != nil {
		return nil, err
	}
	f := &folder{Order: order, dir: dir, investigator: r.Investigator, receipts: receipts, slice: r.Slice, room: export.NewRoom()}
	if err := durable.OS.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock, err := durable.OS.Lock(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	inFolder, err := f.prepare()
	if err != nil {
		return nil, err
	}
	f.shelver = &shelver{folder: f, disk: durable.OS}

	s, err := r.run(ctx, inFolder, receipts.hosts(), work{admit: f.checkNames, first: f.rebuildHost, again: f.rebuildAgain, settle: f.shelver.wait})
	if err != nil {
		return nil, err
	}
	receipts.accountIn(s)
	s.Since, s.Until = f.Request.Since.UTC(), f.Request.Until.UTC()
	s.doubtLeftOut(s.Since, r.Investigator)
	s.Kept = int(f.kept.Load())
	s.KeptBehind = int(f.keptBehind.Load())
	s.PurgedSince = int(f.purgedSince.Load())
	return s, f.summarize(s)
}

func (f *folder) path(names ...string) string { return filepath.Join(f.dir, filepath.Join(names...)) }

// prepare claims the folder, clears away what is unfinished, and returns the hosts in it.
func (f *folder) prepare() (hosts []string, err error) {
	if err := f.claim(); err != nil {
		return nil, err
	}
	if err := f.noteBeginning(); err != nil {
		return nil, err
	}
	for _, stale := range []string{summaryFile, SummaryPage, partialDir} {
		if err := os.RemoveAll(f.path(stale)); err != nil {
			return nil, err
		}
	}
	if err := durable.OS.MkdirAll(f.path(hostsDir)); err != nil {
		return nil, err
	}
	names, err := durable.OS.List(f.path(hostsDir))
	// No host's name begins with a dot, but the Finder leaves such files wherever it has looked.
	return slices.DeleteFunc(names, func(name string) bool { return name[0] == '.' }), err
}

// An orderRecord is all that the files in a folder depend on, as orderFile has it.
type orderRecord struct {
	Authority string    `json:"authority"`
	Life      uint32    `json:"life,omitzero"`
	From      uint64    `json:"from,omitzero"`
	To        uint64    `json:"to,omitzero"`
	Since     time.Time `json:"since,omitzero"`
	Until     time.Time `json:"until,omitzero"`
	Format    string    `json:"format"`
	Evidence  bool      `json:"evidence"`
	Receipts  string    `json:"receipts_sha256"`
	Slice     Slice     `json:"slice,omitzero"`

	WindowAsTyped  string `json:"window_as_typed,omitzero"`
	TrustsReceipts bool   `json:"trusts_receipts,omitzero"`
	FromImages     bool   `json:"from_images,omitzero"`
}

// claim sees to it that one summary never mixes the answers to different questions.
func (f *folder) claim() error {
	want := orderRecord{
		Authority: f.investigator.Authority(),
		Life:      f.Request.Life,
		From:      f.Request.From,
		To:        f.Request.To,
		Since:     f.Request.Since.UTC(),
		Until:     f.Request.Until.UTC(),
		Format:    f.Format,
		Evidence:  f.Evidence,
		Receipts:  fmt.Sprintf("%x", sha256.Sum256(f.Request.Receipts)),
		Slice:     f.slice,

		WindowAsTyped:  f.WindowAsTyped,
		TrustsReceipts: f.Request.TrustReceipts,
		FromImages:     f.investigator.ReadsImages(),
	}
	got, err := os.ReadFile(f.path(orderFile))
	if errors.Is(err, fs.ErrNotExist) {
		return f.claimUnused(encode(want))
	}
	if err != nil {
		return err
	}
	var begun orderRecord
	json.Unmarshal(got, &begun) // a damaged order equals none
	if f.WindowAsTyped != "" && f.WindowAsTyped == begun.WindowAsTyped {
		want.Since, want.Until = begun.Since, begun.Until
		f.Request.Since, f.Request.Until = begun.Since, begun.Until
	}
	want.WindowAsTyped = begun.WindowAsTyped // its dates will do as well
	if begun.Authority != "" && begun.FromImages != want.FromImages {
		return fmt.Errorf("%s would mix results from images and from running servers: choose another folder", f.dir)
	}
	if !bytes.Equal(got, encode(want)) {
		return fmt.Errorf("%s was begun with another cluster, life, range, format, evidence, receipts or slice: repeat those in its %s, or choose another folder", f.dir, orderFile)
	}
	return nil
}

// claimUnused writes the order into a folder that has none. A round deletes files with
// certain names, so it refuses a folder in which someone else has used those.
func (f *folder) claimUnused(order []byte) error {
	names, err := durable.OS.List(f.dir)
	if err != nil {
		return err
	}
	for _, ours := range []string{summaryFile, SummaryPage, resumeFile, hostsDir, partialDir} {
		if slices.Contains(names, ours) {
			return fmt.Errorf("%s holds files that a rebuild would replace: choose another folder", f.dir)
		}
	}
	return durable.WriteFile(durable.OS, f.path(orderFile), order)
}

// summarize writes the summary last, so that a crash never leaves one without its hosts.
func (f *folder) summarize(s *Summary) error {
	reports := slices.Clip(s.Reports)
	if s.Unlisted {
		reports = append(reports, standIn("(other hosts)", rebuild.Unavailable, sayUnlisted))
	}
	if !s.LeftOutUpTo.IsZero() {
		reports = append(reports, standIn("(expired hosts)", rebuild.OpenEnd, SayLeftOut(s.LeftOutUpTo)))
	}
	for _, host := range s.Unknown {
		reports = append(reports, standIn(host, rebuild.Unavailable, rebuild.ErrUnknownHost.Error()))
	}
	round := report.Round{Warnings: slices.Concat(s.ReceiptWarnings(), s.Gone.Sentences(), GrantWarnings(f.investigator.Patterns())), Excuses: s.Excuses}
	if s.KeptBehind > 0 {
		round.Warnings = append(round.Warnings, SayKeptBehind(s.KeptBehind))
	}
	if s.Slice != (Slice{}) {
		round.Slice = s.Slice.String()
	}
	var page bytes.Buffer
	if err := report.WriteHTMLOfRound(&page, round, reports...); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(f.path(partialDir)), os.RemoveAll(f.path(resumeFile))); err != nil {
		return err
	}
	if err := durable.OS.SyncDir(f.path(hostsDir)); err != nil {
		return err
	}
	if err := durable.WriteFile(durable.OS, f.path(SummaryPage), page.Bytes()); err != nil {
		return err
	}
	return durable.WriteFile(durable.OS, f.path(summaryFile), encode(s))
}

// encode is for this package's own values, which always have an encoding.
func encode(value any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false) // or a search of the reports for "<" or "&" would miss it
	encoder.Encode(value)
	return text.Bytes()
}

package search

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// What a search's folder holds. The hosts' files are not synced: a result counts only if it is whole and its
// hits have its checksum, and whatever a crash has spoiled is searched again.
const (
	orderFile    = "search.json"
	partFile     = "finished.json"
	hostsDir     = "hosts"
	resultSuffix = ".json"
	hitsSuffix   = ".hits"
	newSuffix    = ".new"
)

// EarlierDir, in a search's folder, has the hits of results that a later run has replaced by others.
const EarlierDir = "earlier"

// IsPartOf reports whether a file, which need not exist yet, belongs to the search in dir.
func IsPartOf(dir, file string) bool {
	liesIn := func(folder string) bool {
		parent, parentErr := os.Stat(filepath.Dir(file))
		own, ownErr := os.Stat(filepath.Join(dir, folder))
		return parentErr == nil && ownErr == nil && os.SameFile(parent, own)
	}
	hasOwnName := slices.Contains([]string{orderFile, partFile}, filepath.Base(file))
	return hasOwnName && liesIn(".") || liesIn(hostsDir) || liesIn(EarlierDir)
}

// An order is what all results in a folder answer.
type order struct {
	// Digest stands for the cluster and the whole question, apart from its window.
	Digest        string      `json:"question_sha256"`
	Asked         Asked       `json:"asked"`
	WindowAsTyped string      `json:"window_as_typed"`
	Slice         fleet.Slice `json:"slice,omitzero"`
	FromImages    bool        `json:"from_images,omitzero"`

	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Ends is set if the search has chosen Until. It has the running hosts' own ends, of which QuietestHost's is the earliest.
	// It is emptied once all have been searched up to Until.
	Ends         map[string]time.Time `json:"ends,omitempty"`
	QuietestHost string               `json:"quietest_host,omitzero"`
	// Rules is the edition by which the search is done.
	Rules int `json:"rules,omitzero"`
	// Pass counts from 1. A run that repeats a finished search begins the next pass, and one that
	// resumes an interrupted search goes on with its pass.
	Pass int `json:"pass,omitzero"`

	// digestByCase is the Digest that the same command had under rules that took every name in its own case.
	digestByCase string
	// key is set if nobody has asked to keep the folder. The order, which has the patterns, is not written then.
	key scratchKey
}

// currentRules counts the changes after which a search finds more hits or blind spots than before. A result of other rules proves nothing.
const currentRules = 3

// forHost returns the order with one host's own end of the window.
func (o order) forHost(host string) *order {
	if end, hasOwn := o.Ends[host]; hasOwn {
		o.Until = end
	}
	return &o
}

// commonWindow returns the time that is in every host's window.
func (o *order) commonWindow() span {
	return span{Since: o.Since, Until: o.forHost(o.QuietestHost).Until}
}

// hasChosenItsEnd reports whether Until bounds only the verdict, since nobody has asked for an end.
func (o *order) hasChosenItsEnd() bool { return o.QuietestHost != "" }

// wasAskedToEnd reports whether Until is the question's own.
func (o *order) wasAskedToEnd() bool { return !o.Until.IsZero() && !o.hasChosenItsEnd() }

// Asked is a question as a report shows it.
type Asked struct {
	Patterns       []string       `json:"patterns"` // the first ones
	PatternCount   int            `json:"pattern_count"`
	AreExpressions bool           `json:"expressions,omitzero"`
	IgnoreCase     bool           `json:"ignore_case,omitzero"`
	WholeWords     bool           `json:"whole_words,omitzero"`
	Networks       []netip.Prefix `json:"networks,omitempty"`
	And            [][]string     `json:"and,omitempty"` // the first spellings of each
	Not            []string       `json:"not,omitempty"` // the first ones
	Hosts          []string       `json:"hosts,omitempty"`
	Sources        []string       `json:"sources,omitempty"`
	Indexer        string         `json:"indexer,omitzero"`
}

// IsForAll reports whether every entry is a hit.
func (a Asked) IsForAll() bool { return a.PatternCount+len(a.Networks)+len(a.And)+len(a.Not) == 0 }

func firstPatterns(patterns []string) []string {
	return append([]string{}, patterns[:min(len(patterns), patternsReported)]...)
}

// digest stands for q, apart from its window, as it is put to one authority's cluster with its inventory.
func (q *Question) digest(authority string, inventory []string, fromImages bool) string {
	digest := sha256.New()
	fmt.Fprintf(digest, "%s match.Options{Patterns:%#v, AreExpressions:%t, IgnoreCase:%t, WholeWords:%t}", authority, q.Patterns, q.AreExpressions, q.IgnoreCase, q.WholeWords)
	fmt.Fprintf(digest, " %d %q %q %q", q.Context, q.Hosts, q.Sources, inventory)
	if slices.ContainsFunc(slices.Concat(q.Patterns, slices.Concat(q.And...)), q.FoldsName) {
		fmt.Fprint(digest, " with names in any case")
	}
	if !q.Conditions.IsEmpty() {
		fmt.Fprintf(digest, " in %q and %q not %q", q.Networks, q.And, q.Not)
	}
	if fromImages {
		fmt.Fprint(digest, " from images")
	}
	if q.Index != nil {
		fmt.Fprintf(digest, " by the index of %q", q.Index.Indexer)
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

func (s *Search) newOrder(round fleet.Round) order {
	q := s.question
	var and [][]string
	for _, spellings := range q.And {
		and = append(and, firstPatterns(spellings))
	}
	var indexer string
	if q.Index != nil {
		indexer = q.Index.Indexer
	}
	byCase := q
	byCase.NamesInAnyCase = false
	return order{
		digestByCase:  byCase.digest(round.Investigator.Authority(), q.Inventory, round.Investigator.ReadsImages()),
		Digest:        q.digest(round.Investigator.Authority(), q.Inventory, round.Investigator.ReadsImages()),
		FromImages:    round.Investigator.ReadsImages(),
		WindowAsTyped: q.WindowAsTyped,
		Slice:         round.Slice,
		Since:         q.Since.UTC(),
		Until:         q.Until.UTC().Truncate(time.Microsecond),
		Asked: Asked{
			Patterns:       firstPatterns(q.Patterns),
			PatternCount:   len(q.Patterns),
			AreExpressions: q.AreExpressions,
			IgnoreCase:     q.IgnoreCase,
			WholeWords:     q.WholeWords,
			Networks:       q.Networks,
			And:            and,
			Not:            firstPatterns(q.Not),
			Hosts:          q.Hosts,
			Sources:        q.Sources,
			Indexer:        indexer,
		},
	}
}

// A part is a finished search of one slice.
type part struct {
	Order     order         `json:"order"`
	Hosts     []*hostResult `json:"hosts"`
	Unlisted  bool          `json:"hosts_may_be_missing,omitzero"`
	Grant     []string      `json:"grant"`
	GivenUpOn []int         `json:"servers_given_up_on,omitempty"`
	Kept      int           `json:"hosts_kept_from_before,omitzero"`
	SetAside  int           `json:"files_of_earlier_hits,omitzero"`

	// These are as in a Report.
	LeftOutUpTo   time.Time `json:"lives_left_out_up_to,omitzero"`
	UnusableFiles int       `json:"unusable_files,omitzero"`
	OutdatedFiles int       `json:"outdated_files,omitzero"`

	// Cluster is its ID. Question is the order's digest without the cluster and its inventory, and so the same in all clusters of a fleet.
	Cluster  string `json:"cluster,omitzero"`
	Question string `json:"question_in_any_cluster,omitzero"`

	dir string // from which it was read
}

// A folder is where one search keeps its results.
type folder struct {
	dir   string
	order order
	lock  io.Closer
}

// openFolder takes up the search that is in dir, if that is the wanted one. Otherwise dir must be empty, and settle completes the order.
func openFolder(dir string, wanted order, settle func(*order) error) (*folder, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := durable.OS.Lock(dir)
	if err != nil {
		return nil, err
	}
	f := &folder{dir: dir, lock: lock}
	err = readJSON(filepath.Join(dir, orderFile), &f.order)
	if err == nil && f.order.Rules < currentRules && f.order.Digest == wanted.digestByCase {
		f.order.Digest = wanted.Digest // all its hosts are searched again
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = f.begin(wanted, settle)
	case err == nil && (f.order.Digest != wanted.Digest || f.order.WindowAsTyped != wanted.WindowAsTyped || f.order.Slice != wanted.Slice):
		err = fmt.Errorf("%s holds another search: repeat that one's command to go on with it, or give another folder", dir)
	case err == nil:
		err = f.resume(settle)
	}
	if err == nil {
		err = cmp.Or(os.RemoveAll(filepath.Join(dir, partFile)), os.MkdirAll(filepath.Join(dir, hostsDir), 0o700))
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *folder) begin(wanted order, settle func(*order) error) error {
	if _, err := os.Lstat(filepath.Join(f.dir, hostsDir)); err == nil {
		return fmt.Errorf("%s holds the results of something else: give another folder", f.dir)
	}
	return f.beginPass(wanted, settle)
}

// resume goes on with an interrupted pass, or else begins the next.
func (f *folder) resume(settle func(*order) error) error {
	isFinished, err := durable.Exists(durable.OS, filepath.Join(f.dir, partFile))
	isInterrupted := !isFinished && f.order.Rules == currentRules
	if err != nil || isInterrupted {
		return err
	}
	next := f.order
	if next.hasChosenItsEnd() { // the new pass reads up to now, and its verdict must reach as far
		next.Until, next.Ends, next.QuietestHost = time.Time{}, nil, ""
	}
	return f.beginPass(next, settle)
}

func (f *folder) beginPass(wanted order, settle func(*order) error) error {
	if err := settle(&wanted); err != nil {
		return err
	}
	wanted.Pass++
	wanted.Rules = currentRules
	f.order = wanted
	if f.isTemporary() {
		return nil
	}
	// All else can be found again, but this says what it is about.
	return writeJSONDurably(filepath.Join(f.dir, orderFile), wanted)
}

func (f *folder) isTemporary() bool { return f.order.key.isSet() }

func (f *folder) close() { f.lock.Close() }

// hostPath goes by a hash. A host's name can be too long for a file's, be reserved on Windows, or differ from another only in case.
func hostPath(dir, host, suffix string) string {
	sum := sha256.Sum256([]byte(host))
	return filepath.Join(dir, hostsDir, fmt.Sprintf("%x%s", sum[:16], suffix))
}

// withEarlierHosts adds to some hosts those that have a result in the folder.
func (f *folder) withEarlierHosts(hosts []string) ([]string, error) {
	files, err := os.ReadDir(filepath.Join(f.dir, hostsDir))
	for _, file := range files {
		var result struct{ Host string }
		path := filepath.Join(f.dir, hostsDir, file.Name())
		if strings.HasSuffix(path, resultSuffix) && readJSON(path, &result) == nil && path == hostPath(f.dir, result.Host, resultSuffix) {
			hosts = append(hosts, result.Host)
		}
	}
	return hosts, err
}

// load returns nil unless the folder has a whole result of the host.
func (f *folder) load(host string) *hostResult {
	result := &hostResult{hitsKey: f.order.key}
	if readJSON(hostPath(f.dir, host, resultSuffix), result) != nil || result.Host != host || result.findHits(f.dir) != nil {
		return nil
	}
	return result
}

// findHits checks that a folder has the hits that a result speaks of.
func (h *hostResult) findHits(dir string) error {
	if err := trust.CheckName(h.Host); err != nil || h.Hits == 0 {
		return err
	}
	h.hitsPath = hostPath(dir, h.Host, hitsSuffix)
	sum, err := sumOf(h.hitsPath, h.hitsKey)
	if err == nil && sum != h.HitsSum {
		return fmt.Errorf("%s is damaged: run that search again", h.hitsPath)
	}
	return err
}

func (f *folder) newHitsFile(host string) *hitsFile {
	return &hitsFile{path: hostPath(f.dir, host, hitsSuffix+newSuffix), key: f.order.key}
}

// keep puts a result and its hits in the place of an earlier one, which may be nil.
func (f *folder) keep(ctx context.Context, result *hostResult, hits *hitsFile, earlier *hostResult) error {
	exists, err := hits.finish()
	if err != nil {
		return err
	}
	if err := f.setAside(ctx, earlier, hits); err != nil {
		return err
	}
	result.Pass, result.Rules = f.order.Pass, f.order.Rules
	result.HitsSum = hits.sum
	result.hitsKey = hits.key
	result.hitsPath = hostPath(f.dir, result.Host, hitsSuffix)
	if exists {
		err = os.Rename(hits.path, result.hitsPath)
	} else if earlier != nil {
		err = os.RemoveAll(result.hitsPath)
	}
	if err != nil {
		return err
	}
	return writeJSON(hostPath(f.dir, result.Host, resultSuffix), result)
}

func (f *folder) finish(p *part) (err error) {
	slices.SortFunc(p.Hosts, byName)
	if f.isTemporary() {
		return nil
	}
	if p.SetAside, err = f.countSetAside(); err != nil {
		return err
	}
	// Without this file, a repeat would take the pass for an interrupted one.
	return writeJSONDurably(filepath.Join(f.dir, partFile), p)
}

func byName(a, b *hostResult) int { return cmp.Compare(a.Host, b.Host) }

// readPart reads a folder in which a search has finished.
func readPart(dir string) (*part, error) {
	p := &part{dir: dir}
	err := readJSON(filepath.Join(dir, partFile), p)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no search has finished in %s: run its command again, or leave the folder out", dir)
	}
	if err != nil {
		return nil, err
	}
	for _, host := range p.Hosts {
		if host == nil {
			return nil, fmt.Errorf("%s is damaged: run that search again", dir)
		}
		if err := host.findHits(dir); err != nil {
			return nil, err
		}
		if p.Order.Rules != currentRules {
			host.addDoubt(rebuild.OpenEnd, sayEarlierRelease, &p.Order)
		}
	}
	return p, nil
}

func readJSON(path string, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	file, err := durable.OpenPrivate(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	return cmp.Or(err, file.Close())
}

func writeJSONDurably(path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(durable.OS, path, encoded)
}

package journald

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// A folder's name does not say whose files it has: MACHINE.bak may be a namespace, or a copy
// of MACHINE. So a file belongs to a series by its header, and a series to a namespace by its records.

func (n seriesName) machine() string {
	machine, _, _ := strings.Cut(n.journald, ".")
	return machine
}

func (n seriesName) namespace() string {
	_, namespace, _ := strings.Cut(n.journald, ".")
	return namespace
}

// identity leaves out the namespace. A numbering is random, so no two namespaces share one.
func (n seriesName) identity() seriesName {
	n.journald = n.machine()
	return n
}

// find returns nil if there is no such series in any namespace.
func (r *Reader) find(name seriesName) *series { return r.byIdentity[name.identity()] }

// sortFiles gives each series its files, and returns those in which anything has changed.
func (r *Reader) sortFiles() (changed []*series) {
	hasChanged := func(f *file) bool { return f.hasChanged }
	all := slices.Collect(maps.Values(r.shelf.files))
	if !r.hasClosed && !slices.ContainsFunc(all, hasChanged) {
		return nil
	}
	filesOf := r.groupBySeries(all)
	for _, s := range r.series {
		files := s.oldestFirst(filesOf[s])
		if !slices.Equal(files, s.files) || slices.ContainsFunc(files, hasChanged) {
			s.files = files
			changed = append(changed, s)
		}
	}
	for _, f := range all {
		f.hasChanged = false
	}
	r.hasClosed = false
	return changed
}

// groupBySeries leaves out the files without records, and adds the series that are new.
func (r *Reader) groupBySeries(all []*file) map[*series][]*file {
	// A backup may be only half made. So a new series is named after an original, whose folder has the shorter name.
	folderLength := func(f *file) int { return strings.LastIndexByte(f.path, '/') }
	slices.SortFunc(all, func(a, b *file) int { return cmp.Compare(folderLength(a), folderLength(b)) })
	var added []*series
	withLate := map[*series][]*file{}
	for _, f := range all {
		if f.records == 0 {
			continue
		}
		name := r.shelf.nameOf(f)
		s := r.find(name)
		if s == nil {
			s = r.addSeries(r.withNamespace(name, f))
			added = append(added, s)
		}
		withLate[s] = append(withLate[s], f)
	}
	for _, s := range added {
		s.files = s.oldestFirst(slices.Clone(withLate[s]))
		r.convert(s)
	}
	filesOf := map[*series][]*file{}
	for s, files := range withLate {
		highest := slices.MaxFunc(files, func(a, b *file) int { return cmp.Compare(a.firstNumber, b.firstNumber) })
		for _, f := range files {
			r.addSeriesIfLate(s, f, highest, files)
		}
		for _, f := range files {
			its := cmp.Or(r.find(s.forLate(f)), s)
			filesOf[its] = append(filesOf[its], f)
		}
	}
	for _, s := range slices.Clone(r.series) {
		if files := filesOf[s]; len(files) > 0 && s.seriesName != s.forFork(files[0]) {
			r.splitOffForks(s, filesOf)
			r.noteGoneOriginal(s, filesOf[s])
		}
	}
	return filesOf
}

// withNamespace adds the one that the folder of f suggests, unless the first record names another or none.
func (r *Reader) withNamespace(name seriesName, f *file) seriesName {
	namespace := f.folderSuffix()
	if name.isUpload() || namespace == "" {
		return name
	}
	first, isSound := f.record(0)
	seal.Erasing(func() {
		defer r.fields.wipe()
		if isSound && r.fields.load(first) == nil {
			namespace = string(r.fields.first("_NAMESPACE"))
		}
	})
	if namespace != "" && len(namespace) <= longestNamespace && !strings.Contains(namespace, "/") {
		name.journald += "." + namespace
	}
	return name
}

// resume gives a series the position that the spool has.
//
// Earlier releases read a copied folder as a namespace, and so may have left several positions
// of one series. The furthest counts. The original's key sorts first, and is the one that stays.
func (r *Reader) resume(name seriesName, p position) {
	s := r.find(name)
	if s == nil {
		s = r.addSeries(name)
		s.position, s.isSaved = p, true
		return
	}
	r.spareKeys = append(r.spareKeys, name.key())
	if cmp.Or(cmp.Compare(p.last().date, s.last().date), cmp.Compare(p.last().number, s.last().number)) > 0 {
		s.position, s.isSaved = p, false
		s.endsInBackup = true // that release has judged the original by itself
	}
}

// isBackup reports whether f lies in another folder than the one that its journald writes to.
func (s *series) isBackup(f *file) bool {
	suffix := f.folderSuffix()
	return suffix != "" && suffix != s.namespace()
}

// oldestFirst orders the files of s. Of several copies of one file it keeps that which has the most to tell.
func (s *series) oldestFirst(files []*file) []*file {
	slices.SortFunc(files, func(a, b *file) int {
		byAge := cmp.Or(cmp.Compare(a.firstNumber, b.firstNumber), cmp.Compare(a.firstDate, b.firstDate), slices.Compare(a.id[:], b.id[:]))
		if byAge != 0 {
			return byAge
		}
		return cmp.Or(
			trueFirst(a.lacking == 0 || !s.isBackup(a), b.lacking == 0 || !s.isBackup(b)),
			cmp.Compare(b.lastDate, a.lastDate),
			cmp.Compare(b.records, a.records),
			cmp.Compare(a.lacking, b.lacking),
			trueFirst(a.isFinished(), b.isFinished()),
			trueFirst(!s.isBackup(a), !s.isBackup(b)),
			strings.Compare(a.path, b.path))
	})
	return slices.CompactFunc(files, func(a, b *file) bool { return a.id == b.id })
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

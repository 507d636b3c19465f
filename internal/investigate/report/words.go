package report

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/shardwitness/shardwitness/rebuild"
)

var worstFirst = []rebuild.Verdict{rebuild.Damaged, rebuild.Incomplete, rebuild.Open, rebuild.Absent, rebuild.Retired, rebuild.Intact}

type verdictWords struct{ Headline, Meaning string }

var verdictWording = map[rebuild.Verdict]verdictWords{
	rebuild.Intact: {"The record is intact.",
		"Everything that was asked for is proven, from its beginning to its end. Nothing in it was changed, added or, short of expiry, removed after it was sealed."},
	rebuild.Open: {"The record is sound, but has an open end.",
		"Every entry that was returned is proven. In at least one place nothing shows that no more were written: the host is still running, or it crashed, or its record was cut short there. A window is also open if the host was not recording at its end, or if the host's clock may have put entries outside it."},
	rebuild.Retired: {"The record ends where the host was retired.",
		"Everything is proven up to a clean stop, and the host was retired before the end of this period. Nothing was recorded after that stop. Only an inventory that is kept elsewhere shows whether the host was meant to go."},
	rebuild.Absent: {"There is no record: the host did not exist in this period.",
		"It had been retired before, or began to record only afterwards. That says nothing of what happened on any machine. Only an inventory that is kept elsewhere shows whether the host ought to have existed."},
	rebuild.Incomplete: {"The record could not be fully checked.",
		"Too few servers answered, or supplied what was asked for. Every entry that was returned is proven, but there may be more. This neither shows damage nor rules it out: read the findings, and rebuild again."},
	rebuild.Damaged: {"The record is damaged.",
		"Entries were removed, changed or added after they were sealed, at the positions listed below. None of those was returned as valid. Every entry that was returned is proven."},
}

type kindWords struct {
	Name string
	Look look
}

var kindWording = map[rebuild.Kind]kindWords{
	rebuild.Gap:           {"Gap", missing},
	rebuild.Altered:       {"Altered", missing},
	rebuild.Inserted:      {"Inserted", inserted},
	rebuild.Truncated:     {"Truncated", missing},
	rebuild.Fork:          {"Fork", missing},
	rebuild.Disputed:      {"Disputed", inserted},
	rebuild.Purged:        {"Purged", missing},
	rebuild.Unavailable:   {"Unavailable", waiting},
	rebuild.OpenEnd:       {"Open end", open},
	rebuild.RejectedShare: {"Rejected share", note},
	rebuild.WeaklyStored:  {"Weakly stored", note},
	rebuild.Refused:       {"Refused", note},
	rebuild.Source:        {"Source", troubled},
	rebuild.Stopped:       {"Stopped", stopped},
	rebuild.Expired:       {"Expired", expired},
	rebuild.Clock:         {"Clock", note},
	rebuild.HostAbsent:    {"Absent", note},
	rebuild.HostRetired:   {"Retired", note},
	rebuild.NewLife:       {"New life", note},
}

func wordsFor(k rebuild.Kind) kindWords {
	if words, ok := kindWording[k]; ok {
		return words
	}
	return kindWords{Name: printable(string(k)), Look: note}
}

// summary counts a report's findings by kind, the weightiest first.
func summary(r *rebuild.Report) string {
	counts := countKinds(r)
	var parts []string
	for _, v := range worstFirst {
		for _, k := range slices.Sorted(maps.Keys(counts)) {
			if k.Verdict() != v {
				continue
			}
			parts = append(parts, summaryOfKind(r, k, counts[k]))
		}
	}
	return strings.Join(parts, ", ")
}

// summaryOfKind gives a number of findings, or the position of a single open end.
func summaryOfKind(r *rebuild.Report, kind rebuild.Kind, count uint64) string {
	name := strings.ToLower(wordsFor(kind).Name)
	if count > 1 {
		return name + " ×" + number(count)
	}
	i := slices.IndexFunc(r.Findings, func(f rebuild.Finding) bool { return f.Kind == kind })
	if kind == rebuild.OpenEnd && i >= 0 {
		return name + " " + position(r.Findings[i])
	}
	return name
}

func position(f rebuild.Finding) string {
	switch {
	case f.Life == 0:
		return "whole host"
	case f.First == 0:
		return "whole life"
	case f.LastMissing() >= f.First:
		return span(f.First, f.LastMissing())
	case f.Kind == rebuild.Unavailable || f.Kind == rebuild.Purged:
		return "from " + number(f.First)
	}
	return "at " + number(f.First)
}

// explain makes a sentence of a finding's detail.
func explain(f rebuild.Finding) string {
	text := capitalized(printable(f.Detail))
	switch {
	case f.Cause == rebuild.Paused:
		text += fmt.Sprintf(". No recording for %s or more, between %s and %s by the servers' clocks", counted(f.Count, "second", "seconds"), stamp(f.Since), stamp(f.Until))
	case f.Kind == rebuild.Source && !f.Since.IsZero():
		text += fmt.Sprintf(" (%s, for %s, from %s to %s)", printable(f.Source), f.Length(), stamp(f.Since), stamp(f.Until))
	case !f.Since.IsZero():
		text += ". " + period(f)
	case f.Kind == rebuild.Refused:
		text += " (" + counted(f.Count, "entry", "entries") + ")"
	case f.Trouble == rebuild.SourceUnreadable && f.Count > 0:
		text += " (" + printable(f.Source) + ", for " + counted(f.Count, "second", "seconds") + ")"
	case f.Kind == rebuild.Source && f.Count > 0:
		text += " (" + printable(f.Source) + ", " + counted(f.Count, "entry", "entries") + ")"
	case f.Kind == rebuild.Source && f.Source != "":
		text += " (" + printable(f.Source) + ")"
	case f.Kind == rebuild.RejectedShare && f.Count > 0:
		text += " (" + counted(f.Count, "share", "shares") + ")"
	}
	return text + "."
}

// period gives both ends of a time in which the host was not recording.
func period(f rebuild.Finding) string {
	text := fmt.Sprintf("No recording for %s, from %s to %s by the host's clock", f.Length(), stamp(f.Since), stamp(f.Until))
	if !f.SinceWitnessed.IsZero() {
		text += ". The servers saw the last epoch before it begin at " + stamp(f.SinceWitnessed)
	}
	if !f.UntilWitnessed.IsZero() {
		text += ". They saw recording resume at " + stamp(f.UntilWitnessed)
	}
	return text
}

func capitalized(text string) string {
	first, size := utf8.DecodeRuneInString(text)
	if size == 0 {
		return text
	}
	return string(unicode.ToUpper(first)) + text[size:]
}

func span(first, last uint64) string {
	if first == last {
		return number(first)
	}
	return number(first) + " – " + number(last)
}

func scope(r *rebuild.Report) string {
	var parts []string
	if r.Life != 0 {
		parts = append(parts, "of life "+number(uint64(r.Life)))
	}
	if r.From != 0 {
		parts = append(parts, "from number "+number(r.From))
	}
	if r.To != 0 {
		parts = append(parts, "up to number "+number(r.To))
	}
	if !r.Since.IsZero() {
		parts = append(parts, "since "+stamp(r.Since))
	}
	if !r.Until.IsZero() {
		parts = append(parts, "until "+stamp(r.Until))
	}
	if parts == nil {
		return "All entries"
	}
	return "The verdict covers only the entries " + strings.Join(parts, ", ")
}

func source(r *rebuild.Report) string {
	if r.Offline {
		return "An evidence bundle, checked offline"
	}
	return "The servers"
}

// printable replaces what could hide or reorder text: controls, marks of
// direction, and bytes that are not UTF-8. Markup is escaped by the template.
func printable(s string) string {
	return strings.Map(func(c rune) rune {
		if !unicode.IsPrint(c) {
			return unicode.ReplacementChar
		}
		return c
	}, s)
}

func number(n uint64) string {
	s := strconv.FormatUint(n, 10)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}

func counted(n uint64, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return number(n) + " " + many
}

func stamp(t time.Time) string {
	if t.IsZero() {
		return "–"
	}
	return t.UTC().Format("2006-01-02 15:04:05")
}

// offset says how far a claimed time is from the witnessed one.
func offset(claimed, witnessed time.Time) string {
	if witnessed.IsZero() {
		return ""
	}
	// Not Sub, which gives up at 292 years: a thief can claim any time.
	seconds := (float64(claimed.UnixMicro()) - float64(witnessed.UnixMicro())) / 1e6
	for _, unit := range []struct {
		name    string
		seconds float64
	}{{"days", 86400}, {"h", 3600}, {"min", 60}} {
		if max(seconds, -seconds) >= 2*unit.seconds {
			return fmt.Sprintf("%+.1f %s", seconds/unit.seconds, unit.name)
		}
	}
	if max(seconds, -seconds) < 0.05 {
		return "0.0 s"
	}
	return fmt.Sprintf("%+.1f s", seconds)
}

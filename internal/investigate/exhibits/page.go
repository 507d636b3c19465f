package exhibits

import (
	_ "embed" // the template
	"fmt"
	"io"
	"iter"
	"slices"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/shardwitness/shardwitness/internal/investigate/report"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/rebuild"
)

//go:embed page.html
var pageSource string

var pageTemplate = report.NewTemplate(pageSource)

// epochLength is the longest that an epoch with entries lasts.
const epochLength = time.Minute

// A page is for a lawyer. It has every chosen line in full, and none of the extra ones.
type page struct {
	*Report
	Lines []line // by their times
}

// WritePage writes one web page, which has no scripts and loads nothing.
func WritePage(to io.Writer, x *rebuild.Exhibit, r *Report) error {
	p := &page{Report: r}
	for i := range x.Entries {
		if x.Entries[i].IsChosen {
			p.Lines = append(p.Lines, line{ExhibitEntry: &x.Entries[i]})
		}
	}
	slices.SortStableFunc(p.Lines, func(a, b line) int { return a.Time.Compare(b.Time) })
	for i := range p.Lines {
		p.Lines[i].Number = i + 1
	}
	return pageTemplate.Execute(to, p)
}

// HostCount is for the template, as are all the methods below.
func (p *page) HostCount() uint64 { return uint64(len(p.Hosts)) }

// Unconfirmed counts the lines whose times the servers do not bear out.
func (p *page) Unconfirmed() (count uint64) {
	for _, l := range p.Lines {
		if !l.TimesAgree() {
			count++
		}
	}
	return count
}

type line struct {
	*rebuild.ExhibitEntry
	Number int // by which a reader can cite it
}

// Place returns HOST/LIFE:SEQ.
func (l line) Place() string { return rebuild.PlaceOf(&l.Entry).String() }

// Latest returns ExistedBy, rounded up to the second that the page shows.
func (l line) Latest() time.Time { return l.ExistedBy.Add(time.Second - 1).Truncate(time.Second) }

// TimesAgree reports whether the host's time lies in the epoch that the servers saw begin.
func (l line) TimesAgree() bool {
	after := l.Time.Sub(l.Witnessed)
	isDated := !l.Witnessed.IsZero() && !l.DateIsInDoubt
	return isDated && -exhibit.ClockError <= after && after <= epochLength+exhibit.ClockError
}

// A piece of an entry is text that stands for itself, and then the code of something that cannot be printed.
// The page draws a box around the code, so that no entry can imitate another.
type piece struct{ Text, Code string }

// Pieces yields all of the entry.
func (l line) Pieces() iter.Seq[piece] {
	return func(yield func(piece) bool) {
		start := 0
		for at := 0; at < len(l.Data); {
			code, size := codeOfFirst(l.Data[at:])
			if code != "" {
				if !yield(piece{Text: string(l.Data[start:at]), Code: code}) {
					return
				}
				start = at + size
			}
			at += size
		}
		yield(piece{Text: string(l.Data[start:])})
	}
}

// codeOfFirst returns the size of the first character, and its code unless it can be seen.
func codeOfFirst(text []byte) (code string, size int) {
	c, size := utf8.DecodeRune(text)
	switch {
	case c == utf8.RuneError && size == 1:
		return fmt.Sprintf("byte %02X", text[0]), size
	case !unicode.IsPrint(c) || unicode.In(c, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector):
		return fmt.Sprintf("%U", c), size
	}
	return "", size
}

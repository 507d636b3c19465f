// Package lists reads indicators and host names as people save them, or paste them from a report.
//
// A pattern that is not what its user meant finds nothing, and the search then passes for a proof of absence.
// So each line is read as it was meant, or is refused by its number. Where two readings are possible and
// both are narrow, both are searched for: that can cause a needless hit, and never a miss.
package lists

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Reading says how patterns are meant.
type Reading int

// The readings.
const (
	AsIndicators  Reading = iota // text, in each of its spellings
	AsTheyStand                  // these very bytes
	AsExpressions                // regular ones
)

const largestFile = 2 * match.MaxFixed

var errTooLarge = errors.New("the list is too large: divide it")

// Patterns returns all that a search must look for, for the lines of a file.
func Patterns(file io.Reader, reading Reading) (patterns []string, err error) {
	size := 0
	err = eachLine(file, func(line string) error {
		spellings, err := patternsOfLine(line, reading)
		for _, spelling := range spellings {
			size += len(spelling)
		}
		if size > match.MaxFixed { // a network stands for many
			return errTooLarge
		}
		patterns = append(patterns, spellings...)
		return err
	})
	if err == nil && len(patterns) == 0 {
		return nil, errors.New("the file has no pattern")
	}
	return patterns, err
}

func patternsOfLine(line string, reading Reading) ([]string, error) {
	isComment := strings.HasPrefix(line, "#") // or it is a pattern, so it is searched for
	switch {
	case reading == AsIndicators && ruler.MatchString(line):
		return nil, nil
	case reading == AsTheyStand || reading == AsIndicators && isComment:
		return []string{line}, nil
	case !utf8.ValidString(line):
		return nil, errNotUTF8
	case reading == AsExpressions:
		return Spellings(line, reading)
	}
	return patternsOfRow(line)
}

// ruler fits the lines that only frame a heading, and that many entries would match, such as "#" and "# ---- #".
var ruler = regexp.MustCompile(`^#[#=*_\s-]*$`)

// patternsOfRow takes a line that is meant as an indicator.
func patternsOfRow(line string) ([]string, error) {
	cell, err := onlyCell(line)
	if err != nil {
		return nil, fmt.Errorf("%w, %s", err, sayOrAsItStands)
	}
	if cell == "" {
		return nil, nil
	}
	cell = withoutMarkup(cell)
	if err := checkIsOneIndicator(cell); err != nil {
		return nil, fmt.Errorf("%w, %s", err, sayOrAsItStands)
	}
	cell = bareIndicator(cell)
	spellings, err := Spellings(cell, AsIndicators)
	// A bullet may also belong to the pattern, so both readings count.
	if item := withoutBullet(cell); item != cell && err == nil {
		ofItem, err := patternsOfRow(item)
		return append(spellings, ofItem...), err
	}
	if logged := asLogged(cell); !slices.Contains(spellings, logged) {
		spellings = append(spellings, logged)
	}
	if !strings.Contains(line, cell) { // a log may have it as it stands
		spellings = append(spellings, line)
	}
	return spellings, err
}

// Hosts returns the names in an inventory. A comment begins with #.
func Hosts(file io.Reader) (hosts []string, err error) {
	err = eachLine(file, func(line string) error {
		line, _, _ = strings.Cut(line, "#")
		if !utf8.ValidString(line) {
			return errNotUTF8
		}
		host, err := onlyCell(plainly(line))
		if err != nil || host == "" {
			return err
		}
		hosts = append(hosts, host)
		return trust.CheckName(host)
	})
	// A program that has failed after its heading must not pass for a fleet in which no host is expected.
	if err == nil && len(hosts) == 0 {
		return nil, errors.New("the file has only comments, and names no host")
	}
	return hosts, err
}

var errNotUTF8 = errors.New("it is not UTF-8: save the file as UTF-8 text")

// eachLine passes on the lines that are not blank, without the spaces around them. It takes a byte order mark, UTF-16 after
// one, and the line ends of any system.
func eachLine(file io.Reader, each func(line string) error) error {
	decoded := transform.NewReader(file, unicode.BOMOverride(encoding.Nop.NewDecoder()))
	text, err := io.ReadAll(io.LimitReader(decoded, largestFile+1))
	switch {
	case err != nil:
		return err
	case len(text) > largestFile:
		return errTooLarge
	case bytes.IndexByte(text, 0) >= 0:
		return errors.New("the file has zero bytes: save it as UTF-8 text")
	case len(bytes.TrimSpace(text)) == 0:
		return errors.New("the file has no lines")
	}
	number := 0
	for line := range strings.Lines(toNewlines.Replace(string(text))) {
		number++
		// Files that were joined have a byte order mark in the middle.
		line = strings.TrimSpace(strings.TrimPrefix(line, "\uFEFF"))
		if line == "" {
			continue
		}
		if err := each(line); err != nil {
			return fmt.Errorf("line %d, %.100q: %w", number, line, err)
		}
	}
	return nil
}

var toNewlines = strings.NewReplacer("\r\n", "\n", "\r", "\n")

var (
	quotedCell = regexp.MustCompile(`^"(?:[^"]|"")*"$`)
	// A spreadsheet puts no space after its separator, as a sentence does after its comma.
	betweenCells = regexp.MustCompile(`\t|[,;|][^ ]|" *[,;] *"|^\| `)
)

// onlyCell returns the text of a row that has one, without its quotes and the empty cells around it.
func onlyCell(row string) (string, error) {
	row = strings.Trim(row, ",;\t ")
	for strings.HasSuffix(row, `,""`) || strings.HasSuffix(row, `;""`) {
		row = strings.TrimRight(strings.TrimSuffix(row, `""`), ",;")
	}
	if strings.HasPrefix(row, `"`) && quotedCell.MatchString(row) {
		return strings.TrimSpace(strings.ReplaceAll(row[1:len(row)-1], `""`, `"`)), nil
	}
	if strings.ContainsAny(row, ",;|\t") && betweenCells.MatchString(row) {
		return "", errors.New("it seems to have several columns: keep only one")
	}
	if strings.Count(row, `"`) == 1 { // a cell may have several lines
		row = strings.Trim(row, `"`)
	}
	for _, quotes := range [][2]string{{"'", "'"}, {"`", "`"}, {"“", "”"}, {"‘", "’"}, {"„", "“"}, {"«", "»"}} {
		opened, isOpened := strings.CutPrefix(row, quotes[0])
		inside, isClosed := strings.CutSuffix(opened, quotes[1])
		if isOpened && isClosed && strings.TrimSpace(inside) != "" {
			return strings.TrimSpace(inside), nil
		}
	}
	return row, nil
}

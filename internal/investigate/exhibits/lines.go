// Package exhibits reads the lists of lines that an investigator wants to exhibit, and writes an exhibit's report and page.
package exhibits

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"unicode"

	"golang.org/x/text/encoding"
	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// longestLine is that of the largest entry, escaped and in base64.
const longestLine = 8 * chain.MaxEntry

// A Choice is the lines that are to be exhibited. The zero value has none.
type Choice struct {
	Places []rebuild.Place
	texts  map[rebuild.Place]listedText
}

// A listedText is what a list says that a line is.
type listedText struct {
	isJSON bool
	digest [sha256.Size]byte
}

var (
	placePattern = regexp.MustCompile(`^([^/]+)/([0-9]+):([0-9]+)$`)
	// A line of text is a place. As search writes it, a time comes before that, and marks, a source and the entry after it.
	textLinePattern = regexp.MustCompile(`^(?:[0-9T:.-]+Z\s+)?(\S+)`)
)

// Add takes HOST/LIFE:SEQ.
func (c *Choice) Add(text string) error {
	parts := placePattern.FindStringSubmatch(text)
	if parts == nil {
		return fmt.Errorf("%.100q does not name a line: write HOST/LIFE:SEQ as search does, such as web-1/1:2445", text)
	}
	if err := trust.CheckName(parts[1]); err != nil {
		return err
	}
	life, lifeErr := strconv.ParseUint(parts[2], 10, 32)
	seq, seqErr := strconv.ParseUint(parts[3], 10, 63)
	if lifeErr != nil || seqErr != nil || life == 0 || seq == 0 {
		return fmt.Errorf("%.100q has a number that no line can have: lives and sequence numbers start at 1", text)
	}
	if len(c.Places) == exhibit.MaxEntries {
		return fmt.Errorf("an exhibit has at most %d lines", exhibit.MaxEntries)
	}
	c.Places = append(c.Places, rebuild.Place{Host: parts[1], Life: uint32(life), Seq: seq})
	return nil
}

// AddList takes every line of a file that search or rebuild has written, as JSON or as text.
// A byte order mark may say that it is UTF-16, which is how PowerShell saves a program's output.
func (c *Choice) AddList(file io.Reader) error {
	lines := bufio.NewScanner(transform.NewReader(file, encodings.BOMOverride(encoding.Nop.NewDecoder())))
	lines.Buffer(nil, longestLine)
	for number := 1; lines.Scan(); number++ {
		var err error
		switch line := bytes.TrimSpace(lines.Bytes()); {
		case len(line) == 0 || line[0] == '#':
		case line[0] == '{':
			err = c.addObject(line)
		default:
			err = c.addText(line)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return lines.Err()
}

func (c *Choice) addText(line []byte) error {
	found := textLinePattern.FindSubmatch(line)
	rest := line[len(found[0]):]
	if err := c.Add(string(found[1])); err != nil || len(rest) == 0 {
		return err
	}
	_, sourceAndEntry, isOfSearch := bytes.Cut(rest, []byte("  ["))
	if !isOfSearch {
		return errors.New("it is neither one HOST/LIFE:SEQ, nor a whole line of search's output")
	}
	return c.expect(listedText{digest: sha256.Sum256(sourceAndEntry)})
}

func (c *Choice) addObject(line []byte) error {
	var hit struct {
		Host      string
		Life, Seq json.Number // other tools give them back as strings
		Message   *string
	}
	if err := json.Unmarshal(line, &hit); err != nil {
		return fmt.Errorf("each line must be one whole JSON object: %w", err)
	}
	if hit.Host == "" || hit.Life == "" || hit.Seq == "" {
		return errors.New(`it needs the fields "host", "life" and "seq"`)
	}
	if err := c.Add(fmt.Sprintf("%s/%s:%s", hit.Host, hit.Life, hit.Seq)); err != nil || hit.Message == nil {
		return err
	}
	return c.expect(listedText{isJSON: true, digest: sha256.Sum256([]byte(*hit.Message))})
}

// expect notes the text of the line that was added last.
func (c *Choice) expect(text listedText) error {
	if c.texts == nil {
		c.texts = map[rebuild.Place]listedText{}
	}
	place := c.Places[len(c.Places)-1]
	if earlier, isListed := c.texts[place]; isListed && earlier != text {
		return fmt.Errorf("%s is listed twice, with different messages", place)
	}
	c.texts[place] = text
	return nil
}

// CheckTexts refuses an exhibit that shows another text than the list did. Whoever has blacked out
// a password in the list would otherwise hand it over unawares.
func (c *Choice) CheckTexts(x *rebuild.Exhibit) error {
	for i := range x.Entries {
		e := &x.Entries[i]
		place := rebuild.PlaceOf(&e.Entry)
		listed, isListed := c.texts[place]
		if isListed && !listed.isThatOf(&e.Entry) {
			return fmt.Errorf("the list gives %s another message than the host sealed, and an exhibit can only show an entry whole and unchanged", place)
		}
	}
	return nil
}

func (t listedText) isThatOf(e *rebuild.Entry) bool {
	if t.isJSON {
		message := string(bytes.Runes(e.Data)) // with U+FFFD for each byte that is not UTF-8
		return t.digest == sha256.Sum256([]byte(message))
	}
	text := export.AppendReadable(nil, slices.Concat([]byte(e.Source+"]  "), e.Data))
	return t.digest == sha256.Sum256(bytes.TrimRightFunc(text, unicode.IsSpace))
}

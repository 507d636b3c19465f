// Package exhibits reads the lists of lines that an investigator wants to exhibit, and writes an exhibit's report and page.
package exhibits

import (
	"bufio"
	"bytes"
	"cmp"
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
	texts  map[listing][sha256.Size]byte // the digest of what the list says that a line is
}

// A listing is a line in one of its forms.
type listing struct {
	place rebuild.Place
	form  form
}

// A form is a way in which a list gives the text of an entry.
type form int

const (
	asText    form = iota // its source and its text, as search writes them for people
	asMessage             // with U+FFFD for each byte that is not UTF-8
	asBytes
)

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
	return c.expect(asText, sourceAndEntry)
}

func (c *Choice) addObject(line []byte) error {
	var hit struct {
		Host      string
		Life, Seq json.Number // other tools give them back as strings
		Message   *string
		Bytes     []byte `json:"message_base64"`
		// With --parse, search writes the sealed text in these, and the message is only a part of it.
		Raw      *string
		RawBytes []byte `json:"raw_base64"`
		// Salvage and 'rebuild --apart' write these, for a text that is not proven.
		Claimed      *string `json:"claimed_message"`
		ClaimedBytes []byte  `json:"claimed_message_base64"`
	}
	if err := json.Unmarshal(line, &hit); err != nil {
		return fmt.Errorf("each line must be one whole JSON object: %w", err)
	}
	if hit.Host == "" || hit.Life == "" || hit.Seq == "" {
		return errors.New(`it needs the fields "host", "life" and "seq"`)
	}
	if err := c.Add(fmt.Sprintf("%s/%s:%s", hit.Host, hit.Life, hit.Seq)); err != nil {
		return err
	}
	if hit.Raw != nil {
		return c.expectMessage(hit.Raw, hit.RawBytes)
	}
	return cmp.Or(c.expectMessage(hit.Message, hit.Bytes), c.expectMessage(hit.Claimed, hit.ClaimedBytes))
}

// expectMessage takes the two members in which JSON has a text. Either may be missing.
func (c *Choice) expectMessage(message *string, exact []byte) (err error) {
	if message != nil {
		err = c.expect(asMessage, []byte(*message))
	}
	if err == nil && len(exact) > 0 {
		err = c.expect(asBytes, exact)
	}
	return err
}

// expect notes the text of the line that was added last.
func (c *Choice) expect(its form, text []byte) error {
	if c.texts == nil {
		c.texts = map[listing][sha256.Size]byte{}
	}
	line := listing{place: c.Places[len(c.Places)-1], form: its}
	digest := sha256.Sum256(text)
	if earlier, isListed := c.texts[line]; isListed && earlier != digest {
		return fmt.Errorf("%s is listed twice, with different messages", line.place)
	}
	c.texts[line] = digest
	return nil
}

// CheckTexts refuses an exhibit that shows another text than the list did. Whoever has blacked out
// a password in the list would otherwise hand it over unawares.
func (c *Choice) CheckTexts(x *rebuild.Exhibit) error {
	for i := range x.Entries {
		e := &x.Entries[i]
		place := rebuild.PlaceOf(&e.Entry)
		for _, its := range []form{asText, asMessage, asBytes} {
			listed, isListed := c.texts[listing{place: place, form: its}]
			if isListed && listed != sha256.Sum256(its.textOf(&e.Entry)) {
				return fmt.Errorf("the list gives %s another message than the host sealed, and an exhibit can only show an entry whole and unchanged", place)
			}
		}
	}
	return nil
}

func (f form) textOf(e *rebuild.Entry) []byte {
	switch f {
	case asMessage:
		return []byte(string(bytes.Runes(e.Data)))
	case asBytes:
		return e.Data
	}
	text := export.AppendReadable(nil, slices.Concat([]byte(e.Source+"]  "), e.Data))
	return bytes.TrimRightFunc(text, unicode.IsSpace)
}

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
	"strconv"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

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
	texts  map[rebuild.Place][sha256.Size]byte // what a list says that some of them are
}

var (
	placePattern = regexp.MustCompile(`^([^/]+)/([0-9]+):([0-9]+)$`)
	// A line of text is a place, or a time and a place with anything after them, as search writes it.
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
	lines := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(encoding.Nop.NewDecoder())))
	lines.Buffer(nil, longestLine)
	for number := 1; lines.Scan(); number++ {
		var err error
		switch line := bytes.TrimSpace(lines.Bytes()); {
		case len(line) == 0 || line[0] == '#':
		case line[0] == '{':
			err = c.addObject(line)
		default:
			err = c.Add(string(textLinePattern.FindSubmatch(line)[1]))
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return lines.Err()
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
	if c.texts == nil {
		c.texts = map[rebuild.Place][sha256.Size]byte{}
	}
	place, text := c.Places[len(c.Places)-1], sha256.Sum256([]byte(*hit.Message))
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
		if !isListed {
			continue
		}
		asInJSON := string(bytes.Runes(e.Data)) // with U+FFFD for each byte that is not UTF-8
		if listed != sha256.Sum256([]byte(asInJSON)) {
			return fmt.Errorf("the list gives %s another message than the host sealed, and an exhibit can only show an entry whole and unchanged", place)
		}
	}
	return nil
}

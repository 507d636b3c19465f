package match

import (
	"bytes"
	"errors"
	"io"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadList returns the lines of a file of patterns or of names, as people save one. A byte order mark, UTF-16, the line ends
// of any system, blank lines and spaces around a line are all taken out. Left in, they would make a search miss in silence.
func ReadList(file io.Reader) (lines []string, err error) {
	decoded := transform.NewReader(file, unicode.BOMOverride(encoding.Nop.NewDecoder()))
	text, err := io.ReadAll(io.LimitReader(decoded, 2*MaxFixed+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > 2*MaxFixed:
		return nil, errors.New("the file is too large: divide it")
	case bytes.IndexByte(text, 0) >= 0:
		return nil, errors.New("the file has zero bytes: save it as UTF-8 text")
	}
	isLineEnd := func(r rune) bool { return r == '\n' || r == '\r' }
	for line := range strings.FieldsFuncSeq(string(text), isLineEnd) {
		// Files that were joined have a byte order mark in the middle.
		line = strings.TrimSpace(strings.TrimPrefix(line, "\uFEFF"))
		if line != "" {
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 {
		return nil, errors.New("the file has no lines")
	}
	return lines, nil
}

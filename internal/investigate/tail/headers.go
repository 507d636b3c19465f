package tail

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"
	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ParseHeaders reads a file with one header on each line. What it cannot send as it stands, it refuses.
// Its errors quote nothing, since a line may have a token.
func ParseHeaders(file []byte) (http.Header, error) {
	text, _, err := transform.String(encodings.BOMOverride(encodings.UTF8.NewDecoder()), string(file))
	if err != nil {
		return nil, err
	}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	header := http.Header{}
	for i, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		if err := addHeader(header, line); err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	return header, nil
}

func addHeader(header http.Header, line string) error {
	name, value, hasColon := strings.Cut(line, ":")
	name, value = http.CanonicalHeaderKey(strings.TrimSpace(name)), strings.TrimSpace(value)
	spaced := " " + strings.ReplaceAll(value, "\t", " ")
	isHidden := func(r rune) bool { return r == utf8.RuneError || !unicode.IsPrint(r) }
	switch {
	case !hasColon || !httpguts.ValidHeaderFieldName(name) || name[0] == '\'':
		return errors.New("write each header as 'Name: value', without the quotes")
	case value == "":
		return errors.New("the header has no value")
	case strings.ContainsFunc(spaced, isHidden):
		return errors.New("the value has a character that is invisible, or is not UTF-8: type it again")
	case strings.Contains(spaced, " #"):
		return errors.New("put a comment on a line of its own")
	case header[name] != nil:
		return errors.New("an earlier line has the same header: keep one, with commas between several values")
	case name == "Host" && !httpguts.ValidHostHeader(value):
		return errors.New("give Host a name such as siem.example.net")
	case name == "Content-Length" || name == "Content-Encoding" || name == "Transfer-Encoding" || name == "Trailer":
		return fmt.Errorf("leave out %s, since the lines are sent as they are", name)
	}
	header.Set(name, value)
	return nil
}

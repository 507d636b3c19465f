package input

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// jsonLines takes each line of a body as an entry. A line that is not JSON is kept all the same.
// Some shippers send a batch as one array of objects, and each of those is then an entry.
type jsonLines struct{}

func (b *requestBook) listenLines(address string) (adapter, string, error) {
	return b.listen(address, "", jsonLines{})
}

func (jsonLines) split(_ *http.Request, body []byte, _ *Rule) (posted, error) {
	lines, isArray := linesOfArray(body)
	if !isArray {
		lines = body
	}
	entries := func(yield func([]byte, bool) bool) {
		for line := range bytes.Lines(lines) {
			if !yield(bytes.TrimSuffix(line, newline), false) {
				return
			}
		}
	}
	return posted{entries: entries, lines: lines}, nil
}

// byteOrderMark is what PowerShell begins its text with.
var byteOrderMark = []byte("\ufeff")

var errNotAnObject = errors.New("an item is not an object")

// linesOfArray puts each object of a JSON array on a line, without the white space between its tokens.
func linesOfArray(body []byte) (lines []byte, isArray bool) {
	body = bytes.TrimPrefix(body, byteOrderMark)
	if !mayBeArray(body) || !json.Valid(body) {
		return nil, false
	}
	out := bytes.NewBuffer(make([]byte, 0, len(body)))
	err := eachItem(bytes.TrimSpace(body), func(item []byte) error {
		if item[0] != '{' {
			return errNotAnObject
		}
		json.Compact(out, item)
		return out.WriteByte('\n')
	})
	if err != nil {
		clear(out.Bytes())
		return nil, false
	}
	return out.Bytes(), true
}

// mayBeArray reports whether a body begins as an array of objects does.
func mayBeArray(start []byte) bool {
	inside, opens := bytes.CutPrefix(bytes.TrimSpace(bytes.TrimPrefix(start, byteOrderMark)), []byte("["))
	return opens && bytes.HasPrefix(bytes.TrimSpace(inside), []byte("{"))
}

// count goes through a body of any size without holding it. The items of an array are not counted.
func (jsonLines) count(r *http.Request, body refusedBody) (entries int, isExact bool) {
	text, err := body.open(r)
	if err != nil {
		return 0, false
	}
	in := newScanner(io.LimitReader(text, mostCounted), 16<<10)
	defer in.wipe()
	if mayBeArray(in.peek(1 << 10)) {
		return 0, false
	}
	endsInALine := false
	for len(in.peek(1)) > 0 {
		part := in.take(in.buffered())
		entries += bytes.Count(part, newline)
		endsInALine = !bytes.HasSuffix(part, newline)
	}
	if endsInALine {
		entries++
	}
	// A body that broke off may read as if it had ended, once its error has been given.
	brokeOff := body.rest != nil && len(body.sent) <= maxBody
	return entries, in.err == io.EOF && in.offset < mostCounted && !brokeOff
}

// confirm keeps 200 for a request of which every line is saved. Shippers do not repeat one that got 422.
func (jsonLines) confirm(w http.ResponseWriter, _ *http.Request, tooLarge int) {
	if tooLarge > 0 {
		problem := fmt.Sprintf("%d of this request's entries are refused, and all others are saved: %v", tooLarge, errTooLarge)
		http.Error(w, problem, http.StatusUnprocessableEntity)
	}
}

func (jsonLines) reject(w http.ResponseWriter, _ *http.Request, no rejection) {
	http.Error(w, no.message, no.status)
}

package input

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
)

// jsonLines takes each line of a body as an entry. A line that is not JSON is kept all the same.
// If the body is a batch of objects, each of those is an entry.
type jsonLines struct{}

func (b *requestBook) listenLines(address string) (adapter, string, error) {
	return b.listen(address, "", jsonLines{})
}

var errBinary = rejection{http.StatusUnsupportedMediaType, "nothing of this request was taken: send lines of text or JSON here, and OTLP to --otlp"}

// isBinary reports whether a request names a format in which a newline's byte ends nothing.
func isBinary(r *http.Request) bool {
	isNamed := func(format string) bool { return strings.Contains(mediaType(r), format) }
	return slices.ContainsFunc([]string{"protobuf", "grpc", "msgpack", "cbor", "avro"}, isNamed)
}

func (jsonLines) split(r *http.Request, body []byte, _ *Rule) (posted, error) {
	if isBinary(r) {
		return posted{}, errBinary
	}
	p := posted{mayHaveBatches: true}
	entries := linesOf(body)
	if objects := batchedObjects(body); objects != nil {
		p.room = make([]byte, len(body))
		entries = compacted(objects, p.room)
	}
	p.entries = func(yield func([]byte, bool) bool) {
		entries(func(entry []byte) bool { return yield(entry, false) })
	}
	return p, nil
}

func linesOf(body []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for line := range bytes.Lines(body) {
			if !yield(bytes.TrimSuffix(line, newline)) {
				return
			}
		}
	}
}

// count goes through a body of any size without holding it. The objects of a batch are not counted.
func (jsonLines) count(r *http.Request, body refusedBody) (entries int, isExact bool) {
	text, err := body.open(r)
	if err != nil || isBinary(r) {
		return 0, false
	}
	in := newScanner(io.LimitReader(text, mostCounted), 16<<10)
	defer in.wipe()
	start := in.peek(1 << 10)
	if beginsAsArray(start) {
		return 0, false
	}
	mayBeJoined := mayBeSeveral(start)
	endsInALine := false
	for len(in.peek(1)) > 0 {
		part := in.take(in.buffered())
		entries += bytes.Count(part, newline)
		endsInALine = !bytes.HasSuffix(part, newline)
	}
	if endsInALine {
		entries++
	}
	if entries == 1 && mayBeJoined {
		return entries, false
	}
	// A body that broke off may read as if it had ended, once its error has been given.
	brokeOff := body.rest != nil && len(body.sent) <= maxBody
	return entries, in.err == io.EOF && in.offset < mostCounted && !brokeOff
}

// confirm keeps 200 for a request of which every line is saved. Shippers do not repeat one that got 422.
func (jsonLines) confirm(w http.ResponseWriter, _ *http.Request, saved, tooLarge int) {
	if tooLarge > 0 {
		problem := fmt.Sprintf("%d of this request's %d lines or objects are refused with all that they hold, and %d are saved: %v",
			tooLarge, tooLarge+saved, saved, errTooLarge)
		http.Error(w, problem, http.StatusUnprocessableEntity)
	}
}

func (jsonLines) reject(w http.ResponseWriter, _ *http.Request, no rejection) {
	http.Error(w, no.message, no.status)
}

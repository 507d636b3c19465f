package search

import (
	"strconv"

	"github.com/shardwitness/shardwitness/internal/investigate/export"
)

// An Encoder writes hits as lines. The zero value is ready.
type Encoder struct{ entries export.LineEncoder }

// AppendJSON appends the line that a rebuild would write, with a field for each mark that the hit has.
func (e *Encoder) AppendJSON(b []byte, h *Hit) []byte {
	b = e.entries.AppendOpenObject(b, &h.Entry)
	if h.IsContext {
		b = append(b, `,"context":true`...)
	}
	if h.IsAfterStop {
		b = append(b, `,"sealed_after_stop":true`...)
	}
	return append(b, "}\n"...)
}

// AppendText appends a line for people. All that the search itself says comes before the source
// and the entry, so that neither can pass for it.
func (e *Encoder) AppendText(b []byte, h *Hit) []byte {
	b = e.entries.AppendTime(b, &h.Entry)
	b = append(b, "  "...)
	b = h.appendPlace(b)
	if h.IsContext {
		b = append(b, " (context)"...)
	}
	if h.IsAfterStop {
		b = append(b, " (sealed after a stop)"...)
	}
	b = append(b, "  ["...)
	b = export.AppendReadable(b, []byte(h.Source))
	b = append(b, "]  "...)
	b = export.AppendReadable(b, h.Data)
	return append(b, '\n')
}

// appendPlace appends HOST/LIFE:SEQ.
func (h *Hit) appendPlace(b []byte) []byte {
	b = append(b, h.Host...)
	b = strconv.AppendUint(append(b, '/'), uint64(h.Life), 10)
	return strconv.AppendUint(append(b, ':'), h.Seq, 10)
}

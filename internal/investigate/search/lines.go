package search

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/search/claims"
)

// An Encoder writes hits as lines. The zero value is ready.
type Encoder struct {
	// Parses adds what each entry says of itself.
	Parses bool

	entries export.LineEncoder
}

// AppendJSON appends the line that a rebuild would write, with a field for each mark that the hit has.
func (e *Encoder) AppendJSON(b []byte, h *Hit) []byte {
	if e.Parses {
		b = appendClaim(e.entries.AppendOpenObjectAs(b, &h.Entry, "raw"), h)
	} else {
		b = e.entries.AppendOpenObject(b, &h.Entry)
	}
	if h.IsContext {
		b = append(b, `,"context":true`...)
	}
	if h.IsAfterStop {
		b = append(b, `,"sealed_after_stop":true`...)
	}
	if h.MayNotMatch {
		b = append(b, `,"may_not_match":true`...)
	}
	return append(b, "}\n"...)
}

// appendClaim gives every hit a message, which is the whole entry if its format is not known.
func appendClaim(b []byte, h *Hit) []byte {
	claim, isKnown := claims.Read(h.Data, h.Time)
	if !isKnown {
		return export.AppendString(append(b, `,"message":`...), h.Data)
	}
	b = export.AppendString(append(b, `,"host_claims_as":`...), []byte(claim.Format))
	if !claim.Time.IsZero() {
		b = export.AppendString(append(b, `,"event_time":`...), []byte(claim.Time.Format(time.RFC3339Nano)))
	}
	if claim.LacksZone {
		b = append(b, `,"event_time_lacks_zone":true`...)
	}
	b = export.AppendString(append(b, `,"message":`...), []byte(claim.Message))
	b = append(b, `,"fields":{`...)
	for i, name := range slices.Sorted(maps.Keys(claim.Fields)) {
		if i > 0 {
			b = append(b, ',')
		}
		b = export.AppendString(b, []byte(name))
		b = export.AppendString(append(b, ':'), []byte(claim.Fields[name]))
	}
	return append(b, '}')
}

// asClaimed returns a remark on what a hit says of itself, and its message. An entry of no known format has neither.
func (h *Hit) asClaimed() (remark, message string) {
	claim, isKnown := claims.Read(h.Data, h.Time)
	if !isKnown {
		return "", ""
	}
	remark = "the host claims, as " + claim.Format
	if !claim.Time.IsZero() {
		remark += ", " + claim.Time.Format(time.RFC3339Nano)
	}
	if claim.LacksZone {
		remark = strings.TrimSuffix(remark, "Z") + " in an unknown zone"
	}
	isInJSON := bytes.HasPrefix(h.Data, []byte("{"))
	withSpaces := strings.ReplaceAll(string(h.Data), "\x1d", " ") // as the message of an audit record has them
	if !isInJSON && strings.Contains(withSpaces, claim.Message) || claim.Message == string(h.Data) {
		return remark, "" // the entry shows it as well
	}
	return remark, claim.Summary()
}

// AppendText appends a line for people. All that the search itself says comes before the source
// and the entry, so that neither can pass for it. The line always ends with the sealed entry.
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
	if h.MayNotMatch {
		b = append(b, " (may not match)"...)
	}
	if e.Parses {
		b = h.appendRemark(b)
	}
	b = append(b, "  ["...)
	b = export.AppendReadable(b, []byte(h.Source))
	b = append(b, "]  "...)
	b = export.AppendReadable(b, h.Data)
	return append(b, '\n')
}

// appendRemark puts a message into quotes that it cannot close.
func (h *Hit) appendRemark(b []byte) []byte {
	remark, message := h.asClaimed()
	if remark == "" {
		return b
	}
	b = append(b, " ("+remark...)
	if message != "" {
		b = strconv.AppendQuote(append(b, ": "...), message)
	}
	return append(b, ')')
}

// appendPlace appends HOST/LIFE:SEQ.
func (h *Hit) appendPlace(b []byte) []byte {
	b = append(b, h.Host...)
	b = strconv.AppendUint(append(b, '/'), uint64(h.Life), 10)
	return strconv.AppendUint(append(b, ':'), h.Seq, 10)
}

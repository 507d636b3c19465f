package search

import (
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

// asClaimed returns the text to show for a hit, and a remark that says whose word that is. An entry of no known format has none.
func (h *Hit) asClaimed() (text []byte, remark string) {
	claim, isKnown := claims.Read(h.Data, h.Time)
	if !isKnown {
		return h.Data, ""
	}
	remark = "the host claims, as " + claim.Format
	if !claim.Time.IsZero() {
		remark += ", " + claim.Time.Format(time.RFC3339Nano)
	}
	if claim.LacksZone {
		remark = strings.TrimSuffix(remark, "Z") + " in an unknown zone"
	}
	return []byte(claim.Summary()), remark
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
	text, remark := h.Data, ""
	if e.Parses {
		text, remark = h.asClaimed()
	}
	if remark != "" {
		b = append(b, " ("+remark+")"...)
	}
	b = append(b, "  ["...)
	b = export.AppendReadable(b, []byte(h.Source))
	b = append(b, "]  "...)
	b = export.AppendReadable(b, text)
	return append(b, '\n')
}

// appendPlace appends HOST/LIFE:SEQ.
func (h *Hit) appendPlace(b []byte) []byte {
	b = append(b, h.Host...)
	b = strconv.AppendUint(append(b, '/'), uint64(h.Life), 10)
	return strconv.AppendUint(append(b, ':'), h.Seq, 10)
}

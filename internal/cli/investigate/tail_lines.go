package investigate

import (
	"encoding/json"
	"fmt"

	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A tailEncoder writes the entries that match as search does, and all findings.
type tailEncoder struct {
	filter *search.Filter
	isText bool
	hits   search.Encoder
	hit    search.Hit
}

func (t *tailEncoder) AppendEntry(lines []byte, e *rebuild.Entry) []byte {
	if !t.filter.PickInto(&t.hit, e) {
		return lines
	}
	if t.isText {
		return t.hits.AppendText(lines, &t.hit)
	}
	t.hit.FindWitnessed()
	return t.hits.AppendJSON(lines, &t.hit)
}

// AppendFinding begins a line of text with a word, where that of an entry begins with a time. So no entry can pass for a finding.
func (t *tailEncoder) AppendFinding(lines []byte, host string, f rebuild.Finding) []byte {
	if t.isText {
		text := fmt.Sprintf("FINDING  %s  %s: %s%s", host, f.Kind, placeOf(f), detailOf(f))
		return append(export.AppendReadable(lines, []byte(text)), '\n')
	}
	line, err := json.Marshal(struct {
		Host    string          `json:"host"`
		Finding rebuild.Finding `json:"finding"`
	}{host, f})
	if err != nil {
		panic(err) // verdict.TimeOf keeps all times within what JSON can hold
	}
	return append(append(lines, line...), '\n')
}

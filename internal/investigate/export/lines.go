package export

import "github.com/shardwitness/shardwitness/rebuild"

// A LineEncoder writes entries one by one, for a caller that adds fields of its own.
type LineEncoder struct{ json jsonEncoder }

// AppendOpenObject appends an entry's JSON object without its closing brace.
func (l *LineEncoder) AppendOpenObject(b []byte, e *rebuild.Entry) []byte {
	return l.json.appendObject(b, e, "message")
}

// AppendOpenObjectAs gives the entry's bytes another name than "message".
func (l *LineEncoder) AppendOpenObjectAs(b []byte, e *rebuild.Entry, field string) []byte {
	return l.json.appendObject(b, e, field)
}

// AppendString appends a text as a string of JSON.
func AppendString(b, text []byte) []byte { return append(appendText(append(b, '"'), text, false), '"') }

// AppendTime appends an entry's time as its JSON has it.
func (l *LineEncoder) AppendTime(b []byte, e *rebuild.Entry) []byte {
	return l.json.claimed.append(b, e.Time)
}

// AppendReadable appends text so that it stays on one line, and cannot steer a terminal.
func AppendReadable(b, text []byte) []byte { return appendText(b, text, true) }

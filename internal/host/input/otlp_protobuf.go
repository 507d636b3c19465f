package input

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file writes protobuf as OTLP/JSON, field by field. The library's decoder gives up a whole
// record for one byte that is not UTF-8, which would hide its text from a search. It also makes a
// copy of each string that cannot be wiped (P4), and up to a hundred times the record's size in objects.

const (
	maxNesting = 100
	// roomForCopies is how large a record may grow for the sake of its readers. The rest of an entry is for its resource.
	roomForCopies = chain.MaxEntry - 64<<10
	// shortestText is how many printable characters in a row make bytes worth showing as text.
	shortestText = 4
)

// For each level of a request: its type, and the field that lists the next level.
var protobufLevels = [...]struct {
	message protoreflect.MessageDescriptor
	list    protowire.Number
}{
	{new(logs.LogsData).ProtoReflect().Descriptor(), 1},
	{new(logs.ResourceLogs).ProtoReflect().Descriptor(), 2},
	{new(logs.ScopeLogs).ProtoReflect().Descriptor(), 2},
	{new(logs.LogRecord).ProtoReflect().Descriptor(), 0},
}

// readProtobuf is an otlpEncoding.
func readProtobuf(room, raw []byte, level int) ([]byte, func(func([]byte) error) error, error) {
	message, list := protobufLevels[level].message, protobufLevels[level].list
	if level == recordLevel {
		return protobufMembers(room, raw, message), nil, nil
	}
	var own []byte
	defer func() { clear(own) }()
	keep := func(field []byte) {
		if len(own) <= chain.MaxEntry {
			own = append(own, cutOversize(field)...)
		}
	}
	err := eachField(raw, list, keep, func([]byte) error { return nil })
	if err != nil {
		return nil, nil, err
	}
	visitList := func(visit func([]byte) error) error { return eachField(raw, list, func([]byte) {}, visit) }
	return protobufMembers(room, own, message), visitList, nil
}

// eachField gives the contents of the fields numbered list to item, and every other field, whole, to other.
func eachField(raw []byte, list protowire.Number, other func([]byte), item func([]byte) error) error {
	for len(raw) > 0 {
		field, size := nextField(raw)
		if size < 0 {
			return fmt.Errorf("its body is not protobuf: %w", protowire.ParseError(size))
		}
		if field.number == list && field.kind == protowire.BytesType {
			if err := item(field.contents); err != nil {
				return err
			}
		} else {
			other(raw[:size])
		}
		raw = raw[size:]
	}
	return nil
}

// A wireField is one field as it was sent.
type wireField struct {
	number   protowire.Number
	kind     protowire.Type
	value    uint64 // of a number
	contents []byte // of anything else
}

// nextField returns the first field of raw and its size, which is negative if raw is not protobuf.
func nextField(raw []byte) (field wireField, size int) {
	field.number, field.kind, size = protowire.ConsumeField(raw)
	if size < 0 {
		return field, size
	}
	_, _, tagSize := protowire.ConsumeTag(raw)
	value := raw[tagSize:size]
	switch field.kind {
	case protowire.VarintType:
		field.value, _ = protowire.ConsumeVarint(value)
	case protowire.Fixed64Type:
		field.value, _ = protowire.ConsumeFixed64(value)
	case protowire.Fixed32Type:
		fixed, _ := protowire.ConsumeFixed32(value)
		field.value = uint64(fixed)
	case protowire.BytesType:
		field.contents, _ = protowire.ConsumeBytes(value)
	default:
		field.contents = value
	}
	return field, size
}

// protobufMembers returns a message's members, each followed by a comma.
//
// If JSON cannot hold all of the message (a field newer than this program, a string that is not
// UTF-8), its original bytes go beside them, in base64, as "protobuf". Any text that is only in
// base64 is added as "text". Where those copies leave no room, the shortest exact form is taken.
func protobufMembers(room, raw []byte, message protoreflect.MessageDescriptor) []byte {
	if len(raw) > chain.MaxEntry {
		return make([]byte, chain.MaxEntry+1) // no form of it fits, so none is made
	}
	w := protobufWriter{out: slices.Grow(room, 2*len(raw)+256)}
	w.members(raw, message, maxNesting)
	if w.isInexact {
		w.out = appendOriginal(w.out, raw)
	}
	decoded := w.out
	if readable := appendText(decoded, w.hidden); len(readable) <= roomForCopies {
		return readable
	}
	original := appendOriginal(nil, raw)
	if readable := appendText(original, appendPrintable(nil, raw)); len(readable) <= roomForCopies {
		return readable
	}
	if len(decoded) <= len(original) {
		return decoded
	}
	return original
}

func appendOriginal(members, raw []byte) []byte {
	members = append(members, `"protobuf":"`...)
	members = base64.StdEncoding.AppendEncode(members, raw)
	return append(members, `",`...)
}

func appendText(members, text []byte) []byte {
	if len(text) == 0 {
		return members
	}
	members = append(members, `"text":`...)
	return append(appendQuoted(members, bytes.TrimSuffix(text, newline)), ',')
}

// A protobufWriter writes fields in the order in which they were sent.
type protobufWriter struct {
	out       []byte
	isInexact bool   // the message cannot be made again from out
	hidden    []byte // the printable parts of what out has in base64 or not at all, each on a line
}

// members writes a message's fields, each followed by a comma.
func (w *protobufWriter) members(raw []byte, message protoreflect.MessageDescriptor, depth int) {
	var written uint64 // a bit for each of the message's fields, of which OTLP has about a dozen
	for len(raw) > 0 {
		sent, size := nextField(raw)
		if size < 0 || depth == 0 {
			w.leaveOut(raw)
			return
		}
		raw = raw[size:]
		field := message.Fields().ByNumber(sent.number)
		if field == nil || sent.kind != wireTypeOf(field) {
			w.leaveOut(sent.contents)
			continue
		}
		bit := uint64(1) << field.Index()
		isRepeated := written&bit != 0 || written != 0 && field.ContainingOneof() != nil
		if isRepeated {
			w.leaveOut(sent.contents) // JSON has one member of a name, and a value has one type
			continue
		}
		isDefault := sent.value == 0 && len(sent.contents) == 0 && !field.HasPresence() && !field.IsList()
		if isDefault {
			continue
		}
		written |= bit

		w.out = append(append(append(w.out, '"'), field.JSONName()...), `":`...)
		if field.IsList() {
			raw = w.list(sent, raw, field, depth)
		} else {
			w.value(sent, field, depth)
		}
		w.out = append(w.out, ',')
	}
}

// list writes an item and those of the same field that follow it, and returns the rest.
func (w *protobufWriter) list(first wireField, rest []byte, field protoreflect.FieldDescriptor, depth int) []byte {
	w.out = append(w.out, '[')
	w.value(first, field, depth)
	for {
		item, size := nextField(rest)
		if size < 0 || item.number != first.number || item.kind != first.kind {
			w.out = append(w.out, ']')
			return rest
		}
		w.out = append(w.out, ',')
		w.value(item, field, depth)
		rest = rest[size:]
	}
}

func (w *protobufWriter) leaveOut(part []byte) {
	w.isInexact = true
	w.hidden = appendPrintable(w.hidden, part)
}

func wireTypeOf(field protoreflect.FieldDescriptor) protowire.Type {
	switch field.Kind() {
	case protoreflect.MessageKind, protoreflect.StringKind, protoreflect.BytesKind:
		return protowire.BytesType
	case protoreflect.Fixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case protoreflect.Fixed32Kind:
		return protowire.Fixed32Type
	}
	return protowire.VarintType
}

// value writes one value. OTLP/JSON differs from protobuf's own JSON in that ids are hex and enums are numbers.
func (w *protobufWriter) value(sent wireField, field protoreflect.FieldDescriptor, depth int) {
	switch field.Kind() {
	case protoreflect.MessageKind:
		w.out = append(w.out, '{')
		w.members(sent.contents, field.Message(), depth-1)
		w.out = append(bytes.TrimSuffix(w.out, []byte(",")), '}')
	case protoreflect.StringKind:
		w.out = appendQuoted(w.out, sent.contents)
		w.isInexact = w.isInexact || !utf8.Valid(sent.contents)
	case protoreflect.BytesKind:
		w.out = append(w.out, '"')
		if field.Name() == "trace_id" || field.Name() == "span_id" {
			w.out = hex.AppendEncode(w.out, sent.contents)
		} else {
			w.out = base64.StdEncoding.AppendEncode(w.out, sent.contents)
			w.hidden = appendPrintable(w.hidden, sent.contents)
		}
		w.out = append(w.out, '"')
	case protoreflect.BoolKind:
		w.out = strconv.AppendBool(w.out, sent.value != 0)
	case protoreflect.EnumKind, protoreflect.Int32Kind:
		w.out = strconv.AppendInt(w.out, int64(int32(sent.value)), 10)
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		w.out = strconv.AppendUint(w.out, uint64(uint32(sent.value)), 10)
	case protoreflect.Int64Kind:
		w.out = append(strconv.AppendInt(append(w.out, '"'), int64(sent.value), 10), '"')
	case protoreflect.Fixed64Kind:
		w.out = append(strconv.AppendUint(append(w.out, '"'), sent.value, 10), '"')
	case protoreflect.DoubleKind:
		w.out = appendDouble(w.out, math.Float64frombits(sent.value))
	default: // a type that OTLP did not have when this was written
		w.out = append(w.out, "null"...)
		w.leaveOut(sent.contents)
	}
}

func appendDouble(out []byte, f float64) []byte {
	switch size := math.Abs(f); {
	case math.IsNaN(f):
		return append(out, `"NaN"`...)
	case math.IsInf(f, 1):
		return append(out, `"Infinity"`...)
	case math.IsInf(f, -1):
		return append(out, `"-Infinity"`...)
	case size != 0 && (size < 1e-6 || size >= 1e21):
		return strconv.AppendFloat(out, f, 'e', -1, 64)
	}
	return strconv.AppendFloat(out, f, 'f', -1, 64)
}

// appendQuoted writes a JSON string. It escapes only what JSON demands, and puts U+FFFD for each byte that is not UTF-8.
func appendQuoted(out, text []byte) []byte {
	const escaped, escapes = "\"\\\b\f\n\r\t", `"\bfnrt`
	out = append(out, '"')
	for len(text) > 0 {
		if plain := plainPrefix(text); len(plain) > 0 {
			out, text = append(out, plain...), text[len(plain):]
			continue
		}
		r, size := utf8.DecodeRune(text)
		text = text[size:]
		if r >= ' ' && r != '"' && r != '\\' {
			out = utf8.AppendRune(out, r)
		} else if i := strings.IndexRune(escaped, r); i >= 0 {
			out = append(out, '\\', escapes[i])
		} else {
			out = hex.AppendEncode(append(out, `\u00`...), []byte{byte(r)})
		}
	}
	return append(out, '"')
}

// plainPrefix returns the ASCII at the start of text that needs no escape.
func plainPrefix(text []byte) []byte {
	for i, c := range text {
		if c < ' ' || c >= utf8.RuneSelf || c == '"' || c == '\\' {
			return text[:i]
		}
	}
	return text
}

// appendPrintable adds a line for each run of printable characters in raw, as strings(1) finds them.
func appendPrintable(lines, raw []byte) []byte {
	isUnprintable := func(r rune) bool { return r == utf8.RuneError || !unicode.IsGraphic(r) }
	for run := range bytes.FieldsFuncSeq(raw, isUnprintable) {
		if len(run) >= shortestText {
			lines = append(append(lines, run...), '\n')
		}
	}
	return lines
}

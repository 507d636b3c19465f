package input

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Any program on the host can send a record of empty messages, each of which
// takes two bytes on the wire and some three hundred to decode. A record with more
// than maxMessages is saved as its original bytes alone. Real ones have a few dozen.
const (
	maxMessages = 16 << 10
	maxNesting  = 100
)

// For each level of a request: its type, and the field that lists the next level.
var protobufLevels = [...]struct {
	message proto.Message
	list    protowire.Number
}{{&logs.LogsData{}, 1}, {&logs.ResourceLogs{}, 2}, {&logs.ScopeLogs{}, 2}, {&logs.LogRecord{}, 0}}

// readProtobuf decodes one record at a time. A decoded message can be a hundred
// times its size on the wire, so a whole request is never decoded at once.
func readProtobuf(raw []byte, level int) ([]byte, func(func([]byte) error) error, error) {
	list := protobufLevels[level].list
	own := raw
	if level < recordLevel {
		own = nil
		err := eachField(raw, list, func(field []byte) { own = append(own, field...) }, func([]byte) error { return nil })
		if err != nil {
			return nil, nil, err
		}
	}
	if len(own) > chain.MaxEntry {
		return nil, nil, errLineSize
	}
	members := protobufMembers(own, protobufLevels[level].message.ProtoReflect().New().Interface())
	return members, func(visit func([]byte) error) error { return eachField(raw, list, func([]byte) {}, visit) }, nil
}

// eachField gives the contents of the fields numbered list to item, and every other field, whole, to other.
func eachField(raw []byte, list protowire.Number, other func([]byte), item func([]byte) error) error {
	for len(raw) > 0 {
		number, kind, n := protowire.ConsumeField(raw)
		if n < 0 {
			return fmt.Errorf("its body is not protobuf: %w", protowire.ParseError(n))
		}
		if number == list && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(raw)
			contents, _ := protowire.ConsumeBytes(raw[tag:])
			if err := item(contents); err != nil {
				return err
			}
		} else {
			other(raw[:n])
		}
		raw = raw[n:]
	}
	return nil
}

// protobufMembers writes raw, an m, as OTLP/JSON. If that would lose anything (a
// field newer than this program, a string that is not UTF-8), the original bytes
// go beside it, in base64, as "protobuf".
func protobufMembers(raw []byte, m proto.Message) (members []byte) {
	if countMessages(raw, m.ProtoReflect().Descriptor(), maxNesting) > maxMessages {
		return appendOriginal(nil, raw)
	}
	err := proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxNesting}.Unmarshal(raw, m)
	whole := err == nil && !hasUnknownFields(raw, m)
	// OTLP/JSON differs from protobuf's own JSON in that ids are hex and enums are numbers.
	if record, ok := m.(*logs.LogRecord); ok {
		if len(record.TraceId) > 0 {
			members = fmt.Appendf(members, `"traceId":"%x",`, record.TraceId)
		}
		if len(record.SpanId) > 0 {
			members = fmt.Appendf(members, `"spanId":"%x",`, record.SpanId)
		}
		record.TraceId, record.SpanId = nil, nil
	}
	text, err := protojson.MarshalOptions{UseEnumNumbers: true}.Marshal(m)
	defer clear(text)
	var compact bytes.Buffer // protojson's spacing varies from build to build, on purpose
	if err != nil || json.Compact(&compact, text) != nil {
		whole = false
	} else if object := compact.Bytes(); len(object) > len("{}") {
		members = append(append(members, object[1:len(object)-1]...), ',')
		clear(object)
	}
	if !whole {
		members = appendOriginal(members, raw)
	}
	return members
}

func appendOriginal(members, raw []byte) []byte {
	members = append(members, `"protobuf":"`...)
	members = base64.StdEncoding.AppendEncode(members, raw)
	return append(members, `",`...)
}

// countMessages returns how many messages decoding raw would make, down to a depth.
func countMessages(raw []byte, message protoreflect.MessageDescriptor, depth int) int {
	count := 1
	for len(raw) > 0 && depth > 0 {
		number, kind, size := protowire.ConsumeField(raw)
		if size < 0 {
			break // as the decoder will
		}
		field := message.Fields().ByNumber(number)
		if field != nil && field.Message() != nil && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(raw)
			contents, _ := protowire.ConsumeBytes(raw[tagSize:])
			count += countMessages(contents, field.Message(), depth-1)
		}
		raw = raw[size:]
	}
	return count
}

// hasUnknownFields reports whether known, which is raw decoded without them, lacks any.
func hasUnknownFields(raw []byte, known proto.Message) bool {
	size := proto.Size(known)
	if size == len(raw) {
		return false
	}
	// Some encoders also write the fields that have their default value.
	all := known.ProtoReflect().New().Interface()
	return proto.Unmarshal(raw, all) != nil || proto.Size(all) != size
}

package claims

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/export"
)

// An otlpValue has at most one member, whose name says its type.
type otlpValue struct {
	StringValue, BytesValue          *string
	IntValue, DoubleValue, BoolValue json.RawMessage
	ArrayValue                       *struct{ Values []otlpValue }
	KvlistValue                      *struct{ Values otlpAttributes }
}

// String gives a list or a map as plain JSON, in which all other values are strings.
func (v *otlpValue) String() string {
	if v.ArrayValue == nil && v.KvlistValue == nil {
		return v.scalar()
	}
	var text strings.Builder
	v.writeJSON(&text)
	return text.String()
}

func (v *otlpValue) scalar() string {
	switch {
	case v.StringValue != nil:
		return *v.StringValue
	case v.BytesValue != nil:
		if decoded, err := base64.StdEncoding.DecodeString(*v.BytesValue); err == nil {
			return string(decoded)
		}
		return *v.BytesValue
	}
	return cmp.Or(textOf(v.IntValue), textOf(v.DoubleValue), textOf(v.BoolValue))
}

// writeJSON keeps a map's order, and each value of a key that it repeats.
func (v *otlpValue) writeJSON(to *strings.Builder) {
	switch {
	case v.ArrayValue != nil:
		to.WriteByte('[')
		for i := range v.ArrayValue.Values {
			if i > 0 {
				to.WriteByte(',')
			}
			v.ArrayValue.Values[i].writeJSON(to)
		}
		to.WriteByte(']')
	case v.KvlistValue != nil:
		to.WriteByte('{')
		for i, member := range v.KvlistValue.Values {
			if i > 0 {
				to.WriteByte(',')
			}
			to.Write(export.AppendString(nil, []byte(member.Key)))
			to.WriteByte(':')
			member.Value.writeJSON(to)
		}
		to.WriteByte('}')
	default:
		to.Write(export.AppendString(nil, []byte(v.scalar())))
	}
}

type otlpAttributes []struct {
	Key   string
	Value otlpValue
}

// readOTLP takes the one record that an emitter seals with its resource and its scope.
func readOTLP(entry []byte) (c Claim, isKnown bool) {
	var request struct {
		ResourceLogs []struct {
			Resource  struct{ Attributes otlpAttributes }
			ScopeLogs []struct {
				Scope      struct{ Name string }
				LogRecords []struct {
					TimeUnixNano, ObservedTimeUnixNano json.Number
					SeverityText, TraceID, SpanID      string
					EventName                          string
					SeverityNumber                     json.RawMessage
					Body                               otlpValue
					Attributes                         otlpAttributes
				}
			}
		}
	}
	if json.Unmarshal(entry, &request) != nil || len(request.ResourceLogs) != 1 {
		return Claim{}, false
	}
	resource := &request.ResourceLogs[0]
	if len(resource.ScopeLogs) != 1 || len(resource.ScopeLogs[0].LogRecords) != 1 {
		return Claim{}, false // one message would hide the others
	}
	scope := &resource.ScopeLogs[0]
	record := &scope.LogRecords[0]

	for _, attribute := range resource.Resource.Attributes {
		c.set("resource."+attribute.Key, attribute.Value.String())
	}
	for _, attribute := range record.Attributes {
		c.set("attributes."+attribute.Key, attribute.Value.String())
	}
	c.set("scope", scope.Scope.Name)
	c.set("severity", record.SeverityText)
	c.set("severity_number", textOf(record.SeverityNumber))
	c.set("event_name", record.EventName)
	c.set("trace_id", record.TraceID)
	c.set("span_id", record.SpanID)
	c.Format, c.Writer, c.Message = "otlp", c.Fields["resource.service.name"], record.Body.String()

	happened, _ := record.TimeUnixNano.Int64()
	observed, _ := record.ObservedTimeUnixNano.Int64()
	if nanos := cmp.Or(happened, observed); nanos != 0 {
		c.Time = time.Unix(0, nanos)
	}
	return c, true
}

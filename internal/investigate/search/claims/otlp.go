package claims

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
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

// An otlpRequest has every member that a claim shows.
type otlpRequest struct {
	ResourceLogs []struct {
		Resource struct {
			Attributes             otlpAttributes
			DroppedAttributesCount json.RawMessage
		}
		SchemaURL string
		ScopeLogs []struct {
			Scope struct {
				Name, Version          string
				Attributes             otlpAttributes
				DroppedAttributesCount json.RawMessage
			}
			SchemaURL  string
			LogRecords []struct {
				TimeUnixNano, ObservedTimeUnixNano            json.Number
				SeverityText, TraceID, SpanID, EventName      string
				SeverityNumber, Flags, DroppedAttributesCount json.RawMessage
				Body                                          otlpValue
				Attributes                                    otlpAttributes
			}
		}
	}
}

// fitsARequest reports whether an otlpRequest takes all of some valid JSON.
func fitsARequest(entry []byte) bool {
	strict := json.NewDecoder(bytes.NewReader(entry))
	strict.DisallowUnknownFields()
	tokens := json.NewDecoder(bytes.NewReader(entry))
	tokens.UseNumber() // or a number could be too large
	return strict.Decode(new(otlpRequest)) == nil && !hasRivalMembers(tokens)
}

// hasRivalMembers reads one value. It reports whether an object in that has two members of which only one would be shown:
// two of one name in any case, or two types of an otlpValue.
func hasRivalMembers(tokens *json.Decoder) bool {
	opening, _ := tokens.Token()
	if _, hasParts := opening.(json.Delim); !hasParts {
		return false
	}
	isTaken := map[string]bool{}
	for tokens.More() {
		if opening == json.Delim('{') {
			token, _ := tokens.Token()
			name := strings.ToUpper(strings.ToLower(fmt.Sprint(token)))
			if strings.HasSuffix(name, "VALUE") {
				name = "VALUE"
			}
			if isTaken[name] {
				return true
			}
			isTaken[name] = true
		}
		if hasRivalMembers(tokens) {
			return true
		}
	}
	tokens.Token() // the closing bracket
	return false
}

func (c *Claim) addAttributes(prefix string, attributes otlpAttributes) {
	for _, attribute := range attributes {
		c.add(prefix+attribute.Key, attribute.Value.String())
	}
}

// readOTLP takes the one record that an emitter seals with its resource and its scope.
func readOTLP(entry []byte) (c Claim, isKnown bool) {
	var request otlpRequest
	if json.Unmarshal(entry, &request) != nil || len(request.ResourceLogs) != 1 {
		return Claim{}, false
	}
	resource := &request.ResourceLogs[0]
	if len(resource.ScopeLogs) != 1 || len(resource.ScopeLogs[0].LogRecords) != 1 {
		return Claim{}, false // one message would hide the others
	}
	scope := &resource.ScopeLogs[0]
	record := &scope.LogRecords[0]

	c.addAttributes("resource.", resource.Resource.Attributes)
	c.addAttributes("scope.", scope.Scope.Attributes)
	c.addAttributes("attributes.", record.Attributes)
	c.set("resource_schema_url", resource.SchemaURL)
	c.set("resource_dropped_attributes", textOf(resource.Resource.DroppedAttributesCount))
	c.set("scope", scope.Scope.Name)
	c.set("scope_version", scope.Scope.Version)
	c.set("scope_schema_url", scope.SchemaURL)
	c.set("scope_dropped_attributes", textOf(scope.Scope.DroppedAttributesCount))
	c.set("dropped_attributes", textOf(record.DroppedAttributesCount))
	c.set("flags", textOf(record.Flags))
	c.set("observed_time_unix_nano", record.ObservedTimeUnixNano.String())
	c.set("severity", record.SeverityText)
	c.set("severity_number", textOf(record.SeverityNumber))
	c.set("event_name", record.EventName)
	c.set("trace_id", record.TraceID)
	c.set("span_id", record.SpanID)
	c.Format, c.Writer, c.Message = "otlp", c.Fields["resource.service.name"], record.Body.String()
	if !fitsARequest(entry) {
		c.Writer, c.Message = "", string(entry)
	}

	happened, _ := record.TimeUnixNano.Int64()
	observed, _ := record.ObservedTimeUnixNano.Int64()
	if nanos := cmp.Or(happened, observed); nanos != 0 {
		c.Time = time.Unix(0, nanos)
	}
	return c, true
}

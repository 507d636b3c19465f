package claims

import (
	"cmp"
	"encoding/json"
	"strconv"
	"time"
)

// readJournal takes a record in the JSON of journalctl.
func readJournal(entry []byte) (c Claim, isKnown bool) {
	var record map[string]json.RawMessage
	if json.Unmarshal(entry, &record) != nil || record["__REALTIME_TIMESTAMP"] == nil {
		return Claim{}, false
	}
	for name, value := range record {
		c.set(name, textOf(value))
	}
	c.Format, c.Message = "journal", c.Fields["MESSAGE"]
	delete(c.Fields, "MESSAGE")
	c.Writer = program(cmp.Or(c.Fields["SYSLOG_IDENTIFIER"], c.Fields["_COMM"]), c.Fields["_PID"])
	// As in journalctl, the time at which the writer sent it comes before that at which journald took it.
	micros, err := strconv.ParseInt(cmp.Or(c.Fields["_SOURCE_REALTIME_TIMESTAMP"], c.Fields["__REALTIME_TIMESTAMP"]), 10, 64)
	if err == nil {
		c.Time = time.UnixMicro(micros)
	}
	return c, true
}

// textOf returns a string, or the bytes that a journal gives as numbers. Any other value stays JSON.
func textOf(value json.RawMessage) string {
	var text string
	if json.Unmarshal(value, &text) == nil {
		return text
	}
	var numbers []byte
	if json.Unmarshal(value, &numbers) == nil {
		return string(numbers)
	}
	return string(value)
}

// An otlpValue has one member, whose name says its type.
type otlpValue map[string]json.RawMessage

func (v otlpValue) String() string {
	if len(v) != 1 {
		return ""
	}
	var text string
	for _, value := range v {
		text = textOf(value)
	}
	return text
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

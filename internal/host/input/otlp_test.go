package input

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func splitOTLP(read otlpEncoding, body []byte) (lines []string, flush bool, err error) {
	rule, _ := ParseRule([]string{"*.err"})
	s := otlpSplitter{read: read, rule: &rule}
	err = s.split(body, 0)
	return slices.Collect(strings.Lines(string(s.lines))), s.flush, err
}

func text(s string) *common.AnyValue {
	return &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: s}}
}

func export(service string, records ...*logs.LogRecord) []byte {
	b, _ := proto.Marshal(&logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{
		Resource:  &resource.Resource{Attributes: []*common.KeyValue{{Key: "service", Value: text(service)}}},
		ScopeLogs: []*logs.ScopeLogs{{LogRecords: records, SchemaUrl: "after the records"}},
	}}})
	return b
}

func TestOTLPProtobuf(t *testing.T) {
	lines, flush, err := splitOTLP(readProtobuf, export("shop",
		&logs.LogRecord{TimeUnixNano: 1 << 62, SeverityNumber: 17, Body: text("a\nb"), TraceId: []byte{0xab, 1}, SpanId: []byte{0xcd}},
		&logs.LogRecord{}))
	const above = `{"resourceLogs":[{"resource":{"attributes":[{"key":"service","value":{"stringValue":"shop"}}]},` +
		`"scopeLogs":[{"schemaUrl":"after the records","logRecords":[`
	want := []string{
		above + `{"traceId":"ab01","spanId":"cd","timeUnixNano":"4611686018427387904","severityNumber":17,"body":{"stringValue":"a\nb"}}]}]}]}` + "\n",
		above + "{}]}]}]}\n",
	}
	if err != nil || !flush || !slices.Equal(lines, want) {
		t.Errorf("got %q, flush %v, %v", lines, flush, err)
	}
}

// These entries are JSON themselves, and an investigator searches them like any others.
func TestOTLPLeavesMarkupAsItIs(t *testing.T) {
	const typed = "<script> 0>&1"
	fromProtobuf, _, err := splitOTLP(readProtobuf, export("shop", &logs.LogRecord{Body: text(typed)}))
	if err != nil || !strings.Contains(fromProtobuf[0], typed) {
		t.Errorf("from protobuf: got %q, %v", fromProtobuf, err)
	}
	fromJSON, _, err := splitOTLP(readJSON, []byte(fromProtobuf[0]))
	if err != nil || !strings.Contains(fromJSON[0], typed) {
		t.Errorf("from JSON: got %q, %v", fromJSON, err)
	}
}

func TestOTLPKeepsWhatJSONCannotHold(t *testing.T) {
	newer := &logs.LogRecord{Body: text("readable")}
	newer.Body.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), "new"))
	raw, _ := proto.Marshal(newer)
	lines, _, err := splitOTLP(readProtobuf, export("shop", newer))
	if err != nil || !strings.Contains(lines[0], `"readable"},"protobuf":"`+base64.StdEncoding.EncodeToString(raw)) {
		t.Errorf("a newer field: got %q, %v", lines, err)
	}

	latin := &logs.LogRecord{Body: text("caf?")}
	raw, _ = proto.Marshal(latin)
	spoil := func(b []byte) []byte { return bytes.Replace(b, []byte("caf?"), []byte("caf\xe9"), 1) }
	lines, _, err = splitOTLP(readProtobuf, spoil(export("shop", latin)))
	if err != nil || !strings.Contains(lines[0], base64.StdEncoding.EncodeToString(spoil(raw))) {
		t.Errorf("a string that is not UTF-8: got %q, %v", lines, err)
	}
}

const jsonExport = `{"resourceLogs": [{"scopeLogs": [
	{"logRecords": [{"traceId": "5B8EFFF798038103D269B633813FC60C", "newer": [1.50, "<\u00e9>"]}, { }], "scope": {"name": "a"}},
	{"logRecords": null}, {"log_records": [{"severityNumber": 9}]}], "schemaUrl": "u"}]}`

func TestOTLPJSON(t *testing.T) {
	lines, flush, err := splitOTLP(readJSON, []byte(jsonExport))
	const above = `{"resourceLogs":[{"schemaUrl":"u","scopeLogs":[{`
	want := []string{
		above + `"scope":{"name":"a"},"logRecords":[{"traceId":"5B8EFFF798038103D269B633813FC60C","newer":[1.50,"<\u00e9>"]}]}]}]}` + "\n",
		above + `"scope":{"name":"a"},"logRecords":[{}]}]}]}` + "\n",
		above + `"logRecords":[{"severityNumber":9}]}]}]}` + "\n",
	}
	if err != nil || flush || !slices.Equal(lines, want) {
		t.Errorf("got %q, flush %v, %v", lines, flush, err)
	}
	for _, bad := range []string{
		``, `[]`, `{"resourceLogs":`, `{"message":"hello"}`, `{"resourceLogs":{}}`, `{"resourceLogs":[1]}`, `{"resourceLogs":[],"resourceLogs":[]}`, `{}{}`,
	} {
		if _, _, err := splitOTLP(readJSON, []byte(bad)); err == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}

// Records that are listed under a name which this program does not know look like
// members of their resource or scope. A 200 must not be given with them left out.
func TestOTLPKeepsWhatHasNoRecordsUnderIt(t *testing.T) {
	const records = `[{"body":{"stringValue":"hi"}}]`
	for request, want := range map[string]string{
		`{"resourceLogs":[{"instrumentationLibraryLogs":[{"logs":` + records + `}]}]}`: `{"resourceLogs":[{"instrumentationLibraryLogs":[{"logs":` + records + `}],"scopeLogs":[]}]}`,
		`{"resourceLogs":[{"scopeLogs":[{"logs":` + records + `}]}]}`:                  `{"resourceLogs":[{"scopeLogs":[{"logs":` + records + `,"logRecords":[]}]}]}`,
		`{"resourceLogs":[],"logRecords":` + records + `}`:                             `{"logRecords":` + records + `,"resourceLogs":[]}`,
		`{"resourceLogs":[{"scopeLogs":[{"logRecords":[]}]}]}`:                         ``,
	} {
		lines, _, err := splitOTLP(readJSON, []byte(request))
		got := strings.TrimSuffix(strings.Join(lines, ""), "\n")
		if err != nil || got != want {
			t.Errorf("%s gave %s, %v", request, got, err)
		}
	}

	// An older OTLP let a resource list its records in field 1000.
	older := protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), "records")
	request := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), older)
	lines, _, err := splitOTLP(readProtobuf, request)
	if err != nil || len(lines) != 1 || !strings.Contains(lines[0], base64.StdEncoding.EncodeToString(older)) {
		t.Errorf("from protobuf: got %q, %v", lines, err)
	}
}

func TestOTLPExpansionIsBounded(t *testing.T) {
	body := export(largest[:500_000], slices.Repeat([]*logs.LogRecord{{}}, 1000)...)
	if _, _, err := splitOTLP(readProtobuf, body); err != errBodySize {
		t.Errorf("half a megabyte that becomes half a gigabyte: %v", err)
	}
}

// Each attribute takes two bytes here, and some three hundred once it is decoded.
func TestADenseOTLPRecordIsNotDecoded(t *testing.T) {
	record := &logs.LogRecord{Attributes: slices.Repeat([]*common.KeyValue{{}}, 100_000)}
	raw, _ := proto.Marshal(record)
	body := export("shop", record)
	var lines []string
	var err error
	allocated := fuzz.AllocatedBy(func() { lines, _, err = splitOTLP(readProtobuf, body) })
	if err != nil || len(lines) != 1 || !strings.Contains(lines[0], base64.StdEncoding.EncodeToString(raw)) {
		t.Errorf("the record's bytes were not kept: %v", err)
	}
	if allocated > 32*uint64(len(body)) {
		t.Errorf("%d bytes allocated %d", len(body), allocated)
	}
}

// fuzzOTLP checks that every entry is itself a request that gives that very entry.
func fuzzOTLP(f *testing.F, read otlpEncoding, seed []byte) {
	f.Add(seed)
	// Two bytes make a record, which becomes a line and is read again here. That is
	// a few kilobytes, but garbage before the next record is decoded. What one
	// record can make the decoder hold is for TestADenseOTLPRecordIsNotDecoded.
	fuzz.Limit{PerByte: 4 << 10, Fixed: 128 << 10}.Run(f, func(t *testing.T, b []byte) {
		lines, _, _ := splitOTLP(read, b)
		for _, line := range lines {
			if again, _, err := splitOTLP(readJSON, []byte(line)); err != nil || !slices.Equal(again, []string{line}) || !json.Valid([]byte(line)) {
				t.Errorf("%q gives %q, %v", line, again, err)
			}
		}
	})
}

func FuzzOTLPJSON(f *testing.F) { fuzzOTLP(f, readJSON, []byte(jsonExport)) }

func FuzzOTLPProtobuf(f *testing.F) {
	fuzzOTLP(f, readProtobuf, export("shop", &logs.LogRecord{Body: text("a"), TraceId: []byte{1}}, &logs.LogRecord{}))
}

func TestJSONIsCutBetweenItsValues(t *testing.T) {
	want := []string{`"a\\"`, `"]\",:"`, `{"b" : [1, {"}":"{"}]}`, `[]`, `-1.5e3`, `null`, `""`}
	var got []string
	eachItem([]byte("[ "+strings.Join(want, " ,\n")+"]"), func(item []byte) error {
		got = append(got, string(item))
		return nil
	})
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

package input

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

func ofType(contentType string) *http.Request {
	return &http.Request{Header: http.Header{"Content-Type": {contentType}}}
}

// splitOTLP returns the entries that are not too large, each with a newline.
func splitOTLP(contentType string, body []byte) (lines []string, flush bool, err error) {
	rule, _ := ParseRule([]string{"*.err"})
	p, err := otlp{}.split(ofType(contentType), body, &rule)
	if err != nil {
		return nil, false, err
	}
	for entry, isPicked := range p.entries {
		if len(entry) <= chain.MaxEntry {
			lines = append(lines, string(entry)+"\n")
		}
		flush = flush || isPicked
	}
	return lines, flush, nil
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
	lines, flush, err := splitOTLP(protobufType, export("shop",
		&logs.LogRecord{TimeUnixNano: 1 << 62, SeverityNumber: 17, Body: text("a\nb"), TraceId: []byte{0xab, 1}, SpanId: []byte{0xcd}},
		&logs.LogRecord{}))
	const above = `{"resourceLogs":[{"resource":{"attributes":[{"key":"service","value":{"stringValue":"shop"}}]},` +
		`"scopeLogs":[{"schemaUrl":"after the records","logRecords":[`
	want := []string{
		above + `{"timeUnixNano":"4611686018427387904","severityNumber":17,"body":{"stringValue":"a\nb"},"traceId":"ab01","spanId":"cd"}]}]}]}` + "\n",
		above + "{}]}]}]}\n",
	}
	if err != nil || !flush || !slices.Equal(lines, want) {
		t.Errorf("got %q, flush %v, %v", lines, flush, err)
	}
}

// These entries are JSON themselves, and an investigator searches them like any others.
func TestOTLPLeavesMarkupAsItIs(t *testing.T) {
	const typed = "<script> 0>&1"
	fromProtobuf, _, err := splitOTLP(protobufType, export("shop", &logs.LogRecord{Body: text(typed)}))
	if err != nil || !strings.Contains(fromProtobuf[0], typed) {
		t.Errorf("from protobuf: got %q, %v", fromProtobuf, err)
	}
	fromJSON, _, err := splitOTLP(jsonType, []byte(fromProtobuf[0]))
	if err != nil || !strings.Contains(fromJSON[0], typed) {
		t.Errorf("from JSON: got %q, %v", fromJSON, err)
	}
}

func TestOTLPKeepsWhatJSONCannotHold(t *testing.T) {
	newer := &logs.LogRecord{Body: text("readable")}
	newer.Body.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), "new"))
	raw, _ := proto.Marshal(newer)
	lines, _, err := splitOTLP(protobufType, export("shop", newer))
	if err != nil || !strings.Contains(lines[0], `"readable"},"protobuf":"`+base64.StdEncoding.EncodeToString(raw)) {
		t.Errorf("a newer field: got %q, %v", lines, err)
	}

	latin := &logs.LogRecord{Body: text("caf?")}
	raw, _ = proto.Marshal(latin)
	spoil := func(b []byte) []byte { return bytes.Replace(b, []byte("caf?"), []byte("caf\xe9"), 1) }
	lines, _, err = splitOTLP(protobufType, spoil(export("shop", latin)))
	if err != nil || !strings.Contains(lines[0], base64.StdEncoding.EncodeToString(spoil(raw))) {
		t.Errorf("a string that is not UTF-8: got %q, %v", lines, err)
	}
}

const jsonExport = `{"resourceLogs": [{"scopeLogs": [
	{"logRecords": [{"traceId": "5B8EFFF798038103D269B633813FC60C", "newer": [1.50, "<\u00e9>"]}, { }], "scope": {"name": "a"}},
	{"logRecords": null}, {"log_records": [{"severityNumber": 9}]}], "schemaUrl": "u"}]}`

func TestOTLPJSON(t *testing.T) {
	lines, flush, err := splitOTLP(jsonType, []byte(jsonExport))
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
		if _, _, err := splitOTLP(jsonType, []byte(bad)); err == nil {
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
		lines, _, err := splitOTLP(jsonType, []byte(request))
		got := strings.TrimSuffix(strings.Join(lines, ""), "\n")
		if err != nil || got != want {
			t.Errorf("%s gave %s, %v", request, got, err)
		}
	}

	// An older OTLP let a resource list its records in field 1000.
	older := protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), "records")
	request := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), older)
	lines, _, err := splitOTLP(protobufType, request)
	if err != nil || len(lines) != 1 || !strings.Contains(lines[0], base64.StdEncoding.EncodeToString(older)) {
		t.Errorf("from protobuf: got %q, %v", lines, err)
	}
}

// countOTLP returns how many entries fit and how many do not, and what it took to make them.
func countOTLP(t *testing.T, contentType string, body []byte) (kept, tooLarge int, allocated uint64) {
	rule, _ := ParseRule([]string{"*.err"})
	allocated = fuzz.AllocatedBy(func() {
		p, err := otlp{}.split(ofType(contentType), body, &rule)
		if err != nil {
			t.Fatal(err)
		}
		kept, tooLarge = 0, 0
		for entry := range p.entries {
			if len(entry) > chain.MaxEntry {
				tooLarge++
			} else {
				kept++
			}
		}
	})
	return kept, tooLarge, allocated
}

func TestOTLPExpansionIsBounded(t *testing.T) {
	kept, _, allocated := countOTLP(t, protobufType, export(largest[:500_000], slices.Repeat([]*logs.LogRecord{{}}, 1000)...))
	if kept != 1000 || allocated > 16<<20 {
		t.Errorf("half a megabyte that becomes half a gigabyte: %d records are kept, and %d bytes allocated", kept, allocated)
	}
}

func TestAHugeNameInOTLPIsNotDecoded(t *testing.T) {
	member := `"_` + strings.Repeat("\xff", 16<<20) + `":"a"`
	for level, body := range map[string]string{
		"resource": `{"resourceLogs":[{` + member + `}]}`,
		"record":   `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{` + member + `}]}]}]}`,
	} {
		kept, tooLarge, allocated := countOTLP(t, jsonType, []byte(body))
		if kept != 0 || tooLarge != 1 || allocated > 3*uint64(len(body)) {
			t.Errorf("in a %s: %d entries fit and %d do not, and %d MiB are allocated", level, kept, tooLarge, allocated>>20)
		}
	}
}

// Each attribute takes two bytes here, and would take some three hundred as an object.
func TestADenseOTLPRecordTakesLittleMemory(t *testing.T) {
	body := export("shop", &logs.LogRecord{Attributes: slices.Repeat([]*common.KeyValue{{}}, 100_000)})
	var lines []string
	var err error
	allocated := fuzz.AllocatedBy(func() { lines, _, err = splitOTLP(protobufType, body) })
	if err != nil || len(lines) != 1 || strings.Count(lines[0], "{}") != 100_000 {
		t.Errorf("the record was not kept: %v", err)
	}
	if allocated > 32*uint64(len(body)) {
		t.Errorf("%d bytes allocated %d", len(body), allocated)
	}
}

// Whatever else a record has, a search finds its printable text, and the line is valid JSON.
func TestNothingInAnOTLPRecordHidesItsText(t *testing.T) {
	const planted = "login from 203.0.113.7"
	newer := &logs.LogRecord{}
	newer.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), planted))
	deep := text(planted)
	for range maxNesting {
		deep = &common.AnyValue{Value: &common.AnyValue_ArrayValue{ArrayValue: &common.ArrayValue{Values: []*common.AnyValue{deep}}}}
	}
	for name, record := range map[string]*logs.LogRecord{
		"a Latin-1 byte":           {Body: text("caf? " + planted)},
		"one in an attribute":      {Body: text(planted), Attributes: []*common.KeyValue{{Key: "caf?"}}},
		"one in a long record":     {Body: text("caf? " + planted + largest[:300_000])},
		"colours and returns":      {Body: text("\x1b[31m" + planted + "\x1b[0m\r")},
		"a body of bytes":          {Body: &common.AnyValue{Value: &common.AnyValue_BytesValue{BytesValue: []byte("\xff" + planted)}}},
		"a newer field":            newer,
		"deep nesting":             {Body: deep},
		"NULs, six bytes in JSON":  {Body: text(planted + strings.Repeat("\x00", 200_000))},
		"as much text as will fit": {Body: text(planted + largest[:1_040_000])},
	} {
		body := bytes.Replace(export("shop", record), []byte("caf?"), []byte("caf\xe9"), 1)
		lines, _, err := splitOTLP(protobufType, body)
		if err != nil || len(lines) != 1 || !strings.Contains(lines[0], planted) || !json.Valid([]byte(lines[0])) || !utf8.ValidString(lines[0]) {
			t.Errorf("%s: got %.300q, %v", name, lines, err)
		}
	}
}

// FuzzOTLPRecordAgainstTheLibrary checks that a record without its original bytes reads back as what was sent.
func FuzzOTLPRecordAgainstTheLibrary(f *testing.F) {
	values := []*common.AnyValue{
		text(""), text("\"\\\x00\t\u2028é"), {Value: &common.AnyValue_BoolValue{}}, {Value: &common.AnyValue_IntValue{IntValue: -7}},
		{Value: &common.AnyValue_BytesValue{BytesValue: []byte{1, 255}}},
		{Value: &common.AnyValue_KvlistValue{KvlistValue: &common.KeyValueList{Values: []*common.KeyValue{{Key: "a"}, {Value: text("b")}}}}},
	}
	for _, double := range []float64{0, 1e6, -1.5e-9, 1e300, math.NaN(), math.Inf(1), math.Inf(-1)} {
		values = append(values, &common.AnyValue{Value: &common.AnyValue_DoubleValue{DoubleValue: double}})
	}
	seed, _ := proto.Marshal(&logs.LogRecord{
		TimeUnixNano: 1<<64 - 1, ObservedTimeUnixNano: 1, SeverityNumber: -1, SeverityText: "x", DroppedAttributesCount: 1 << 31, Flags: 1, EventName: "e",
		Body: &common.AnyValue{Value: &common.AnyValue_ArrayValue{ArrayValue: &common.ArrayValue{Values: values}}},
	})
	if members := protobufMembers(nil, seed, protobufLevels[recordLevel].message); bytes.Contains(members, []byte(`"protobuf"`)) {
		f.Fatalf("an ordinary record has its original bytes added: %s", members)
	}
	f.Add(seed)
	f.Add(append(seed, seed...))
	f.Add([]byte("\x1a\x01a\x1a\x00"))
	// The library makes some three hundred bytes of objects for a message of two, and does so twice here.
	fuzz.Limit{PerByte: 4 << 10, Fixed: 1 << 20}.Run(f, func(t *testing.T, raw []byte) {
		w := protobufWriter{out: []byte("{")}
		w.members(raw, protobufLevels[recordLevel].message, maxNesting)
		object := append(bytes.TrimSuffix(w.out, []byte(",")), '}')
		if !json.Valid(object) {
			t.Fatalf("%s is not JSON", object)
		}
		if w.isInexact {
			return
		}
		var sent, got logs.LogRecord
		if err := proto.Unmarshal(raw, &sent); err != nil {
			return // the library is stricter about numbers of fields
		}
		if len(sent.TraceId)+len(sent.SpanId) > 0 {
			return // it writes ids in base64
		}
		if err := protojson.Unmarshal(object, &got); err != nil || !proto.Equal(&sent, &got) {
			t.Errorf("%v became %s: %v", &sent, object, err)
		}
	})
}

func BenchmarkOTLPProtobuf(b *testing.B) {
	record := &logs.LogRecord{TimeUnixNano: 1 << 60, SeverityNumber: 9, Body: text(largest[:200]), TraceId: make([]byte, 16)}
	for _, key := range []string{"http.method", "http.route", "client.address", "user.id"} {
		record.Attributes = append(record.Attributes, &common.KeyValue{Key: key, Value: text("some value")})
	}
	const records = 1000
	body := export("shop", slices.Repeat([]*logs.LogRecord{record}, records)...)
	benchmarkOTLP(b, protobufType, body, records)
}

func BenchmarkOTLPJSON(b *testing.B) {
	const records = 1000
	record := `{"timeUnixNano":"1152921504606846976","body":{"stringValue":"` + largest[:300] + `"},"attributes":[{"key":"log.file.name","value":{"stringValue":"app.log"}}]}`
	body := `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + strings.Repeat(record+",", records-1) + record + `]}]}]}`
	benchmarkOTLP(b, jsonType, []byte(body), records)
}

func benchmarkOTLP(b *testing.B, contentType string, body []byte, records int) {
	for b.Loop() {
		seal.Erasing(func() {
			p, _ := otlp{}.split(ofType(contentType), body, new(Rule))
			for range p.entries {
			}
		})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*records), "ns/record")
}

// fuzzOTLP checks that every entry is itself a request that gives that very entry.
func fuzzOTLP(f *testing.F, contentType string, seed []byte) {
	f.Add(seed)
	// Two bytes make a record, which becomes a line and is read again here. That is
	// a few kilobytes, but garbage before the next record is decoded. What one
	// record can make the decoder hold is for TestADenseOTLPRecordTakesLittleMemory.
	fuzz.Limit{PerByte: 4 << 10, Fixed: 128 << 10}.Run(f, func(t *testing.T, b []byte) {
		lines, _, _ := splitOTLP(contentType, b)
		for _, line := range lines {
			if again, _, err := splitOTLP(jsonType, []byte(line)); err != nil || !slices.Equal(again, []string{line}) || !json.Valid([]byte(line)) {
				t.Errorf("%q gives %q, %v", line, again, err)
			}
		}
	})
}

func FuzzOTLPJSON(f *testing.F) { fuzzOTLP(f, jsonType, []byte(jsonExport)) }

func FuzzOTLPProtobuf(f *testing.F) {
	fuzzOTLP(f, protobufType, export("shop", &logs.LogRecord{Body: text("a"), TraceId: []byte{1}}, &logs.LogRecord{}))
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

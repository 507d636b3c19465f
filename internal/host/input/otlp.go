package input

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const (
	protobufType = "application/x-protobuf"
	jsonType     = "application/json"
)

// An export request nests resources, scopes and records. These are the names
// under which each level lists the next.
var otlpLists = [...]string{"resourceLogs", "scopeLogs", "logRecords"}

const recordLevel = len(otlpLists)

// An otlpEncoding reads one level of a request. It returns the level's own
// fields as members of a JSON object, each followed by a comma, and a function
// that visits the list that it holds. The members go into room, which is empty, if they fit.
// Members that are too large for an entry may be cut short. Reading a record never fails.
type otlpEncoding func(room, raw []byte, level int) (members []byte, list func(visit func([]byte) error) error, err error)

// otlp makes each log record an entry: one line of OTLP/JSON, which is itself an
// export request, with that record under its resource and scope.
type otlp struct{}

func (b *requestBook) listenOTLP(address string) (adapter, string, error) {
	return b.listen(address, "/v1/logs", otlp{})
}

// isOtherSignal reports whether a request says that it has no logs. One setting of an SDK sends all signals to one address.
func isOtherSignal(r *http.Request) bool {
	return slices.Contains([]string{"metrics", "traces", "profiles"}, path.Base(r.URL.Path))
}

func mediaType(r *http.Request) string {
	t, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return t
}

func (otlp) split(r *http.Request, body []byte, rule *Rule) (posted, error) {
	switch mediaType(r) {
	case protobufType:
		return splitExport(readProtobuf, body, rule)
	case jsonType:
		if !json.Valid(body) {
			return posted{}, errors.New("its body is not JSON")
		}
		return splitExport(readJSON, body, rule)
	}
	return posted{}, rejection{http.StatusUnsupportedMediaType, "Content-Type must be " + protobufType + " or " + jsonType}
}

// splitExport makes each entry only when it is asked for, since each repeats its resource and scope.
func splitExport(read otlpEncoding, body []byte, rule *Rule) (posted, error) {
	s := otlpSplitter{read: read, rule: rule}
	if err := s.check(body, 0); err != nil {
		return posted{}, err
	}
	entries := func(yield func([]byte, bool) bool) {
		s.yield = yield
		s.split(body, 0) // after the check, its only error is errEnough
	}
	return posted{entries: entries, isDated: s.isDated}, nil
}

// count can tell only of a body that it can split, such as one that was sent to the wrong path.
func (o otlp) count(r *http.Request, body refusedBody) (entries int, isExact bool) {
	if body.rest != nil {
		return 0, false
	}
	unpacked, err := unpack(body.sent, r)
	defer clear(unpacked)
	if err != nil {
		return 0, false
	}
	p, err := o.split(r, unpacked, new(Rule))
	if err != nil {
		return 0, false
	}
	for range p.entries {
		entries++
	}
	return entries, true
}

// confirm writes an ExportLogsServiceResponse, whose generated type would bring gRPC with it.
func (otlp) confirm(w http.ResponseWriter, r *http.Request, _, tooLarge int) {
	if tooLarge == 0 {
		answerOTLP(w, r, http.StatusOK, nil, struct{}{})
		return
	}
	partial := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), uint64(tooLarge))
	partial = protowire.AppendString(protowire.AppendTag(partial, 2, protowire.BytesType), errTooLarge.Error())
	response := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), partial)
	members := map[string]string{"rejectedLogRecords": strconv.Itoa(tooLarge), "errorMessage": errTooLarge.Error()}
	answerOTLP(w, r, http.StatusOK, response, map[string]any{"partialSuccess": members})
}

// reject writes a google.rpc.Status.
func (otlp) reject(w http.ResponseWriter, r *http.Request, no rejection) {
	message := strings.ToValidUTF8(no.message, "?")
	status := protowire.AppendString(protowire.AppendTag(nil, 2, protowire.BytesType), message)
	answerOTLP(w, r, no.status, status, map[string]string{"message": message})
}

// answerOTLP writes one of two forms of an answer, as the request was written.
func answerOTLP(w http.ResponseWriter, r *http.Request, status int, asProtobuf []byte, asJSON any) {
	contentType, body := protobufType, asProtobuf
	if mediaType(r) != protobufType {
		contentType = jsonType
		body, _ = json.Marshal(asJSON)
	}
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
	w.Write(body)
}

type otlpSplitter struct {
	read       otlpEncoding
	rule       *Rule
	line       []byte // the levels that are open, so that a resource is written once for all its scopes
	room       []byte // for the members of each level in turn
	hasRecords bool
	isDated    bool // the first of them has a time
	lines      int  // how many it has yielded
	yield      func(entry []byte, isPicked bool) bool
}

var errEnough = errors.New("no more entries are wanted")

// check returns the error that split would meet.
func (s *otlpSplitter) check(raw []byte, level int) error {
	if level == recordLevel {
		if !s.hasRecords {
			s.hasRecords, s.isDated = true, s.hasTime(raw)
		}
		return nil
	}
	members, list, err := s.read(s.room, raw, level)
	if err != nil {
		return err
	}
	clear(members)
	s.room = members[:0]
	return list(func(child []byte) error { return s.check(child, level+1) })
}

// hasTime reports whether a record says when it happened, or when it was first seen.
func (s *otlpSplitter) hasTime(raw []byte) bool {
	if len(raw) > chain.MaxEntry {
		return false
	}
	members, _, _ := s.read(s.room, raw, recordLevel)
	defer clear(members)
	record := slices.Concat([]byte("{"), bytes.TrimSuffix(members, []byte(",")), []byte("}"))
	defer clear(record)
	var fields struct{ TimeUnixNano, ObservedTimeUnixNano json.Number }
	json.Unmarshal(record, &fields) // a time that is no number is none
	isSet := func(time json.Number) bool { return time != "" && time != "0" }
	return isSet(fields.TimeUnixNano) || isSet(fields.ObservedTimeUnixNano)
}

// split yields a line for each record under raw.
//
// Every member of a request goes into some line, since a 200 says that all of it is saved
// or counted (P1). A level that has no record under it therefore gets a line of its own: one of its
// members may be a list of records, under a name that is older or newer than this program.
func (s *otlpSplitter) split(raw []byte, level int) error {
	members, list, err := s.read(s.room, raw, level)
	if err != nil {
		return err
	}
	above := len(s.line)
	defer func() {
		clear(s.line[above:])
		s.line = s.line[:above]
	}()
	s.line = append(append(s.line, '{'), cutOversize(members)...)
	clear(members)
	s.room = members[:0]
	if level < recordLevel {
		s.line = fmt.Appendf(s.line, `"%s":[`, otlpLists[level])
		linesBefore := s.lines
		err := list(func(child []byte) error { return s.split(child, level+1) })
		isInNoLine := len(members) > 0 && s.lines == linesBefore
		if err != nil || !isInNoLine {
			return err
		}
		return s.endLine(level+1, false)
	}
	s.line = append(bytes.TrimSuffix(s.line, []byte(",")), '}')
	return s.endLine(recordLevel, s.picks(s.line[above:]))
}

// cutOversize returns no more of a text than it takes to see that it is too large for an entry.
func cutOversize(text []byte) []byte { return text[:min(len(text), chain.MaxEntry+1)] }

// picks applies the flush rule to a record.
func (s *otlpSplitter) picks(record []byte) bool {
	if *s.rule == (Rule{}) || len(record) > chain.MaxEntry {
		return false
	}
	var fields struct{ SeverityNumber int }
	json.Unmarshal(record, &fields) // one without a severity is not picked
	return s.rule.matchesOTLP(fields.SeverityNumber)
}

// endLine closes the levels that are open, and yields the result.
func (s *otlpSplitter) endLine(openLevels int, isPicked bool) error {
	for range openLevels {
		s.line = append(s.line, "]}"...)
	}
	s.lines++
	if !s.yield(s.line, isPicked) {
		return errEnough
	}
	return nil
}

var errNotAnExport = errors.New("its body is not an OTLP export request: expected an object")

// readJSON keeps every member as the client wrote it, less the white space
// between tokens. Ids stay in hex, and members that a later OTLP adds survive. raw is valid JSON.
func readJSON(room, raw []byte, level int) ([]byte, func(func([]byte) error) error, error) {
	if !bytes.HasPrefix(bytes.TrimSpace(raw), []byte("{")) {
		return nil, nil, errNotAnExport
	}
	members := bytes.NewBuffer(room)
	if level == recordLevel {
		json.Compact(members, raw)
		object := members.Bytes()
		object[len(object)-1] = ','
		return slices.Delete(object, 0, len("{")), nil, nil
	}
	var items []byte
	for rest := bytes.TrimSpace(raw)[len("{"):]; ; {
		var key, value []byte
		key, rest = cutJSON(rest)
		if len(key) == 0 {
			break
		}
		value, rest = cutJSON(rest)
		if !namesList(key, level) {
			members.Write(cutOversize(key))
			members.WriteByte(':')
			json.Compact(members, value)
			members.WriteByte(',')
		} else if items != nil || value[0] != '[' && value[0] != 'n' {
			return nil, nil, fmt.Errorf("%s must be one array", otlpLists[level])
		} else {
			items = value
		}
	}
	if level == 0 && items == nil && members.Len() > 0 {
		return nil, nil, errors.New("its body has no resourceLogs: for plain JSON lines, listen with --http")
	}
	visitList := func(visit func([]byte) error) error {
		return eachItem(items, func(item []byte) error {
			if item[0] != '{' {
				return errNotAnExport
			}
			return visit(item)
		})
	}
	return members.Bytes(), visitList, nil
}

// namesList reports whether a key, with its quotes, is that of a level's list. Some encoders spell it as protobuf does.
func namesList(key []byte, level int) bool {
	// This is enough to escape every letter. Decoding a key can take ten times its size.
	const longestKey = 128
	var name string
	if len(key) > longestKey || json.Unmarshal(key, &name) != nil {
		return false
	}
	return strings.EqualFold(strings.ReplaceAll(name, "_", ""), otlpLists[level])
}

// eachItem visits a valid JSON array, which may be null or absent.
func eachItem(array []byte, visit func([]byte) error) error {
	rest, isArray := bytes.CutPrefix(array, []byte("["))
	if !isArray {
		return nil
	}
	for {
		var item []byte
		item, rest = cutJSON(rest)
		if len(item) == 0 {
			return nil
		}
		if err := visit(item); err != nil {
			return err
		}
	}
}

// cutJSON returns the next key or value from inside a valid object or array, or nothing at its end.
// It copies nothing. A json.Decoder would hold a large request twice more at each level.
func cutJSON(inside []byte) (next, rest []byte) {
	const between = ",: \t\r\n"
	inside = bytes.TrimLeft(inside, between)
	depth := 0
	for i := 0; i < len(inside); i++ {
		c := inside[i]
		switch {
		case c == '"':
			i = closingQuote(inside, i)
		case c == '{' || c == '[':
			depth++
		case depth > 0 && (c == '}' || c == ']'):
			depth--
		case depth == 0 && strings.IndexByte(between+"}]", c) >= 0:
			return inside[:i], inside[i:]
		}
	}
	return inside, nil
}

// closingQuote returns where the string ends that begins at a given quote. Most of a request is strings.
func closingQuote(text []byte, quote int) int {
	for {
		piece, _, isFound := bytes.Cut(text[quote+1:], []byte(`"`))
		quote += 1 + len(piece)
		backslashes := len(piece) - len(bytes.TrimRight(piece, `\`))
		if !isFound || backslashes%2 == 0 {
			return quote
		}
	}
}

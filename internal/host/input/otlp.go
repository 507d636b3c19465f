package input

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// maxExpanded bounds the entries of one request, each of which repeats its resource and scope.
const maxExpanded = 4 * maxBody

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
// that visits the list that it holds.
type otlpEncoding func(raw []byte, level int) (members []byte, list func(visit func([]byte) error) error, err error)

// otlp makes each log record an entry: one line of OTLP/JSON, which is itself an
// export request, with that record under its resource and scope.
type otlp struct{}

func listenOTLP(address string) (adapter, string, error) {
	return listenHTTP(address, "/v1/logs", otlp{})
}

func mediaType(r *http.Request) string {
	t, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return t
}

func (otlp) lines(r *http.Request, body []byte, rule *Rule) ([]byte, bool, error) {
	s := otlpSplitter{rule: rule}
	switch mediaType(r) {
	case protobufType:
		s.read = readProtobuf
	case jsonType:
		s.read = readJSON
	default:
		return nil, false, rejection{http.StatusUnsupportedMediaType, "Content-Type must be " + protobufType + " or " + jsonType}
	}
	err := s.split(body, 0)
	return s.lines, s.flush, err
}

// answer writes an empty ExportLogsServiceResponse or a google.rpc.Status, whose
// generated types would bring gRPC with them.
func (otlp) answer(w http.ResponseWriter, r *http.Request, status int, problem string) {
	problem = strings.ToValidUTF8(problem, "?")
	contentType, body := protobufType, []byte(nil)
	if mediaType(r) != protobufType {
		contentType = jsonType
		body, _ = json.Marshal(struct {
			Message string `json:"message,omitempty"`
		}{problem})
	} else if problem != "" {
		body = protowire.AppendString(protowire.AppendTag(nil, 2, protowire.BytesType), problem)
	}
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
	w.Write(body)
}

type otlpSplitter struct {
	read  otlpEncoding
	rule  *Rule
	line  []byte // the levels that are open, so that a resource is written once for all its scopes
	lines []byte
	flush bool
}

// split adds a line for each record under raw.
//
// Every member of a request goes into some line, since a 200 says that all of it is saved
// (P1). A level that has no record under it therefore gets a line of its own: one of its
// members may be a list of records, under a name that is older or newer than this program.
func (s *otlpSplitter) split(raw []byte, level int) error {
	members, list, err := s.read(raw, level)
	defer clear(members)
	if err != nil {
		return err
	}
	above := len(s.line)
	defer func() {
		clear(s.line[above:])
		s.line = s.line[:above]
	}()
	s.line = append(append(s.line, '{'), members...)
	if level < recordLevel {
		s.line = fmt.Appendf(s.line, `"%s":[`, otlpLists[level])
		linesBefore := len(s.lines)
		err := list(func(child []byte) error { return s.split(child, level+1) })
		isInNoLine := len(members) > 0 && len(s.lines) == linesBefore
		if err != nil || !isInNoLine {
			return err
		}
		return s.addLine(level + 1)
	}
	s.line = append(bytes.TrimSuffix(s.line, []byte(",")), '}')
	if !s.flush && *s.rule != (Rule{}) {
		var record struct{ SeverityNumber int }
		json.Unmarshal(s.line[above:], &record) // one without a severity is not picked
		s.flush = s.rule.matchesOTLP(record.SeverityNumber)
	}
	return s.addLine(recordLevel)
}

// addLine closes the levels that are open, and adds the result to the lines.
func (s *otlpSplitter) addLine(openLevels int) error {
	for range openLevels {
		s.line = append(s.line, "]}"...)
	}
	s.line = append(s.line, '\n')
	switch size := len(s.lines) + len(s.line); {
	case len(s.line)-1 > chain.MaxEntry:
		return errLineSize
	case size > maxExpanded:
		return errBodySize
	case size > cap(s.lines):
		old := s.lines
		s.lines = append(make([]byte, 0, min(2*size, maxExpanded)), old...)
		clear(old)
	}
	s.lines = append(s.lines, s.line...)
	return nil
}

// readJSON keeps every member as the client wrote it, less the white space
// between tokens. Ids stay in hex, and members that a later OTLP adds survive.
func readJSON(raw []byte, level int) ([]byte, func(func([]byte) error) error, error) {
	if level == 0 && !json.Valid(raw) {
		return nil, nil, errors.New("its body is not JSON")
	}
	if !bytes.HasPrefix(bytes.TrimSpace(raw), []byte("{")) {
		return nil, nil, errors.New("its body is not an OTLP export request: expected an object")
	}
	var members bytes.Buffer
	if level == recordLevel {
		json.Compact(&members, raw)
		return append(members.Bytes()[1:members.Len()-1], ','), nil, nil
	}
	var items []byte
	for rest := bytes.TrimSpace(raw)[len("{"):]; ; {
		var key, value []byte
		key, rest = cutJSON(rest)
		if len(key) == 0 {
			break
		}
		value, rest = cutJSON(rest)
		var name string
		if err := json.Unmarshal(key, &name); err != nil {
			return nil, nil, err
		}
		// Some encoders spell the list's name as protobuf does.
		if !strings.EqualFold(strings.ReplaceAll(name, "_", ""), otlpLists[level]) {
			members.Write(key)
			members.WriteByte(':')
			json.Compact(&members, value)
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
	return members.Bytes(), func(visit func([]byte) error) error { return eachItem(items, visit) }, nil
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
	depth, isInString := 0, false
	for i := 0; i < len(inside); i++ {
		c := inside[i]
		switch {
		case isInString && c == '\\':
			i++
		case c == '"':
			isInString = !isInString
		case isInString:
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

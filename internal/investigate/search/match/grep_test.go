package match

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"unicode/utf16"
)

func quoted(text string) string {
	encoded, _ := json.Marshal(text)
	return string(encoded)
}

var controls = regexp.MustCompile(`[\x00-\x1f]`)

func byRsyslog(text string) string {
	return controls.ReplaceAllStringFunc(text, func(control string) string { return fmt.Sprintf("#%03o", control[0]) })
}

func byNginx(text string) (logged string) {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' {
			logged += fmt.Sprintf(`\x%02X`, c)
		} else {
			logged += string(c)
		}
	}
	return logged
}

func inColour(text string) string { return "\x1b[1;31m" + text + "\x1b[0m" }

// wrappings are the forms in which a message reaches an entry.
var wrappings = map[string]func(message string) string{
	"as it is":       func(m string) string { return m },
	"in the journal": func(m string) string { return `{"__CURSOR":"s=0","MESSAGE":` + quoted(m) + `}` },
	"as numbers": func(m string) string {
		return `{"__CURSOR":"s=0","MESSAGE":` + strings.ReplaceAll(fmt.Sprint([]byte(m)), " ", ",") + `}`
	},
	"in base64": func(m string) string {
		return `{"body":{"bytesValue":"` + base64.StdEncoding.EncodeToString([]byte(m)) + `"}}`
	},
	"in base64, as protobuf spells it": func(m string) string {
		return `{"body":{"bytes_value":"` + base64.StdEncoding.EncodeToString([]byte(m)) + `"}}`
	},
	"in an array":          func(m string) string { return `app[7]: [1700,` + quoted(m) + `,{"a":1}]` },
	"as a string":          quoted,
	"after a stray quote":  func(m string) string { return `{"a":1} 5" disk {"m":` + quoted(m) + `}` },
	"in rsyslog's file":    byRsyslog,
	"by rsyslog, in JSON":  func(m string) string { return `{"m":` + quoted(byRsyslog(m)) + `}` },
	"in JSON, by rsyslog":  func(m string) string { return byRsyslog("<13>x {\n\t\"m\": " + quoted(m) + "}") },
	"by nginx":             byNginx,
	"in JSON, by nginx":    func(m string) string { return `"POST /" ` + byNginx(`{"m":`+quoted(m)+`}`) },
	"by nginx, in JSON":    func(m string) string { return `{"log":` + quoted(byNginx(m)) + `}` },
	"in a URL":             url.PathEscape,
	"twice in a URL":       func(m string) string { return url.PathEscape(url.PathEscape(m)) },
	"in colour":            inColour,
	"in colour, in JSON":   func(m string) string { return `{"log":` + quoted(inColour(m)) + `}` },
	"in colour, by syslog": func(m string) string { return byRsyslog(inColour(m)) },
	"by auditd":            func(m string) string { return fmt.Sprintf("type=EXECVE msg=audit(1.1:7): argc=1 a0=%X", m) },
	"twice in JSON":        func(m string) string { return `{"body":` + quoted(`{"log":`+quoted(m)+`}`) + `}` },
	"in JSON that was cut": func(m string) string { return `stdout F { "log": ` + strings.TrimSuffix(quoted(m), `"`) },
	"with every letter escaped": func(m string) (entry string) {
		for _, unit := range utf16.Encode([]rune(m)) {
			entry += fmt.Sprintf(`\u%04X`, unit)
		}
		return `{"body":{"stringValue":"` + entry + `"}}`
	},
}

// linesThatGrepFinds returns their indexes.
func linesThatGrepFinds(t *testing.T, lines []string, flags, pattern string) map[int]bool {
	grep := exec.Command("grep", "-an"+flags, "-e", pattern)
	grep.Env = []string{"LC_ALL=C.UTF-8"}
	grep.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	out, err := grep.Output()
	if err != nil {
		t.Fatalf("grep -%s %q: %v", flags, pattern, err)
	}
	found := map[int]bool{}
	for line := range strings.Lines(string(out)) {
		number, _ := strconv.Atoi(line[:strings.Index(line, ":")])
		found[number-1] = true
	}
	return found
}

func TestWhatGrepFindsInAMessageIsFoundInItsEntry(t *testing.T) {
	if version, _ := exec.Command("grep", "--version").Output(); !bytes.Contains(version, []byte("GNU grep")) {
		t.Skip("this needs GNU grep")
	}
	pieces := []string{"10.0.0.8", "root", "rené", "RENÉ", "админ", "Админ", "管理", "ışık", "IŞIK", "kız", "ΟΔΟΣ", "οδος", "नमस्ते", "😀", "٣",
		`C:\temp`, `"`, "/", "<", "_", "«", " ", " ", " ", "\t", "\t", "\r", "\v", "\x1b", "\u00a0", "\u3000"}
	random := rand.New(rand.NewPCG(7, 8))
	lines := make([]string, 3000) // each message has two
	for i := range lines {
		for range 1 + random.IntN(4) {
			lines[i] += pieces[random.IntN(len(pieces))]
		}
	}
	for flags, patterns := range map[string][]string{
		"F":   {"rené", `C:\temp`, `"root`, "/<", "😀", "\troot"},
		"Fw":  {"10.0.0.8", "root", "админ", "管理"},
		"Fi":  {"René", "АДМИН", "ışık", "IŞIK", "KIZ", "οδοσ"},
		"Fiw": {"ROOT", "rené"},
		"E": {`\brené\b`, `\bадмин\b`, `\b10\.0\.0\.8\b`, `\b(root|管理)\b`, `é\Broot`, `^root`, `rené$`, `^\w+$`, `^\w{5}\W`, `^[[:alpha:]]+$`,
			`^[[:alnum:]_/]{4,}$`, `^[[:upper:]][[:lower:]]+$`, `root\s`, `root[[:blank:]]`, `root[[:punct:]]`, `^[[:print:]]+$`, `^[[:graph:]]+$`, `^\S+[^[:alpha:]]\w$`},
		"Ew": {`\w+é`, `[0-9.]{8}`},
		"Ei": {`\bАДМИН\b`, `^ışık\b`},
	} {
		for _, pattern := range patterns {
			has := func(flag string) bool { return strings.Contains(flags, flag) }
			m, err := New(Options{Patterns: []string{pattern}, AreExpressions: has("E"), IgnoreCase: has("i"), WholeWords: has("w")})
			if err != nil {
				t.Fatal(err)
			}
			// Words also end at letters beyond ASCII, and a match may take in the end of a line.
			mayFindMore := has("w") || regexp.MustCompile(`\\[bWs]|\[\^`).MatchString(pattern)
			found := linesThatGrepFinds(t, lines, flags, pattern)
			for name, wrap := range wrappings {
				for i := 0; i < len(lines); i += 2 {
					want := found[i] || found[i+1]
					if !want && (mayFindMore || name != "as it is") {
						continue
					}
					if message := lines[i] + "\n" + lines[i+1]; m.Matches([]byte(wrap(message))) != want {
						t.Errorf("grep -%s %q says %t of %q, and a search does not, %s", flags, pattern, want, message, name)
						break
					}
				}
			}
		}
	}
}

func TestEscapesAreUndoneOnlyWhereTheyAreEscapes(t *testing.T) {
	m, err := New(Options{Patterns: []string{"10.0.0.8", "emp"}, WholeWords: true})
	if err != nil {
		t.Fatal(err)
	}
	for entry, want := range map[string]bool{
		"<13>app: from#01110.0.0.8": true, "ticket #04110.0.0.8": false,
		// Python writes "C:", a tab and "emp" just as Windows writes that path, and a miss is worse than a needless hit.
		`{"m":"C:\temp"}`: true, `C:\temp`: true, `{"m":"C:\\temp"}`: true, `C:\Temp`: false, `{"m":"C:\\Temp"}`: false,
		`{"m":"\t10.0.0.81"}`: false, `{"m":[101,109,112]}`: false, `{"m":"\`: false,
	} {
		if m.Matches([]byte(entry)) != want {
			t.Errorf("%s: want %t", entry, want)
		}
	}
}

func TestAPatternMayReachAcrossStringsAndBeginsAtNoOtherQuote(t *testing.T) {
	m, err := New(Options{Patterns: []string{`"user":"jürgen"`, `^GET`, `^:`}, AreExpressions: true})
	if err != nil {
		t.Fatal(err)
	}
	for entry, want := range map[string]bool{
		`{"user":"j\u00fcrgen"}`: true, `{"request":"GET /"}`: true, `{"user":"root"}`: false,
		`10.0.0.8 [09/Jan/2027] "GET /" 200`: false, `[error] request: "GET /", host: "a"`: false,
	} {
		if m.Matches([]byte(entry)) != want {
			t.Errorf("%s: want %t", entry, want)
		}
	}
}

// Promise 80.
func TestAStringIsUnwrappedWhateverComesBeforeIt(t *testing.T) {
	for _, before := range []string{`Parameters: {"v"=>`, `5" disk: {"v" => `, `{"v" `, `{"v": Some(`, `{"v": b`} {
		for pattern, value := range map[string]string{
			`\bcurl\b`:       `"{\"cmd\": \"id\\ncurl\"}"`,
			`C:\\Temp\\evil`: `"{\"path\": \"C:\\\\Temp\\\\evil\"}"`,
			`^mallory$`:      `"mallory"`,
		} {
			m, err := New(Options{Patterns: []string{pattern}, AreExpressions: true})
			if err != nil {
				t.Fatal(err)
			}
			if entry := before + value + "}"; !m.Matches([]byte(entry)) {
				t.Errorf("%s is not found in %s", pattern, entry)
			}
		}
	}
}

package index

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
)

// escapeBytes writes some bytes of a text in another way.
func escapeBytes(text string, escape func(c byte) string) string {
	var escaped strings.Builder
	for _, c := range []byte(text) {
		if written := escape(c); written != "" {
			escaped.WriteString(written)
		} else {
			escaped.WriteByte(c)
		}
	}
	return escaped.String()
}

func isUnprintable(c byte) bool { return c < ' ' || c > '~' }

// likeC doubles a backslash, and writes other bytes by a format.
func likeC(text, format string, quote byte) string {
	return escapeBytes(text, func(c byte) string {
		switch {
		case c == '\\' || c == quote:
			return `\` + string(c)
		case c == '\t':
			return `\t`
		case isUnprintable(c):
			return fmt.Sprintf(format, c)
		}
		return ""
	})
}

// writers has one for each encoding in the guide's table.
var writers = []struct {
	name  string
	write func(text string) string
}{
	{"JSON", func(text string) string {
		encoded, _ := json.Marshal(map[string]string{"log": text})
		return string(encoded)
	}},
	{"Java", func(text string) string {
		var escaped strings.Builder
		for _, unit := range utf16.Encode([]rune(text)) {
			if unit < ' ' || unit > '~' || unit == '\\' {
				fmt.Fprintf(&escaped, `\u%04x`, unit)
			} else {
				escaped.WriteByte(byte(unit))
			}
		}
		return "got " + escaped.String()
	}},
	{"Python", func(text string) string { return "b'" + likeC(text, `\x%02x`, '\'') + "'" }},
	{"Python's ascii", func(text string) string {
		escaped := "'"
		for _, r := range text {
			switch {
			case r < 0x100:
				escaped += likeC(string([]byte{byte(r)}), `\x%02x`, '\'')
			case r < 0x10000:
				escaped += fmt.Sprintf(`\u%04x`, r)
			default:
				escaped += fmt.Sprintf(`\U%08x`, r)
			}
		}
		return escaped + "'"
	}},
	{"XML by numbers", func(text string) string {
		return "<a>" + strings.ReplaceAll(html.EscapeString(text), "\t", "&#x9;") + "</a>"
	}},
	{"OTLP's bytes", func(text string) string {
		return `{"body":{"bytesValue":"` + base64.StdEncoding.EncodeToString([]byte(text)) + `"}}`
	}},
	{"a journal's bytes", func(text string) string {
		return `{"__CURSOR":"s=1","MESSAGE":` + strings.ReplaceAll(fmt.Sprint([]byte(text)), " ", ",") + "}"
	}},
	{"nginx", func(text string) string {
		return `"` + escapeBytes(text, func(c byte) string {
			if c == '"' || c == '\\' || isUnprintable(c) {
				return fmt.Sprintf(`\x%02X`, c)
			}
			return ""
		}) + `" 200`
	}},
	{"Apache", func(text string) string { return `"` + likeC(text, `\x%02x`, '"') + `" 200` }},
	{"OpenSSH", func(text string) string { return "Invalid user " + likeC(text, `\%03o`, '\\') }},
	{"a URL", func(text string) string { return "GET /" + url.PathEscape(text) }},
	{"a form", func(text string) string { return "c=" + url.QueryEscape(text) }},
	{"XML", func(text string) string {
		return "<Data>" + strings.NewReplacer("&#34;", "&quot;", "&#39;", "&apos;").Replace(html.EscapeString(text)) + "</Data>"
	}},
	{"rsyslog", func(text string) string {
		return "web app: " + escapeBytes(text, func(c byte) string {
			if c < ' ' {
				return fmt.Sprintf("#%03o", c)
			}
			return ""
		})
	}},
	{"colours", func(text string) string { return "\x1b[1;31m" + strings.Replace(text, " ", "\x1b[0m ", 1) }},
	{"auditd's title", func(text string) string { return fmt.Sprintf("type=PROCTITLE proctitle=%X", "sh\x00"+text) }},
	{"auditd's arguments", func(text string) string {
		first, rest, _ := strings.Cut(text+" -x", " ")
		return fmt.Sprintf(`type=EXECVE argc=3 a0="sh" a1=%X a2=%X`, first, rest)
	}},
}

// The pieces of a text have what each writer escapes, and what each decoder could mistake for its own.
var (
	plainPieces   = []string{`"sh"`, "&&", "> out", "<a>", "müller", "evil😀", "a\tb", "B:\tnext", "1+1", "50%", "it's", "a=b"}
	mistakePieces = []string{`C:\tools\x64\nc.exe`, `D:\logs\2027\new`, `\\srv\users`, "%41", "&amp;", `\u0041`, "c=a+b", "cmd=6120"}
)

// checkNesting demands that a scan finds a text that some writers have encoded in turn, and that an index has its keys.
func checkNesting(t *testing.T, random *rand.Rand, order []int) {
	t.Helper()
	pieces := []string{"mallory", "203.0.113.66"}
	for range 3 {
		pieces = append(pieces, plainPieces[random.IntN(len(plainPieces))])
	}
	for range random.IntN(3) {
		pieces = append(pieces, mistakePieces[random.IntN(len(mistakePieces))])
	}
	random.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	text := strings.Join(pieces, " ")
	entry, names := text, ""
	for _, i := range order {
		entry, names = writers[i].write(entry), names+", in "+writers[i].name
	}

	byText := match.Options{Patterns: []string{text}, WholeWords: true}
	selector, err := match.NewSelector(byText, match.Conditions{})
	if err != nil {
		t.Fatal(err)
	}
	byAddress, err := match.NewSelector(match.Options{}, match.Conditions{Networks: []netip.Prefix{netip.MustParsePrefix("203.0.113.66/32")}})
	if err != nil {
		t.Fatal(err)
	}
	answer := min(selector.Look([]byte(entry)), byAddress.Look([]byte(entry)))
	if answer != match.Yes {
		t.Fatalf("%q%s, is not found in %q", text, names, entry)
	}
	var keys Keys
	areAll := keys.AddEntry([]byte(entry))
	all := keys.Sorted()
	// An indexer that gives up on an entry leaves its hour to scans.
	if areAll && slices.ContainsFunc(keysOf(text, byText), func(key uint64) bool { return !slices.Contains(all, key) }) {
		t.Fatalf("%q%s, lacks a key in %q", text, names, entry)
	}
	if !areAll && len(order) <= everyNestingUpTo {
		t.Fatalf("an indexer gives up on %q%s: %q", text, names, entry)
	}
}

const everyNestingUpTo = 3

func TestATextIsFoundUnderEveryNestingOfEncodings(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	var nest func(order []int)
	nest = func(order []int) {
		checkNesting(t, random, order)
		for i := 0; i < len(writers) && len(order) < everyNestingUpTo; i++ {
			nest(append(order, i))
		}
	}
	nest(nil)

	for range 3000 {
		order := make([]int, everyNestingUpTo+1+random.IntN(3))
		for i := range order {
			order[i] = random.IntN(len(writers))
		}
		checkNesting(t, random, order)
	}
}

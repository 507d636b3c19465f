package match

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"
)

func TestWhatMatches(t *testing.T) {
	fixed, ignoringCase, words := Options{}, Options{IgnoreCase: true}, Options{WholeWords: true}
	expressions := Options{AreExpressions: true}
	for _, c := range []struct {
		options        Options
		patterns       []string
		found, missing string
	}{
		{fixed, []string{"10.0.0.1"}, "from 10.0.0.17", "from 10a0b0c1"},
		{words, []string{"10.0.0.1"}, "10.0.0.17 and 10.0.0.1:22", "from 10.0.0.17"},
		{words, []string{"ab", "abc"}, "xab abc", "abcd"},
		{fixed, []string{"a\xff\x00"}, "a\xff\x00", "a\xff"},
		{ignoringCase, []string{"Root"}, "user ROOT", "user r00t"},
		{ignoringCase, []string{"JÜRGEN (x)"}, "jürgen (X)", "jurgen (x)"},
		{expressions, []string{`^b+$`}, "a\nbb\nc", "abb"},
		{expressions, []string{`(?i)a`, `b`}, "A", "B"},
		{expressions, []string{`\Qa.`, `b+`}, "b", "ax"},
		{Options{AreExpressions: true, WholeWords: true, IgnoreCase: true}, []string{`su|ssh`}, "\xffSSH", "sshd sudo"},
	} {
		c.options.Patterns = c.patterns
		m, err := New(c.options)
		if err != nil {
			t.Fatal(err)
		}
		if !m.Matches([]byte(c.found)) || m.Matches([]byte(c.missing)) {
			t.Errorf("%+v should match %q, and not %q", c.options, c.found, c.missing)
		}
	}
}

func TestBadPatternsAreRefused(t *testing.T) {
	for _, o := range []Options{
		{Patterns: []string{"a", ""}},
		{Patterns: []string{`\<root`}, AreExpressions: true},
		{Patterns: []string{`root\\\>`}, AreExpressions: true},
		{Patterns: []string{`ro{,2}t`}, AreExpressions: true},
		{Patterns: []string{`ren[[=e=]]`}, AreExpressions: true},
		{Patterns: []string{strings.Repeat(`\w`, mostClasses+1)}, AreExpressions: true},
		{Patterns: []string{"a)(b"}, AreExpressions: true},
		{Patterns: []string{strings.Repeat("a", MaxExpressions+1)}, AreExpressions: true},
	} {
		if _, err := New(o); err == nil {
			t.Errorf("%.40q was taken", o.Patterns)
		}
	}
}

// hasPlainly is the definition of a fixed pattern's match.
func hasPlainly(entry []byte, o Options) bool {
	lower := func(b []byte) []byte {
		b = bytes.Clone(b)
		for i, c := range b {
			if o.IgnoreCase && 'A' <= c && c <= 'Z' {
				b[i] = c - 'A' + 'a'
			}
		}
		return b
	}
	touches := func(at int) bool {
		const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_"
		return o.WholeWords && at >= 0 && at < len(entry) && strings.IndexByte(letters, entry[at]) >= 0
	}
	entry = lower(entry)
	for _, pattern := range o.Patterns {
		for at := range entry {
			if bytes.HasPrefix(entry[at:], lower([]byte(pattern))) && !touches(at-1) && !touches(at+len(pattern)) {
				return true
			}
		}
	}
	return false
}

func TestFixedPatternsMatchByTheirDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func(length int) []byte {
		b := make([]byte, length)
		for i := range b {
			b[i] = "aaaaA \x00\xff"[random.IntN(8)]
		}
		return b
	}
	outcomes := map[bool]int{}
	for range 3000 {
		o := Options{IgnoreCase: random.IntN(2) == 0, WholeWords: random.IntN(2) == 0}
		for range 1 + random.IntN(4) {
			o.Patterns = append(o.Patterns, string(text(1+random.IntN(12))))
		}
		m, err := New(o)
		if err != nil {
			t.Fatal(err)
		}
		for range 30 {
			entry := text(random.IntN(40))
			want := hasPlainly(entry, o)
			outcomes[want]++
			if m.Matches(entry) != want {
				t.Fatalf("%#v in %q: want %v", o, entry, want)
			}
		}
	}
	if min(outcomes[true], outcomes[false]) < 10_000 {
		t.Errorf("the outcomes are too much alike: %v", outcomes)
	}
}

// A dictionary of long texts looks only at every few places.
func TestALongTextIsFoundAtEveryPlace(t *testing.T) {
	const letters = "abcdefghijklmnopqrstuvwxyz"
	for length := 1; length <= 20; length++ {
		text := letters[:length]
		m, err := New(Options{Patterns: []string{text, "0" + letters}, IgnoreCase: true, WholeWords: true})
		if err != nil {
			t.Fatal(err)
		}
		for before := range 20 {
			for after := range 10 {
				for middle, want := range map[string]bool{strings.ToUpper(text): true, "0" + letters: true, text[1:]: false, text[:length-1]: false, "x" + text: false, text + "_": false} {
					if entry := strings.Repeat(" ", before) + middle + strings.Repeat(" ", after); m.Matches([]byte(entry)) != want {
						t.Fatalf("%q in %q: want %t", text, entry, want)
					}
				}
			}
		}
	}
}

func TestThePrefilterPassesAllThatAnExpressionMatches(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	draw := func(from []string, most int) (text string) {
		for range 1 + random.IntN(most) {
			text += from[random.IntN(len(from))]
		}
		return text
	}
	letters := []string{"a", "A", "k", "\u212a", "S", "\u017f", "é", "É", "\ufffd"}
	pieces := append([]string{"(", ")", "|", "*", "+", "?", "{0,2}", ".", "(?i)", "[ab]", "^"}, letters...)
	filtered := 0
	for range 20_000 {
		m, err := New(Options{Patterns: []string{draw(pieces, 6)}, AreExpressions: true, IgnoreCase: random.IntN(2) == 0})
		if err != nil || m.prefilter == nil {
			continue
		}
		for range 20 {
			entry := []byte(draw(append(letters, "\xff"), 5))
			if m.Matches(entry) != m.expression.Match(entry) {
				t.Fatalf("%q is not found in %q", m.expression, entry)
			}
			if !m.prefilter.isIn(entry) {
				filtered++
			}
		}
	}
	if filtered < 10_000 {
		t.Errorf("only %d entries were filtered out", filtered)
	}
}

func TestEveryMatchOfAnExpressionHasItsStreak(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	draw := func(from []string, most int) (text string) {
		for range 1 + random.IntN(most) {
			text += from[random.IntN(len(from))]
		}
		return text
	}
	letters := []string{"a", "b", "B", "1", "2", " ", "k", "\u212a", "é", "\xff", "\n"}
	pieces := []string{"(", ")", "|", "*", "+", "?", "a", "(?i)", "[ab]{3}", "[1k]{2,}", `\d{2,3}`, "[^a]{4}", "[ab]{0,2}", "[aé]{2}", `[1\x{fffd}]{2}`}
	outcomes := map[bool]int{}
	for range 10_000 {
		patterns := []string{draw(pieces, 4), draw(pieces, 2)}[:1+random.IntN(2)]
		m, err := New(Options{Patterns: patterns, AreExpressions: true, IgnoreCase: random.IntN(2) == 0, WholeWords: random.IntN(4) == 0})
		if err != nil || m.streak.length == 0 {
			continue
		}
		for range 20 {
			entry := []byte(draw(letters, 12))
			matches := m.expression.Match(entry)
			if m.Matches(entry) != matches {
				t.Fatalf("%q is not found in %q", m.expression, entry)
			}
			if m.streak.isIn(entry) == matches {
				outcomes[matches]++
			}
		}
	}
	if min(outcomes[true], outcomes[false]) < 5000 {
		t.Errorf("%d entries matched, and %d were filtered out", outcomes[true], outcomes[false])
	}
}

func TestAnEntryWithoutAHashIsSparedTheExpression(t *testing.T) {
	m, err := New(Options{Patterns: []string{`\b[a-f0-9]{64}\b`, `[0-9A-F]{32}`}, AreExpressions: true})
	if err != nil {
		t.Fatal(err)
	}
	for length := range 40 {
		for before := range 70 {
			entry := strings.Repeat(" ", before) + strings.Repeat("7", length) + " 77"
			if m.streak.isIn([]byte(entry)) != (length >= 32) {
				t.Fatalf("the streak is wrong about %q", entry)
			}
		}
	}
}

// Otherwise each pattern adds to the time that every entry takes.
func TestFixedPatternsInAnyAlphabetNeedNoExpression(t *testing.T) {
	m, err := New(Options{Patterns: []string{"Админ", "ΟΔΟΣ", "𐐀x"}, IgnoreCase: true})
	if err != nil || m.expression != nil {
		t.Fatalf("the expression is %v, and the error %v", m.expression, err)
	}
	for entry, want := range map[string]bool{"\xffаДМИН": true, "οδος": true, "𐐨X": true, "адмін": false} {
		if m.Matches([]byte(entry)) != want {
			t.Errorf("%q: want %t", entry, want)
		}
	}
	for r := range rune(unicode.MaxRune) {
		if other := unicode.SimpleFold(r); fold(r) != fold(other) {
			t.Errorf("%q and %q are folded differently", r, other)
		}
	}
}

func BenchmarkIndicators(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	numbers := rand.New(random)
	address := func() string {
		return fmt.Sprintf("%d.%d.%d.%d", numbers.IntN(256), numbers.IntN(256), numbers.IntN(256), numbers.IntN(256))
	}
	digest := func() string {
		var hash [32]byte
		random.Read(hash[:])
		return hex.EncodeToString(hash[:])
	}
	var entries [][]byte
	for range 10_000 {
		entries = append(entries, fmt.Appendf(nil, "Jan  8 10:21:08 web-1 sshd[%d]: Accepted publickey for deploy from %s port %d ssh2: RSA SHA256:%s",
			numbers.IntN(1e5), address(), numbers.IntN(1<<16), digest()))
	}
	for _, count := range []int{1, 1000, 100_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			var o Options
			for i := range count {
				o.Patterns = append(o.Patterns, [...]func() string{address, digest}[i%2]())
			}
			m, err := New(o)
			if err != nil {
				b.Fatal(err)
			}
			b.SetBytes(int64(len(entries[0])))
			for i := 0; b.Loop(); i++ {
				m.Matches(entries[i%len(entries)])
			}
		})
	}
}

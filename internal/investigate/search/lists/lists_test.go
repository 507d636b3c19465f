package lists

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func TestListsAsPeopleSaveThem(t *testing.T) {
	for _, file := range []string{
		"a b\né\n", "a b\r\né", "a b\ré\r", "\uFEFFa b\n\n  \n\té\u00a0\n", "a b\n\uFEFFé",
		"\xff\xfea\x00 \x00b\x00\r\x00\n\x00\xe9\x00", "\xfe\xff\x00a\x00 \x00b\x00\n\x00\xe9",
	} {
		if lines, err := Patterns(strings.NewReader(file), AsTheyStand); err != nil || !slices.Equal(lines, []string{"a b", "é"}) {
			t.Errorf("%q gives %q, %v", file, lines, err)
		}
	}
	for _, file := range []string{"", " \n", "a\x00b\x00", ",,\n;\n\"\"\n"} {
		if lines, err := Patterns(strings.NewReader(file), AsIndicators); err == nil {
			t.Errorf("%q gives %q", file, lines)
		}
	}
}

func TestALineIsReadAsItWasMeant(t *testing.T) {
	const sum = "9E107D9D372BB6826BD81D3542A419D6"
	for meant, lines := range map[string][]string{
		"203.0.113.66": {
			`"203.0.113.66"`, "203.0.113.66,", "203.0.113.66;;", ",203.0.113.66", `"203.0.113.66","",""`, `"203.0.113.66",`, "'203.0.113.66", "“203.0.113.66”",
			"`203.0.113.66`", `="203.0.113.66"`, "- 203.0.113.66", "• 203.0.113.66.", "\u200e203.0.113.66", "203.0.113[.]66", "203 [.] 0 [.] 113 [.] 66",
			`203\.0\.113\.66`, "203.0.113.0/24", "203.0.113.66/32", "203.0.113[.]66:443", "203.0.113.1/16", "203.0.113[.]64/30", "２０３.０.１１３.６６",
		},
		"2001:db8::7":             {"2001:DB8:0:0:0:0:0:7", "2001:db8::7/128", "[2001:db8::7]"},
		"evil.example":            {"evil.\u200bexample", "Evil[dot]Example", "evil(.)example", "*.evil.example", "evil.example.", "ev\u00adil.example"},
		"https://evil.example/a":  {"hxxps[://]evil[.]example/a", "hXXps://evil.example/a", "<https://evil.example/a>"},
		"203.0.113.66:8080/a":     {"hxxp://203.0.113[.]66:8080/a"},
		"eve@evil.example":        {"eve[at]evil.example", "eve[@]evil[.]example"},
		strings.ToLower(sum):      {sum},
		"José Müller":             {"Jose\u0301 Mu\u0308ller", "José\u00a0Müller", `"José Müller"`, "\x1b[32mJosé Müller\x1b[0m", "<b>José Müller</b>&nbsp;", "**José Müller**", "\"José Müller\nand more\""},
		"Jose\u0301":              {"José"},
		"powershell.exe -enc 'a'": {"powershell.exe –enc ‘a’"},
		`say "a,b"`:               {`"say ""a,b"""`},
		"\u202e":                  {"\u202e"},
	} {
		for _, line := range lines {
			patterns, err := Patterns(strings.NewReader(line), AsIndicators)
			if err != nil || !slices.Contains(patterns, meant) || slices.Contains(patterns, "") {
				t.Errorf("%q gives %.80q, %v", line, patterns[:min(len(patterns), 5)], err)
			}
		}
	}
}

func TestAPhraseStaysAsItIs(t *testing.T) {
	for _, line := range []string{
		"Accepted password for root", "wget 203.0.113.66/x", "Chrome/120.0.0.0 Safari", "cmd.exe /c whoami", "Mozilla/5.0 (X11; Linux) AppleWebKit/537.36 (KHTML, like Gecko)",
		"curl -s http://evil.example/a", `"user":"root"`, "/tmp/.x", "[/]", "10.0.0.", "# from the report, page 3,4", "sshd[",
	} {
		if patterns, err := Patterns(strings.NewReader(line), AsIndicators); err != nil || !slices.Equal(patterns, []string{line}) {
			t.Errorf("%q gives %q, %v", line, patterns, err)
		}
	}
}

func TestALineThatCouldMeanSeveralThingsIsRefusedByItsNumber(t *testing.T) {
	for _, line := range []string{
		"203.0.113.66,seen in May", "eve;admin", "eve\tadmin", `"eve", "admin"`, "| eve | admin |", "203.0.113.66, 198.51.100.1", `"203.0.113.66,198.51.100.1"`,
		"203.0.113.66 C2 server", "evil.example # sender", "evil[.]example (May)", "evil.example - sender", "C2: 203.0.113.66", "1. evil.example",
		`"value": "evil.example",`, "0.0.0.0 evil.example", "evil.example bad.example", "9e107d9d372bb6826bd81d3542a419d6  tool",
		"C2 203.0.113.66", "||evil.example^", "ip=203.0.113.66", "ip:203.0.113.66", "deny 203.0.113.66;", "203.0.113.66#c2", "C2 2001:db8::7", "md5:9e107d9d372bb6826bd81d3542a419d6", "Jos\ufffd",
		"Jos\xe9 M\xfcller", "10.0.0.0/8", "2001:db8::/32", "203.0.113.*", "203.0.x.x", "203.0.113.1-203.0.113.9", "203.0.113.0/255.255.255.0", "1.23457E+15",
	} {
		file := "first\r\n\r\n" + line + "\r\n"
		if patterns, err := Patterns(strings.NewReader(file), AsIndicators); err == nil || !strings.HasPrefix(err.Error(), "line 3, ") {
			t.Errorf("%q gives %q, %v", line, patterns, err)
		}
		if patterns, err := Patterns(strings.NewReader(file), AsTheyStand); err != nil || !slices.Equal(patterns, []string{"first", line}) {
			t.Errorf("as it stands, %q gives %q, %v", line, patterns, err)
		}
	}
}

func TestATypedPatternIsOneIndicator(t *testing.T) {
	for typed, meant := range map[string]string{
		"203.0.113.66,198.51.100.1": "", "203.0.113.66|198.51.100.1": "", `evil.example\|bad.example`: "", "203.0.113.*": "",
		"*.evil.example": "evil.example", "from 203.0.113.66, port": "from 203.0.113.66, port", "cp a.txt b.txt": "cp a.txt b.txt",
	} {
		if spellings, err := Spellings(typed, AsIndicators); (err != nil) != (meant == "") || err == nil && !slices.Contains(spellings, meant) {
			t.Errorf("%q gives %q, %v", typed, spellings, err)
		}
	}
}

func TestAnExpressionKeepsItsSyntax(t *testing.T) {
	patterns, err := Patterns(strings.NewReader("a{1,3}|evil[.]\u200bexample\n"), AsExpressions)
	if want := []string{"a{1,3}|evil[.]\u200bexample", "a{1,3}|evil[.]example"}; err != nil || !slices.Equal(patterns, want) {
		t.Errorf("the patterns are %q, %v", patterns, err)
	}
}

func TestAListOfNetworksHasABound(t *testing.T) {
	if _, err := Patterns(strings.NewReader(strings.Repeat("10.0.0.0/16\n", 100_000)), AsIndicators); err == nil {
		t.Error("it was taken")
	}
}

func TestInventoriesAsPeopleSaveThem(t *testing.T) {
	for _, file := range []string{"# all\nweb-1 # new\ndb-2", "\"web-1\"\r\n\"db-2\"\r\n", "web-1,,\n,,\ndb-2;\n", "\u200eweb‑1\u00a0\ndb-2"} {
		if hosts, err := Hosts(strings.NewReader(file)); err != nil || !slices.Equal(hosts, []string{"web-1", "db-2"}) {
			t.Errorf("%q gives %q, %v", file, hosts, err)
		}
	}
	for _, file := range []string{"web-1\ndb-2,Berlin", "web-1\ndb 2", "web-1\nd\xe9"} {
		if hosts, err := Hosts(strings.NewReader(file)); err == nil || !strings.HasPrefix(err.Error(), "line 2, ") {
			t.Errorf("%q gives %q, %v", file, hosts, err)
		}
	}
}

func FuzzLists(f *testing.F) {
	f.Add([]byte("\"203.0.113[.]66\",\r\n- evil.example\n# a\n"))
	// A line of one letter has several spellings, and an expression takes some memory whatever its text.
	fuzz.Limit{PerByte: 4096, Fixed: 1 << 20}.Run(f, func(t *testing.T, file []byte) {
		Hosts(bytes.NewReader(file))
		if bytes.Contains(file, []byte("/")) {
			return // a network rightly takes more memory than its line
		}
		if patterns, _ := Patterns(bytes.NewReader(file), AsIndicators); slices.Contains(patterns, "") {
			t.Errorf("%q gives an empty pattern", file)
		}
	})
}

func TestAnItemOfAListIsFoundWhateverItIs(t *testing.T) {
	for _, item := range []string{
		"/tmp/.x/kworker", `C:\Users\Public\svc.exe`, `C:\Program Files\a b\.x.exe`, `HKLM\Software\Run`, "evil.example/gate.php", "c2.example:8443",
		"mimikatz", "Accepted password for root", `Global\Mutex7`, "203.0.113.66",
	} {
		for _, form := range []string{
			"- %s", "* %s", "+ %s", "•%s", "◦\u00a0%s", "– %s", "1. %s", "12) %s", "(a) %s", "[3] %s", "- [x] %s", "> - %s", "- `%s`", `- "%s"`, "- **%s**", `"- %s",`, "1. `%s`",
		} {
			line := fmt.Sprintf(form, item)
			patterns, err := Patterns(strings.NewReader(line), AsIndicators)
			mayBeRefused := item == "203.0.113.66" // beside which nothing else may stand
			if !slices.Contains(patterns, item) && (err == nil || !mayBeRefused) {
				t.Errorf("%q gives %q, %v", line, patterns, err)
			}
		}
		for _, form := range []string{"%s # dropper", "- %s  # dropper", "%s // dropper", "%s — dropper"} {
			if patterns, err := Patterns(strings.NewReader(fmt.Sprintf(form, item)), AsIndicators); err == nil {
				t.Errorf("%q with a remark gives %q", item, patterns)
			}
		}
	}
	for _, line := range []string{"/tmp/.x (dropper)", "- /tmp/.x - dropper", `Dropper: C:\a b\x.exe`, "c2.example:8443 #c2", "[gate](http://evil.example/a)"} {
		if patterns, err := Patterns(strings.NewReader(line), AsIndicators); err == nil {
			t.Errorf("%q gives %q", line, patterns)
		}
	}
}

func TestTheBareLinesOfAHeadingAreNoPatterns(t *testing.T) {
	const file = "########\n#\n# ---- #\n#4711\n#!/\n/tmp/...\n/tmp/.\n(/tmp/a).\n"
	if patterns, err := Patterns(strings.NewReader(file), AsIndicators); err != nil || !slices.Equal(patterns, []string{"#4711", "#!/", "/tmp/...", "/tmp/.", "/tmp/a"}) {
		t.Errorf("the patterns are %q, %v", patterns, err)
	}
	if patterns, err := Patterns(strings.NewReader("#[0-9]+\n#-*\n"), AsExpressions); err != nil || len(patterns) != 2 {
		t.Errorf("the expressions are %q, %v", patterns, err)
	}
}

package views

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func viewsOf(entry string) (all []string) {
	Each([]byte(entry), func(view []byte) bool {
		all = append(all, string(view))
		return true
	})
	return all
}

func inJSON(text string) string {
	encoded, _ := json.Marshal(map[string]string{"log": text})
	return string(encoded)
}

// meanings has texts as they are logged, and what each stands for.
var meanings = map[string]string{
	fmt.Sprintf(`type=EXECVE argc=3 a0="sh" a1="-c" a2=%X`, "curl 198.51.100.1"):        "sh -c curl 198.51.100.1",
	fmt.Sprintf(`type=EXECVE argc=2 a0="sh" a1_len=9 a1[0]=%X a1[1]=%X`, "a 19", "8.5"): "sh a 198.5",
	fmt.Sprintf(`type=EXECVE a1[2]=%X`, "a b"):                                          "a1[2]=a b",
	fmt.Sprintf("pid=1234 proctitle=%X", "nc\x00198.51.100.2\x004444"):                  "pid=1234 proctitle=nc 198.51.100.2 4444",
	fmt.Sprintf("msg='cwd=%X cmd=%X res=success'", "/home/jürgen", "cat /etc/shadow"):   "cwd=/home/jürgen cmd=cat /etc/shadow res",
	fmt.Sprintf("proctitle=%X", "curl /?q=a%20b"):                                       "curl /?q=a b",

	"saddr=020001BBC63364030000000000000000\x1dSADDR={}":             "laddr=198.51.100.3 lport=443 } 198.51.100.3:443",
	"saddr=000201BBC63364030000000000000000":                         "laddr=198.51.100.3 ",
	"saddr=0A0000160000000020010DB800000000000000000000000700000000": "laddr=2001:db8::7 lport=22",
	"saddr=0A0000160000000000000000000000000000FFFFC633640300000000": " 198.51.100.3:22",
	fmt.Sprintf("saddr=0100%X0000", "/run/docker.sock"):              "path=/run/docker.sock }",

	`"wget \x22198.51.100.4\x22"`:                           `wget "198.51.100.4"`,
	`192.0.2.1 - m\xC3\xbcller`:                             "müller",
	`Invalid user m\303\274ller`:                            "müller",
	`"{\x22user\x22:\x22j\x5Cu00fcrgen\x22}"`:               `"user":"jürgen"`,
	"GET /?c=wget%20198.51.100.5":                           "c=wget 198.51.100.5",
	"GET /a+b%20c?c=echo+1%2B1":                             "/a+b c?c=echo 1+1",
	"GET /?to=%2F%3Fc%3Dwget%2520x":                         "c=wget x",
	"from \x1b[1;31m198.51.100.6\x1b(B\x1b[m port":          "from 198.51.100.6 port",
	"from #033[1m198.51.100.6#033[0m#011port":               "from 198.51.100.6\tport",
	`from \e[31m198.51.100.6\e[0m`:                          "from 198.51.100.6",
	`got b'host:\n198.51.100.7' for m\u00fcller`:            "host:\n198.51.100.7' for müller",
	`path='C:\\temp\\x'`:                                    `C:\temp\x`,
	"<Data>a.exe &quot;/?b=1&amp;c=%20&quot; &gt; x</Data>": `"/?b=1&c= " > x`,
	"COMMAND=/opt/my#040tool":                               "/opt/my tool",
	"\x1b[1m/a%20b\x1b[0m is gone":                          "/a%20b is gone",
	`{"m":"\ud83d\ude00 \ud83d \u00e9\/"}`:                  "😀 \ufffd é/",
}

func TestAnEntryHasAViewOfWhatItStandsFor(t *testing.T) {
	for logged, meant := range meanings {
		for _, entry := range []string{logged, inJSON(logged), inJSON(inJSON(inJSON(logged)))} {
			all := viewsOf(entry)
			if all[0] != entry || !slices.ContainsFunc(all, func(view string) bool { return strings.Contains(view, meant) }) {
				t.Errorf("no view has %q: %q", meant, all)
			}
		}
	}
}

func TestPlainTextIsItsOnlyView(t *testing.T) {
	for _, entry := range []string{
		"", "sshd[812]: Accepted publickey for root from 203.0.113.66", `disk 100% full, ticket #0451, C:\Temp, 1+1`,
		"type=SYSCALL arch=c000003e a0=7ffd1c20 a1=41 pid=1234 auid=4294967295 sha=00FF00FF saddr=1000", `{"a":"b","n":[1,2]}`,
	} {
		if all := viewsOf(entry); len(all) != 1 {
			t.Errorf("the views are %q", all)
		}
	}
}

// knotted has every escaping at every depth.
func knotted() (entry string) {
	for range 8 {
		level := fmt.Sprintf("#011 \\x22 \x1b[1m a=b+%%252520 argc=1 a0=%X ", "a b")
		entry = level + inJSON(entry+level)
	}
	return entry
}

func TestTheViewsOfAnEntryHaveABound(t *testing.T) {
	entry := strings.Repeat(knotted(), 10)
	for name, each := range map[string]func([]byte, func([]byte) bool) End{"whole": Each, "by value": EachOfValues} {
		total := 0
		each([]byte(entry), func(view []byte) bool {
			total += len(view)
			return true
		})
		if total > 250*len(entry) {
			t.Errorf("%s, the views have %d times the entry's size", name, total/len(entry))
		}
	}
}

func FuzzViews(f *testing.F) {
	for logged := range meanings {
		f.Add([]byte(logged))
		f.Add([]byte(inJSON(logged)))
	}
	f.Add([]byte(`{"__CURSOR":"","a":[1,2],"bytesValue":"QQ=="}`))
	// Each step of decoding takes a copy of the entry, and an expression takes some memory whatever its text.
	fuzz.Limit{PerByte: 1024, Fixed: 1 << 20}.Run(f, func(t *testing.T, entry []byte) {
		before := bytes.Clone(entry)
		Each(entry, func([]byte) bool { return true })
		EachOfValues(entry, func([]byte) bool { return true })
		if !bytes.Equal(entry, before) {
			t.Errorf("%q was changed", before)
		}
	})
}

func BenchmarkViews(b *testing.B) {
	const record = `{"time":"2027-01-10T02:00:00Z","level":"info","msg":"request done","method":"GET","path":"/items/7","status":200,"client":"192.0.2.7"}`
	for name, entry := range map[string]string{
		"plain":        "Jan  8 10:21:08 web-1 sshd[812]: Accepted publickey for deploy from 203.0.113.66 port 50122 ssh2",
		"JSON":         record,
		"JSON in JSON": inJSON(record + "\n"),
		"knotted":      knotted(),
	} {
		b.Run(name, func(b *testing.B) {
			text := []byte(entry)
			b.SetBytes(int64(len(text)))
			b.ReportAllocs()
			for b.Loop() {
				Each(text, func([]byte) bool { return true })
			}
		})
	}
}

// Anybody can have a web server log such a chain.
func TestALongChainOfEscapesHidesNoNearerView(t *testing.T) {
	chain := "&" + strings.Repeat("amp;", 26)
	for entry, want := range map[string]End{chain: Finished, strings.Repeat(" %"+strings.Repeat("25", 200)+chain, 2): GaveUp, knotted(): GaveUp} {
		isFound := false
		end := Each([]byte(entry+" c=wget%20x"), func(view []byte) bool {
			isFound = isFound || bytes.Contains(view, []byte("c=wget x"))
			return true
		})
		if !isFound || end != want {
			t.Errorf("%.40q: the walk ends with %d, and has found the text: %t", entry, end, isFound)
		}
	}
}

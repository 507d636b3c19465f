package claims

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

var sealed = time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)

var samples = []struct{ entry, format, time, summary, field, value string }{
	{"Jan  9 13:06:56 web sshd[1291]: Accepted müller", "syslog", "2027-01-09T13:06:56Z", "web sshd[1291]: Accepted müller", "hostname", "web"},
	{"Dec 31 23:59:59 web sudo: x", "syslog", "2026-12-31T23:59:59Z", "web sudo: x", "program", "sudo"},
	{"Jan 11 01:00:00 web cron: in a zone ahead", "syslog", "2027-01-11T01:00:00Z", "web cron: in a zone ahead", "program", "cron"},
	{"Feb 29 01:00:00 web cron: x", "syslog", "2024-02-29T01:00:00Z", "web cron: x", "program", "cron"},
	{"<38>Jan  9 13:06:56 sshd[7]: local", "syslog", "2027-01-09T13:06:56Z", "sshd[7]: local", "facility", "auth"},
	{"2027-01-10T11:00:00.123456+01:00 web systemd[1]: Started", "syslog", "2027-01-10T10:00:00.123456Z", "web systemd[1]: Started", "pid", "1"},
	{`<165>1 2003-10-11T22:14:15.003Z m app - ID47 [ex@1 iut="3"] An event`, "syslog", "2003-10-11T22:14:15.003Z", "m app: An event", "data.ex@1.iut", "3"},
	{"2027-01-10T11:00:00Z ERROR no such user", "syslog", "2027-01-10T11:00:00Z", "2027-01-10T11:00:00Z ERROR no such user", "hostname", ""},
	{"Jan 10 12:00:00 web sshd[1] x", "syslog", "2027-01-10T12:00:00Z", "Jan 10 12:00:00 web sshd[1] x", "pid", ""},
	{`<165>1 - - - - - - no time`, "syslog", "", "no time", "severity", "notice"},
	{
		`{"__CURSOR":"s=1","__REALTIME_TIMESTAMP":"1799578800000009","_SOURCE_REALTIME_TIMESTAMP":"1799578800000001","_PID":"7","_COMM":"sshd","_SYSTEMD_UNIT":"ssh.service","MESSAGE":"a \"b\""}`,
		"journal", "2027-01-10T11:00:00.000001Z", `sshd[7]: a "b"`, "_SYSTEMD_UNIT", "ssh.service",
	},
	{`{"__REALTIME_TIMESTAMP":"1799578800000000","MESSAGE":[104,105,27],"TAG":["a","b"]}`, "journal", "2027-01-10T11:00:00Z", "hi\x1b", "TAG", `["a","b"]`},
	{`{"__REALTIME_TIMESTAMP":"9000000000000000000","MESSAGE":"late","A":"b"}`, "journal", "", "late", "A", "b"},
	{
		`{"resourceLogs":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"shop"}}]},"scopeLogs":[{"logRecords":[` +
			`{"timeUnixNano":"1799578800000000005","body":{"stringValue":"paid"},"attributes":[{"key":"cents","value":{"intValue":"12"}}]}]}]}]}`,
		"otlp", "2027-01-10T11:00:00.000000005Z", "shop: paid", "attributes.cents", "12",
	},
	{
		`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"severityNumber":17,"eventName":"theft","observedTimeUnixNano":"1799578800000000005","body":{"kvlistValue":{"values":[` +
			`{"key":"to","value":{"arrayValue":{"values":[{"stringValue":"a\"<"},{"doubleValue":1.5},{"boolValue":false},{}]}}},{"key":"to","value":{"kvlistValue":{}}}]}}}]}]}]}`,
		"otlp", "2027-01-10T11:00:00.000000005Z", `{"to":["a\"<","1.5","false",""],"to":{}}`, "event_name", "theft",
	},
	{`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"severityNumber":17,"body":{"bytesValue":"Ynl0ZXMgaGVyZQ=="}}]}]}]}`, "otlp", "", "bytes here", "severity_number", "17"},
	{`{"__REALTIME_TIMESTAMP":"1799578800000000","_SOURCE_REALTIME_TIMESTAMP":"junk","MESSAGE":"x","A":"b"}`, "journal", "2027-01-10T11:00:00Z", "x", "A", "b"},
	{"type=PROCTITLE msg=audit(1799578800.488:389): proctitle=6E630078", "auditd", "2027-01-10T11:00:00.488Z", `PROCTITLE: proctitle="nc x"`, "sequence", "389"},
	{"node=web type=SOCKADDR msg=audit(1799578800.000:1): saddr=020001BBCB0071420000000000000000", "auditd", "2027-01-10T11:00:00Z", "SOCKADDR: addr=203.0.113.66 family=ipv4 port=443", "node", "web"},
}

func TestEachFormatGivesItsTimeItsMessageAndItsFields(t *testing.T) {
	for _, s := range samples {
		c, isKnown := Read([]byte(s.entry), sealed)
		var claimed string
		if !c.Time.IsZero() {
			claimed = c.Time.Format(time.RFC3339Nano)
		}
		if !isKnown || c.Format != s.format || claimed != s.time || c.Summary() != s.summary || c.Fields[s.field] != s.value {
			t.Errorf("%s\ngives %+v", s.entry, c)
		}
	}
}

func TestOnlyATimeWithoutAZoneIsMarked(t *testing.T) {
	for entry, want := range map[string]bool{"Jan  9 13:06:56 web a: b": true, "2027-01-10T11:00:00Z web a: b": false} {
		if c, _ := Read([]byte(entry), sealed); c.LacksZone != want {
			t.Errorf("%s gives %+v", entry, c)
		}
	}
}

func TestOtherEntriesClaimNothing(t *testing.T) {
	for _, entry := range []string{
		"", "hello", "<13>", `{"level":"info"}`, "{", "type=x", "node=", "Feb 30 01:00:00 web a: b", `83.149.9.216 - - [17/May/2015:10:05:43 +0000] "GET /"`,
		`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"shown"}},{"body":{"stringValue":"hidden"}}]}]}]}`,
	} {
		if c, isKnown := Read([]byte(entry), sealed); isKnown {
			t.Errorf("%q gives %+v", entry, c)
		}
	}
}

func FuzzClaims(f *testing.F) {
	for _, s := range samples {
		f.Add([]byte(s.entry))
	}
	for _, kind := range []string{"SYSCALL", "EXECVE", "PATH", "AVC", "LOGIN", "USER_CMD", "TTY", "SECCOMP"} {
		f.Add([]byte("type=" + kind + ` msg=audit(1.2:3): arch=c000003e syscall=59 exit=-2 argc=1 a0="x" sig=9 subj=a:b:c:d key=6162 msg='cmd=6162 res=1'`))
	}
	fuzz.Limit{PerByte: 512, Fixed: 256 << 10}.Run(f, func(t *testing.T, entry []byte) {
		c, _ := Read(entry, sealed)
		if _, err := c.Time.MarshalText(); err != nil {
			t.Errorf("%q claims a time that cannot be written: %v", entry, err)
		}
	})
}

func TestAnAuditRecordKeepsItsResultAndAllItsWords(t *testing.T) {
	const header = " msg=audit(1799578800.001:7): "
	for _, s := range []struct {
		record, message string
		fields          map[string]string // an empty value stands for none
	}{
		{"type=CONFIG_CHANGE" + header + "op=set audit_enabled=0 auid=0 res=1\x1dAUID=\"root\"", `op=set audit_enabled=0 auid=0 res=1 AUID="root"`,
			map[string]string{"result": "success", "res": "1", "AUID": "root"}},
		{"type=CONFIG_CHANGE" + header + `op=remove_rule key="exec" res=0#035AUID="root"`, `op=remove_rule key="exec" res=0 AUID="root"`,
			map[string]string{"result": "fail", "key": "exec", "AUID": "root"}},
		{"type=CONFIG_CHANGE" + header + "res=pending", "res=pending", map[string]string{"result": "", "res": "pending"}},
		{"type=TTY" + header + "auid=4294967295 data=6964\x1dUID=\"o'brien\"", `auid=unset data=id UID="o'brien"`, map[string]string{"data": "id"}},
		{"type=USER" + header + "auid=1007 msg='hello auid=33 uid=0 AUID=\"bob\" it' res=success'\x1dAUID=\"o'brien\"", `auid=1007 msg='hello auid=33 uid=0 AUID="bob" it' res=success' AUID="o'brien"`,
			map[string]string{"auid": "1007", "msg.auid": "33", "uid": "", "AUID": "o'brien", "msg.AUID": "bob", "result": "success"}},
		{"type=USER_AUTH" + header + "msg='text=x res=success res=failed'", "msg='text=x res=success res=failed'", map[string]string{"result": "", "res#2": "failed"}},
		{"type=USER_AVC" + header + "pid=1 msg='avc:  denied  { stop } for cmd=6120'", `pid=1 msg='avc:  denied  { stop } for cmd="a "'`,
			map[string]string{"seresult": "denied", "seperms": "stop", "cmd": "a "}},
		{"type=SYSCALL" + header + `arch=c000003e syscall=59 success=no exit=-13 a0=55 tty=(none) comm="a#035B=c" subj=u:r:t key=(null)`,
			`arch=x86_64 syscall=execve success=no exit=EACCES a0=55 tty=(none) comm="a#035B=c" subj=u:r:t key=(null)`, map[string]string{"result": "fail", "B": "", "subj_role": "r"}},
		{"type=EXECVE" + header + `argc=3 a0="6162" a1_len=4 a1[0]=6120`, `argc=3 a0="6162" a1_len=4 a1[0]="a "`, map[string]string{"a0": "6162"}},
		{"type=SOCKADDR" + header + "saddr=0100006162\x1dSADDR={ saddr_fam=local path=@ab }", "saddr=0100006162 SADDR={ saddr_fam=local path=@ab }",
			map[string]string{"SADDR": "{ saddr_fam=local path=@ab }"}},
	} {
		c, _ := Read([]byte(s.record), sealed)
		if c.Message != s.message {
			t.Errorf("%q has the message %q", s.record, c.Message)
		}
		for name, want := range s.fields {
			if c.Fields[name] != want {
				t.Errorf("%q has %s=%q, and not %q", s.record, name, c.Fields[name], want)
			}
		}
	}
}

// Each @ becomes a word of its own.
func TestAClaimHasEveryWordOfItsEntry(t *testing.T) {
	const record = `{"resourceLogs":[{"schemaUrl":"@","scopeLogs":[{"scope":{"name":"@","version":"@","attributes":[{"key":"@","value":{"stringValue":"@"}}]},"logRecords":[{%s}]}]}]}`
	for _, form := range []string{
		`<14>1 2027-01-10T09:00:00Z @ @ @ @ [@ ip="@" ip="@ \"@\" \] @" @=""][@][@ @="@"] @ [@ a="@"]`,
		"<14>1 2027-01-10T09:00:00Z @ @ - - - @\n@ \xff @",
		"<14>Jan  9 13:06:56 @ @[@]: @\n@", "Jan  9 13:06:56 @ @ @: @", "2027-01-10T11:00:00Z @ @: @: @",
		`{"__REALTIME_TIMESTAMP":"1","MESSAGE":"@","MESSAGE":"@","A":"@","A":["@","@"],"A#2":"@","@":""}`,
		fmt.Sprintf(record, `"body":{"stringValue":"@"},"attributes":[{"key":"a","value":{"stringValue":"@"}},{"key":"a","value":{"stringValue":"@"}},{"key":"@"}]`),
		fmt.Sprintf(record, `"body":{"stringValue":"@"},"Body":{"stringValue":"@"}`),
		fmt.Sprintf(record, `"body":{"stringValue":"@","arrayValue":{"values":[{"stringValue":"@"}]}}`),
		fmt.Sprintf(record, `"body":{"stringValue":"@"},"@":"@"`),
		"node=@ type=USER msg=audit(1.000:1): @ a=@ a=@ @=? key=\"@\" msg='@ @ a=@ msg=@ (b=@, \"@' @\x1dA=\"@\"",
		"type=USER msg=@ (1.000:1): @",
	} {
		entry, words := form, 0
		for ; strings.Contains(entry, "@"); words++ {
			entry = strings.Replace(entry, "@", fmt.Sprintf("w%dw", words), 1)
		}
		c, isKnown := Read([]byte(entry), sealed)
		shown := fmt.Sprint(c.Message, c.Fields)
		for i := 0; i < words && isKnown; i++ {
			if !strings.Contains(shown, fmt.Sprintf("w%dw", i)) {
				t.Errorf("%s\nlacks word %d in %s", entry, i, shown)
			}
		}
	}
}

// At a quadratic time, one of these would take hours.
func TestNoLongEntryHoldsUpItsReader(t *testing.T) {
	const audit, syslog = "type=USER msg=audit(1.0:1): ", "<14>1 - - - - - "
	for _, parts := range [][3]string{
		{audit, "msg=", "x"}, {audit, "msg='", ""}, {audit, "a={ ", ""}, {audit, "a=1 ", ""}, {audit, "msg=' a=1", "'"}, {audit, "avc: a { ", ""},
		{syslog + "[a", ` b="c"`, "]"}, {syslog, "[a]", ""}, {"Jan  9 13:06:56 ", "a[", ""}, {`{"__REALTIME_TIMESTAMP":"1"`, `,"A":1`, "}"},
	} {
		entry := parts[0] + strings.Repeat(parts[1], (1<<20)/len(parts[1])) + parts[2]
		if allocated := fuzz.AllocatedBy(func() { Read([]byte(entry), sealed) }); allocated > 512*uint64(len(entry)) {
			t.Errorf("%q takes %d bytes", parts, allocated)
		}
	}
}

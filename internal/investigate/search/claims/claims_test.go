package claims

import (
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

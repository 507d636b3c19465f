//go:build !windows

package claims

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/elastic/go-libaudit/v2/auparse"
)

// readAudit takes one record of auditd's log. Its message is its fields, with their hexadecimal and their numbers decoded.
func readAudit(line string) (c Claim, isKnown bool) {
	if rest, hasNode := strings.CutPrefix(line, "node="); hasNode {
		var node string
		node, line, _ = strings.Cut(rest, " ")
		c.set("node", node)
	}
	record, err := auparse.ParseLogLine(line)
	if err != nil {
		return Claim{}, false
	}
	c.Format, c.Time, c.Writer, c.Message = "auditd", record.Timestamp, record.RecordType.String(), record.RawData

	if decoded, err := record.Data(); err == nil {
		var pairs []string
		for _, name := range slices.Sorted(maps.Keys(decoded)) {
			c.set(name, decoded[name])
			pairs = append(pairs, name+"="+quotedIfNeeded(decoded[name]))
		}
		c.Message = strings.Join(pairs, " ")
	}
	c.set("record_type", c.Writer)
	c.set("sequence", strconv.FormatUint(uint64(record.Sequence), 10))
	return c, true
}

// quotedIfNeeded keeps a command's text from passing for further fields.
func quotedIfNeeded(value string) string {
	if strings.ContainsAny(value, ` "=`) {
		return strconv.Quote(value)
	}
	return value
}

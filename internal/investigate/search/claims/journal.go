package claims

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"time"
)

// readJournal takes a record in the JSON of journalctl.
func readJournal(entry []byte) (c Claim, isKnown bool) {
	var record map[string]json.RawMessage
	if json.Unmarshal(entry, &record) != nil || record["__REALTIME_TIMESTAMP"] == nil {
		return Claim{}, false
	}
	members := json.NewDecoder(bytes.NewReader(entry)) // a map has only the last of a repeated name
	members.Token()
	for members.More() {
		name, _ := members.Token()
		var value json.RawMessage
		if members.Decode(&value) != nil {
			return Claim{}, false
		}
		c.add(fmt.Sprint(name), textOf(value))
	}
	c.Format, c.Message = "journal", c.Fields["MESSAGE"]
	delete(c.Fields, "MESSAGE")
	c.Writer = program(cmp.Or(c.Fields["SYSLOG_IDENTIFIER"], c.Fields["_COMM"]), c.Fields["_PID"])
	// As in journalctl, the time at which the writer sent it comes before that at which journald took it.
	for _, field := range []string{"_SOURCE_REALTIME_TIMESTAMP", "__REALTIME_TIMESTAMP"} {
		if micros, err := strconv.ParseInt(c.Fields[field], 10, 64); err == nil {
			c.Time = time.UnixMicro(micros)
			break
		}
	}
	return c, true
}

// textOf returns a string, or the bytes that a journal gives as numbers. Any other value stays JSON.
func textOf(value json.RawMessage) string {
	var text string
	if json.Unmarshal(value, &text) == nil {
		return text
	}
	var numbers []byte
	if json.Unmarshal(value, &numbers) == nil {
		return string(numbers)
	}
	return string(value)
}

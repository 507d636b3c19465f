package tail

import (
	"bytes"
	"encoding/json"
	"fmt"
	"unicode/utf8"
)

// shorten cuts a JSON line down to a size, by taking the end off its message, and marks it with its whole length.
// It leaves out the entry's exact bytes, and keeps all that names the entry. A line that fits, or has no entry, stays as it is.
func shorten(line []byte, size int) []byte {
	if len(line) <= size {
		return line
	}
	others, message := splitOffMessage(line)
	if message == nil {
		return line
	}
	short := fmt.Appendf(nil, `{%s"shortened_from":%d,"message":`, others, len(line))
	const end = "}\n"
	short = append(short, cutString(message, size-len(short)-len(end))...)
	return append(short, end...)
}

// splitOffMessage returns the other members of an object in their order, each with a comma after it.
func splitOffMessage(line []byte) (others, message []byte) {
	object := json.NewDecoder(bytes.NewReader(line))
	if _, err := object.Token(); err != nil {
		return nil, nil
	}
	for object.More() {
		var value json.RawMessage
		name, err := object.Token()
		if err != nil || object.Decode(&value) != nil {
			return nil, nil
		}
		switch name {
		case "message":
			message = value
		case "message_base64":
		default:
			others = fmt.Appendf(others, "%q:%s,", name, value)
		}
	}
	return others, message
}

// cutString returns the longest beginning of a JSON string that fits a size, and ends between two characters.
func cutString(quoted []byte, size int) []byte {
	for length := min(size, len(quoted)) - 1; length > 1; length-- {
		cut := append(bytes.Clone(quoted[:length]), '"')
		if utf8.Valid(cut) && json.Valid(cut) {
			return cut
		}
	}
	return []byte(`""`)
}

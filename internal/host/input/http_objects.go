package input

import (
	"bytes"
	"encoding/json"
	"iter"
)

// Some shippers send a batch of JSON objects as one array, and others join them on one line. Such a body is cut
// by its brackets and quotes alone. So one value that strict JSON lacks, such as NaN, costs no other object.

// byteOrderMark is what PowerShell begins its text with.
var byteOrderMark = []byte("\ufeff")

const whiteSpace = " \t\r\n"

// beginsAsObject is false for text such as "{name} has logged in".
func beginsAsObject(text []byte) bool {
	inside, opens := bytes.CutPrefix(text, []byte("{"))
	inside = bytes.TrimLeft(inside, whiteSpace)
	return opens && len(inside) > 0 && (inside[0] == '"' || inside[0] == '}')
}

// beginsAsArray reports whether a body begins as an array of objects does.
func beginsAsArray(start []byte) bool {
	inside, opens := bytes.CutPrefix(trimBody(start), []byte("["))
	return opens && beginsAsObject(bytes.TrimLeft(inside, whiteSpace))
}

func trimBody(body []byte) []byte {
	return bytes.Trim(bytes.TrimPrefix(body, byteOrderMark), whiteSpace)
}

// cutObject returns the object that a text begins with, or nil if there is none or it has no end.
func cutObject(text []byte) (object, rest []byte) {
	if !beginsAsObject(text) {
		return nil, text
	}
	depth := 0
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			i = closingQuote(text, i)
		case '{':
			depth++
		case '}':
			depth--
			if depth == 0 {
				return text[:i+1], text[i+1:]
			}
		}
	}
	return nil, text
}

// objectsIn yields objects, and then nil if the text has anything else.
func objectsIn(text []byte, separator string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := bytes.TrimLeft(text, whiteSpace); len(rest) > 0; {
			var object []byte
			object, rest = cutObject(rest)
			if !yield(object) || object == nil {
				return
			}
			rest = bytes.TrimPrefix(bytes.TrimLeft(rest, whiteSpace), []byte(separator))
			rest = bytes.TrimLeft(rest, whiteSpace)
		}
	}
}

// batchedObjects returns nil unless the whole body is an array of objects, or one line of several.
func batchedObjects(body []byte) iter.Seq[[]byte] {
	text := trimBody(body)
	var objects iter.Seq[[]byte]
	fewest := 1
	switch {
	case beginsAsArray(text) && bytes.HasSuffix(text, []byte("]")):
		objects = objectsIn(text[1:len(text)-1], ",")
	case beginsAsObject(text) && !bytes.Contains(text, newline):
		objects = objectsIn(text, "")
		fewest = 2
	default:
		return nil
	}
	count := 0
	for object := range objects {
		if object == nil {
			return nil
		}
		count++
	}
	if count < fewest {
		return nil
	}
	return objects
}

// compacted takes the white space between tokens out of each object that is strict JSON, and keeps any other as it came.
// room is as large as the largest object.
func compacted(objects iter.Seq[[]byte], room []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for object := range objects {
			compact := bytes.NewBuffer(room[:0])
			if json.Compact(compact, object) == nil {
				object = compact.Bytes()
			}
			if !yield(object) {
				return
			}
		}
	}
}

// mayBeSeveral reports whether an entry looks like a batch that could not be cut.
func mayBeSeveral(entry []byte) bool {
	text := trimBody(entry)
	return beginsAsArray(text) || beginsAsObject(text) && !json.Valid(text)
}

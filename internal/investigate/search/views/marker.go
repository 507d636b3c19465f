package views

import "bytes"

// A marker is a text that every entry is searched for. bytes.Index stops at each place that has a text's first
// byte, which for a space was a quarter of the time of all views. A marker is found by a byte that logs seldom have.
type marker struct {
	text []byte
	rare int // the place of that byte in it
}

func newMarker(text string, rare byte) marker {
	return marker{text: []byte(text), rare: bytes.IndexByte([]byte(text), rare)}
}

// after returns what follows the first place at which a text has the marker.
func (m marker) after(text []byte) (rest []byte, isFound bool) {
	for start := 0; start+len(m.text) <= len(text); start++ {
		skipped := bytes.IndexByte(text[start+m.rare:], m.text[m.rare])
		if skipped < 0 {
			break
		}
		start += skipped
		if rest, isFound = bytes.CutPrefix(text[start:], m.text); isFound {
			return rest, true
		}
	}
	return nil, false
}

package match

import (
	"bytes"

	"github.com/shardwitness/shardwitness/internal/investigate/search/views"
)

// EachText passes on every text whose ASCII words a fixed pattern can match in an entry: each view, and that view
// folded, if folding makes new words of it. An index relies on this, so a change here raises its version.
// It returns false if the entry has more views than can be tried.
func EachText(entry []byte, yield func(text []byte)) (areAll bool) {
	end := views.Each(entry, func(view []byte) bool {
		yield(view)
		if HasOddCases(view) {
			yield(appendFolded(nil, view))
		}
		return true
	})
	return end == views.Finished
}

// HasOddCases reports whether a text has a letter beyond ASCII whose other case is within it.
func HasOddCases(text []byte) bool {
	for _, letter := range oddCases {
		if bytes.ContainsRune(text, letter) {
			return true
		}
	}
	return false
}

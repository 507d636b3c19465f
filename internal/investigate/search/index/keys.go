// Package index has the keys, the files and the tickets by which a search learns which words a host has sealed in an hour.
// It decides nothing about what a search may leave unread. docs/formats/index.md specifies it.
package index

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
)

// Version changes with the keys, the files, and the texts that match.EachText gives.
// A file of another version could lack a key that a search relies on, so it never rules an hour out.
const Version = 2

// firstVersion has the same files, with the keys of fewer views. Its leads still hold.
const firstVersion = 1

// These define the keys.
const (
	keyBits = 44
	// A longer word may be a hash, whatever its letters.
	longestNumber    = 19
	lettersInANumber = 2 // as in "15ms"
	// Each record of a journal has four new hexadecimal numbers in its cursor.
	shortestHexNumber = 6
	longestHexNumber  = 16
	// An address is so many short words in a row.
	groupsOfAnAddress = 4
	longestGroup      = 4
)

// A Keys collects the keys of entries. Its zero value is empty.
//
// Each key depends only on its own words and on what lies between them. So a text has
// all keys of any part of it that begins and ends where words do.
type Keys struct {
	all    []uint64
	tidyAt int
	recent *[recentKeys]uint64 // keeps most repeats out of all. Each slot has a key plus one.
	lower  []byte
}

// AddEntry adds the keys of every text that a search would see in an entry. It returns false if that has more texts than can be tried.
func (k *Keys) AddEntry(entry []byte) (areAll bool) {
	areAll = match.EachText(entry, k.addText)
	if len(k.all) > k.tidyAt+untidyKeys {
		k.tidyAt = 2 * len(k.Sorted())
	}
	return areAll
}

// Held returns how many keys take up memory, repeats included.
func (k *Keys) Held() int { return len(k.all) }

// Sorted returns each key once.
func (k *Keys) Sorted() []uint64 {
	slices.Sort(k.all)
	k.all = slices.Compact(k.all)
	return k.all
}

func (k *Keys) add(words []byte) {
	key := xxhash.Sum64(words) >> (64 - keyBits)
	if k.recent != nil {
		slot := &k.recent[key%recentKeys]
		if *slot == key+1 {
			return
		}
		*slot = key + 1
	} else if len(k.all) > recentKeys/8 {
		k.recent = new([recentKeys]uint64)
	}
	k.all = append(k.all, key)
}

// inWords has the lower case of each byte that belongs to a word, and zero for all others.
var inWords = func() (table [256]byte) {
	for c := range table {
		if match.IsOfAWord(byte(c)) {
			table[c] = bytes.ToLower([]byte{byte(c)})[0]
		}
	}
	return table
}()

// addText adds each word that is no number, and each address.
func (k *Keys) addText(text []byte) {
	k.lower = append(k.lower[:0], text...)
	lower := k.lower
	var groups row
	for end := 0; end < len(lower); end++ {
		start := end
		for ; end < len(lower) && inWords[lower[end]] != 0; end++ {
			lower[end] = inWords[lower[end]]
		}
		if start == end {
			continue
		}
		if word := lower[start:end]; !isNumber(word) && !isHexNumber(word) {
			k.add(word)
		}
		if address := groups.extend(lower, start, end); address != nil {
			k.add(address)
		}
	}
}

func isNumber(word []byte) bool {
	if word[0] > '9' || len(word) > longestNumber {
		return false
	}
	letters := 0
	for _, c := range word {
		if c > '9' {
			letters++
		}
	}
	return letters <= lettersInANumber
}

func isHexNumber(word []byte) bool {
	if len(word) < shortestHexNumber || len(word) > longestHexNumber {
		return false
	}
	for _, c := range word {
		if c > 'f' || c == '_' {
			return false
		}
	}
	return true
}

// A row is the last short words of a text that only dots, or only colons, join.
type row struct {
	starts [groupsOfAnAddress]int // of the last words
	length int
	joint  byte
	end    int
}

// extend takes the next word, and returns the address that it ends, or nil.
func (r *row) extend(text []byte, start, end int) (address []byte) {
	if end-start > longestGroup {
		r.length = 0
		return nil
	}
	joint := jointOf(text[r.end:start])
	if joint == 0 {
		r.length = 0
	} else if joint != r.joint {
		r.length = min(r.length, 1)
	}
	r.starts = [...]int{r.starts[1], r.starts[2], r.starts[3], start}
	r.length++
	r.joint, r.end = joint, end
	if r.length < groupsOfAnAddress {
		return nil
	}
	return text[r.starts[0]:end]
}

func jointOf(between []byte) byte {
	switch string(between) {
	case ".", ":", "::":
		return between[0]
	}
	return 0
}

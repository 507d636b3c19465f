package lists

import (
	"cmp"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// This file tells a line that is one indicator from one that has others, or a remark, beside it.

var (
	domain        = regexp.MustCompile(`^(?:[\pL\d_-]+\.)+\pL[\pL\d-]+$`) // or a file's name
	urlOrMail     = regexp.MustCompile(`^(?:[a-zA-Z]+://|[\w.+-]+@[\w-]+\.)\S+$`)
	manyAddresses = regexp.MustCompile(`^\d{1,3}(?:\.\d{1,3}){0,2}(?:\.[*xX]+)+$|^\d{1,3}(?:\.\d{1,3}){3} ?(?:- ?[\d.]+|/255\.[\d.]+)$`)
	roundedNumber = regexp.MustCompile(`^\d(?:[.,]\d+)?E\+\d+$`)
)

// aroundAWord is the punctuation that a list or a sentence puts beside an indicator.
const aroundAWord = "\"'`<>()[]{},;.*•·|-=\\ "

func isHash(word string) bool {
	const shortest = 32 // digits, as in MD5
	return len(word) >= shortest && strings.Trim(word, "0123456789abcdefABCDEF") == ""
}

// isNumeric reports whether a word is an address, a network or a hash. Unlike a program's name, those begin no command.
func isNumeric(word string) bool {
	_, addressErr := netip.ParseAddr(word)
	_, portErr := netip.ParseAddrPort(word)
	_, networkErr := netip.ParsePrefix(word)
	return addressErr == nil || portErr == nil || networkErr == nil || isHash(word)
}

func isIndicator(word string) bool {
	return isNumeric(word) || domain.MatchString(word) || urlOrMail.MatchString(word)
}

// markup is what a terminal, a web page or Markdown puts around a text.
var markup = regexp.MustCompile("\x1b\\[[0-9;]*[mK]|</?(?:b|i|em|strong|code|td|li|p|br)>|&nbsp;?|^\\*\\*|\\*\\*$")

// withoutMarkup leaves a cell alone that has nothing else.
func withoutMarkup(cell string) string {
	if !strings.ContainsAny(cell, "\x1b<&*") {
		return cell
	}
	return cmp.Or(strings.TrimSpace(markup.ReplaceAllString(cell, "")), cell)
}

// bareIndicator returns a cell without its bullet, brackets or full stop, if what is left is an indicator.
func bareIndicator(cell string) string {
	plain := refanged(plainly(cell))
	if bare := strings.Trim(plain, aroundAWord); bare != plain && isIndicator(bare) {
		return bare
	}
	return cell
}

// setOff finds the punctuation between an indicator and a remark, a label or a number, as in "C2: 203.0.113.66 (May)".
var setOff = regexp.MustCompile(`[,;:.)] +| +[#(\[|]| +(?:-+|—|//|=) +|[,;\t]`)

// checkIsOneIndicator refuses a cell that no log would have as it stands, although it might have a part of it.
// A phrase such as "Accepted password from 203.0.113.66" passes.
func checkIsOneIndicator(cell string) error {
	plain := strings.Trim(refanged(plainly(cell)), aroundAWord)
	if strings.Contains(plain, "E+") && roundedNumber.MatchString(plain) {
		return errors.New("a spreadsheet seems to have rounded this number: save its column as text")
	}
	if !strings.ContainsAny(plain, " ,;\t") || urlOrMail.MatchString(plain) {
		return nil
	}
	isBareIndicator := func(part string) bool { return isIndicator(strings.Trim(part, aroundAWord)) }
	isOtherWord := func(word string) bool { return !isBareIndicator(word) }
	words := strings.Fields(plain)
	if isNumeric(words[0]) || !slices.ContainsFunc(words, isOtherWord) || slices.ContainsFunc(setOff.Split(plain, -1), isBareIndicator) {
		return errors.New("it seems to have more than an indicator: give each on a line of its own, without remarks")
	}
	return nil
}

package lists

import (
	"cmp"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// This file tells a line that is one indicator from one that has others, or a remark, beside it.

var (
	domain    = regexp.MustCompile(`^(?:[\pL\d_-]+\.)+\pL[\pL\d-]+$`) // or a file's name
	urlOrMail = regexp.MustCompile(`^(?:[a-zA-Z]+://|[\w.+-]+@[\w-]+\.)\S+$`)
	// A place is a name with a port or a path, a path of Unix or of Windows, or a key of the registry.
	place         = regexp.MustCompile(`^(?:(?:[\pL\d_-]+\.)+[\pL\d-]+(?::\d+|(?::\d+)?/\S*)|~?/[^\s/]\S*|(?:[A-Za-z]:|%\w+%|HK\w+)\\(?:\S*|.*\.\w{1,4}))$`)
	manyAddresses = regexp.MustCompile(`^\d{1,3}(?:\.\d{1,3}){0,2}(?:\.[*xX]+)+$|^\d{1,3}(?:\.\d{1,3}){3} ?(?:- ?[\d.]+|/255\.[\d.]+)$`)
	roundedNumber = regexp.MustCompile(`^\d(?:[.,]\d+)?E\+\d+$`)
)

// aroundAWord is the punctuation that a list or a sentence puts beside an indicator.
const aroundAWord = "\"'`<>()[]{},;.*•·|^-=\\ "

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
	// Refanging would spoil a path such as C:\Users\.ssh, so Spellings adds that as a second reading.
	bare := strings.Trim(fullStop.ReplaceAllString(cell, "$1"), aroundAPlace)
	if place.MatchString(bare) || place.MatchString(refanged(plainly(bare))) {
		return bare
	}
	return cell
}

// A path may itself end in dots or a backslash, as /tmp/... does.
const aroundAPlace = "\"'`<>()[]{},;*•·|^-= "

var fullStop = regexp.MustCompile(`([^./\\ ])\.$`)

// bullets fits what a list puts before an item, as in "- ", "•", "1. ", "(a) " and "- [x] ".
var bullets = regexp.MustCompile(`^(?:(?:[-*+>–—→o]|\(?(?:\d+(?:\.\d+)?|[A-Za-z]|[ivx]+)[.):]|\[(?:\d+|[ xX*+!-])\])[\s\pZ]+|[•·◦▪▫■□●○‣⁃➢►✓\x{F0B7}\x{F0A7}][\s\pZ]*)+`)

// withoutBullet leaves a cell alone that has no word after that.
func withoutBullet(cell string) string {
	if item := cell[len(bullets.FindString(cell)):]; strings.ContainsFunc(item, isLetterOrDigit) {
		return item
	}
	return cell
}

// asLogged returns a cell as logs more often have it: an address or a name without its port, a URL without its scheme, or a domain in lower case.
func asLogged(cell string) string {
	plain := refanged(plainly(cell))
	if socket, err := netip.ParseAddrPort(plain); err == nil {
		return socket.Addr().String()
	}
	if name, port, hasPort := strings.Cut(plain, ":"); hasPort && domain.MatchString(name) && strings.Trim(port, "0123456789") == "" {
		return name
	}
	if _, rest, hasScheme := strings.Cut(plain, "://"); hasScheme && strings.Contains(rest, ".") && urlOrMail.MatchString(plain) {
		return rest
	}
	if !isHash(plain) && domain.MatchString(plain) {
		return strings.ToLower(plain)
	}
	return cell
}

// setOff finds the punctuation between an indicator and a remark, a label or a number, as in "C2: 203.0.113.66 (May)".
var setOff = regexp.MustCompile(`[,;:.)] +| +[#(\[|]| +(?:-+|—|//|=|-+>) +|[,;\t]`)

// remark finds one that follows any text, as in "mimikatz # a tool", and Markdown's links.
var remark = regexp.MustCompile(`\s(?:#|//|—|<-+)\s|\]\(\w+://`)

// checkIsOneIndicator refuses a cell that no log would have as it stands, although it might have a part of it.
// A command such as "cmd.exe /c whoami" passes.
func checkIsOneIndicator(cell string) error {
	plain := strings.Trim(refanged(plainly(cell)), aroundAWord)
	if strings.Contains(plain, "E+") && roundedNumber.MatchString(plain) {
		return errors.New("a spreadsheet seems to have rounded this number: save its column as text")
	}
	if strings.ContainsRune(plain, utf8.RuneError) {
		return errors.New("a character was lost when the file was converted: save it again as UTF-8 text")
	}
	if isNumeric(plain) || urlOrMail.MatchString(plain) || manyAddresses.MatchString(plain) {
		return nil
	}
	isBareIndicator := func(part string) bool { return isIndicator(strings.Trim(part, aroundAWord)) }
	isOtherWord := func(word string) bool { return !isBareIndicator(word) }
	words := strings.Fields(plain)
	hasNumeric := numericPart.MatchString(plain) || slices.ContainsFunc(words, isNumeric)
	areAllIndicators := len(words) > 1 && !slices.ContainsFunc(words, isOtherWord)
	parts := setOff.Split(plain, -1)
	if item := withoutBullet(plain); place.MatchString(strings.Trim(item, aroundAWord)) && !setOff.MatchString(item) {
		parts = nil // its number is no label
	}
	isPlaceOrIndicator := func(part string) bool {
		return isBareIndicator(part) || place.MatchString(strings.Trim(part, aroundAWord))
	}
	hasRemark := remark.MatchString(plain) || len(parts) > 1 && slices.ContainsFunc(parts, isPlaceOrIndicator)
	if hasNumeric || areAllIndicators || hasRemark {
		return errors.New("it seems to have more than an indicator: give each on a line of its own, without remarks")
	}
	return nil
}

// numericPart finds an address or a hash that is no part of a path, a URL or a longer name.
var numericPart = regexp.MustCompile(`(?:^|[^\w./])(?:\d{1,3}(?:\.\d{1,3}){3}|[0-9a-fA-F]{32,})(?::\d+)?(?:$|[^\w./:])`)

// isListOfIndicators reports whether a typed pattern joins several, as a list of hosts or an expression would.
func isListOfIndicators(text string) bool {
	parts := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(",;| \\", r) })
	isOther := func(part string) bool { return !isIndicator(part) }
	return strings.ContainsAny(text, ",;|") && len(parts) > 1 && !slices.ContainsFunc(parts, isOther)
}

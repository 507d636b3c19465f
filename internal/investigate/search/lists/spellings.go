package lists

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// This file finds what a log would have, for a pattern that has come through a report, a mail or a word processor.

const sayOrAsItStands = "or give -F to look for the text as it stands"

// widestNetwork is the least length of a prefix whose addresses are listed.
const widestNetwork = 16

// Spellings returns a pattern, and whatever else it stands for.
func Spellings(pattern string, reading Reading) ([]string, error) {
	if reading == AsTheyStand || pattern == "" || !utf8.ValidString(pattern) {
		return []string{pattern}, nil
	}
	if reading == AsExpressions { // only changes that cannot touch its syntax
		plain := norm.NFC.String(strings.Map(withoutLayout, pattern))
		return distinct(pattern, plain, strings.ReplaceAll(plain, "hxxp", "http")), nil
	}
	plain := refanged(plainly(pattern))
	spellings := distinct(pattern, norm.NFC.String(pattern), plain, norm.NFD.String(plain))
	more, err := spellingsOfIndicator(strings.TrimSpace(plain))
	if err != nil {
		return nil, fmt.Errorf("%w, %s", err, sayOrAsItStands)
	}
	more = slices.DeleteFunc(more, func(spelling string) bool { return slices.Contains(spellings, spelling) })
	return append(spellings, more...), nil
}

// distinct leaves out repeats, and later texts that are blank, since those would match everything.
func distinct(texts ...string) (kept []string) {
	for i, text := range texts {
		if !slices.Contains(kept, text) && (i == 0 || strings.TrimSpace(text) != "") {
			kept = append(kept, text)
		}
	}
	return kept
}

// spellingsOfIndicator returns nothing for a text that is no address, network, hash or name.
func spellingsOfIndicator(text string) ([]string, error) {
	if network, err := netip.ParsePrefix(strings.Trim(text, aroundAWord)); err == nil {
		return addressesIn(network)
	}
	if address, err := netip.ParseAddr(text); err == nil {
		return distinct(address.String(), strings.ToUpper(address.String()), strings.ToLower(text), address.StringExpanded()), nil
	}
	if isHash(text) {
		return distinct(strings.ToLower(text), strings.ToUpper(text)), nil
	}
	if manyAddresses.MatchString(text) {
		return nil, errors.New("a range of addresses cannot be written so: write a network, as in 203.0.113.0/24")
	}
	if name, isWild := strings.CutPrefix(text, "*."); isWild && domain.MatchString(name) {
		return []string{name}, nil
	}
	if isListOfIndicators(text) {
		return nil, errors.New("it seems to be several indicators: give each with an -e of its own")
	}
	return nil, nil
}

func addressesIn(network netip.Prefix) (addresses []string, err error) {
	if !network.IsSingleIP() && (!network.Addr().Is4() || network.Bits() < widestNetwork) {
		return nil, fmt.Errorf("a network must be of IPv4, and no wider than /%d: give it with --ip", widestNetwork)
	}
	for address := network.Masked().Addr(); network.Contains(address); address = address.Next() {
		addresses = append(addresses, address.String())
	}
	return addresses, nil
}

// plainly gives a text in the characters that a keyboard has, where typesetting has put others.
func plainly(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return text
	}
	return norm.NFKC.String(untypeset.Replace(strings.Map(withoutLayout, text)))
}

var untypeset = strings.NewReplacer("‘", "'", "’", "'", "“", `"`, "”", `"`, "‐", "-", "‑", "-", "–", "-", "−", "-")

// withoutLayout drops invisible marks, and makes every space a plain one.
func withoutLayout(r rune) rune {
	switch {
	case r < utf8.RuneSelf:
		return r
	case unicode.Is(unicode.Cf, r):
		return -1
	case unicode.Is(unicode.Zs, r):
		return ' '
	}
	return r
}

var defanging = regexp.MustCompile(`(?i)hxxp|h\[tt\]p| ?[\[({](\.|dot|:|://|/|@|at)[\])}] ?|\\\.`)

func isLetterOrDigit(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

// refanged undoes what reports do so that nobody clicks on an indicator, as in hxxp://evil[.]example.
func refanged(text string) string {
	if !strings.ContainsAny(text, `xX[({\`) || !strings.ContainsFunc(text, isLetterOrDigit) {
		return text
	}
	return defanging.ReplaceAllStringFunc(text, func(found string) string {
		switch inside := strings.ToLower(strings.Trim(found, ` [](){}\`)); inside {
		case "hxxp", "h[tt]p":
			return "http"
		case "dot":
			return "."
		case "at":
			return "@"
		default:
			return inside
		}
	})
}

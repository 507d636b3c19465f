package match

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func selectorOf(t testing.TB, o Options, c Conditions) *Selector {
	t.Helper()
	s, err := NewSelector(o, c)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func inNetwork(t testing.TB, network string) *Selector {
	return selectorOf(t, Options{}, Conditions{Networks: []netip.Prefix{netip.MustParsePrefix(network)}})
}

func TestAnAddressIsFoundInEachOfItsForms(t *testing.T) {
	for network, texts := range map[string][]string{
		"203.0.113.66/32": {
			"203.0.113.66", "from 203.0.113.66.", "rhost=203.0.113.66:443", "IP 203.0.113.66.22 > x", "203.000.113.066", "203[.]0[.]113[.]66",
			"ec2-203-0-113-66.example", "ip-203-0-113-66", "203-0-113-66-1.static", "scan_203_0_113_66.txt", "eth0.203.0.113.66", "4711.203.0.113.66",
			"1.3.6.1.2.1.4.20.1.1.203.0.113.66", "5-203.0.113.66", "198.51.100.1-203.0.113.66", "0xCB007142", "0xcb007142,", "http://3405803842/a",
			"::ffff:203.0.113.66", "[::FFFF:cb00:7142]:22", "66.113.0.203.in-addr.arpa", "saddr=020001BBCB0071420000000000000000",
			"u=http%3A%2F%2F203%2E0%2E113%2E66", `{"m":"a\n203.0.113.66"}`, "src:203.0.113.66", "2027-01-10 203.0.113.66",
			"flows.1.203.0.113.66.log", "10.0.0.1.22.203.0.113.66.443", "203.0.113[.]66", "203(.)0(.)113(.)66", "web-1-203-0-113-66", "scan_20270110_203_0_113_66.xml",
			"64:ff9b::cb00:7142", "http://user@3405803842/", "2027-01-10-203-0-113-66", "2027-01-203.0.113.66",
		},
		"2001:db8::1/128": {
			"2001:db8::1", "[2001:DB8:0::1]:22", "2001:0db8:0000:0000:0000:0000:0000:0001", "src:2001:db8::1", "IPv6:2001:db8::1", "to 2001:db8::1.",
			"2001:db8::1: refused", "2001:db8::1.443 >", "2001:db8::1:443", "2001:db8:0:0:0:0:0:1:443", "2001:db8::1%eth0", "2001%3Adb8%3A%3A1", "at 12:30:45 2001:db8::1",
			"access.log.1:17:2001:db8::1", "10:15:01:2001:db8::1", "tcp:22:2001:db8::1", "2001:db8::1:443:deny", "2001:db8::1.dead.example",
			"1.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.8.b.d.0.1.0.0.2.ip6.arpa", "1.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.8.B.d.0.1.0.0.2.iP6.aRpA.", "2001[:]db8[:][:]1",
		},
		"::1/128":       {"from ::1 port 22", "addr:::1"},
		"2001:db8::/32": {"2001:db8::", "2001:db8:ffff::7"},
	} {
		s := inNetwork(t, network)
		for _, text := range texts {
			if !s.Matches([]byte(text)) {
				t.Errorf("%s is not found in %q", network, text)
			}
		}
	}
}

func TestOtherNumbersAreNoAddress(t *testing.T) {
	for network, texts := range map[string][]string{
		"203.0.113.66/32": {"1203.0.113.66", "203.0.113.661", "203.0.113.6", "203.0.113", "203.0-113.66", "size 3405803842", "0xCB00714200"},
		"10.0.0.0/8":      {"2027-10-01-12-30", "2027-01-10-12-30-45", "110.0.0.1", "10.0.0.256", "10:30:45"},
		"2001:db8::1/128": {"2001:db8::10", "2001:db8:1::1", "12001:db8::1"},
		"::1/128":         {"2001:db8::1"},
		"2001:db8::/32":   {"2001:db9::1", "20:01:0d:b8:00:01", "std::vector"},
	} {
		s := inNetwork(t, network)
		for _, text := range texts {
			if s.Matches([]byte(text)) {
				t.Errorf("%s is found in %q", network, text)
			}
		}
	}
}

func TestAnyAddressIsFoundBetweenAnyWords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	around := []string{"", " ", "=", ",", "[", "]", "\"", "/", "\n", " 12:30:45 ", " 1.2.3 ", "<", ">"}
	for range 20_000 {
		var raw [16]byte
		for i := range raw {
			raw[i] = byte(random.IntN(256) * random.IntN(2) * random.IntN(2)) // zeros make an address short
		}
		address := netip.AddrFrom16(raw)
		if random.IntN(2) == 0 {
			address = netip.AddrFrom4([4]byte(raw[:4]))
		}
		spellings := []string{address.String(), strings.ToUpper(address.StringExpanded()), netip.AddrPortFrom(address, 443).String()}
		text := around[random.IntN(len(around))] + spellings[random.IntN(len(spellings))] + around[random.IntN(len(around))]
		if !inNetwork(t, fmt.Sprint(address, "/", address.BitLen())).Matches([]byte(text)) {
			t.Fatalf("%s is not found in %q", address, text)
		}
	}
}

func TestAHitHasOnePatternAllThatIsRequiredAndNothingThatIsExcluded(t *testing.T) {
	s := selectorOf(t, Options{Patterns: []string{"mallory"}, IgnoreCase: true}, Conditions{
		Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")},
		And:      [][]string{{"sshd"}, {"root", "admin"}},
		Not:      []string{"failed password", "probe"},
	})
	for text, want := range map[string]bool{
		"sshd: Mallory is root":                   true,
		"SSHD: admin from 10.1.2.3":               true,
		"sshd: root from 11.1.2.3":                false,
		"cron: mallory is root":                   false,
		"sshd: mallory":                           false,
		"sshd: Failed password for root 10.0.0.1": false,
		"sshd: root 10.0.0.1 failed%20password":   false,
	} {
		if got := s.Matches([]byte(text)); got != want {
			t.Errorf("%q: %v", text, got)
		}
	}
	allBut := selectorOf(t, Options{}, Conditions{Not: []string{"cron"}})
	if !allBut.Matches([]byte("sshd")) || allBut.Matches([]byte("cron")) {
		t.Error("without a pattern, not all other entries are hits")
	}
}

func FuzzAnAddressIsFoundWhereverItsTextIsAWord(f *testing.F) {
	f.Add("1.2.3.4.in-addr.arpa 0x01020304 ://16909060 2027-01-", " a:1::2.3 ip6.arpa")
	addresses := []string{"10.0.113.66", "2001:db8::1", "::1", "1:2:3:4:5:6:7:8"}
	var asText, asNetwork []*Selector
	for _, address := range addresses {
		asText = append(asText, selectorOf(f, Options{Patterns: []string{address}, WholeWords: true}, Conditions{}))
		asNetwork = append(asNetwork, inNetwork(f, fmt.Sprint(address, "/", netip.MustParseAddr(address).BitLen())))
	}
	// Each stretch between colons that is no address costs an error, and there are four searches.
	fuzz.Limit{PerByte: 4096}.Run(f, func(t *testing.T, before, after string) {
		for i, address := range addresses {
			text := []byte(before + address + after)
			if !asNetwork[i].Matches(text) && asText[i].Matches(text) {
				t.Errorf("%s is not found in %q", address, text)
			}
		}
	})
}

func TestManyNetworksHaveJustTheAddressesThatOneOfThemHas(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	address := func() netip.Addr {
		if random.IntN(2) == 0 {
			return netip.AddrFrom16([16]byte{0: 0x20, 15: byte(random.IntN(256))})
		}
		return netip.AddrFrom4([4]byte{10, 0, 0, byte(random.IntN(256))})
	}
	for range 500 {
		given := make([]netip.Prefix, 1+random.IntN(20))
		for i := range given {
			first := address()
			given[i] = netip.PrefixFrom(first, first.BitLen()-random.IntN(7))
		}
		sorted := newNetworks(given)
		for range 100 {
			asked := address()
			if want := slices.ContainsFunc(given, func(p netip.Prefix) bool { return p.Contains(asked) }); sorted.contain(asked) != want {
				t.Fatalf("%v in %v: want %t", asked, given, want)
			}
		}
	}
}

func BenchmarkNetworks(b *testing.B) {
	entry := []byte("sshd[812]: Accepted publickey for deploy from 203.0.113.66 port 50122 ssh2")
	for _, count := range []int{1, 10_000} {
		var c Conditions
		for i := range count {
			c.Networks = append(c.Networks, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), 1}), 32))
		}
		s := selectorOf(b, Options{}, c)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				s.Matches(entry)
			}
		})
	}
}

func TestOnlyANameIsFoundInAnyCase(t *testing.T) {
	for pattern, want := range map[string]bool{"evil.example": true, "münchen.example": true, "https://u:p@evil.example/": true, "eve@evil.example": true, "http://evil.example/a": true, "evil.example:443": true, "root": false, "/tmp/a.sh": false} {
		s := selectorOf(t, Options{Patterns: []string{pattern, "other"}, NamesInAnyCase: true}, Conditions{})
		if s.Matches([]byte("saw "+strings.ToUpper(pattern))) != want || !s.Matches([]byte(pattern)) {
			t.Errorf("%q in upper case: want %t", pattern, want)
		}
	}
}

func TestAnAddressRulesOutNoLongerOne(t *testing.T) {
	s := selectorOf(t, Options{NamesInAnyCase: true}, Conditions{Not: []string{"10.0.0.5", "2001:db8::1", "cro", "update.sh"}})
	for entry, want := range map[string]bool{"from 10.0.0.5:22": false, "from 110.0.0.5": true, "from 10.0.0.55": true, "[2001:db8::1]": false, "2001:db8::1f": true,
		"2001:db8::1:5": true, "1:2001:db8::1": true, "host:2001:db8::1: refused": false, "ran Update.sh": true, "cron": false} {
		if s.Matches([]byte(entry)) != want {
			t.Errorf("%q: want %t", entry, want)
		}
	}
}

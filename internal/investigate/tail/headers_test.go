package tail

import (
	"net/http"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestHeadersAreReadAsTheyWereMeant(t *testing.T) {
	const plain = "Authorization: Bearer a#b:c\nAccountID: 7\n"
	inUTF16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	want := http.Header{"Authorization": {"Bearer a#b:c"}, "Accountid": {"7"}}
	for _, file := range []string{
		plain, inUTF16, "\uFEFF" + plain, strings.ReplaceAll(plain, "\n", "\r\n"), strings.ReplaceAll(plain, "\n", "\r"),
		"Authorization: Bearer a#b:c\n\n  AccountID:7",
		"# renewed: 10 January\n#Authorization: Bearer old\nauthorization : Bearer a#b:c\u00A0\n\tAccountID:\t7 \n",
	} {
		if got, err := ParseHeaders([]byte(file)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gives %v (%v)", file, got, err)
		}
	}
}

func TestAHeaderThatCannotBeSentIsRefusedAndNotQuoted(t *testing.T) {
	for _, line := range []string{
		"Authorization Bearer secret", "Authorization Bearer secret: x", "'Authorization: Bearer secret'", "Authorization:",
		"Authorization: Bearer secret # renewed", "Authorization: Bearer\u00A0secret", "Authorization: secret\xff", "Authorization: secret\x00",
		"accountid: secret", "Host: https://secret/", "Content-Encoding: secret", ": secret",
	} {
		_, err := ParseHeaders([]byte("AccountID: 7\n" + line + "\n"))
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives %v", line, err)
		}
	}
}

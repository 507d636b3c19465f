package match

import "testing"

func TestIgnoringCaseLeavesTheEndsOfARangeAlone(t *testing.T) {
	for _, c := range []struct{ pattern, hit, miss string }{
		{`[A-Za-zÀ-ſ]+é`, "René", "1é"},
		{`[\x{c0}-ſ]`, "é", "root"},
		{`[ı-ž]`, "Ž", "root"},
		{`[][:digit:]ı-ž]`, "]", "root"},
		{`k[aı]z`, "KIZ", "KEZ"},
		{`k[ı-]z`, "KIZ", "KEZ"},
		{`[a]ı-z`, "AI-Z", "AJ"},
		{`\[ı-z]`, "[I-Z]", "j"},
		{`\Q[ı-z]`, "[I-Z]", "j"},
	} {
		m, err := New(Options{Patterns: []string{c.pattern}, AreExpressions: true, IgnoreCase: true})
		if err != nil {
			t.Error(err)
		} else if !m.Matches([]byte(c.hit)) || m.Matches([]byte(c.miss)) {
			t.Errorf("%s misses %q, or matches %q", c.pattern, c.hit, c.miss)
		}
	}
}

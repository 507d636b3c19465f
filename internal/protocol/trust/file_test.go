package trust_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// signAsItIs puts the authority's signature on an edited file, whatever it says.
func signAsItIs(file string, authority ed25519.PrivateKey) []byte {
	lines := strings.SplitAfterN(file, "\n", 5)
	digest := sha256.Sum256([]byte(lines[4]))
	key := trust.PublicKey(authority)
	signature := ed25519.Sign(authority, slices.Concat([]byte("shardwitness/2 cluster\x00"), key[:], digest[:]))
	lines[2] = `  "authority": "` + key.String() + "\",\n"
	lines[3] = `  "signature": "` + hex.EncodeToString(signature) + "\",\n"
	return []byte(strings.Join(lines, ""))
}

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestAFileThatTheAuthorityHasNotSignedIsNotParsed(t *testing.T) {
	w, c := fullCluster(t)
	emptyServers := strings.Repeat("{},", (trust.MaxClusterSize-len(c.Marshal()))/3)
	bomb := strings.Replace(string(c.Marshal()), `"servers": [`, `"servers": [`+emptyServers, 1)
	for name, test := range map[string]struct {
		reader *trust.Cluster
		file   []byte
		want   error
	}{
		"unsigned":             {w.Cluster, []byte(bomb), trust.ErrTampered},
		"signed by a stranger": {w.Cluster, signAsItIs(bomb, fixture.New().Authority), trust.ErrOtherCluster},
		"an edit of its own":   {c, []byte(bomb), trust.ErrTampered},
	} {
		var err error
		allocated := allocatedBy(func() { _, err = trust.Known{Own: test.reader}.Parse(test.file) })
		if !errors.Is(err, test.want) || allocated > 64<<10 {
			t.Errorf("%s: allocated %d bytes, and returned %v", name, allocated, err)
		}
	}
	unsigned := []byte(bomb)
	if allocated := allocatedBy(func() { trust.ParseCluster(unsigned) }); allocated > 64<<10 {
		t.Errorf("reading it as the first file allocated %d bytes", allocated)
	}
}

// Anyone can replay the files that the authority has signed, and those may be large.
func TestAFileThatIsKnownIsNotParsedAgain(t *testing.T) {
	w := fixture.New()
	large := w.Cluster.Successor()
	for i := range 20_000 {
		large.Revoked = append(large.Revoked, trust.Key{byte(i >> 8), byte(i)})
	}
	if err := large.Sign(w.Authority); err != nil {
		t.Fatal(err)
	}
	later := large.Successor()
	if err := later.Sign(w.Authority); err != nil {
		t.Fatal(err)
	}

	file := large.Marshal()
	for name, known := range map[string]trust.Known{
		"in force":        {Own: large},
		"replaced":        {Own: later},
		"one of the rest": {Own: w.Cluster, Others: []*trust.Cluster{large}},
	} {
		var err error
		allocated := allocatedBy(func() { _, err = known.Parse(file) })
		if !errors.Is(err, trust.ErrNotNewer) || allocated > 64<<10 {
			t.Errorf("a file that is %s: allocated %d bytes, and returned %v", name, allocated, err)
		}
	}
}

func TestOnlyALaterVersionOfTheSameClusterIsAnUpdate(t *testing.T) {
	w, second := fullCluster(t)
	got, err := trust.Known{Own: w.Cluster}.Parse(second.Marshal())
	if err != nil || !bytes.Equal(got.Marshal(), second.Marshal()) {
		t.Fatalf("the next version was not taken: %v", err)
	}
	if _, err := (trust.Known{Own: second}).Parse(w.Cluster.Marshal()); !errors.Is(err, trust.ErrNotNewer) {
		t.Errorf("an earlier version: %v", err)
	}
	if _, err := second.ParseVersion(w.Cluster.Marshal()); err != nil {
		t.Errorf("an earlier version cannot be read: %v", err)
	}
	renamed := second.Successor()
	renamed.Name = "another"
	if err := renamed.Sign(w.Authority); err != nil {
		t.Fatal(err)
	}
	if _, err := (trust.Known{Own: second}).Parse(renamed.Marshal()); !errors.Is(err, trust.ErrOtherCluster) {
		t.Errorf("another cluster of the same authority: %v", err)
	}
}

// Whoever signs a file of their own could otherwise show a person, or jq, the
// authority that they expect, and have this program trust another.
func TestAClusterFileCannotShowOneValueAndUseAnother(t *testing.T) {
	w, c := fullCluster(t)
	file := string(c.Marshal())
	if _, err := trust.ParseCluster(signAsItIs(file, w.Authority)); err != nil {
		t.Fatalf("the test cannot sign: %v", err)
	}
	decoy := trust.Key{1}.String()
	for _, edit := range [][2]string{
		{`"name"`, `"authority": "` + decoy + `", "name"`},
		{`"name"`, `"Authority": "` + decoy + `", "name"`},
		{`"name"`, `"version": 1, "name"`},
		{`"name"`, `"note": "the authority is ` + decoy + `", "name"`},
		{`"site"`, `"site": "decoy", "\u017fite"`}, // folds to an s
		{`"web-*"`, `"\u0077eb-*"`},
		{`server-3.invalid`, "server-3.\u202edilavni"},
		{`"2001-09-09T01:46:40Z"`, `"2001-09-09T23:46:40+22:00"`},
		{`"retention_days": 90`, `"retention_days": 90` + strings.Repeat(" ", 200) + `, "retention_days": 1`},
		{"\n}\n", "\n}\n{}"},
	} {
		if !strings.Contains(file, edit[0]) {
			t.Fatalf("the file has no %s", edit[0])
		}
		signed := signAsItIs(strings.Replace(file, edit[0], edit[1], 1), w.Authority)
		if _, err := trust.ParseCluster(signed); err == nil || errors.Is(err, trust.ErrTampered) {
			t.Errorf("a signed file with %s: %v", edit[1], err)
		}
	}
}

func TestAScriptCanReadTheClusterFile(t *testing.T) {
	_, c := fullCluster(t)
	var plain struct{ Servers []struct{ Address string } }
	if err := json.Unmarshal(c.Marshal(), &plain); err != nil || plain.Servers[3].Address != c.Servers[3].Address {
		t.Errorf("read %+v (%v)", plain, err)
	}
}

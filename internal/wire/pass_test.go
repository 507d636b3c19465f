package wire

import (
	"crypto/hpke"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

// Anyone can encrypt to a server, so the input is also tried as what is inside a seal.
func FuzzGreeting(f *testing.F) {
	w := fixture.New()
	server, unwrap := w.Cluster.Servers[0].Current().Sign, w.Servers[0].Keys[0].Unwrap
	to, err := hpke.NewDHKEMPublicKey(unwrap.PublicKey())
	if err != nil {
		f.Fatal(err)
	}
	f.Add(make([]byte, 96))
	f.Add(new(Hello).Append(make([]byte, 96)))
	fuzz.Run(f, func(t *testing.T, input []byte) {
		pass := readGreeting([]string{protocol, passLabel, string(input)}).Peer
		if pass != nil && pass.IsFor(server) && w.Cluster.IndexOf(pass.Key) >= 0 {
			t.Fatal("a peer's pass was forged")
		}
		sealed, err := hpke.Seal(to, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealedPassLabel), input)
		if err != nil {
			t.Fatal(err)
		}
		for _, bytes := range [][]byte{input, sealed} {
			who, err := readGreeting([]string{protocol, sealedPassLabel, string(bytes)}).Open(server, unwrap)
			if err == nil && w.Cluster.IndexOf(who.Key) >= 0 {
				t.Fatal("a sealed pass was forged")
			}
		}
	})
}

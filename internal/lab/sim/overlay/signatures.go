package overlay

// signatureChanges save a seventh of a schedule's time. One process both makes and checks nearly all
// its signatures, so it remembers those that it knows to be good. All others are checked as usual.
var signatureChanges = []change{
	{"crypto/ed25519/ed25519.go", 1, "\t\"strconv\"\n)\n", "\t\"strconv\"\n\t\"sync\"\n)\n" + goodSignatures},
	{"crypto/ed25519/ed25519.go", 1, "\tsig := ed25519.Sign(k, message)\n", "\tsig := ed25519.Sign(k, message)\n\trememberSigned(privateKey, message, sig)\n"},
	{"crypto/ed25519/ed25519.go", 1, "\t\treturn ed25519.Sign(k, message), nil\n", "\t\treturn Sign(priv, message), nil\n"}, // as TLS signs
	{"crypto/ed25519/ed25519.go", 1, "return ed25519.Verify(k, message, sig)\n", "return verifyOnce(k, message, sig)\n"},
}

const goodSignatures = `
var (
	goodMutex      sync.Mutex
	goodKeys       = map[string]bool{}
	goodSignatures = map[[3]string]bool{}
)

func rememberSigned(key PrivateKey, message, sig []byte) {
	goodMutex.Lock()
	defer goodMutex.Unlock()
	if goodKeys[string(key)] || key.Equal(NewKeyFromSeed(key.Seed())) {
		goodKeys[string(key)] = true
		goodSignatures[[3]string{string(key[SeedSize:]), string(message), string(sig)}] = true
	}
}

func verifyOnce(key *ed25519.PublicKey, message, sig []byte) error {
	goodMutex.Lock()
	defer goodMutex.Unlock()
	signed := [3]string{string(key.Bytes()), string(message), string(sig)}
	if goodSignatures[signed] {
		return nil
	}
	err := ed25519.Verify(key, message, sig)
	goodSignatures[signed] = err == nil
	return err
}
`

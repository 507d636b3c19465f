package trust

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
)

// ClusterFormat names this version of the cluster file.
const ClusterFormat = "shardwitness/2 cluster"

// MaxClusterSize bounds a cluster file, but for the answers to breaches. Anyone reads a file of that size, in any release.
const MaxClusterSize = 4 << 20

// SizeLimit bounds the cluster file that whoever has c reads from the network (R26).
//
// A fixed bound would be reached in the end, and no server could then be re-keyed. This one is
// always some thousands of answers away, and only the authority can raise it, by what it signs.
func (c *Cluster) SizeLimit() int { return max(MaxClusterSize, len(c.file)+MaxClusterSize/2) }

// Why a cluster file is not taken.
var (
	ErrTampered     = errors.New("the cluster file was changed after the authority signed it: get a fresh copy")
	ErrOtherCluster = errors.New("the cluster file is that of another cluster")

	errNoHeader    = errors.New("not a cluster file of format " + ClusterFormat + ", or one that was reformatted: copy it byte for byte")
	errFirstFormat = errors.New("the cluster file is of format 1, and this program reads only format 2: use the release that made that cluster")
)

// The file is JSON, but its first five lines are fixed, so that a reader finds
// the authority, the signature and the version without a JSON parser. Any server
// or host can send us a "cluster file", and a few megabytes of well-chosen JSON
// cost a gigabyte to parse (R26).
const (
	beforeAuthority = "{\n" + `  "format": "` + ClusterFormat + "\",\n" + `  "authority": "`
	beforeSignature = "\",\n" + `  "signature": "`
	afterSignature  = "\",\n"
	beforeVersion   = `  "version": `
	afterVersion    = ",\n"

	signatureOffset = len(beforeAuthority) + 2*len(Key{}) + len(beforeSignature)
	bodyOffset      = signatureOffset + 2*len(Signature{}) + len(afterSignature)
	longestVersion  = len("4294967295")
)

// firstFormatStart is how a file of format 1 begins. Its batches have no stamps, and so cannot be read.
const firstFormatStart = "{\n" + `  "format": "shardwitness/1 cluster"`

// A header is what the first lines of a cluster file claim.
type header struct {
	authority Key
	signature Signature
}

// Sign checks c's layout and signs it.
func (c *Cluster) Sign(authority ed25519.PrivateKey) error {
	c.Format = ClusterFormat
	c.Authority = PublicKey(authority)
	if c.bringsNewKeys() {
		c.KeysFrom = Digest{}
	}
	if err := c.checkLayout(); err != nil {
		return err
	}
	file := c.encode()
	c.Signature = Sign(authority, signedMessage(c.Authority, file))
	hex.Encode(file[signatureOffset:], c.Signature[:])
	c.file = file
	c.digest = sha256.Sum256(file)
	return nil
}

// Marshal returns the cluster file. All callers share the bytes, and must not
// change them.
func (c *Cluster) Marshal() []byte {
	if c.file == nil {
		return c.encode()
	}
	return c.file
}

// Digest identifies the cluster file. Its version does not: an authority that is
// restored from an old backup gives a version out twice.
func (c *Cluster) Digest() Digest {
	if c.file == nil {
		return sha256.Sum256(c.encode())
	}
	return c.digest
}

// ParseCluster reads the cluster file that an operator has put in place, and
// checks that the authority that it names has signed it. That decides whom the
// program trusts. For a file from anyone else, use Known.Parse or ParseVersion.
func ParseCluster(file []byte) (*Cluster, error) {
	h, err := readHeader(file)
	if err != nil {
		return nil, err
	}
	return parseSigned(h, file)
}

// ParseVersion reads any version of c's cluster file. It parses nothing that
// c's authority has not signed.
func (c *Cluster) ParseVersion(file []byte) (*Cluster, error) {
	h, err := c.readOurHeader(file)
	if err != nil {
		return nil, err
	}
	return c.parseOurs(h, file)
}

// readOurHeader refuses a file that names another authority than c's.
func (c *Cluster) readOurHeader(file []byte) (header, error) {
	h, err := readHeader(file)
	if err != nil {
		return header{}, err
	}
	if h.authority != c.Authority {
		return header{}, ErrOtherCluster
	}
	return h, nil
}

func (c *Cluster) parseOurs(h header, file []byte) (*Cluster, error) {
	parsed, err := parseSigned(h, file)
	if err != nil {
		return nil, err
	}
	if parsed.ID() != c.ID() {
		return nil, ErrOtherCluster
	}
	return parsed, nil
}

// readHeader takes the same short time whatever follows the header.
func readHeader(file []byte) (header, error) {
	if bytes.HasPrefix(file, []byte(firstFormatStart)) {
		return header{}, errFirstFormat
	}
	rest, ok := file, true
	skip := func(text string) {
		var found bool
		rest, found = bytes.CutPrefix(rest, []byte(text))
		ok = ok && found
	}
	readHex := func(value []byte) {
		digits := rest[:min(2*len(value), len(rest))]
		rest = rest[len(digits):]
		err := unhex(value, digits)
		ok = ok && err == nil
	}

	var h header
	skip(beforeAuthority)
	readHex(h.authority[:])
	skip(beforeSignature)
	readHex(h.signature[:])
	skip(afterSignature)
	skip(beforeVersion)

	line := rest[:min(longestVersion+len(afterVersion), len(rest))]
	digits, _, ended := bytes.Cut(line, []byte(afterVersion))
	_, err := strconv.ParseUint(string(digits), 10, 32)
	if !ok || !ended || err != nil {
		return header{}, errNoHeader
	}
	return h, nil
}

// parseSigned checks the signature in the header, and only then parses the rest.
func parseSigned(h header, file []byte) (*Cluster, error) {
	if !h.authority.Signed(signedMessage(h.authority, file), h.signature) {
		return nil, ErrTampered
	}
	c := new(Cluster)
	if err := json.Unmarshal(file, c); err != nil {
		return nil, fmt.Errorf("not a cluster file: %w", err)
	}
	if err := c.checkLayout(); err != nil {
		return nil, err
	}

	// JSON has many ways to say one thing, and its readers differ over them: a field
	// that is given twice, a name in another case, an escape, a time zone. A signer
	// could use any of these to show a person one value and give us another. So the
	// values have one spelling, and a file must have exactly that.
	c.file = c.encode()
	if !bytes.Equal(c.file, file) {
		return nil, errors.New("the cluster file has an unknown or repeated field, or is not spelled as an authority writes it: was it made by a newer version of this program?")
	}
	c.digest = sha256.Sum256(file)
	return c, nil
}

// signedMessage returns what the authority signs: every byte after the line
// with the signature. The lines up to there are fixed, but for the authority.
func signedMessage(authority Key, file []byte) []byte {
	digest := sha256.Sum256(file[bodyOffset:])
	message := []byte(ClusterFormat + "\x00")
	message = append(message, authority[:]...)
	return append(message, digest[:]...)
}

// encode returns the one spelling of c's values.
func (c *Cluster) encode() []byte {
	file, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		panic(err) // checkLayout has refused times that JSON cannot hold
	}
	return append(file, '\n')
}

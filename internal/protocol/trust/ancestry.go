package trust

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
)

// A cluster file names every file that it replaces (R34). A version number cannot show
// that one file follows another, because an authority that is restored from an old backup
// counts on from there, and has forgotten what it signed in between.

// A ShortDigest is the start of a cluster file's digest. A file names those that it
// replaces in this form, since the list grows for years and every host receives it.
//
// Eight bytes are enough because only files that the authority has signed are looked up.
// A digest covers the signature, which nobody else can make or foresee, so nobody else can
// search for a match. One by chance has odds of 2⁻⁶⁴ for each pair of files.
type ShortDigest [8]byte

// Short returns the start of d.
func (d Digest) Short() ShortDigest { return ShortDigest(d[:]) }

// String returns s in hexadecimal.
func (s ShortDigest) String() string { return hex.EncodeToString(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s ShortDigest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ShortDigest) UnmarshalText(text []byte) error { return unhex(s[:], text) }

func compareShort(a, b ShortDigest) int { return bytes.Compare(a[:], b[:]) }

// Includes reports whether c is the cluster file with that digest, or replaces it.
// It takes a binary search, and allocates nothing.
func (c *Cluster) Includes(file Digest) bool {
	if file == c.Digest() {
		return true
	}
	_, isNamed := slices.BinarySearchFunc(c.Replaces, file.Short(), compareShort)
	return isNamed
}

// includesShort is Includes for the start of a digest, as an operator types it.
func (c *Cluster) includesShort(file ShortDigest) bool {
	return file == c.Digest().Short() || slices.Contains(c.Replaces, file)
}

// Supersedes reports whether whoever has old may take c in its place (R34).
//
// The authority has then made c from old, so whatever old has and c lacks was taken
// out on purpose. Versions rise with every such step, and none ends agreement (R37).
func (c *Cluster) Supersedes(old *Cluster) bool {
	endsAgreement := old.Agreement && !c.Agreement
	return c.ID() == old.ID() && c.Version > old.Version && c.Includes(old.Digest()) && !endsAgreement
}

// versionSharedWith returns a version such that both c and other include one file of at least that version, or zero.
//
// Each file is one version above a file that it replaces. So c includes a file of every
// version up to its own, and of any n+1 of those the other has one, if it lacks only n in all.
func (c *Cluster) versionSharedWith(other *Cluster) uint32 {
	inOther := ancestry(other)
	var lacked uint32
	for _, file := range ancestry(c) {
		if _, found := slices.BinarySearchFunc(inOther, file, compareShort); !found {
			lacked++
		}
	}
	return c.Version - min(lacked, c.Version)
}

// KeysDigest returns the digest of the last file that changed a server's keys or switched agreement
// on, which may be c. Whoever has a file that includes it knows of every such change that c does.
func (c *Cluster) KeysDigest() Digest {
	if c.KeysFrom == (Digest{}) {
		return c.Digest()
	}
	return c.KeysFrom
}

// bringsNewKeys reports whether some server's keys date from this very version.
func (c *Cluster) bringsNewKeys() bool {
	return slices.ContainsFunc(c.Servers, func(s Server) bool {
		return len(s.Keys) > 0 && s.Current().Since == c.Version
	})
}

// ancestry returns what a file that replaces the given ones has to name.
func ancestry(files ...*Cluster) []ShortDigest {
	var names []ShortDigest
	for _, file := range files {
		names = append(names, file.Replaces...)
		names = append(names, file.Digest().Short())
	}
	slices.SortFunc(names, compareShort)
	return slices.Compact(names)
}

func (c *Cluster) checkAncestry() error {
	for i := 1; i < len(c.Replaces); i++ {
		if compareShort(c.Replaces[i-1], c.Replaces[i]) >= 0 {
			return errors.New("the files that a cluster file replaces must be listed once each, in rising order")
		}
	}
	return nil
}

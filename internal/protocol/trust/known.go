package trust

import (
	"crypto/sha256"
	"errors"
	"slices"
)

// ErrNotNewer means that a cluster file is known already, or was replaced by one that is.
var ErrNotNewer = errors.New("the cluster file is not newer than the one in use")

// Known is what a server, a host or an investigator knows of the cluster's files (R34).
// It is a value: its methods leave it as it is.
type Known struct {
	// Own is the file in force. Only one that supersedes it ever takes its place.
	Own *Cluster
	// Others are the newest files of other branches: Own neither includes them, nor do they
	// supersede it. Each proves that the authority has forgotten something that it signed,
	// and stays here until Own includes it. Only the authority can make the list longer.
	Others []*Cluster
}

// All returns the file in force, and then the others.
func (k Known) All() []*Cluster { return append([]*Cluster{k.Own}, k.Others...) }

// Includes reports whether one of the known files includes the one with that digest.
func (k Known) Includes(file Digest) bool {
	includes := func(c *Cluster) bool { return c.Includes(file) }
	return includes(k.Own) || slices.ContainsFunc(k.Others, includes)
}

// Purges returns the orders of all known files, as a join would leave them. A server on any branch may have carried them out.
func (k Known) Purges() []Purge {
	purges := slices.Clone(k.Own.Purges)
	for _, other := range k.Others {
		purges = joinPurges(purges, other.Purges)
	}
	for i, order := range purges {
		purges[i] = order.AsJoined(k.All())
	}
	return purges
}

// Parse reads a cluster file that anyone may have sent. It parses nothing that our
// authority has not signed, and nothing twice: a file that is known costs one hash, and
// gives ErrNotNewer.
func (k Known) Parse(file []byte) (*Cluster, error) {
	h, err := k.Own.readOurHeader(file)
	if err != nil {
		return nil, err
	}
	if k.Includes(sha256.Sum256(file)) {
		return nil, ErrNotNewer
	}
	return k.Own.parseOurs(h, file)
}

// With returns what is known once a signed file of the same cluster has been shown.
func (k Known) With(shown *Cluster) Known {
	if k.Includes(shown.Digest()) {
		return k
	}
	var others []*Cluster
	for _, other := range k.Others {
		if !shown.Includes(other.Digest()) {
			others = append(others, other)
		}
	}
	if shown.Supersedes(k.Own) {
		return Known{Own: shown, Others: others}
	}
	return Known{Own: k.Own, Others: append(others, shown)}
}

// Resume returns what a program knows at its start: the file that its operator has given
// it, and the copy that it kept of the one that was in force when it last ran.
//
// The copy stays in force unless the given file includes it, so that a restart undoes
// nothing. A copy that is missing, damaged or of another cluster does not count.
func Resume(given *Cluster, kept []byte) Known {
	fresh := Known{Own: given}
	inForce, err := fresh.Parse(kept)
	if err != nil {
		return fresh
	}
	return Known{Own: inForce}.With(given)
}

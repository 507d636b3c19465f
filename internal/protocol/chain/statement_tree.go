package chain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The statements that a server gives together are the leaves of one tree, and it signs only the
// root. Each statement carries its own path, so it verifies alone. The path names no other host:
// it has only hashes, and every leaf under those includes a random nonce of its own.

// Bounds on a tree of statements.
const (
	maxStatementPath = 10
	MaxStatements    = 1 << maxStatementPath
)

// A TreeProof shows that a statement is a leaf of a tree which its server has signed.
type TreeProof struct {
	Size      uint32 // the number of leaves
	Index     uint32
	Path      []Hash
	Signature trust.Signature
}

func (p *TreeProof) append(b []byte) []byte {
	b = codec.Uvarint(b, p.Size)
	b = codec.Uvarint(b, p.Index)
	b = AppendHashes(b, p.Path)
	return append(b, p.Signature[:]...)
}

func (p *TreeProof) read(r *codec.Reader) {
	p.Size = uint32(r.Uvarint(MaxStatements))
	p.Index = uint32(r.Uvarint(MaxStatements))
	p.Path = ReadHashes(r, nil, maxStatementPath)
	r.Fill(p.Signature[:])
}

func (s *Statement) leaf() Hash {
	if s.NamesEnrollments {
		return sha256.Sum256(s.appendBody([]byte("shardwitness/2 statement with enrollments\x00")))
	}
	return sha256.Sum256(s.appendBody([]byte("shardwitness/2 statement\x00")))
}

// A signedTree is all that the check of a tree's signature depends on.
type signedTree struct {
	cluster   *trust.Cluster
	version   uint32
	server    uint8
	size      uint32
	root      Hash
	signature trust.Signature
}

func treeMessage(cluster trust.ClusterID, size uint32, root Hash) []byte {
	b := append([]byte("shardwitness/2 statements\x00"), cluster[:]...)
	b = codec.U32(b, size)
	return append(b, root[:]...)
}

func (t signedTree) verify() bool {
	message := treeMessage(t.cluster.ID(), t.size, t.root)
	return signedByServer(t.cluster, int(t.server), t.version, message, t.signature)
}

// tree returns the tree that s claims to be in. It reports false if s cannot be in any.
func (s *Statement) tree(cluster *trust.Cluster, version uint32) (signedTree, bool) {
	root, pathFits := merkle.Climb(int(s.Size), int(s.Index), s.leaf(), s.Path)
	t := signedTree{cluster: cluster, version: version, server: s.Server, size: s.Size, root: root, signature: s.Signature}
	return t, pathFits && int(s.Server) < disperse.Servers
}

// SignStatements signs from 1 to MaxStatements statements with one signature.
func SignStatements(statements []*Statement, cluster trust.ClusterID, key ed25519.PrivateKey) {
	leaves := make([]Hash, len(statements))
	for i, s := range statements {
		leaves[i] = s.leaf()
	}
	tree := merkle.Build(leaves)
	size := uint32(len(statements))
	signature := trust.Sign(key, treeMessage(cluster, size, tree.Root()))
	for i, s := range statements {
		s.TreeProof = TreeProof{Size: size, Index: uint32(i), Path: tree.AppendProof(nil, i, i+1), Signature: signature}
	}
}

// Sign signs s as the only leaf of its tree.
func (s *Statement) Sign(cluster trust.ClusterID, key ed25519.PrivateKey) {
	SignStatements([]*Statement{s}, cluster, key)
}

// Verify reports whether s's server signed it, with a key that was in force at
// the given version of the cluster file or since.
func (s *Statement) Verify(cluster *trust.Cluster, version uint32) bool {
	tree, ok := s.tree(cluster, version)
	return ok && tree.verify()
}

// rememberedTrees is how many of each server's trees a StatementChecker remembers.
const rememberedTrees = 256

// A StatementChecker verifies statements, and checks the signature of each tree only once. It is
// safe for concurrent use, and its zero value is ready. A nil one remembers nothing.
type StatementChecker struct {
	mu sync.Mutex
	// Each server has its own, so that a liar's many trees cannot push out the others'.
	checks [disperse.Servers]map[signedTree]func() bool
}

// Verify is Statement.Verify.
func (c *StatementChecker) Verify(s *Statement, cluster *trust.Cluster, version uint32) bool {
	if c == nil {
		return s.Verify(cluster, version)
	}
	tree, ok := s.tree(cluster, version)
	if !ok {
		return false
	}
	check := c.checkOf(tree)
	return check()
}

func (c *StatementChecker) checkOf(tree signedTree) func() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	checks := c.checks[tree.server]
	if check, found := checks[tree]; found {
		return check
	}
	if checks == nil || len(checks) == rememberedTrees {
		checks = map[signedTree]func() bool{}
		c.checks[tree.server] = checks
	}
	checks[tree] = sync.OnceValue(tree.verify)
	return checks[tree]
}

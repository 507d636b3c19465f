//go:build integration

package images

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

func TestBothVerifiersTakeEvidenceFromImagesAndSaySo(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 100)
	images, evidence := r.seize(), filepath.Join(t.TempDir(), "evidence")
	for count, exit := range map[int]int{4: 3, 10: 0} {
		if got := r.rebuilt(images[:count], "web-1", "--evidence", evidence); got.Exit != exit || !got.FromImages {
			t.Fatalf("the report of %d images is %+v", count, got.Report)
		}
		for _, out := range r.verifyTwice(evidence) {
			r.expect(out, exit, "read from images")
			r.expect(out, exit, string(lines(1, 100)))
		}
	}

	// The evidence of ten images ends its first record with ten signatures.
	r.rebuilt(images, "web-1", "--evidence", evidence)
	genuine, err := os.ReadFile(evidence)
	must(t, err)
	for _, c := range []struct {
		claimed, signers []int
		exit             int
	}{
		{[]int{1, 4, 5, 9}, []int{1, 4, 5, 9}, 0},
		{[]int{1, 4, 5}, []int{1, 4, 5}, 1},
		{[]int{1, 4, 5, 5}, []int{1, 4, 5, 5}, 1},
		{[]int{1, 4, 5, 9}, []int{1, 4, 5, 5}, 1},
		{nil, nil, 1},
	} {
		must(t, os.WriteFile(evidence, r.signAgain(genuine, c.claimed, c.signers, bytes.Clone), 0o600))
		for _, out := range r.verifyTwice(evidence) {
			if out.Exit != c.exit {
				t.Errorf("signed by %v as %v, the evidence gives %d: %s", c.signers, c.claimed, out.Exit, out.Stderr)
			}
		}
	}
}

// Each of the old keys may have been stolen at another time, so that no thief ever had more than three servers.
func TestBothVerifiersWarnOfEvidenceFromImagesWhoseKeysWereReplaced(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 100)
	evidence := filepath.Join(t.TempDir(), "evidence")
	old := r.seize()
	r.rebuilt(old[:5], "web-1", "--evidence", evidence)
	a, err := authority.Open(r.c.Authority())
	must(t, err)
	for server, warns := range []bool{false, true} {
		id, err := identity.Load(r.c.Identity(server))
		must(t, err)
		request, err := id.Rekey()
		must(t, err)
		next, err := a.Rekey(server, request)
		must(t, err)
		must(t, os.WriteFile(r.c.File(), next.Marshal(), 0o600))
		for _, out := range r.verifyTwice(evidence) {
			if out.Exit != 3 || bytes.Contains(out.Stderr, []byte("has revoked the key")) != warns {
				t.Errorf("with %d of five keys replaced, the evidence gives %d: %s", server+1, out.Exit, out.Stderr)
			}
		}
	}

	// The images of those two servers open their old key shares with the keys that they have kept.
	mixed := old[2:7:7]
	for server := range 2 {
		mixed = append(mixed, r.c.Identity(server)+","+r.c.Data(server))
	}
	r.expect(r.read(mixed, "rebuild", "web-1", "--format", "raw", "--evidence", evidence), 0, string(lines(1, 100)))
	for _, out := range r.verifyTwice(evidence) {
		if out.Exit != 0 || bytes.Contains(out.Stderr, []byte("has revoked the key")) {
			t.Errorf("evidence under the new keys gives %d: %s", out.Exit, out.Stderr)
		}
	}
}

func TestTheHolderOfImagesCannotMoveATimeThatTheHostHasSealed(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	emit := labtest.Command(t.Context(), r.c.Programs.Shardwitness(), "emit", "--cluster", r.c.File(), "--identity", r.c.Host("web-1"))
	stdin, err := emit.StdinPipe()
	must(t, errors.Join(err, emit.Start()))
	stdin.Write(lines(1, 1))
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if out := labtest.Rebuild(t, r.c, "web-1"); len(out.Stdout) > 0 {
			break // so the receipts are in before the epoch ends
		}
	}
	must(t, errors.Join(stdin.Close(), emit.Wait()))
	r.awaitLevel()
	images, evidence := r.seize(), filepath.Join(t.TempDir(), "evidence")
	honest := r.read(images, "rebuild", "web-1", "--evidence", evidence)
	r.expect(honest, 0, `"witnessed"`)

	checkpoint := r.firstCheckpoint(0)
	var forged []chain.Receipt
	for _, n := range all[:7] {
		id, err := identity.Load(r.c.Identity(n))
		must(t, err)
		commit := chain.Commit{Server: uint8(n), Time: time.Now().Add(24 * time.Hour).UnixMicro(), ClusterVersion: 1, Size: 1}
		commit.Sign(r.c.Trust.ID(), checkpoint.Hash(), id.Link())
		forged = append(forged, chain.Receipt{Commit: commit})
	}
	_, isSaved := chain.Saved(r.c.Trust, 1, checkpoint.Hash(), forged)
	isPlanted := false
	borrow := func(body []byte) []byte {
		encoded := checkpoint.Append(nil)
		if at := bytes.Index(body, encoded); at >= 0 {
			const lackAndSecret = 1 + 32
			at += len(encoded) + lackAndSecret
			isPlanted = body[at] == 0
			return slices.Replace(body, at, at+1, chain.AppendReceipts(nil, forged)...)
		}
		return body
	}
	genuine, err := os.ReadFile(evidence)
	must(t, errors.Join(err, os.WriteFile(evidence, r.signAgain(genuine, all, all, borrow), 0o600)))
	if !isSaved || !isPlanted {
		t.Fatalf("that the false receipts pass is %t, and that they are planted %t", isSaved, isPlanted)
	}

	_, rest, _ := bytes.Cut(honest.Stdout, []byte(`"witnessed":"`))
	witnessed, _, _ := bytes.Cut(rest, []byte(`"`))
	second := labtest.Run(r, nil, "/usr/bin/python3", "-B", "../../verifier/verify.py", "--cluster", r.c.File(), evidence)
	for _, out := range []labtest.Output{r.run("verify", evidence), second} {
		r.expect(out, 0, string(witnessed))
		r.expect(out, 0, "So is a witnessed time")
	}
}

// firstCheckpoint reads a stopped server's store.
func (r rig) firstCheckpoint(server int) (checkpoint *chain.Checkpoint) {
	s, err := store.Open(filepath.Join(r.c.Data(server), "store"), store.Options{Owner: store.OwnerOf(r.c.Trust.ID(), server)})
	must(r, err)
	defer s.Close()
	must(r, s.Read(s.Streams("")[0], chain.Only(1), chain.Only(0), true, func(b store.Block) (err error) {
		checkpoint, err = chain.ParseCheckpoint(slices.Clone(b.Bytes))
		return err
	}))
	return checkpoint
}

func (r rig) verifyTwice(evidence string) []labtest.Output {
	second := labtest.Run(r, nil, "/usr/bin/python3", "-B", "../../verifier/verify.py", "--cluster", r.c.File(), evidence, "--format", "raw")
	return []labtest.Output{r.run("verify", evidence, "--format", "raw"), second}
}

// signAgain makes the evidence of ten images that of a new key, whose grant some servers sign. Each record passes through a function.
func (r rig) signAgain(evidence []byte, claimed, signers []int, change func(body []byte) []byte) []byte {
	public, key, err := ed25519.GenerateKey(nil)
	must(r, err)
	grant := trust.GrantForImages(r.c.Trust, trust.Key(public))
	const line = "shardwitness/2 evidence\n"
	signed, rest := []byte(line), evidence[len(line):]
	var link [sha256.Size]byte
	for isFirst := true; len(rest) > 0; isFirst = false {
		kind, size := rest[0], binary.BigEndian.Uint32(rest[1:])
		body := change(slices.Clone(rest[5 : 5+size]))
		rest = rest[5+size+ed25519.SignatureSize:]
		if isFirst {
			copy(body[bytes.Index(body, []byte(trust.HolderOfImages))+len(trust.HolderOfImages):], public)
			body = append(body[:len(body)-1-10*(1+ed25519.SignatureSize)], byte(len(signers)))
			for i, signer := range signers {
				id, err := identity.Load(r.c.Identity(signer))
				must(r, err)
				signature := grant.SignForImages(signer, id.Keys[0].Sign).Signature
				body = append(append(body, byte(claimed[i])), signature[:]...)
			}
		}
		sum := sha256.Sum256(body)
		link = sha256.Sum256(slices.Concat(link[:], []byte{kind}, sum[:]))
		signed = append(binary.BigEndian.AppendUint32(append(signed, kind), uint32(len(body))), body...)
		signed = append(signed, ed25519.Sign(key, append([]byte("shardwitness/2 evidence\x00"), link[:]...))...)
	}
	return signed
}

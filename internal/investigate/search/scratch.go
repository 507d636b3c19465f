package search

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"io"
)

// A scratchKey encrypts the hits that nobody has asked to keep. It is only in memory, so a search that
// is killed leaves nothing of them that can be read. The zero value leaves hits in clear.
type scratchKey struct{ block cipher.Block }

func newScratchKey() scratchKey {
	var key [32]byte
	rand.Read(key[:])
	block, _ := aes.NewCipher(key[:]) // it fails only for a key of another length
	return scratchKey{block: block}
}

func (k scratchKey) isSet() bool { return k.block != nil }

// writer begins a file with a random counter, and encrypts all that follows.
func (k scratchKey) writer(file io.Writer) (io.Writer, error) {
	if !k.isSet() {
		return file, nil
	}
	counter := make([]byte, aes.BlockSize)
	rand.Read(counter)
	_, err := file.Write(counter)
	return cipher.StreamWriter{S: cipher.NewCTR(k.block, counter), W: file}, err
}

// reader undoes what writer did.
func (k scratchKey) reader(file io.Reader) (io.Reader, error) {
	if !k.isSet() {
		return file, nil
	}
	counter := make([]byte, aes.BlockSize)
	_, err := io.ReadFull(file, counter)
	return cipher.StreamReader{S: cipher.NewCTR(k.block, counter), R: file}, err
}

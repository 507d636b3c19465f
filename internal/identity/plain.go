package identity

import "bytes"

// This file undoes what editors, shells and templates do to a text on its way to a machine.
// Signatures are checked afterwards, on the bytes that these functions return.

// WithoutByteOrderMark returns a text without the mark that some editors put at its start.
func WithoutByteOrderMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }

// PlainClusterFile returns a cluster file as the authority spells it: with no
// byte order mark, with plain newlines, and with exactly one of those at its end.
func PlainClusterFile(file []byte) []byte {
	file = bytes.ReplaceAll(WithoutByteOrderMark(file), []byte("\r\n"), []byte("\n"))
	return append(bytes.TrimRight(file, " \t\r\n"), '\n')
}

// plainPEM takes out a byte order mark and all indentation, either of which hides a block from the decoder.
func plainPEM(file []byte) []byte {
	plain := make([]byte, 0, len(file))
	for line := range bytes.Lines(file) {
		line = WithoutByteOrderMark(line) // files may have been joined
		plain = append(plain, bytes.TrimLeft(line, " \t")...)
	}
	return plain
}

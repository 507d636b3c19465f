// Package verifier holds the second verifier, in the repository's verifier folder,
// against the first. It needs python3-cryptography, so all of it is tagged "integration".
package verifier

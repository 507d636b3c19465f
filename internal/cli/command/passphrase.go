package command

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/text/unicode/norm"

	"github.com/shardwitness/shardwitness/internal/identity"
)

const longestPassphrase = 1024 // bytes

// A Passphrase is where a command gets the passphrase of the authority's key: from a file if one is named, and else from the terminal.
// No flag or variable takes the passphrase itself, since other users and the shell's history can see those.
type Passphrase struct {
	cmd  *cobra.Command
	flag string
	File string
}

// PassphraseFlag adds --passphrase-file.
func PassphraseFlag(cmd *cobra.Command) *Passphrase {
	p := &Passphrase{cmd: cmd, flag: "passphrase-file"}
	cmd.Flags().StringVar(&p.File, p.flag, os.Getenv("SHARDWITNESS_PASSPHRASE_FILE"),
		"read the authority's passphrase from `FILE`, or $SHARDWITNESS_PASSPHRASE_FILE (default: ask)")
	return p
}

// NewPassphraseFlag adds --new-passphrase-file.
func NewPassphraseFlag(cmd *cobra.Command) *Passphrase {
	p := &Passphrase{cmd: cmd, flag: "new-passphrase-file"}
	cmd.Flags().StringVar(&p.File, p.flag, "", "read the new passphrase from `FILE` (default: ask)")
	return p
}

// Unlock loads the identity in dir, and gets the passphrase if that has one.
func (p *Passphrase) Unlock(dir string) (*identity.Identity, error) {
	return identity.Unlock(dir, func() (string, error) {
		if p.File != "" {
			return p.read()
		}
		return p.ask("Passphrase of " + Printable(dir) + ": ")
	})
}

// Choose gets a passphrase that is to be set. One that is typed has to be typed twice, and only that can be empty.
func (p *Passphrase) Choose(prompt string) (string, error) {
	if p.File != "" {
		text, err := p.read()
		if err != nil {
			return "", err
		}
		return text, checkTypable(text)
	}
	first, err := p.ask(prompt)
	if err != nil || first == "" {
		return "", err
	}
	if err := checkTypable(first); err != nil {
		return "", err
	}
	if len(first) > longestPassphrase {
		return "", fmt.Errorf("a passphrase may have %d bytes, and nothing was changed", longestPassphrase)
	}
	second, err := p.ask("The same again: ")
	if err == nil && second != first {
		err = errors.New("the two passphrases differ, and nothing was changed")
	}
	return first, err
}

// checkTypable refuses a new passphrase that is not what it looks like. Once its file was gone, nobody could open the key.
func checkTypable(passphrase string) error {
	isInvisible := func(r rune) bool { return !unicode.IsPrint(r) }
	var flaw string
	switch {
	case !utf8.ValidString(passphrase):
		flaw = "is not in UTF-8"
	case strings.ContainsFunc(passphrase, isInvisible):
		flaw = "has a tab, a special space or another invisible character"
	case strings.TrimSpace(passphrase) != passphrase:
		flaw = "begins or ends with a space"
	case !norm.NFC.IsNormalString(passphrase):
		flaw = "has accents apart from their letters, as some editors save them"
	default:
		return nil
	}
	return fmt.Errorf("the new passphrase %s, so it might not be typed the same way later: nothing was changed", flaw)
}

// read returns the file's one line. An empty file is refused: a store of secrets that has failed leaves one.
func (p *Passphrase) read() (string, error) {
	file, err := os.Open(p.File)
	if err != nil {
		return "", fmt.Errorf("reading the passphrase: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, 2*longestPassphrase))
	if err != nil {
		return "", fmt.Errorf("reading the passphrase: %w", err)
	}
	line := bytes.TrimRight(identity.WithoutByteOrderMark(text), "\r\n")
	if len(line) == 0 || len(line) > longestPassphrase || bytes.ContainsAny(line, "\r\n\x00") {
		return "", fmt.Errorf("%s has to hold the passphrase as one line of UTF-8, of at most %d bytes", p.File, longestPassphrase)
	}
	return string(line), nil
}

// ask uses the terminal itself, so that the command's input and output can be files.
func (p *Passphrase) ask(prompt string) (string, error) {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
	if err != nil {
		return "", fmt.Errorf("there is no terminal on which to ask for the passphrase: name a file with --%s", p.flag)
	}
	defer terminal.Close()
	descriptor := int(terminal.Fd())
	before, err := term.GetState(descriptor)
	if err != nil {
		return "", err
	}
	defer term.Restore(descriptor, before) // after an interrupt, nothing else would turn the echo on again
	fmt.Fprint(terminal, prompt)
	defer fmt.Fprintln(terminal)

	var typed []byte
	ended := make(chan error, 1)
	go func() {
		var err error
		typed, err = term.ReadPassword(descriptor)
		ended <- err
	}()
	select {
	case err := <-ended:
		if err == nil {
			return string(typed), nil
		}
	case <-p.cmd.Context().Done():
	}
	return "", errors.New("no passphrase was given, and nothing was changed")
}

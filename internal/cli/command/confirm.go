package command

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	"io"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// A confirmation stands between an order that is hard to undo and the authority's
// signature. The command first shows what the order does, and then asks.
type confirmation struct {
	cmd   *cobra.Command
	given bool // on the command line
}

// ConfirmationFlag adds --yes.
func ConfirmationFlag(cmd *cobra.Command) *confirmation {
	c := &confirmation{cmd: cmd}
	// This lets a command sign with nobody at the terminal. It is off because the question is what catches a typo
	// before it is signed. Turn it on in a script whose effect has been read. The gain was not measured. See "A typo
	// could order 81 days deleted" in journal/bugs.md.
	cmd.Flags().BoolVar(&c.given, "yes", false, "sign without asking; a script needs this")
	return c
}

// Ask returns nil if the operator agrees. Only a terminal is asked, since
// whatever happens to be piped into a script has not read the question.
func (c *confirmation) Ask() error {
	if c.given {
		return nil
	}
	input, isFile := c.cmd.InOrStdin().(*os.File)
	if !isFile || !IsTerminal(input) {
		return errors.New("nothing was signed: if this is what you want, run the command again with --yes")
	}

	fmt.Fprint(c.cmd.ErrOrStderr(), "Type yes to sign this: ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(input).ReadString('\n')
		typed <- strings.TrimSpace(line)
	}()
	select {
	case answer := <-typed:
		if answer == "yes" {
			return nil
		}
	case <-c.cmd.Context().Done():
	}
	return errors.New("nothing was signed")
}

func IsTerminal(w io.Writer) bool {
	f, ok := w.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

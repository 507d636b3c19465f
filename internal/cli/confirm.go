package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

// A confirmation stands between an order that is hard to undo and the authority's
// signature. The command first shows what the order does, and then asks.
type confirmation struct {
	cmd   *cobra.Command
	given bool // on the command line
}

// confirmationFlag adds --yes.
func confirmationFlag(cmd *cobra.Command) *confirmation {
	c := &confirmation{cmd: cmd}
	// This lets a command sign with nobody at the terminal. It is off because the question is what catches a typo
	// before it is signed. Turn it on in a script whose effect has been read. The gain was not measured. See "A typo
	// could order 81 days deleted" in journal/bugs.md.
	cmd.Flags().BoolVar(&c.given, "yes", false, "sign without asking; a script needs this")
	return c
}

// ask returns nil if the operator agrees. Only a terminal is asked, since
// whatever happens to be piped into a script has not read the question.
func (c *confirmation) ask() error {
	if c.given {
		return nil
	}
	input, isFile := c.cmd.InOrStdin().(*os.File)
	if !isFile || !isTerminal(input) {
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

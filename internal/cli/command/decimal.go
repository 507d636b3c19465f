package command

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// ReadNumbersAsDecimal has every whole-number flag of cmd, and of the commands below it, take decimal numbers only.
// Their library reads a leading zero as octal, so "--from 0100" would give entry 64 without a word.
func ReadNumbersAsDecimal(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		ReadNumbersAsDecimal(sub)
	}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if wholeNumberType.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
}

var (
	wholeNumberType = regexp.MustCompile(`^u?int[0-9]*$`)
	decimalNumber   = regexp.MustCompile(`^([-+]?)0*([0-9]+)$`)
)

type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	parts := decimalNumber.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return errors.New("use a whole number, in decimal digits")
	}
	sign, digits := parts[1], parts[2]
	return v.Value.Set(sign + digits)
}

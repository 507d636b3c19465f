package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/identity"
)

// maxInput bounds a file of requests or credentials: about a million of them.
const maxInput = 512 << 20

// readInput reads a file, or standard input for "-".
func readInput(cmd *cobra.Command, name string) ([]byte, error) {
	from := cmd.InOrStdin()
	if name != "-" {
		file, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		from = file
	}
	b, err := io.ReadAll(io.LimitReader(from, maxInput+1))
	if err == nil && len(b) > maxInput {
		return nil, fmt.Errorf("%s has more than %d bytes: split it", name, maxInput)
	}
	return b, err
}

// readRequests reads a file of one or more requests, as keygen prints them.
func readRequests(cmd *cobra.Command, name string) ([]identity.Request, error) {
	b, err := readInput(cmd, name)
	if err != nil {
		return nil, err
	}
	requests, err := parseRequests(b)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return requests, nil
}

func parseRequests(b []byte) ([]identity.Request, error) {
	var requests []identity.Request
	d := json.NewDecoder(bytes.NewReader(b))
	d.DisallowUnknownFields()
	for {
		var r identity.Request
		err := d.Decode(&r)
		if err == io.EOF && len(requests) > 0 {
			return requests, nil
		} else if err != nil {
			return nil, fmt.Errorf("request %d cannot be read (%w): give what 'shardwitness keygen' printed, or its %s", len(requests)+1, err, identity.RequestFile)
		}
		requests = append(requests, r)
	}
}

func readRequest(cmd *cobra.Command, name string) (identity.Request, error) {
	requests, err := readRequests(cmd, name)
	if err != nil {
		return identity.Request{}, err
	}
	if len(requests) > 1 {
		return identity.Request{}, fmt.Errorf("%s holds %d requests, and this takes one", name, len(requests))
	}
	return requests[0], nil
}

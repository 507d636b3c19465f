package command

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/identity"
)

// maxInput bounds a file of requests or credentials: about a million of them.
const maxInput = 512 << 20

// ReadInput reads a file, or standard input for "-".
func ReadInput(cmd *cobra.Command, name string) ([]byte, error) {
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
	b, err := ReadInput(cmd, name)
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
	requests, unreadable := ParseEachRequest(b)
	if len(unreadable) > 0 {
		return nil, unreadable[0]
	}
	return requests, nil
}

// ReadEachRequest is ParseEachRequest for some files. It fails only if one of those cannot be read at all.
func ReadEachRequest(cmd *cobra.Command, names []string) (requests []identity.Request, unreadable []error, err error) {
	for _, name := range names {
		file, err := ReadInput(cmd, name)
		if err != nil {
			return nil, nil, err
		}
		more, errs := ParseEachRequest(file)
		requests = append(requests, more...)
		for _, err := range errs {
			unreadable = append(unreadable, fmt.Errorf("%s: %w", name, err))
		}
	}
	return requests, unreadable, nil
}

// ParseEachRequest reads a file that was joined from many, of which any may be cut short or be junk.
// A request has no brace but its outer two, so each opening brace begins one.
func ParseEachRequest(file []byte) (requests []identity.Request, unreadable []error) {
	isInJunk := false // a run of junk is named once
	refuse := func(err error) {
		if isInJunk {
			return
		}
		isInJunk = true
		number := len(requests) + len(unreadable) + 1
		const advice = "give what 'shardwitness keygen' printed, or its " + identity.RequestFile
		// The error can quote the name of a field, which a stolen host may make as long as it likes.
		unreadable = append(unreadable, fmt.Errorf("request %d cannot be read (%.200v): %s", number, err, advice))
	}
	rest := bytes.TrimSpace(identity.WithoutByteOrderMark(file))
	if len(rest) == 0 {
		refuse(io.EOF)
	}
	for len(rest) > 0 {
		end := len(rest)
		if next := bytes.IndexByte(rest[1:], '{'); next >= 0 {
			end = 1 + next
		}
		request, length, err := parseFirstRequest(rest[:end])
		if err != nil {
			refuse(err)
		} else {
			requests = append(requests, request)
			isInJunk = false
			end = length
		}
		rest = identity.WithoutByteOrderMark(bytes.TrimSpace(rest[end:]))
	}
	return requests, unreadable
}

// leastRequestSize is that of a request with only the shortest role and its link key, in hexadecimal.
const leastRequestSize = len(`{"role":"host","link":""}`) + 64

// longestRequest is many times what a request takes with the longest name, even if it is indented.
const longestRequest = 4 << 10

var (
	errRequestTooShort = errors.New("it is too short")
	errRequestTooLong  = errors.New("it is too long")
	errRequestNotText  = errors.New("it is not UTF-8")
)

// parseFirstRequest returns the request with which b begins, and its length. A decoder takes
// kilobytes, so a stolen host must not be able to have one made for each byte of its file.
func parseFirstRequest(b []byte) (identity.Request, int, error) {
	length := bytes.IndexByte(b, '}') + 1
	switch {
	case length < leastRequestSize:
		return identity.Request{}, 0, errRequestTooShort
	case length > longestRequest:
		return identity.Request{}, 0, errRequestTooLong
	case !utf8.Valid(b[:length]):
		return identity.Request{}, 0, errRequestNotText
	}
	var request identity.Request
	decoder := json.NewDecoder(bytes.NewReader(b[:length]))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&request)
	return request, int(decoder.InputOffset()), err
}

func ReadRequest(cmd *cobra.Command, name string) (identity.Request, error) {
	requests, err := readRequests(cmd, name)
	if err != nil {
		return identity.Request{}, err
	}
	if len(requests) > 1 {
		return identity.Request{}, fmt.Errorf("%s holds %d requests, and this takes one", name, len(requests))
	}
	return requests[0], nil
}

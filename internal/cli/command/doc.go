// Package command has what the groups of commands share: flags, exit codes, messages, tables and the metrics port.
package command

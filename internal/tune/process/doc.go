// Package process fits a program to its machine: the size of its heap, the cores that it uses, and its limits.
package process

// Package taker measures the refill of one real server process by nine others (R44).
package taker

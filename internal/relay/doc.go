// Package relay stands between a crowd of hosts and the ten servers. It takes each batch
// once, as ciphertext, codes the shares, and merges all its hosts onto ten connections.
// For each batch it sends back one message, with seven receipts.
//
// A relay is the network (R29). It keeps nothing that it needs, and has no key but its own for TLS. Nothing
// that it does or fails to do can make a host believe something false, so nothing in this
// package bears on a promise. What it owes its hosts is speed, and that no host costs its
// neighbours any:
//
//	accept.go    who may call; strangers pay as they do at a server (R26)
//	session.go   one host's requests, of its own enrollment only, and their answers
//	batch.go     the memory in which batches are coded
//	share.go     how memory and processor time are shared out
//	cluster.go   newer cluster files, which it passes on
//
// All that has to do with the servers is in package fanout, and what they have missed in package backlog.
package relay

// Package server is one of the ten: it takes shares and signs receipts for them,
// and answers the questions of investigators and peers.
//
// An offer passes through three parts, each of which owns its state:
//
//   - The intake of its connection checks it (R8). See offer.go. If it has to wait, it does
//     so in its stream's queue, where it holds up no other host (R26).
//   - Package ledger gives it its position, unless it has a rival (R9).
//   - Package commit syncs it, and only then signs its receipt (R8).
//
// Package repair fills the holes, through the same ledger and committer. It also knows
// whether the server may have lost something, and whether it has its peers' orders (R16).
//
// Package orders has what the authority has signed: cluster files, holds, cuts and retirements.
//
// Every caller pays first (R26). Package budget keeps the accounts, and package price
// has the prices.
package server

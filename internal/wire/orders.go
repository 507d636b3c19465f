package wire

import (
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file has the two ways in which the authority's signed orders travel. An operator hands them to a
// server. And anyone who may see them names the digest of those that it has, and gets a list unless the server has the same.

// An Asker puts questions to the servers, as a Client does.
type Asker interface {
	Cluster() *trust.Cluster
	Ask(ctx context.Context, server int, question Message, each func(Frame) error) error
}

// Hand gives a server a message with orders, and returns nil if the server has taken them. It is safe to repeat.
func (c *Client) Hand(ctx context.Context, server int, orders Message) error {
	return c.Ask(ctx, server, orders, func(Frame) error { return errors.New("an answer that was not asked for") })
}

// A listPart is the pointer to a message that carries some orders of a list.
type listPart[Order, M any] interface {
	*M
	Message
	orders() []Order
}

var errOutOfSequence = errors.New("lists its orders out of sequence")

// readList asks a server for a list whose parts are of type M, and gives each part to a function. It checks no
// signature. A list must be sorted and have no order twice, so that a liar cannot prolong it with signed ones.
func readList[M, Order any, Part listPart[Order, M]](ctx context.Context, c Asker, server int, question Message,
	compare func(a, b *Order) int, each func([]Order) error) error {
	var previous *Order
	return c.Ask(ctx, server, question, func(frame Frame) error {
		part := Part(new(M))
		if err := frame.Decode(part); err != nil {
			return err
		}
		orders := part.orders()
		for i := range orders {
			if previous != nil && compare(previous, &orders[i]) >= 0 {
				return errOutOfSequence
			}
			previous = &orders[i]
		}
		return each(orders)
	})
}

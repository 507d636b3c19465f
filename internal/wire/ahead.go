package wire

import "context"

// ConnectAhead is LearnFile, but it keeps the connection for the next question.
func (c *Client) ConnectAhead(ctx context.Context, server int) error {
	cluster := c.Cluster()
	conn, err := c.open(ctx, cluster, server)
	if err != nil {
		return err
	}
	c.put(server, conn, cluster)
	return nil
}

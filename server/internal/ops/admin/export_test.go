package admin

import "context"

var (
	UndrainFrontBy = (*Client).undrainFront
	ChangeFront    = (*Client).changeFront
)

// FailBeforeDraining is a drain that never reaches the host's agent, as when its front cannot be withdrawn.
func (c *Client) FailBeforeDraining(ctx context.Context, roles Roles, why error, watch func(Progress)) error {
	return c.together(ctx, []*host{{Roles: roles}}, watch, func(*host, func(Progress)) error { return why })
}

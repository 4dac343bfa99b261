package admin

var UndrainFrontBy = (*Client).undrainFront

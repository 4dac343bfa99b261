package handoff

// An agent of 4c1246d1 sends no receipts, and takes one for a malformed message. Its Offer and its Admit lack
// the field that says otherwise, and so are decoded with NoReceipt.

// takeOnTrust is for connections that have moved to such an agent. To wait would stop every upgrade, so they widen the window.
func (a *account) takeOnTrust(conns int) {
	a.served, a.unconfirmed = a.served+conns, a.unconfirmed+conns
}

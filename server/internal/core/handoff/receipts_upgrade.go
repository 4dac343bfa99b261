package handoff

// judgeByReceipt is for an agent of 6ddb613d, which sends a receipt, and has no findings. It does say when a client was last cut off.
func (n *Node) judgeByReceipt(a *account, r *record) {
	if !r.takenUp || r.over {
		return
	}
	if r.askAt = r.takenUpAt + trialTime; n.now >= r.askAt {
		a.endTrial(r)
	}
}

package sim

// A Happening is something that runs must have plenty of, or they prove nothing.
type Happening string

// The happenings.
const (
	Commits            Happening = "committed handoffs"
	FollowUps          Happening = "committed follow-ups"
	Aborts             Happening = "aborted handoffs"
	Refusals           Happening = "refused handoffs"
	Transfers          Happening = "transfers between workers"
	MovedConnections   Happening = "connections moved"
	Stragglers         Happening = "stragglers left"
	CleanConnections   Happening = "connections checked to their end"
	CookieHandshakes   Happening = "handshakes by cookie"
	Latecomers         Happening = "handshakes finished after their buckets had left"
	ExcusedResets      Happening = "resets that a death excused"
	HeldPackets        Happening = "packets held"
	ForwardedPackets   Happening = "packets forwarded"
	LostMessages       Happening = "messages lost"
	StoreFailures      Happening = "failed calls to the store"
	Faults             Happening = "faults"
	AgentKills         Happening = "agents killed"
	Recoveries         Happening = "restarts in the middle of a handoff"
	SuspendedSockets   Happening = "sockets reported as suspended"
	WorkerCrashes      Happening = "workers crashed"
	Retirements        Happening = "workers retired"
	PowerLosses        Happening = "power losses"
	FalseDeaths        Happening = "running gateways declared dead"
	DeathsBeforeCommit Happening = "targets that died dormant"
	Confirmations      Happening = "commits found in the store"
	CommitsLeft        Happening = "connections whose commit a drain left in the store"
	Inheritances       Happening = "inheritances"
	Wipes              Happening = "stores wiped"
	Skips              Happening = "missing gateways skipped"
	SideCopies         Happening = "packets copied to a second holder"
	Relistings         Happening = "stragglers that a successor listed again"
	Unhearings         Happening = "gateways marked as unheard"
	Returns            Happening = "gateways heard again"
	Bypasses           Happening = "targets bypassed while their agents were away"
	Copies             Happening = "packets copied to a holder"
	Forgeries          Happening = "forged SYNs"
	OperatorsWords     Happening = "deaths by an operator's word"
	NewClients         Happening = "new clients timed"
	StallChecks        Happening = "looks for stalled clients"
	StillRuns          Happening = "runs that ended with every bucket back"
	OldSnapshots       Happening = "old snapshots sent again"
	Drains             Happening = "drained hosts powered off"
)

// Activity counts what happened.
type Activity map[Happening]int

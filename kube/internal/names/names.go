// Package names has what relay-kube's roles and the chart must spell alike.
package names

// Prefix begins each of Relay's labels and annotations.
const Prefix = "relay.tidewater.dev/"

// Labels.
const (
	// Edge is on the nodes that the user wants in the fleet.
	Edge = Prefix + "edge"
	// Member is the controller's, and places the daemons. It comes after a node's guard, and goes after its drain.
	Member = Prefix + "member"
	// GuardOf has the UID of a guard's node, since a name may be too long for a label.
	GuardOf = Prefix + "guard-of"
	// Component says which of Relay's pods this is.
	Component = "app.kubernetes.io/component"
)

// Components.
const (
	NodePod  = "node"
	EdgePod  = "edge"
	GuardPod = "guard"
)

const (
	// Class is the loadBalancerClass of the Services that Relay serves.
	Class = Prefix + "edge"
	// Signer answers the fleet's signing requests.
	Signer = Prefix + "fleet"
	// Finalizer keeps an evicted guard, and so "kubectl drain", until its node can be powered off.
	Finalizer = Prefix + "drained"
)

// Objects in Relay's namespace.
const (
	AuthoritySecret = "relay-authority"
	PlanSecret      = "relay-edge"
	PlanKey         = "plan.json"
	FleetConfigMap  = "relay-fleet" // exists once the fleet has been created
	GuardTemplate   = "relay-guard"
	StoreAccount    = "relay-store"
	NodeAccount     = "relay-node"
	Lease           = "relay-controller"
)

// StoreMembers each name a pod, and the Service that gives it a lasting address.
var StoreMembers = []string{"relay-store-0", "relay-store-1", "relay-store-2"}

// CertsDir is where Relay's programs look for their certificates and relay.yaml.
const CertsDir = "/etc/relay"

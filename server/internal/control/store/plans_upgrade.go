package store

import clientv3 "go.etcd.io/etcd/client/v3"

const standInKey = root + "stand-in"

// fenceOldAgents stops agents of wire version 3 from taking their own shares by an older census. Each of
// those writes the key that has a planner's token, which fences the planner in turn.
func fenceOldAgents(token string) clientv3.Op { return clientv3.OpPut(standInKey, token) }

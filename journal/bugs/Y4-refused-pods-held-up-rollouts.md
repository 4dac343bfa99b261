# Y4: the pods that a shutdown refused held up every rollout

**How it showed.** The lab's `shutdown` failed, having passed before. The node was back and served, but `kubectl rollout status` timed out, and 15 of the edge's pods were left as failed.

**The cause.** The edge's pod ends before the power does, and the DaemonSet makes another, which the kubelet refuses. With `maxSurge` it then makes the next at once, about eight a second. It deletes them one by one, with a wait that doubles, and meanwhile counts the node as not ready. So `helm upgrade --wait` would have failed too.

**The fix.** The controller deletes such pods once their node has a ready one. Deleting them sooner would only have more made. On the cluster that had failed, a controller with this fix removed all 15, and the rollout ended.

**The test** is `TestThePodsThatAShutdownRefusedAreDeletedOnceTheNodeIsBack`.

**Still open (Y5).** In an upgrade during which a node booted, two nodes' new pods became ready a second apart, and the DaemonSet never deleted the second one's old pod. Annotating the DaemonSet ended that at once. Our guess is that Kubernetes merges the two timers for `minReadySeconds`.

# J24: a reload without the agent took a forbidden backend

Found by a tester, with a script that runs the built programs.

## How it showed

With the agent away, `--check` passed and the edge said "reloaded". Once it was back, 0 of 20 clients were served.

## The cause

No answer was taken to mean that nothing is forbidden.

## The fix

If the host has an agent and it does not answer, a reload may use only the addresses that are in use. The host has one if its socket is there, or if it has ever answered this process. A start never waits for it.

## The test

`TestWhileTheAgentIsAwayAReloadTakesNoNewAddress`.

## What it cost

No backend can be added while the agent is away. On Kubernetes the pod tries the reload again each second. `--check` cannot tell an agent that has removed its socket from a host with none, and passes.

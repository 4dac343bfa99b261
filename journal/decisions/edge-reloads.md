# What outlives a reload of the edge

## The problem

A reload built new pools and copied over two things: addresses and verdicts. Testers found five things that it forgot (J15, J18, J20, J21, J22). Reading found four more: which backends were avoided or suspected, a check of reach that was under way, and part of a tick of the idle clock.
On Kubernetes every change of any Service's endpoints is a reload, so that is the usual case.

## The options

| option | outcome |
|---|---|
| Copy more | Not built. Each field that is added later is forgotten by default, and a check that is under way cannot be copied |
| Skip a reload if the file is the same | Not built. It passes the testers' scripts, and fails as soon as another listener's line changes |
| **Keep the objects, and give them the new settings** | Chosen. State stays by default |

Names belong to the process. A pool belongs to a listener's rule, a member to an entry's address, and a retirement to an address and a rate.
A reload first does all that can fail or wait: look-ups, the agent's answer, the first checks of new pools, and the ports. Only then does it update the pools that are in use.

Updating in place has one danger that copies did not. A client that began its search before a reload could dial a new backend in the old way, such as with no TLS. So each attempt carries the settings under which it was chosen.

## Before the first check

An unchecked backend ranks below the others that are up. By itself that would give a starting process's first clients to whichever backend's check ended first.
So a new pool waits for its first checks, which takes about 100 ms.
At first that wait had no bound but the check's own 2 s. The script of C4 then found the port still shut after 1 s, because one address was silent. It is now bounded at 300 ms.

At first it ranked below a backup too. A tester replaced the only other backend in a reload, and 14 and 17 of 300 clients stayed on the backup, though nothing was down.
A backup now comes first only once some other backend has been checked. Holding clients until the check ends would keep both rules in every case. It was not built, since we had not studied what a pair that blocks outside its dial does to the others and to a move.

## The test

`TestReloadingTheSameSettingsChangesNothing` runs 300 random events through two pools, for 30 seeds and all three policies. One pool is reloaded after each event, and both must make the same choices and reports.

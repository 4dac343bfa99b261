# The reviews

These are checks of the promises, and readings of changed tests and of the documents, by models that wrote none of what they checked.

<!-- Written by scripts/index-journal.sh. -->

- [What is left of the lost data, clause by clause](L-verdicts.md)
- [The audit's findings and first runs](audit-runs.md)
- [A thousand faults before 0.3.0](a-thousand-faults.md)
- [Tests that were changed after they failed](changed-tests.md)
- [Changed tests, the second time](changed-tests-2.md)
- [Changed tests, the third time](changed-tests-3.md)
- [Changed tests, the fourth time](changed-tests-4.md)
- [Changed tests, the fifth time](changed-tests-5.md)
- [Changed tests, the sixth time, and four open bugs](changed-tests-6.md)
- [Tests that changed with births, quiet sockets, the edge's routes, merging and Kubernetes](changed-tests-of-births-routes-and-merging.md)
- [The changed tests of drains and refusals](changed-tests-of-drains-and-refusals.md)
- [The tests that lanes and streams changed](changed-tests-of-lanes-and-streams.md)
- [Tests that changed with a front's neighbours and with T33](changed-tests-of-the-last-fixes.md)
- [Changed tests of the proxy, the handshakes and the restored ones](changed-tests-of-the-proxy.md)
- [Tests that changed with the work on speed, and the fixes beside it](changed-tests-of-the-speed-work.md)
- [Tests that changed with wire 5 and the fixes beside it](changed-tests-of-wire-5.md)
- [Documents that disagreed](documents-that-disagreed.md)
- [Eased tests, restored](eased-tests-restored.md)
- [A test of the edge and its legs, after B3 to B19](edge-and-legs-after-their-fixes.md)
- [The tests that the edge's pools changed](edge-tests.md)
- [Installing 0.2.0, and opening what came before](installing-0.2.0.md)
- [Upgrading to 0.3.0, installing it, and opening what came before](installing-0.3.0.md)
- [Twenty-two known issues: which are limits?](limits-and-plain-linux.md)
- [Limits that were bugs](limits-that-were-bugs.md)
- [The planner's changed tests: a second reading](planner-changed-tests.md)
- [The first repeat of the promise check](promise-check-1.md)
- [The second repeat of the promise check](promise-check-2.md)
- [The third repeat of the promise check](promise-check-3.md)
- [The fourth repeat of the promise check](promise-check-4.md)
- [The fifth repeat of the promise check](promise-check-5.md)
- [The sixth repeat of the promise check](promise-check-6.md)
- [The sixth check's judges, read again](promise-check-6-review.md)
- [The seventh repeat of the promise check](promise-check-7.md)
- [The eighth repeat of the promise check](promise-check-8.md)
- [The ninth repeat of the promise check](promise-check-9.md)
- [The tenth check of the promises](promise-check-10.md)
- [The eleventh check of the promises](promise-check-11.md)
- [The twelfth check of the promises](promise-check-12.md)
- [The thirteenth check of the promises, and the first of pairs](promise-check-13.md)
- [The fourteenth check of the promises, for 0.2.0](promise-check-14.md)
- [The fifteenth check of the promises, and its testers](promise-check-15.md)
- [The check of the promises for 0.3.0](promise-check-of-this-release.md)
- [The list of promises, with the ninth check's verdicts](promise-list-verdicts.md)
- [Every timer and size limit in `proxy/`](proxy-limits.md)
- [Trying to break receipts and lending](receipts-and-lending.md)
- [Every bug's reproduction, before 0.3.0](reproductions-before-0.3.0.md)
- [Restored tests](restored-tests.md)
- [Roles, revocation and the change of keys, tested](roles-tested.md)
- [Serving, the hub's batches, and the proxy's replies](serving-and-the-proxys-replies.md)
- [Testers](testers.md)
- [Tests that were changed while the new work was tried](tests-changed-while-testing.md)
- [The agent's bounds](the-agents-bounds.md)
- [A second reading of the fixes for V13b, V32, V57, V5f, K19g and P40](the-fixes-of-known-losses.md)
- [The rebuilt handoff, tried from outside](the-rebuilt-handoff.md)
- [Three clean hosts](three-clean-hosts.md)
- [What cannot be fixed: a second reading](what-cannot-be-fixed.md)

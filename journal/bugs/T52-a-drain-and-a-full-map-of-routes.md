# T52: a drain waited for a target with no room for routes

**Open, and not traced.** Found by `TestFullMaps` on fresh seeds, in one schedule of 21,000: seed 36028797019675632, at about `d2682722`. Any change to the core may give that seed another course.

**How it showed.** A drain waited because its only live target had no room for routes. It failed in the same way without the fixes of M1b and M5, so they are not the cause. No rule of safety was broken.

It has no test that is expected to fail.

# J19: one passed check brought a backend back

Found by a tester, with a script that runs the built programs.

## How it showed

After a refusal, a 503 and one 200, a backend got 20 of 20 clients.

## The cause

Any check that differed from the verdict counted as the first of two, even another kind of failure.

## The fix

The new verdict is the middle one of the old verdict and the last two checks. So it moves only as far as both agree.

## The test

`TestTwoChecksInARowMustAgree`.

## What it cost

Nothing.

# W21: a move closed a stream whose middleware had sent the head

**Found by:** the review of 10ca791.

**How it showed.** Middleware called `Flush` or `WriteHeader` before a `Resumable` handler. The stream moved, and was closed on its target.

**Cause.** The target knew the stream's response by a header that `Resumable` added, which was then too late.

**Fix.** The header is gone. The target withholds all output until `Resumable` is reached, and drops it, so a greeting is not repeated and a refusal never
joins the stream. Both ends judge the head by its bytes, so a stream that could not be carried on does not move.

**Tests.** `TestAStreamMovesThoughItsMiddlewareHasBegunTheResponse`, and `TestMiddlewareThatSendsTheHeadAndThenRefusesAddsNothingToAStream`.

**Cost.** The head of each response to a GET is looked at once. Middleware may write 1 MiB before a stream resumes.

**Review.** Middleware that first sends 200 KB, a comment, an ID or `retry`, over HTTP/1.0 and 1.1, with and without TLS, through moves and aborts. Nothing was found.

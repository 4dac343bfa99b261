# L13: a large message stopped its hub for ever

**Found by:** the review of 10ca791.

**How it showed.** A confirmed message of 1,000,000 bytes never came, nor did later ones.

**Cause.** It joined a batch that was partly full, and NATS refused the sum. The hub asked again, with the same result.

**Fix.** A batch is sent before a message would overflow it. `Publish` refuses the whole call with `ErrTooLarge` if one could not fit a batch by
itself; before, it retried for four minutes. `CreateStream` refuses a `max_payload` under a full batch.

**Tests.** `TestTheLargestPublicationIsDeliveredAndALargerOneRefused`.

**Cost.** The limit is 1 KiB lower.

**Review.** Messages of the largest size, most of it ID, topic or payload, behind a nearly full batch, all reached a live subscriber and a moved one, on both kinds of log.

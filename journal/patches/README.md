# The patches

These designs were built and not kept. Each applies to the commit of its time, and an entry elsewhere in the journal says why it lost.

<!-- Written by scripts/index-journal.sh. -->

- [A1-a-filter.patch](A1-a-filter.patch)
- [A1-a-filter-that-lifts.patch](A1-a-filter-that-lifts.patch)
- [B19-a-pair-without-a-place.patch](B19-a-pair-without-a-place.patch)
- [G18-a-chunked-keep-alive.patch](G18-a-chunked-keep-alive.patch)
- [G18-a-closed-listener.patch](G18-a-closed-listener.patch)
- [G25-a-reply-that-waits.patch](G25-a-reply-that-waits.patch)
- [H50b-a-good-record.patch](H50b-a-good-record.patch)
- [H50b-telling-later.patch](H50b-telling-later.patch)
- [J1b-a-knock-after-the-end.patch](J1b-a-knock-after-the-end.patch)
- [J1b-ending-such-a-stream.patch](J1b-ending-such-a-stream.patch)
- [J40-no-close-for-a-large-body.patch](J40-no-close-for-a-large-body.patch)
- [J40-refusing-a-late-request.patch](J40-refusing-a-late-request.patch)
- [K27-muting-every-flight.patch](K27-muting-every-flight.patch)
- [N18-a-new-write.patch](N18-a-new-write.patch)
- [S15b-any-owners-latecomers.patch](S15b-any-owners-latecomers.patch)
- [V5c-only-what-was-taken.patch](V5c-only-what-was-taken.patch)
- [V5e-barring-a-worker.patch](V5e-barring-a-worker.patch)
- [V7-no-half-is-believed.patch](V7-no-half-is-believed.patch)
- [V13b-a-close-that-waits.patch](V13b-a-close-that-waits.patch)
- [V13b-a-write-that-tells-the-truth.patch](V13b-a-write-that-tells-the-truth.patch)
- [V15-always-demanding-the-flag.patch](V15-always-demanding-the-flag.patch)
- [V16-lending-empty-buckets.patch](V16-lending-empty-buckets.patch)
- [V16-lending-when-hung.patch](V16-lending-when-hung.patch)
- [V19-again-after-a-reset.patch](V19-again-after-a-reset.patch)
- [V31-failing-beside-a-silent-front.patch](V31-failing-beside-a-silent-front.patch)
- [X34-lending-anyway.patch](X34-lending-anyway.patch)
- [an-agent-that-seldom-collects.patch](an-agent-that-seldom-collects.patch)
- [a-router-that-wakes-workers-less-often.patch](a-router-that-wakes-workers-less-often.patch)
- [every-lane-open.patch](every-lane-open.patch)
- [five-hundred-cheaper-scan.patch](five-hundred-cheaper-scan.patch)
- [five-hundred-giving-way.patch](five-hundred-giving-way.patch)
- [forwarded-headers.patch](forwarded-headers.patch)
- [no-gathering-after-sparse-input.patch](no-gathering-after-sparse-input.patch)
- [one-wait-for-a-contested-tuple.patch](one-wait-for-a-contested-tuple.patch)
- [open-port-iterator.patch](open-port-iterator.patch)
- [sampling-a-drain.patch](sampling-a-drain.patch)
- [serving-gathered-sends.patch](serving-gathered-sends.patch)
- [serving-threads.patch](serving-threads.patch)
- [smaller-handoffs.patch](smaller-handoffs.patch)
- [smaller-handoffs-settings.patch](smaller-handoffs-settings.patch)
- [stop-spreading.patch](stop-spreading.patch)
- [tls-keys-together.patch](tls-keys-together.patch)
- [twelve-lanes-at-the-least.patch](twelve-lanes-at-the-least.patch)
- [twenty-four-targets.patch](twenty-four-targets.patch)
- [writers-give-way-sooner.patch](writers-give-way-sooner.patch)

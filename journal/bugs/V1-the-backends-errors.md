# V1: one error from the backend dropped every later message, and an end counted as told (V9)

**Found by:** a review of the limits that the documents admitted.

**How it showed.** After one 500, the acknowledged messages behind that call never reached the backend. Ten ends that it refused unread with 429 were never told, or counted.

**Cause.** Any status but 200 was taken for a gap, and only 502 to 504 for "not read".

**Fix.** If the backend itself answered, later messages still go to it, though the client gets 1011. Events that never left are sent again after 408, 425, 429 or any 5xx. Delivery stops only if they left and drew no answer, or a balancer's 502 or 504. Each call that is not accepted is counted and logged.

**Tests.** `TestAMessageIsSentAgainOrItsClientIsTold`, `TestAnEndIsToldOnceOrCounted`.

**What lost.** Trying again after 401, 403 or 413. Those are decisions, and would keep the connection for ever.

**Cost.** A route that always answers 500 unread is tried for ever, as one that answers 503 is.

# V21: a publish call that gets 200 and delivers nothing is no bug

**Found by:** a review of the limits that the documents admitted.

`ParseItems` was read again for every way to a 200 with no message.

| the call | why that is right |
|---|---|
| has no items, or only `http-response` | Nobody can be waiting for it, since a long poll is refused. The last release's guide says that it is dropped |
| repeats a channel, `id` and content | That is promised to make one message (P174) |
| has an empty `http-stream` content | A stream gets those zero bytes |

`prev-id` was ignored, and now gets 400. So does an item with no format that GRIP defines, with no content, or with an unknown action or type.

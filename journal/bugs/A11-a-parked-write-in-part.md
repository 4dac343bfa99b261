# A11: a parked write that failed had sent a part

**Found by:** a tester of 63ae1b46.

**How it showed.** Through TLS or WebSocket, the `Write` that met the 8 MiB limit sent some of its message, and every later one failed. That breaks P137.

**Cause.** The layers write in pieces, and the limit was applied to each piece.

**Fix.** A layer asks for room for the whole, with what the layers add, before its first piece. A refusal leaves the connection usable.

**Test.** `TestAParkedWriteThatHasNoRoomSendsNothingAndDoesNoHarm`.

**Cost.** One more lock for each write. The allowance for the layers is generous, so such a write is refused up to 1% early. An application's own wrapper beneath a layer needs a method `NetConn`.

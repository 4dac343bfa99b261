# T10: a guest's kernel stopped in its own multicast code

**Found by:** a run of the tests; whose is not recorded.

Once, on a very busy host, a 6.12 guest hit `BUG at include/linux/skbuff.h:2888` in `mld_newpack`, while `TestAFrontTellsAClientWhatIsTooBig` was starting. That test then hung for its ten minutes.

That function was filling a buffer that it had just made, before any of Relay's programs could see the packet. The report has `EFLAGS: 90083606`, with bits that no processor sets.
So we suspect the emulator (QEMU 7.2), but did not show it. It had not happened before. Nothing was changed: to run a test again after an oops could hide one that Relay had caused.

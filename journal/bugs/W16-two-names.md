# W16: one host with two names

**Found by:** the review of 10ca791.

**How it showed.** A host's front and gateway had different names. The drain of the front said "can be powered off", with every connection still there.

**Cause.** Roles were looked up by name alone.

**Fix.** What is at the same address counts too, in `drain`, `undrain`, `cancel` and `host`. A roll's turns, lockouts and reserves all go by name, so it refuses such a host and says why.

**Test.** `TestAHostWithTwoNamesIsDrainedWhole` fails without the fix.

**Cost.** To be rolled, such a host must be given one name.

**Review.** A detached drain by one name and an undrain by the other, and shutdowns and boots by either name or by none, all acted on both roles.

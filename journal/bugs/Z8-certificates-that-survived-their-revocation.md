# Z8, Z9 and Z10: certificates that survived their revocation

**Found by** models that revoked an operator, saw exit 0, and then drained a gateway with that operator's certificate.

| | that certificate | cause | fix |
|---|---|---|---|
| Z8 | came from a host whose clock was 10 minutes ahead | The revocation had the date of another clock | Each member's door notes the newest certificate of each holder, and a revocation is dated no earlier |
| Z9 | came from an authority called "Relay CA 2027" | An hour's backdating was inferred from that name | It is inferred only if the certificate also lasts a year and that hour, to the second |
| Z10 | had its name only in `subjectAltName` | Only the common name and the addresses counted | Every name counts, and a certificate with none is refused |

| option for Z8 | why not |
|---|---|
| Date a revocation an hour ahead | No new certificate would work for an hour |
| Admit no certificate before its date of issue | It would survive all the same, and begin to work 10 minutes later |
| Use the store's clock | That is a third clock, and proves as little |
| Have the door store the dates | Writes that no daemon made would move the revision of a backup, by which it is known |

A mark in new certificates would have been the plain fix for Z9. But those that are in use have none, and one that was issued just after a revocation would have stopped working at the upgrade.

At first the command asked only the members in `--store`, which is the mistake of [Z16](Z16-members-that-the-command-did-not-see.md) again. A second reader showed that. It now asks all that the store lists.

**Tests.** `TestACertificateFromAClockThatIsAheadCanBeRevoked`, `TestWhateverIsAdmittedCanBeRevoked`.

**Cost.** A revocation waits up to 2 s for a member that is down.

**Left.** A certificate that is dated ahead, and that no member which answers has seen, survives. Nothing in it differs from one that was issued a moment after the revocation, and `relay certs issue` does not talk to the fleet.

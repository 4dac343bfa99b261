# W25: an IPv6 service on a health port was not fenced

**Found by:** the review of 10ca791.

**How it showed.** A frozen socket on port 7403 of an IPv6 VIP went on sending.

**Cause.** The gate lets out the health check's answers, for a front that shares its host, and knew them by port alone. The check is IPv4 only, so over IPv6 those ports can have a service.

**Fix.** The exemption is for IPv4, where the front takes every packet for those ports and no connection can begin.

**Test.** `TestTheFenceCoversTheHealthPortsOverIPv6`, in `datapath`.

**Cost.** None.

**Review.** A second engineer looked for another exemption by port in the fence, and found none.

**Second review, by running.** The front did not take every packet for those ports. A SYN with an IP option is no probe, and was steered. So a stranger could reach whatever listened
on a gateway's port 7403, of any user, with no fence. A front now drops all that is left for those ports over IPv4 (`TestNothingIsSteeredToAHealthPortOverIPv4`).

# B12: a changed `backend-ca` was not read

Certificates followed their files, and `backend-ca` and `ticket-secret` were read only at a start or a reload. A tool that rotates an authority replaces the file and sends no signal,
so the edge refused every backend from the day that they changed over.

Now every file of keys that the settings name follows one rule, in `servertls.Followed`: it is read at most once a second, when it is needed, and a broken one leaves the last good value in use.
A bundle that is half written would parse as a shorter bundle, so a certificate that begins and does not end makes the file broken.

`tls.Config` has no callback for a client's authorities. One option was `InsecureSkipVerify` with a `VerifyConnection` of our own, which would repeat the library's checks, and fail open if it were ever left out.
A route makes a config for each dial and each health check instead.

The system's authorities are still read once, by Go. Name a file if they change.

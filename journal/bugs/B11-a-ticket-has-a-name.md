# B11: a ticket resumed under another server name

A session of `a.example` resumed as `b.example`, which has a certificate of its own. RFC 6066 forbids that in section 3, and `crypto/tls` leaves the check to whoever seals the tickets.
The first certificate's private key also opened the tickets of every name, and replacing it voided them all.

A ticket now holds its server name, and is ignored under any other, so that client gets a whole handshake. Its key comes from the first certificate that has the name, or else from the first of all.

| option | outcome |
|---|---|
| Derive the key from the name too | Clients choose the name, so the keys could not be kept without a bound. Each handshake would derive nine |
| Allow any name that the certificate has, as TLS 1.3 does | That needs a second rule for TLS 1.2, and saves a handshake only for clients that share sessions between names |
| **Put the name in the ticket** | Chosen |

Tickets from 0.2.0 have no name, and are ignored. The authority of a ticket is not tied to a port: two listeners with one certificate resume each other's sessions of a name.

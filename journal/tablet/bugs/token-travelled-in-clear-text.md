# On a public address, the token travelled in clear text

**Found by** a review of the project's records.

**How it showed.** With `--host 0.0.0.0`, anybody on the network could read the map and the token, which can land all drones.

**Cause.** The server had no TLS.

**Fix.** Off loopback, uvicorn serves only TLS, and the cookie is `Secure`. The self-signed certificate is derived from the token, so a restart keeps it, nothing is stored, and the bridges verify the server from its URL alone.

**Rejected.** Requiring the operator's certificate: a rescue site has no authority to issue one, and the default would refuse to start. A random key on disk: a wiped or full disk would change it.

**Cost.** The dependency `cryptography`. A browser warns once, and only comparing the printed fingerprint stops an active attacker then. Anybody with the token can pose as the server. Radio frames are still not encrypted.

**Test.** `tests/viewer/server/test_tls.py`.

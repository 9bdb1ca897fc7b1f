# With a wrong CA and one replica down, `follow_models` never raised

**Found by.** A model that wrote none of the code, testing the clients and the API.

**Symptom.** It logged one warning and waited.

**Cause.** `CertificateError` needed a certificate error from every URL.

**Fix.** If no replica answers and some are untrusted, a new client raises it at once for a majority, and otherwise at its
timeout. A client that has worked raises it at its timeout, and only for a majority, so that one wrong certificate does not
end a reader during an outage of the other replicas.

**Tests.** `test_untrusted_replicas_beside_unreachable_ones` in `tests/client/test_client.py`.

**Cost.** A new client with one untrusted replica does not outwait an outage of all the others.

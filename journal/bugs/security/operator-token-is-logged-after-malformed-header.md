# A malformed header put the operator token in the log

**Found by.** A model that wrote none of the code, testing the clients and the API.

**Symptom.** A token file with CRLF line endings, sent with curl, got 400, and the replica logged the whole token.

**Cause.** aiohttp's parser quotes the offending line in its exception, and the formatter logged every exception as it was.

**Fix.** A listener logs only the type of a parser's error, because a quotation can start in the middle of a token, where no
pattern finds it. For all other records, the formatter redacts bearer tokens, signed tokens and the session tokens in S3's
errors. `logging.level = "debug"` no longer enables the debug records of libraries, among which botocore has credentials. A
credential file whose token has white space is refused when it is read, without the token in the message.

**Tests.** `test_malformed_header_is_not_logged` in `tests/security/test_listeners.py`, and
`tests/observability/test_logs.py`.

**Cost.** The log names a malformed request's sender and the kind of error, but not its text. One regular expression for each
record; not measured.

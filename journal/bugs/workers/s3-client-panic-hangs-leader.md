# A panic of the S3 client hung the leader's tasks

Found by a model that wrote none of the code, reviewing the code. With a line feed after the access key, submissions got
no answer and the schedule stopped, while the replica stayed ready.

**Cause.** The key is invalid in a header, so obstore panics. PyO3's `PanicException` is no `Exception`, and the threads
passed on only those. Their waiters were never woken.

**Fix.** `run_in_daemon_thread` and the download threads pass on an exception of any class. The store turns a panic into
a failed request and reads the credentials again. It removes the line break after a credential, and refuses any other
control character. A forked child, in which obstore would hang, gets an error.

**Test.** `tests/test_threads.py`. `tests/readers/test_object_store.py`:
`test_key_may_end_with_a_line_feed_but_not_contain_one`, `test_panic_of_the_client_is_an_error_of_the_request` and
`test_forked_child_fails_instead_of_hanging`.

**Cost.** None was measured. A new client in the forked child was tried, and hung too.

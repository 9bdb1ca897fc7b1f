# A local site root disabled the ETags of another site

A model that wrote none of the code found it, testing object storage. After an upload of identical bytes, a repeated request
replaced a revert.

**Cause.** The first file alone decided whether modification times or ETags identify a snapshot's files.

**Fix.** Versions are used unless every file is local. The id that release 0.3.0 gave such a snapshot is its legacy id, which
is still recognized.

**Test.** `test_etag_identifies_a_remote_file_although_the_first_sites_root_is_local` in
`tests/nodes/coordinator/test_listing_completeness.py`.

**Cost.** None.

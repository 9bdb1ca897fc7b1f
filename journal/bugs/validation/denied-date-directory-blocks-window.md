# A date that denied access blocked every window

A model that wrote none of the code found it, testing object stores. With a 403 on `dt=2027-03-02/`, the next day's window waited forever.

**Cause.** A denied snapshot was skipped, but the error from listing its parent directory counted as an outage.

**Fix.** A date's directory that is absent or denies access is skipped, and named in `skipped_snapshots`. With `half_life` the window ends
there, because the ages of the snapshots behind it are unknown.

**Tests.** `tests/nodes/coordinator/test_date_directories.py`.

**Cost.** None.

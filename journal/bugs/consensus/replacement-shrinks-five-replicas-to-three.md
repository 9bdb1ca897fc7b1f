# Replacing one dead and one healthy replica of five passed through three

A model that wrote none of the code found it, testing the rule that replacements precede a growth. After the dead replica, a healthy one was removed before any new one ran.

**Cause.** Any set that was smaller than the target counted as one that has yet to grow, and was limited to three. So did the four that remain of five.

**Fix.** While a replica is still to be removed, the limit is the last odd size. An even set shows that by whether its last change was a removal.
A growth from five to seven with replacements no longer passes through three either.

**Test.** `tests/storage/consensus/test_replacement_order.py`, with every count of kept and dead replicas between sets of 3, 5 and 7.

**Cost.** None.

"""Entry point of `python -m detnewton`."""

import sys

from detnewton.cli import main

sys.exit(main())

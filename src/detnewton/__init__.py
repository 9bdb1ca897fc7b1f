"""Distributed logistic regression by determinantal averaging of Newton steps."""

from importlib import import_module
from typing import TYPE_CHECKING

from detnewton.errors import DetnewtonError, InputError

if TYPE_CHECKING:
    from detnewton.client import Client
    from detnewton.model import Model

__all__ = ["Client", "DetnewtonError", "InputError", "Model"]

# Every process imports this package, so its public classes are loaded on first use.
_LAZY_MODULES = {"Client": "detnewton.client", "Model": "detnewton.model"}


def __getattr__(name: str) -> object:
    if name not in _LAZY_MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(_LAZY_MODULES[name]), name)

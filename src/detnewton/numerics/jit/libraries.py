"""The groups of kernels that are compiled, cached and loaded together. A dense model never loads the id kernels."""

from detnewton.numerics.ids.signatures import ID_KERNELS
from detnewton.numerics.layout import KERNEL_SIGNATURES

_ID_TYPE_CODES = {
    name: "".join(argument[0] for argument in signature.split())
    for signatures in ID_KERNELS.values()
    for name, signature in signatures.items()
}
_CLICK_RATE_SIGNATURE = "evaluate_rows", _ID_TYPE_CODES["evaluate_rows"].replace("B", "d")
LIBRARIES: dict[str, tuple[tuple[str, str], ...]] = {
    "dense": KERNEL_SIGNATURES,
    "ids": (_CLICK_RATE_SIGNATURE, *_ID_TYPE_CODES.items()),
}


def find_library(kernel_name: str) -> str:
    return "ids" if kernel_name in _ID_TYPE_CODES else "dense"

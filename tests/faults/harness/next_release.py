"""A build of the next release: it supports one more protocol version and one more `cluster_version`."""

import importlib
import logging
import runpy
import sys

from detnewton.nodes.transport import negotiation
from detnewton.nodes.transport.uplink import Uplink

NEXT_RELEASE_COMMAND = [sys.executable, "-m", "tests.faults.harness.next_release"]
LINK_MESSAGE = "negotiated a link"


def install_next_release():
    """Patch the product inside one node's process. The node logs the version of each link that it opens."""
    negotiation.PROTOCOL_VERSION += 1
    for name, module in list(sys.modules.items()):
        if name.startswith("detnewton.") and "CLUSTER_VERSION" in vars(module):
            module.CLUSTER_VERSION += 1
    add_link = Uplink.add_link

    def add_logged_link(self, link):
        fields = {"url": link.url, "protocol_version": link.channel.protocol_version}
        logging.getLogger("detnewton").warning(LINK_MESSAGE, extra=fields)
        add_link(self, link)

    Uplink.add_link = add_logged_link


if __name__ in ("__main__", "__mp_main__"):  # The second is a child process of `audit`.
    importlib.import_module("detnewton.storage.consensus.compatibility")
    install_next_release()
if __name__ == "__main__":
    runpy.run_module("detnewton", run_name="__main__")

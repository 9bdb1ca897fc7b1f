"""A proxy in front of every listening port, and the partitions that the proxies enforce.

A node advertises PROXY_HOST:PORT and listens on NODE_HOST:PORT, so all traffic between nodes crosses a proxy.
"""

import asyncio
import contextlib
from dataclasses import dataclass

from tests.faults.harness.sockets import find_socket_inode
from tests.faults.harness.worker_links import UPGRADE_PREFIX

PROXY_HOST = "127.0.0.1"
NODE_HOST = "127.0.0.2"
_READ_BYTES = 1 << 16


@dataclass(frozen=True, eq=False)
class Partition:
    """Holds the bytes that `senders` send to `receivers`. They arrive after healing, as TCP retransmits them."""

    senders: frozenset[str]
    receivers: frozenset[str]
    is_two_way: bool = True
    services: frozenset[str] = frozenset({"http", "etcd"})

    def is_blocking(self, sender, receiver, service):
        pairs = [(sender, receiver), (receiver, sender)][: 1 + self.is_two_way]
        return service in self.services and any(a in self.senders and b in self.receivers for a, b in pairs)


class Network:
    def __init__(self, find_owner, worker_links):
        """`find_owner(inode)` returns the name of the node that holds a socket, or None."""
        self._find_owner = find_owner
        self._worker_links = worker_links
        self._partitions = set()
        self._healed = asyncio.Event()
        self._routes = {}

    @contextlib.contextmanager
    def apply_partition(self, partition, *, drops_connections=False):
        """With `drops_connections`, the held bytes are lost at the end, and their connections are closed."""
        self._partitions.add(partition)
        try:
            yield
        finally:
            for task, (source, target, service) in self._routes.items():
                directions = (source, target, service), (target, source, service)
                if drops_connections and any(partition.is_blocking(*direction) for direction in directions):
                    task.cancel()
            self._partitions.remove(partition)
            self._healed.set()
            self._healed = asyncio.Event()

    async def close_connections(self):
        for task in self._routes:
            task.cancel()
        await asyncio.gather(*self._routes)

    async def forward_connection(self, listener, reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.ExitStack() as stack:
            stack.callback(writer.close)
            addresses = writer.get_extra_info("peername"), writer.get_extra_info("sockname")
            if None in addresses or not (source := self._find_owner(find_socket_inode(*addresses))):
                return
            self._routes[asyncio.current_task()] = route = source, listener.node_name, listener.service
            stack.callback(self._routes.pop, asyncio.current_task())
            target_reader, target_writer = await asyncio.open_connection(NODE_HOST, listener.port)
            stack.callback(target_writer.close)
            first_data = await reader.read(_READ_BYTES)
            forward_request, forward_response = target_writer.write, writer.write
            if first_data.startswith(UPGRADE_PREFIX):
                link = self._worker_links.open_link(source, forward_request, forward_response)
                stack.callback(link.close)
                forward_request, forward_response = link.forward_upstream, link.forward_downstream
            reverse_route = listener.node_name, source, listener.service
            copies = [
                asyncio.create_task(self._copy_stream(first_data, reader, forward_request, route)),
                asyncio.create_task(self._copy_stream(None, target_reader, forward_response, reverse_route)),
            ]
            for copy in copies:
                stack.callback(copy.cancel)
            for copy in (await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED))[0]:
                copy.result()

    async def _copy_stream(self, data, reader, forward, route):
        """The end of the stream is held by a partition too."""
        while True:
            if data is None:
                try:
                    data = await reader.read(_READ_BYTES)
                except OSError:
                    data = b""
            while any(partition.is_blocking(*route) for partition in self._partitions):
                await self._healed.wait()
            if not data:
                return
            with contextlib.suppress(RuntimeError):  # uvloop raises it for a write to a closed transport.
                forward(data)
            data = None


class Listener:
    def __init__(self, network, node_name, service, port):
        self.node_name = node_name
        self.service = service
        self.port = port
        self._network = network
        self._server = None

    async def open(self):
        self._server = await asyncio.start_server(
            lambda *streams: self._network.forward_connection(self, *streams), PROXY_HOST, self.port
        )

    def close(self):
        self._server.close()

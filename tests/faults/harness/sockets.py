"""Which process opened a loopback connection. Every node dials the same proxy, so addresses do not tell."""

import contextlib
import os
import socket
import struct

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_HEADER = struct.Struct("=IHHII")
_INODE_OFFSET = _HEADER.size + 68
_ALL_BITS = 0xFFFFFFFF


def find_socket_inode(local_address, remote_address):
    """Return the inode of the IPv4 TCP socket with these addresses, or 0 if it is closed. See sock_diag(7)."""
    hosts = (socket.inet_aton(address[0]) for address in (local_address, remote_address))
    request = (
        struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_BITS)
        + struct.pack("!HH16s16s", local_address[1], remote_address[1], *hosts)
        + struct.pack("=III", 0, _ALL_BITS, _ALL_BITS)
    )
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(_HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0) + request)
        reply = netlink.recv(4096)
    is_found = _HEADER.unpack_from(reply)[1] == _SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", reply, _INODE_OFFSET)[0] if is_found else 0


def list_socket_inodes(pid):
    inodes = []
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                if (target := os.readlink(f"/proc/{pid}/fd/{descriptor}")).startswith("socket:["):
                    inodes.append(int(target.removeprefix("socket:[").removesuffix("]")))
    return inodes

import itertools
import socket

import pytest

from detnewton.cluster import ports
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.errors import DetnewtonError
from testing.rolling_deployment import reserve_port_pair


def test_a_node_can_listen_on_a_reserved_port_repeatedly():
    with PortReservations() as reservations:
        port = reservations.reserve_free_port()
        for _ in range(2):
            with socket.create_server((HOST, port)), socket.create_connection((HOST, port)):
                pass


def test_another_cluster_cannot_choose_a_reserved_port(monkeypatch):
    with PortReservations() as first, PortReservations() as second:
        monkeypatch.setattr(ports, "PORT_RANGE", range(port := first.reserve_free_port(), port + 1))
        with pytest.raises(DetnewtonError, match="no free port"):
            second.reserve_free_port()


def test_a_port_of_an_earlier_run_that_is_now_in_use_is_reported():
    with socket.create_server((HOST, 0)) as listener, PortReservations() as reservations:
        port = listener.getsockname()[1]
        with pytest.raises(DetnewtonError, match=f"port {port} .* is in use"):
            reservations.reserve_port(port)


def test_port_pair_excludes_a_port_that_another_cluster_has_reserved(monkeypatch):
    with PortReservations() as first, PortReservations() as second:
        preceding_port = first.reserve_free_port() - 1
        candidates = itertools.chain([preceding_port], iter(second.reserve_free_port, None))
        monkeypatch.setattr(second, "reserve_free_port", candidates.__next__)
        assert reserve_port_pair(second) != preceding_port

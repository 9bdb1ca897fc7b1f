"""More readers than a replica has descriptors."""

import contextlib
import random
import resource
import select
import socket

import psutil
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from detnewton import Client
from detnewton.cluster.ports import HOST
from detnewton.nodes.coordinator.http.coefficients import FileSender
from testing.shards import write_shards
from testing.waiting import wait_until, wait_until_async

DESCRIPTOR_LIMIT = 256


def test_retrain_is_published_beside_more_idle_and_polling_readers_than_descriptors(tmp_path, start_cluster):
    write_shards(tmp_path / "data/hour-1", shard_count=1)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    cluster.kill_node("replica-0")
    program = (
        f"import resource, sys; resource.setrlimit({resource.RLIMIT_NOFILE}, ({DESCRIPTOR_LIMIT},) * 2); "
        "from detnewton.cli import main; sys.exit(main())"
    )
    cluster.restart_node("replica-0", entry_point=[cluster.get_node("replica-0")["command"][0], "-c", program])
    client = Client(cluster.urls, cluster.operator_token, timeout_seconds=120)
    wait_until(lambda: any(worker.state == "connected" for worker in client.get_status().workers))
    port = int(cluster.urls[0].rpartition(":")[2])

    def list_worker_ports():
        worker = psutil.Process(cluster.read_description()["workers"][0]["pid"])
        return {item.laddr.port for item in worker.net_connections() if item.raddr and item.raddr.port == port}

    def count_closed_readers():
        poller = select.poll()
        for reader in readers:
            poller.register(reader, select.POLLRDHUP)
        return len(poller.poll(0))

    first_worker_ports = list_worker_ports()
    poll = (
        f"GET /v1/models/published?after=0&wait=300 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.reader_token}"
    )
    with contextlib.ExitStack() as stack:
        readers = []
        for index in range(2 * DESCRIPTOR_LIMIT):
            readers.append(stack.enter_context(socket.create_connection((HOST, port), 120)))
            if index % 2:
                readers[-1].sendall(f"{poll}\r\n\r\n".encode())
        wait_until(lambda: count_closed_readers() > DESCRIPTOR_LIMIT)
        status = client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=120)
        assert status.state == "published", status.reason
        assert readers[-1].recv(12) == b"HTTP/1.1 200"
        assert len(readers) - count_closed_readers() > DESCRIPTOR_LIMIT / 2
    assert list_worker_ports() & first_worker_ports


async def test_concurrent_downloads_of_a_file_share_one_descriptor(tmp_path):
    """The file exceeds the sockets' buffers, so no download ends before its reader continues."""
    path, content, sender = tmp_path / "coefficients", random.Random(0).randbytes(32 << 20), FileSender()
    path.write_bytes(content)

    async def send_file(request):
        return await sender.send_file(request, path)

    def count_descriptors():
        return sum(item.path == str(path) for item in psutil.Process().open_files())

    application = web.Application()
    application.router.add_get("/", send_file)
    async with TestClient(TestServer(application)) as client:
        responses = [await client.get("/") for _ in range(4)]
        assert count_descriptors() == 1
        for response in responses:
            assert await response.read() == content
        await wait_until_async(lambda: count_descriptors() == 0)

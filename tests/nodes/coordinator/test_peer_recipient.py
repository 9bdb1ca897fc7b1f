import pytest

from detnewton.nodes.coordinator.process import open_replica
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.replication.peer import PeerArchive


async def test_replica_acknowledges_no_upload_for_the_former_owner_of_its_address(deployment):
    [identity] = deployment.config.coordinators
    async with open_replica(deployment.config, identity.name) as replica:
        urls = {identity.name: identity.url, "moved": identity.url}
        arguments = urls, replica.peer_session, deployment.config.history, VersionIndex(identity.data_directory)
        own, moved = (PeerArchive(name, *arguments) for name in urls)

        assert (await own.start_upload({})).version == 0
        for request in (moved.start_upload({}), moved.fetch_inventory("0" * 32)):
            with pytest.raises(HistoryUnavailableError, match=f"replica {identity.name} now has this address"):
                await request

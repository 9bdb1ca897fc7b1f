"""Requests that meet a model's deletion."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import patch

from detnewton.nodes.coordinator.http.models import delete_model, reset_watermark
from tests.nodes.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot


async def test_deletion_directly_after_a_watermark_reset_does_not_fail_the_reset(deployment):
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        await submit_snapshot(term, deployment, "hour-1")
        version, read_channel, deletions = await publish_active_retrain(term), term.log.read_channel, []

        def build_call():
            return SimpleNamespace(query=SimpleNamespace(model="default", revision=term.state.revision))

        async def read_after_deletion(*arguments):
            if not deletions:
                deletions.append(asyncio.create_task(delete_model(build_call(), term)))
                await asyncio.wait(deletions, timeout=1)
            return await read_channel(*arguments)

        with patch.object(term.log, "read_channel", read_after_deletion):
            response = await reset_watermark(build_call(), term)
            await asyncio.gather(*deletions)
        assert json.loads(response.body)["version"] == version
        assert deletions and "default" not in term.state.models

"""The handlers of `detnewton bootstrap`. Any replica answers them, because none leads without a history."""

from aiohttp import web

from detnewton.api import BootstrapStatus, ErrorCode
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.http.call import Call, create_json_response
from detnewton.nodes.coordinator.replica import Replica
from detnewton.storage.consensus.recovery.creation import collect_process_ids, find_bootstrap_problem, has_history


async def inspect_replicas(call: Call) -> web.Response:
    return create_json_response(await _read_status(call.replica))


async def create_history(call: Call) -> web.Response:
    """Change nothing unless the response has no `problem`."""
    status = await _read_status(call.replica)
    if not status.problem:
        if call.body.process_ids != status.process_ids:
            raise ApiError(ErrorCode.CONFLICT, "a replica has restarted since it was inspected: run the command again")
        await call.replica.consensus.bootstrapper.create_history(status.process_ids)
    return create_json_response(status)


async def _read_status(replica: Replica) -> BootstrapStatus:
    names, reports = await replica.consensus.bootstrapper.collect_reports()
    return BootstrapStatus(
        process_ids=collect_process_ids(reports),
        history_names=sorted(name for name, report in reports.items() if has_history(report)),
        problem=find_bootstrap_problem(names, reports) or "",
    )

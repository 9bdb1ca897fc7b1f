"""HTTP servers in the test's event loop."""

from aiohttp import web

from detnewton.cluster.ports import HOST


async def serve_application(stack, application, port=0, ssl_context=None, **runner_options):
    """Listen on loopback until the `AsyncExitStack` closes, and return the `web.AppRunner`."""
    runner = web.AppRunner(application, **runner_options)
    await runner.setup()
    stack.push_async_callback(runner.cleanup)
    await web.TCPSite(runner, HOST, port, ssl_context=ssl_context).start()
    return runner

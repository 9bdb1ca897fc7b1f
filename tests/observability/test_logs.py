import json
import subprocess
import sys
from datetime import datetime

SCRIPT = """
import logging, pathlib, sys
from detnewton.observability.logs import LogFormat, configure_logging
configure_logging("replica-1", "info", LogFormat(sys.argv[1]))
logger = logging.getLogger("detnewton.test")
logger.debug("hidden")
logger.info("shard %s", "a\\nb\\x1b", extra={"version": 3, "path": pathlib.Path("/a"), "level": 7, "gap": float("nan")})
try:
    1 / 0
except ZeroDivisionError:
    logger.exception("round failed")
"""


def read_log_lines(log_format):
    process = subprocess.run([sys.executable, "-c", SCRIPT, log_format], capture_output=True, text=True, check=True)
    assert process.stdout == ""
    return process.stderr.splitlines()


def test_json_log_has_one_object_for_each_record():
    first, second = map(json.loads, read_log_lines("json"))
    assert datetime.fromisoformat(first.pop("time")).utcoffset().total_seconds() == 0
    assert first == {
        "level": "info",
        "node": "replica-1",
        "logger": "detnewton.test",
        "message": "shard a\nb\x1b",
        "version": 3,
        "path": "/a",
        "extra_level": 7,
        "gap": None,
    }
    assert "ZeroDivisionError" in second["exception"]


def test_text_log_escapes_control_characters():
    first, _ = read_log_lines("text")
    assert first.endswith(r' replica-1 shard a\nb\u001b version=3 path="/a" extra_level=7 gap=null')


def test_library_errors_of_a_closing_connection_are_not_logged():
    script = """
import asyncio, logging
from detnewton.observability.logs import configure_logging

configure_logging("node")
logging.getLogger("asyncio").error("Fatal error on SSL protocol\\nprotocol: ...", exc_info=RuntimeError("closed"))
logging.getLogger("aiohttp.server").error("Unhandled exception", exc_info=asyncio.InvalidStateError())
logging.getLogger("aiohttp.server").error("Unhandled exception", exc_info=RuntimeError("a bug"))
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True)

    assert [json.loads(line)["exception"] for line in result.stderr.splitlines()] == ["RuntimeError: a bug"]

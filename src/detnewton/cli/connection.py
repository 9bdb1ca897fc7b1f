"""Finding a running cluster. A token comes from a file or the environment, because arguments are public."""

import argparse
import os
from pathlib import Path

from detnewton.cli.options import parse_seconds
from detnewton.client import Client
from detnewton.cluster.description import read_description
from detnewton.errors import InputError
from detnewton.formats.settings import DEFAULT_MODEL


def add_connection_options(parser: argparse.ArgumentParser, *, has_timeout: bool = True) -> None:
    group = parser.add_argument_group("connection")
    source = group.add_mutually_exclusive_group()
    source.add_argument("--state-directory", type=Path, metavar="DIR", help="the directory of a running `cluster up`")
    source.add_argument(
        "--url", action="append", help="a replica; repeat it for the others (default: $DETNEWTON_URLS, comma-separated)"
    )
    group.add_argument("--token-file", type=Path, metavar="FILE", help="holds the token (default: $DETNEWTON_TOKEN)")
    group.add_argument("--ca-file", metavar="FILE", help="the CA certificate (default: $DETNEWTON_CA_FILE)")
    if not has_timeout:
        return
    group.add_argument(
        "--connect-timeout",
        type=parse_seconds,
        default=15.0,
        metavar="SECONDS",
        help="fail if no replica answers for this long (default: 15)",
    )


def add_model_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--model", default=DEFAULT_MODEL, metavar="NAME", help=f"the model (default: {DEFAULT_MODEL})")


def create_client(arguments: argparse.Namespace, model: str = DEFAULT_MODEL) -> Client:
    urls, token, ca_file = read_connection(arguments)
    return Client(urls, token, model=model, ca_file=ca_file, timeout_seconds=arguments.connect_timeout)


def read_connection(arguments: argparse.Namespace) -> tuple[list[str], str, str | None]:
    """Return the replicas' URLs, the token and the CA file."""
    token: str | None
    if arguments.state_directory:
        description = read_description(arguments.state_directory)
        urls, token, ca_file = description.get_urls(), description.operator_token, description.ca_file
    else:
        urls = arguments.url or os.environ.get("DETNEWTON_URLS", "").replace(",", " ").split()
        token, ca_file = os.environ.get("DETNEWTON_TOKEN"), os.environ.get("DETNEWTON_CA_FILE") or None
    if not urls:
        raise InputError("no cluster is named: pass --state-directory or --url, or set DETNEWTON_URLS")
    if arguments.token_file:
        token = _read_token(arguments.token_file)
    if not token:
        raise InputError("no token is given: pass --token-file or set DETNEWTON_TOKEN")
    return urls, token.strip(), arguments.ca_file or ca_file


def _read_token(path: Path) -> str:
    try:
        return path.read_text(errors="replace")
    except OSError as error:
        raise InputError(f"cannot read the token file {path}: {error.strerror}") from error

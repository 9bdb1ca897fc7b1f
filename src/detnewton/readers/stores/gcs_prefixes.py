"""The subdirectories of a directory in GCS, which Arrow omits unless they have marker objects."""

from datetime import timedelta
from typing import TYPE_CHECKING
from urllib.parse import SplitResult, parse_qsl

import obstore

if TYPE_CHECKING:
    from obstore.store import GCSConfig


class PrefixLister:
    def __init__(self, uri: SplitResult) -> None:
        """Send no request. Raise `NotImplementedError` if obstore cannot read the credentials, as of a federation."""
        options = dict(parse_qsl(uri.query))
        config: GCSConfig = {"skip_signature": uri.username == "anonymous"}
        if endpoint := options.get("endpoint_override"):
            config["base_url"] = f"{options.get('scheme', 'https')}://{endpoint}"
        try:
            self._store = obstore.store.GCSStore(
                uri.netloc.rpartition("@")[2],
                config=config,
                client_options={"allow_http": True},
                retry_config={"retry_timeout": timedelta(seconds=float(options.get("retry_limit_seconds", 16)))},
            )
        except obstore.exceptions.BaseError as error:
            raise NotImplementedError(str(error)) from None

    def list_subdirectories(self, path: str) -> list[str]:
        """Return the names. `path` starts with the bucket."""
        try:
            prefixes = self._store.list_with_delimiter(path.partition("/")[2] or None)["common_prefixes"]
        except obstore.exceptions.BaseError as error:
            raise ConnectionError(str(error).partition("\n")[0]) from None
        return [prefix.rpartition("/")[2] for prefix in prefixes]

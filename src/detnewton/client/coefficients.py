"""The download of an id model's coefficient file."""

from http import HTTPStatus

from detnewton.client.endpoint import HttpResponse
from detnewton.client.failover import ReplicaPool
from detnewton.errors import InputError
from detnewton.model import Model


def download_coefficients(pool: ReplicaPool, model: Model, *, follows_read: bool = False) -> Model:
    """Attach the verified file to `model`, if it has ids, and return `model`. See `ReplicaPool.download`."""
    if not (ids := model.ids):
        return model

    def attach_content(response: HttpResponse) -> None:
        try:
            if response.status == HTTPStatus.OK:
                ids.attach_content(response.body, "the coefficient file")
        except InputError as error:
            raise ConnectionError(str(error)) from error

    pool.download(f"/v1/coefficients/{ids.sha256}", attach_content, follows_read=follows_read)
    return model

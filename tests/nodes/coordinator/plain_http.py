"""Plain HTTP requests, without the product's client."""

import json
import urllib.error
import urllib.request


def send_request(url, token, method="GET", body=None):
    """Return the status and the decoded JSON body. `body` is bytes, or a value to encode."""
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method), timeout=80)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, json.loads(response.read() or "null")


def send_write(cluster, path, body=None, method="POST"):
    return send_request(f"{cluster.urls[0]}/v1/{path}", cluster.operator_token, method, body)


def read_revision(cluster):
    return send_request(f"{cluster.urls[0]}/readyz", None)[1]["revision"]

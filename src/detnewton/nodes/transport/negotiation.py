"""The protocol version. A client names it in the handshake's path, and a hub accepts only its own."""

PROTOCOL_VERSION = 11
CONNECT_PATH = f"/v{PROTOCOL_VERSION}/connect"
CONNECT_ROUTE = r"/v{version:[0-9]{1,9}}/connect"

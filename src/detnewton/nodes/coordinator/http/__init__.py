"""The HTTP API's server side. `detnewton.api.ROUTES` defines the operations; each has a handler of the same name."""

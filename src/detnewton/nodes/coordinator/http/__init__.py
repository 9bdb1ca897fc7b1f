"""The HTTP API's server side. `api.routes.ROUTES` defines the operations; each has a handler of the same name."""

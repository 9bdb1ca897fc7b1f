"""The HTTP API's server side. `api_routes.ROUTES` defines the operations; each has a handler of the same name."""

"""The read-only dashboard: static files that call the HTTP API from the browser."""
